package io.tidemark.publish.merge;

import io.tidemark.core.row.Deadlines;
import io.tidemark.publish.merge.Counter.Count;
import io.tidemark.publish.merge.Counter.Increment;
import io.tidemark.publish.merge.Windows.Window;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways to read a build's counter. Each starts from the deadline that the counter had before the
 * first increment that the build lacks, or 0 for no counter. That deadline decides the log's
 * windows and the job's, and so what the job has corrected or reset.
 */
final class Readings {
  /**
   * A counter in three tables, each null for none.
   *
   * @param added the build's, with the lacking increments applied to it
   */
  record Counts(@Nullable Count built, @Nullable Count added, @Nullable Count live) {}

  /**
   * @param count the new version's, as the log's times give it; null for none
   * @param ambiguity null if it is exact
   */
  record Reading(@Nullable Count count, @Nullable Ambiguity ambiguity) {}

  private final List<Increment> increments;
  private final Counts counts;
  private final Windows logged;
  private final Windows read;
  private final Windows lacking;
  private final JobTime jobTime;
  private final boolean ownTimes;
  private final long time;

  /**
   * @param ownTimes whether the job read the sources' records, and so may have gone by their times
   * @param time that at which the counts stand
   */
  Readings(
      List<Increment> increments, Counts counts, JobTime jobTime, boolean ownTimes, long time) {
    this.increments = increments;
    this.counts = counts;
    this.jobTime = jobTime;
    this.time = time;
    List<Increment> held = increments.stream().filter(Increment::held).toList();
    this.ownTimes = ownTimes || !held.isEmpty();
    logged = new Windows(increments);
    read = new Windows(held);
    lacking = new Windows(increments.stream().filter(one -> !one.held()).toList());
  }

  /** For a counter that had this deadline. */
  Reading from(long earlier) {
    Count built = counts.built();
    Window window = logged.last(earlier);
    Window jobs = read.last(earlier);
    long jobsDeadline = jobs == null ? earlier : jobs.count().deadline();
    if (built == null) {
      return jobTime.hadPassed(jobsDeadline, time)
          ? expired(earlier, window, jobsDeadline)
          : reset(earlier, window);
    } else if (built.deadline() != jobsDeadline) {
      return unlessLive(counts.added(), Ambiguity.WINDOW);
    } else if (window == null) {
      return new Reading(counts.added(), null);
    }
    // Whatever the job added to the count that it read is a correction, and ends with its window.
    Increment firstHeld = read.firstSince(window.position());
    long counted = jobs == null ? built.value() : jobs.count().value();
    long correction = firstHeld == null ? 0 : built.value() - counted;
    var count = new Count(window.count().value() + correction, window.count().deadline());
    boolean sameWindow =
        firstHeld == null || (jobs != null && jobs.position() == firstHeld.position());
    return sameWindow || (jobs != null && correction == 0)
        ? new Reading(Count.at(count, time), null)
        : unlessLive(Count.at(count, time), Ambiguity.WINDOW);
  }

  /** The job dropped a counter that had expired, which leaves the log's last window. */
  private Reading expired(long earlier, @Nullable Window window, long jobsDeadline) {
    if (window == null) {
      Count live = counts.live();
      return new Reading(live != null && live.deadline() == earlier ? live : null, null);
    }
    Count count = Count.at(window.count(), time);
    boolean mayBeReset =
        jobsDeadline > jobTime.atLeast()
            && read.firstSince(window.position()) != null
            && shown(count) != null;
    return new Reading(count, mayBeReset && !same(count, counts.added()) ? Ambiguity.EXPIRY : null);
  }

  /**
   * By its records' own times, the job may have seen the counter expire. So that nothing expired
   * comes back, only those lacking increments count that are in the log's open window.
   */
  private Reading reset(long earlier, @Nullable Window window) {
    if (!ownTimes) {
      return new Reading(counts.added(), null);
    } else if ((window == null ? earlier : window.count().deadline()) <= jobTime.now(time)) {
      return new Reading(null, null);
    }
    Window rest = lacking.lastSince(window == null ? 0 : window.position());
    return new Reading(rest == null ? null : Count.at(rest.count(), time), null);
  }

  /** For a counter whose earlier deadline nothing shows. */
  Reading fromAny(boolean takenLive) {
    Reading agreed = agreed(takenLive);
    return agreed != null ? agreed : unlessLive(counts.added(), Ambiguity.PAST);
  }

  /**
   * The reading if every possible deadline gives it; or else null.
   *
   * @param takenLive whether no job has had a say in the live count, which then rules some out
   */
  @Nullable Reading agreed(boolean takenLive) {
    List<Reading> readings =
        deadlines()
            .filter(earlier -> !takenLive || givesLive(earlier))
            .mapToObj(this::from)
            .distinct()
            .limit(2)
            .toList();
    return readings.size() == 1 ? readings.getFirst() : null;
  }

  /** One from each range within which they all read alike. */
  private LongStream deadlines() {
    long first = jobTime.atLeast();
    LongStream bounds =
        LongStream.of(0, time, first, first + 1, jobTime.now(time), Deadlines.NEVER);
    LongStream shown =
        Stream.of(counts.built(), counts.live())
            .filter(Objects::nonNull)
            .mapToLong(Count::deadline);
    return Stream.of(bounds, shown, increments.stream().mapToLong(Increment::time))
        .flatMapToLong(each -> each)
        .distinct();
  }

  private boolean givesLive(long earlier) {
    Window window = logged.last(earlier);
    Count live = counts.live();
    if (window != null) {
      return Objects.equals(Count.at(window.count(), time), live);
    }
    return live == null ? earlier <= time : live.deadline() == earlier;
  }

  /** A count that the fleet shows already needs no answer. */
  private Reading unlessLive(@Nullable Count count, Ambiguity ambiguity) {
    return new Reading(count, same(count, counts.live()) ? null : ambiguity);
  }

  private boolean same(@Nullable Count one, @Nullable Count other) {
    return Objects.equals(shown(one), shown(other));
  }

  private @Nullable Count shown(@Nullable Count count) {
    return Count.at(count, jobTime.now(time));
  }
}
