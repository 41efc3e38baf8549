package io.tidemark.publish.erasure;

import io.tidemark.api.seed.CapturedState;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import io.tidemark.origin.control.Erasures;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.work.Job;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Gives a backup its cursors without the set-aside copies that the next fold would drop. A restored
 * cluster has only hashes of the erased keys, and could never find them.
 */
public final class CleanCursors {
  private CleanCursors() {}

  public static CapturedState take(Supplier<CapturedState> head, BuildSite site) {
    while (true) {
      Erasures before = site.erasures().state();
      CapturedState state = head.get();
      Cursors cursors = state.cursors();
      boolean anyCopy = waiting(cursors).anyMatch(Unusable::mayQuote);
      if (!anyCopy || cursors.lastErasure() == null) {
        return state;
      }
      var job = new Job();
      try (var _ = new LogLease(site, job)) {
        Erasures after = site.erasures().state();
        // A fold in between drops its copies too late for these cursors, and takes its keys along.
        if (Objects.equals(before.list(), after.list())) {
          var mentions = new Mentions(waiting(cursors));
          new StoredErasures(site, job).at(after, cursors.position(), mentions::seek);
          return state.with(
              cursors.withSources(
                  cursors.sources().stream()
                      .map(source -> source.redacted(mentions::names))
                      .toList()));
        }
      }
    }
  }

  private static Stream<Unusable> waiting(Cursors cursors) {
    return cursors.sources().stream().flatMap(source -> source.waiting().stream());
  }
}
