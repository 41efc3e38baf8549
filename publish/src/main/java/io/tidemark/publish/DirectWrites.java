package io.tidemark.publish;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.Batch;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.log.VoidChanges;
import io.tidemark.publish.work.Job;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes with no source that a job by offsets never reads. Each of its builds takes them from
 * the log, so they last only as long as that does. This tells when they end.
 */
public final class DirectWrites {
  /** Where they are more than this, the oldest is taken to lie at the start of the search. */
  private static final int MAX_STEPS = 1_000;

  /** The oldest after some position. Its time is 0 if the log has dropped it. */
  private record Oldest(long position, long savedAtMillis) {}

  private final BuildSite site;
  private volatile @Nullable String warning;

  /**
   * What {@link #warning} stands for: the build, its reverts, and the start of the log if needed.
   */
  private List<Long> judged = List.of();

  public DirectWrites(BuildSite site) {
    this.site = site;
  }

  /**
   * The position up to which a build may go without those that the log has dropped. A build whose
   * seam lies past its position has gone without all between, and so has the table since.
   */
  static long givenUp(PublishRequest request, VersionHistory history) {
    if (request.ageMs() != null) {
      return 0; // A copy forces every check, and must lack nothing.
    } else if (request.forces(Guess.FORMER) && !request.changedOnly()) {
      return Long.MAX_VALUE;
    }
    return history
        .latest()
        .map(latest -> history.wholeBuildBehind(latest).terms().basis())
        .filter(last -> last.at() <= request.at())
        .map(Basis::first)
        .orElse(0L);
  }

  /** The position up to which the newest version needs none of those after this one. */
  static long pastReverted(long after, VersionHistory history, BuildSite site, Job job) {
    return after < site.catalog().logAfter()
        ? after
        : new VoidChanges(reverts(history), after, null, site, job)
            .pastDirectWrites(after, site.log(), job);
  }

  private static List<Published> reverts(VersionHistory history) {
    return VoidChanges.revertsIn(history.latest().map(Published::number).orElse(0L), history);
  }

  /** For the publisher of a build; null unless it lacks some, and its job takes no cut. */
  static @Nullable String notice(PublishRequest request, long after, BuildSite site) {
    if (request.offsets() == null || request.changedOnly() || request.cut() != null) {
      return null;
    }
    Oldest oldest = oldest(site, Math.max(request.at(), after));
    return oldest == null ? null : explain("this build", oldest, site);
  }

  /** For {@code check}; null if there is nothing to say. Safe on any thread. */
  public @Nullable String warning() {
    return warning;
  }

  /** Brings the warning up to date. It may read the log, so one thread calls it now and then. */
  public void review() {
    VersionHistory history = site.versions().history();
    Published build = history.latest().map(history::wholeBuildBehind).orElse(null);
    Basis basis = build == null ? null : build.terms().basis();
    if (build == null || basis == null || !basis.isWhole() || basis.offsets() == null) {
      warning = null;
      judged = List.of();
      return;
    }
    long logAfter = site.catalog().logAfter();
    List<Long> now =
        List.of(
            build.number(),
            (long) reverts(history).size(),
            logAfter > basis.first() ? logAfter : 0);
    if (!now.equals(judged)) {
      Oldest oldest =
          staysBehind(build, basis, history)
              ? oldest(site, pastReverted(basis.first(), history, site, new Job()))
              : null;
      // One that came later may yet be read by a job of another kind.
      warning =
          oldest == null || oldest.savedAtMillis > build.publishedMillis()
              ? null
              : explain("the build of version " + build.number(), oldest, site);
      judged = now;
    }
  }

  /** A job that reads a new cut each night has them by the next. */
  private static boolean staysBehind(Published build, Basis basis, VersionHistory history) {
    return basis.at() == 0
        || history.ancestry(build.number()).stream()
            .skip(1)
            .filter(earlier -> !earlier.isChangedOnly())
            .findFirst()
            .map(earlier -> earlier.terms().basis())
            .filter(old -> old.at() == basis.at() && !old.hasStamp(basis.at(), basis.offsets()))
            .isPresent();
  }

  /** Each names the one before it, so this reads only their own batches. */
  private static @Nullable Oldest oldest(BuildSite site, long after) {
    long logAfter = Math.max(site.catalog().logAfter(), site.log().after());
    long end = site.lastChanges().get().getOrDefault(Stamp.POSITIONS, 0L);
    Oldest oldest = null;
    for (int steps = 0; end > after; steps++) {
      if (steps == MAX_STEPS) {
        end = after + 1;
      }
      if (end <= logAfter) {
        return new Oldest(end, 0);
      }
      Batch batch = site.log().range(end - 1, end).next();
      oldest = new Oldest(end, batch.savedAtMillis());
      end = Math.min(end - 1, previous(batch, end));
    }
    return oldest;
  }

  private static long previous(Batch batch, long end) {
    long after = batch.after();
    for (Write write : batch.writes()) {
      if (after + write.changes().size() >= end) {
        return after - write.gap();
      }
      after += write.changes().size();
    }
    return 0;
  }

  private static String explain(String build, Oldest oldest, BuildSite site) {
    String drops =
        oldest.savedAtMillis == 0
            ? "has dropped them. A build by offsets"
            : "may drop them from %s on. A later build by offsets"
                .formatted(
                    Instant.ofEpochMilli(oldest.savedAtMillis)
                        .plus(site.versions().logRetention())
                        .truncatedTo(ChronoUnit.SECONDS));
    return "%s lacks direct writes, such as that at position %d, and the log %s is then refused until one gives them up with %s. To keep them, send them through a source too, or have the job read a cut"
        .formatted(build, oldest.position, drops, Guess.FORMER.flag());
  }
}
