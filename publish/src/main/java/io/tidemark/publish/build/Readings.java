package io.tidemark.publish.build;

import io.tidemark.core.Deadlines;
import io.tidemark.publish.build.Counter.Count;
import io.tidemark.publish.build.Counter.Increment;
import io.tidemark.publish.build.Windows.Window;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ways to read a build's counter. Each is a deadline that the counter may have had before the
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

  private final Counts counts;
  private final Increment first;
  private final long lastHeld;
  private final Windows logged;
  private final Windows read;
  private final @Nullable Window likeBuilt;
  private final long time;
  private final long now;
  private long[] left;

  /** The counts stand at {@code time}. A job may have dropped what has expired by {@code now}. */
  Readings(List<Increment> increments, Counts counts, long time, long now) {
    this.counts = counts;
    this.time = time;
    this.now = now;
    List<Increment> held = increments.stream().filter(Increment::held).toList();
    first = increments.getFirst();
    lastHeld = held.isEmpty() ? -1 : held.getLast().position();
    logged = new Windows(increments);
    read = new Windows(held);
    likeBuilt = counts.built() == null ? null : read.endingAt(counts.built().deadline());
    LongStream shown =
        Stream.of(counts.built(), counts.live())
            .filter(Objects::nonNull)
            .mapToLong(Count::deadline);
    left =
        LongStream.concat(
                LongStream.concat(LongStream.of(0, time, Deadlines.NEVER), shown),
                increments.stream().mapToLong(Increment::time))
            .distinct()
            .toArray();
  }

  /** Whether all that are left give one count. */
  boolean agree() {
    return LongStream.of(left).allMatch(earlier -> Objects.equals(count(earlier), count()));
  }

  /** The new version's count by the first that is left; null for none. */
  @Nullable Count count() {
    return count(left[0]);
  }

  private @Nullable Count count(long earlier) {
    Count built = counts.built();
    Window window = logged.last(earlier);
    if (built == null) {
      // The job dropped a counter that has expired, or else it meant to reset it.
      if (jobsDeadline(earlier) > now) {
        return counts.added();
      } else if (window == null) {
        return endsAt(counts.live(), earlier) ? counts.live() : null;
      }
      return Count.at(window.count(), time);
    }
    boolean fits = fitsBuild(earlier);
    Window jobs = fits || likeBuilt == null ? read.last(earlier) : likeBuilt;
    if (window == null || (fits && jobs == null)) {
      return counts.added();
    }
    boolean inBuild = window.position() <= lastHeld;
    if (!fits && likeBuilt == null && !(inBuild && window.position() > first.position())) {
      return counts.added(); // The job chose the deadline, and lacks nothing of an earlier window.
    }
    long correction = inBuild && jobs != null ? built.value() - jobs.count().value() : 0;
    return Count.at(
        new Count(window.count().value() + correction, window.count().deadline()), time);
  }

  /** Whether the count would be another, had the job dropped the counter as early as this. */
  boolean mayBeReset(long droppedFrom) {
    return counts.built() == null
        && !Objects.equals(count(), counts.added())
        && LongStream.of(left).anyMatch(earlier -> jobsDeadline(earlier) > droppedFrom);
  }

  private long jobsDeadline(long earlier) {
    Window window = read.last(earlier);
    return window == null ? earlier : window.count().deadline();
  }

  private boolean fitsBuild(long earlier) {
    return counts.built() == null || endsAt(counts.built(), jobsDeadline(earlier));
  }

  boolean fitsLiveDeadline(long earlier) {
    Window window = logged.last(earlier);
    long deadline = window == null ? earlier : window.count().deadline();
    return counts.live() == null ? deadline <= time : endsAt(counts.live(), deadline);
  }

  private static boolean endsAt(@Nullable Count count, long deadline) {
    return count != null && count.deadline() == deadline;
  }

  /** Keeps those that give the live table's count. */
  void goByLive() {
    keep(earlier -> {
      Window window = logged.last(earlier);
      return window == null
          ? fitsLiveDeadline(earlier)
          : Objects.equals(Count.at(window.count(), time), counts.live());
    });
  }

  /** Takes this one, unless the job has plainly read a counter with another deadline. */
  boolean goBy(long earlier) {
    if (fitsBuild(earlier)) {
      left = new long[] {earlier};
    }
    return fitsBuild(earlier);
  }

  /** Keeps those that give the same window and count as this one. */
  void prefer(long earlier) {
    keep(other ->
        Objects.equals(logged.last(other), logged.last(earlier))
            && Objects.equals(count(other), count(earlier)));
  }

  /**
   * Keeps those that the live table and the build bear out.
   *
   * @param takenLive whether no job has had a say in the live count
   */
  void goBySigns(boolean takenLive) {
    Count live = counts.live();
    if (live != null
        && (takenLive ? live.deadline() != first.deadline() : live.deadline() > first.deadline())
        && logged.endingAt(live.deadline()) != null) {
      // A deadline that came with a later increment was not there before the first.
      keep(earlier -> earlier != live.deadline());
    }
    if (takenLive) {
      goByLive();
    }
    keep(this::fitsLiveDeadline);
    keep(this::fitsBuild);
    if (counts.built() != null) {
      // A build that is just what a copying job makes has no correction.
      keep(earlier -> Objects.equals(count(earlier), live));
    }
  }

  /** A sign that fits none tells nothing: some job has had a say in it. */
  private void keep(LongPredicate fits) {
    long[] fitting = LongStream.of(left).filter(fits).toArray();
    left = fitting.length == 0 ? left : fitting;
  }
}
