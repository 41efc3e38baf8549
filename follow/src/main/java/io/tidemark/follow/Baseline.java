package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.http.Reply;
import io.tidemark.core.Cursors;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.WholeLines;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One state of the followed cluster, with where its sources stood.
 *
 * @param sourceless see {@link Cursors#sourceless}
 * @param cut holds it there
 */
record Baseline(
    UUID log,
    long version,
    Place place,
    List<Cursors.Source> sources,
    List<Cursors.Bookmark> bookmarks,
    @Nullable Boolean sourceless,
    String cut) {
  /** A first copy of the largest table takes minutes. A cut that a crash leaves ends by itself. */
  private static final Duration HELD = Duration.ofHours(12);

  long position() {
    return place.position();
  }

  static Baseline take(Upstream upstream) throws IOException {
    String name = "cut-follow-" + UUID.randomUUID();
    try {
      return take(upstream, name);
    } catch (IOException | RuntimeException e) {
      release(name, upstream.origins());
      throw e;
    }
  }

  private static Baseline take(Upstream upstream, String name) throws IOException {
    long before = upstream.look().head();
    Upstream.Look look = upstream.look();
    JsonNode cut = Replies.tree(upstream.origins().call(cut(name)));
    if (cut.path("version").isNull()) {
      throw new Failure("the followed cluster has no table yet: publish one there first");
    }
    long version = cut.path("version").asLong();
    JsonNode exact = upstream.getIfKnown("/v1/cursors");
    if (exact != null) {
      LogCursors head = Replies.as(LogCursors.class, exact);
      Upstream.requireLog(look.log(), head.logId());
      Place place = Place.ofChain(head.cursors().position(), head.chain());
      Cursors cursors = head.cursors();

      List<Cursors.Bookmark> bookmarks =
          cursors.bookmarks().stream().filter(Copy::isPlace).toList();
      return of(
          name, look.log(), version, place, cursors.sources(), bookmarks, cursors.sourceless());
    }
    // Before 0.2.0 the sources are listed at no stated position, so the log must bring them level.
    var sources = new TreeMap<String, Cursors.Source>();
    for (Upstream.Source each : look.sources()) {
      long offset = each.offset();
      sources.put(
          each.name(),
          new Cursors.Source(
              each.name(), each.identity(), offset, offset, 0, each.retired(), "", "", List.of()));
    }
    long position = cut.path("position").asLong();
    try (Reply log = upstream.log(look, before, position)) {
      LoggedChange.forEach(
          WholeLines.exactly(position - before, log.body()),
          change ->
              sources.merge(
                  change.source(),
                  Cursors.Source.at(change.source(), "", change.offset()),
                  (listed, logged) ->
                      listed.offset() >= logged.offset()
                          ? listed
                          : Cursors.Source.at(listed.name(), listed.identity(), logged.offset())));
    }
    sources.remove("");
    return of(
        name, look.log(), version, new Place(position, ""), sources.values(), List.of(), null);
  }

  /** The call that takes a cut under this name. */
  static Call cut(String name) {
    return Call.post("/v1/cuts").query("lifetime_ms", HELD.toMillis()).query("name", name);
  }

  /** Releases the cut of its name in a cluster, if there is one and the cluster answers. */
  void releaseAt(Origins cluster) {
    release(cut, cluster);
  }

  private static void release(String cut, Origins cluster) {
    try {
      cluster.call(Call.of("DELETE", "/v1/cuts/" + cut));
    } catch (RefusedException e) {
      if (e.status() != 404) {
        throw e;
      }
    } catch (UnavailableException e) {
      // It ends by itself.
    }
  }

  /** Keeps only what copies keep current: not a source's feed or unusable records. */
  private static Baseline of(
      String cut,
      UUID log,
      long version,
      Place place,
      Collection<Cursors.Source> all,
      List<Cursors.Bookmark> bookmarks,
      @Nullable Boolean sourceless) {
    return new Baseline(
        log,
        version,
        place,
        all.stream()
            .filter(each -> !each.name().equals(Copy.SOURCE))
            .map(each ->
                new Cursors.Source(
                    each.name(),
                    each.identity(),
                    each.offset(),
                    each.lastChange(),
                    0,
                    each.retired(),
                    Copy.copied(each.mark()),
                    "",
                    List.of(),
                    each.past()))
            .toList(),
        bookmarks,
        sourceless,
        cut);
  }
}
