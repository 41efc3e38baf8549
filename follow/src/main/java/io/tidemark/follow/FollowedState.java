package io.tidemark.follow;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.source.Cursors;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * One state of the followed cluster, with where its sources stood.
 *
 * @param cut holds it there
 */
record FollowedState(CapturedState captured, String cut) {
  /** A first copy of the largest table takes minutes. A cut that a crash leaves ends by itself. */
  private static final Duration HELD = Duration.ofHours(12);

  UUID log() {
    return captured.logId();
  }

  long version() {
    return captured.version();
  }

  long position() {
    return captured.position();
  }

  Place place() {
    return Place.ofChain(position(), captured.chain());
  }

  List<Cursors.Source> sources() {
    return captured.cursors().sources().stream()
        .filter(each -> !each.name().equals(Copy.SOURCE))
        .map(FollowedState::copied)
        .toList();
  }

  /** With which a cluster begins to follow from here. */
  Cursors firstCursors() {
    var sources = new ArrayList<>(sources());
    sources.add(
        new Cursors.Source(
            Copy.SOURCE,
            log().toString(),
            position(),
            -1,
            0,
            false,
            place().mark(),
            Copy.SOURCE,
            List.of()));
    return new Cursors(position(), sources, List.of(), bookmarks())
        .withSourceless(captured.cursors().sourceless())
        .withDeadlines(captured.cursors().hasDeadlines())
        .withEpochs(captured.cursors().epochs());
  }

  List<Cursors.Bookmark> bookmarks() {
    return captured.cursors().bookmarks().stream().filter(Copy::isPlace).toList();
  }

  static FollowedState take(Upstream upstream) {
    String name = "cut-follow-" + UUID.randomUUID();
    try {
      return take(upstream, name);
    } catch (RuntimeException e) {
      release(name, upstream.origins());
      throw e;
    }
  }

  private static FollowedState take(Upstream upstream, String name) {
    Upstream.Look look = upstream.look();
    takeCut(upstream.origins(), name);
    CapturedState captured =
        Replies.as(
            CapturedState.class, Replies.tree(upstream.origins().call(Call.get("/v1/cursors"))));
    Upstream.requireLog(look.log(), captured.logId());
    if (captured.version() == CapturedState.NO_VERSION && hasWrites(captured.cursors())) {
      // Only a first version would bring them, so a failover before that would lose them.
      throw new Failure(
          "the followed cluster has writes but no table yet: publish one there first");
    }
    return new FollowedState(captured, name);
  }

  private static boolean hasWrites(Cursors cursors) {
    return Objects.equals(cursors.sourceless(), true) || !cursors.sources().isEmpty();
  }

  static JsonNode takeCut(Origins cluster, String name) {
    return Ticket.once(
        cluster, Call.post("/v1/cuts").query("lifetime_ms", HELD.toMillis()).query("name", name));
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

  /** Keeps only what copies keep current: not a source's present feed or unusable records. */
  private static Cursors.Source copied(Cursors.Source source) {
    return new Cursors.Source(
        source.name(),
        source.identity(),
        source.offset(),
        source.lastChange(),
        0,
        source.retired(),
        Copy.copied(source.mark()),
        source.retired() ? source.feed() : "",
        List.of(),
        source.past());
  }
}
