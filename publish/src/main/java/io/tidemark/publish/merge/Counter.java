package io.tidemark.publish.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.TagCursor;
import io.tidemark.core.row.Deadlines;
import io.tidemark.publish.merge.Readings.Reading;
import io.tidemark.publish.roll.Misfits;
import io.tidemark.publish.rows.EncodedRow;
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
  private @Nullable Reading reading;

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

  /**
   * After the second showing. It is settled if the live table bears out the plain sum, which spares
   * most builds a reading of the past.
   */
  void open(JobTime jobTime, boolean ownTimes, long time) {
    var counts = new Readings.Counts(built, added, live);
    readings = new Readings(increments, counts, jobTime, ownTimes, time);
    var plain = new Reading(added, null);
    if (plain.equals(readings.agreed(takenLive))) {
      reading = plain;
    }
  }

  boolean isSettled() {
    return reading != null;
  }

  /** Takes the deadline that the first increment met, or 0 if it met no counter. */
  void startsFrom(long deadline) {
    reading = readings().from(deadline);
  }

  Reading reading() {
    return reading != null ? reading : readings().fromAny(takenLive);
  }

  @Nullable Count live() {
    return live;
  }

  private Readings readings() {
    return Objects.requireNonNull(readings);
  }
}
