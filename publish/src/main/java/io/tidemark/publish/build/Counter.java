package io.tidemark.publish.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Deadlines;
import io.tidemark.core.TagCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One counter's increments, from the first that a build lacks. Only those in one window commute,
 * and a build does not say where the last window opened: see {@link Readings}.
 *
 * <p>It is shown the increments twice. It keeps them, summed by the second, only from the second
 * showing, which few counters need.
 */
final class Counter {
  /** How far back an increment looks for its like. */
  private static final int MERGED = 8;

  /** A counter's tag. */
  record Count(long value, long deadline) {
    /** Null if the row lacks the tag, or it is no number, which {@link Misfits} reports. */
    static @Nullable Count in(@Nullable EncodedRow row, byte[] name) {
      if (row != null) {
        for (TagCursor tag = row.tags(); tag.next(); ) {
          if (tag.nameLength() == name.length && Arrays.equals(tag.name(), name)) {
            try {
              return new Count(Long.parseLong(new String(tag.value(), ISO_8859_1)), tag.deadline());
            } catch (NumberFormatException _) {
              return null;
            }
          }
        }
      }
      return null;
    }

    static boolean expires(@Nullable Count count) {
      return count != null && count.deadline != Deadlines.NEVER;
    }

    static @Nullable Count at(@Nullable Count count, long time) {
      return count == null || count.deadline <= time ? null : count;
    }
  }

  /** {@code held} tells whether the build includes it. */
  record Increment(long position, long time, long by, long deadline, boolean held) {}

  private final @Nullable Count built;
  private final long firstPosition;
  private final List<Increment> increments = new ArrayList<>();
  private boolean takenLive = true;
  private boolean anyHeld;
  private boolean anyDeadline;
  private @Nullable Count added;
  private @Nullable Count live;
  private @Nullable Readings readings;

  Counter(@Nullable Count built, long firstPosition) {
    this.built = built;
    this.firstPosition = firstPosition;
  }

  /** The first showing. {@code taken} tells whether the live table applied it itself. */
  void survey(Increment next, boolean taken) {
    takenLive &= taken;
    anyDeadline |= next.deadline != Deadlines.NEVER;
    anyHeld |= next.held;
  }

  /** Whether the build holds an increment after one that it lacks, or may have dropped the tag. */
  boolean isInDoubt(boolean byJob) {
    return anyHeld || (built == null && byJob);
  }

  boolean hasDeadline() {
    return anyHeld && anyDeadline;
  }

  long firstPosition() {
    return firstPosition;
  }

  /** Takes the build's count with the lacking increments applied to it, and the live table's. */
  void compare(@Nullable Count addedCount, @Nullable Count liveCount) {
    added = addedCount;
    live = liveCount;
  }

  /** Whether a reset and an expiry come to the same. */
  boolean isMoot() {
    return built == null && Objects.equals(added, live);
  }

  /**
   * The second showing. A window that is open stays so for its second, so like increments merge.
   */
  void trace(Increment next) {
    if (next.position < firstPosition) {
      return;
    }
    for (int i = Math.max(0, increments.size() - MERGED); i < increments.size(); i++) {
      Increment old = increments.get(i);
      if (old.time == next.time
          && old.held == next.held
          && old.deadline == next.deadline
          && old.deadline > old.time) {
        increments.set(
            i, new Increment(old.position, old.time, old.by + next.by, old.deadline, old.held));
        return;
      }
    }
    increments.add(next);
  }

  /** After the second showing. It is settled if the live table bears out the plain sum. */
  void open(long time, long now) {
    var counts = new Readings.Counts(built, added, live);
    readings = new Readings(increments, counts, time, now);
    readings.goByLive();
    if (!takenLive || !readings.agree() || !Objects.equals(readings.count(), added)) {
      readings = new Readings(increments, counts, time, now);
    }
  }

  boolean isSettled() {
    return readings().agree();
  }

  /** See {@link Readings#mayBeReset}. */
  boolean mayBeReset(long droppedFrom) {
    return readings().mayBeReset(droppedFrom);
  }

  /** Takes the count that the first increment met. */
  void startsFrom(@Nullable Count earlier) {
    if (!readings().goBy(deadlineOf(earlier))) {
      readings().goBySigns(takenLive);
      readings().prefer(deadlineOf(earlier));
    }
  }

  /** For want of that count. */
  void goBySigns() {
    if (takenLive) {
      readings().goBySigns(takenLive);
    }
  }

  /** Takes that count as the log alone gives it, which cannot show a build's deadline. */
  void mayStartFrom(@Nullable Count earlier) {
    if (takenLive) {
      if ((!looksPlain() || Count.expires(earlier))
          && readings().fitsLiveDeadline(deadlineOf(earlier))) {
        readings().prefer(deadlineOf(earlier));
      }
    } else if (built == null || readings().fitsLiveDeadline(deadlineOf(earlier))) {
      startsFrom(earlier); // An earlier job had a say in the live value, so the log is surer.
    } else {
      readings().goBySigns(takenLive);
    }
  }

  private static long deadlineOf(@Nullable Count count) {
    return count == null ? 0 : count.deadline;
  }

  /** Whether neither it nor any of its increments shows a deadline. */
  private boolean looksPlain() {
    return !anyDeadline && !Count.expires(built) && !Count.expires(live);
  }

  /** The new version's count; null for none. */
  @Nullable Count count() {
    return isSettled() ? readings().count() : added;
  }

  private Readings readings() {
    return Objects.requireNonNull(readings);
  }
}
