package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Cursors;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.List;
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

  static Baseline take(Upstream upstream) {
    String name = "cut-follow-" + UUID.randomUUID();
    try {
      return take(upstream, name);
    } catch (RuntimeException e) {
      release(name, upstream.origins());
      throw e;
    }
  }

  private static Baseline take(Upstream upstream, String name) {
    Upstream.Look look = upstream.look();
    JsonNode cut = Replies.tree(upstream.origins().call(cut(name)));
    if (cut.path("version").isNull()) {
      throw new Failure("the followed cluster has no table yet: publish one there first");
    }
    long version = cut.path("version").asLong();
    LogCursors head = upstream.cursors();
    Upstream.requireLog(look.log(), head.logId());
    Cursors cursors = head.cursors();
    return new Baseline(
        look.log(),
        version,
        Place.ofChain(cursors.position(), head.chain()),
        cursors.sources().stream()
            .filter(each -> !each.name().equals(Copy.SOURCE))
            .map(Baseline::copied)
            .toList(),
        cursors.bookmarks().stream().filter(Copy::isPlace).toList(),
        cursors.sourceless(),
        name);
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
  private static Cursors.Source copied(Cursors.Source source) {
    return new Cursors.Source(
        source.name(),
        source.identity(),
        source.offset(),
        source.lastChange(),
        0,
        source.retired(),
        Copy.copied(source.mark()),
        "",
        List.of(),
        source.past());
  }
}
