package io.tidemark.publish.build;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Deadlines;
import io.tidemark.core.TagCursor;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One counter's increments, from the first that a build lacks. Only those in one window commute,
 * and a build does not say where the last window opened. So the live table, or else the log, says
 * where that was, and the build says by how much the job has corrected it.
 *
 * <p>It is shown the increments twice, and keeps none.
 */
final class Counter {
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

  /** Opened by the increment at a position. The sums are of the increments before it. */
  private record Window(long position, long deadline, long sumBefore, long heldBefore) {}

  /** The increments so far. */
  private static final class Sums {
    long all;
    long held;
    boolean fell;

    Window openedBy(Increment next) {
      return new Window(next.position, next.deadline, all, held);
    }

    void add(Increment next) {
      all += next.by;
      held += next.held ? next.by : 0;
      fell |= next.by < 0;
    }
  }

  private final @Nullable Count built;
  private final Increment first;
  private final boolean takenLive;
  private final Sums total = new Sums();
  private final Sums traced = new Sums();
  private Increment last;
  private @Nullable Increment lastHeld;
  private boolean anyDeadline;
  private @Nullable Count live;

  /** The last window if there was no counter before the first increment. */
  private Window logged;

  /** The one that gives the live table's count. */
  private @Nullable Window shown;

  private boolean builtIsSum;
  private boolean builtHasTheirDeadline;
  private boolean mayHaveClosed;
  private long tracedTime;
  private @Nullable Increment tracedHeld;
  private long firstHeldDeadline = Deadlines.NEVER;

  /** {@code takenLive} tells whether the live table applied the first increment itself. */
  Counter(@Nullable Count built, Increment first, boolean takenLive) {
    this.takenLive = takenLive;
    this.built = built;
    this.first = first;
    last = first;
    logged = total.openedBy(first);
    survey(first);
  }

  /** The first showing. */
  void survey(Increment next) {
    if (logged.deadline <= next.time) {
      logged = total.openedBy(next);
    }
    total.add(next);
    anyDeadline |= next.deadline != Deadlines.NEVER;
    last = next;
    if (next.held) {
      lastHeld = next;
      firstHeldDeadline = Math.min(firstHeldDeadline, next.deadline);
    }
  }

  /** Whether the build holds an increment after one that it lacks, or may have dropped the tag. */
  boolean isInDoubt() {
    return lastHeld != null || (built == null && takenLive);
  }

  void compareWith(@Nullable Count liveCount) {
    live = liveCount;
  }

  boolean hasDeadline() {
    return anyDeadline;
  }

  /** The second showing, once it has the live count as that reads at {@code time}. */
  void trace(Increment next, long time) {
    if (next.position < first.position) {
      return;
    }
    if (built != null && next.held) {
      builtIsSum |= built.value == total.held - traced.held && mayOpenForJob(next);
      builtHasTheirDeadline |= built.deadline == next.deadline;
    }
    // A counter can pass through 0 with no window closing, and none closes within a second.
    boolean telling =
        anyDeadline
            || (next.time > tracedTime
                && (!traced.fell || (built != null && built.value == total.held - traced.held)));
    tracedTime = next.time;
    if (shown == null && telling && new Count(total.all - traced.all, next.deadline).equals(live)) {
      shown = traced.openedBy(next);
    }
    mayHaveClosed |= next.deadline <= time && (next.deadline > last.time || next.equals(last));
    traced.add(next);
    if (next.held) {
      tracedHeld = next;
    }
  }

  /** Whether a job that counts only the held increments can have opened a window with this one. */
  private boolean mayOpenForJob(Increment next) {
    if (tracedHeld == null || firstHeldDeadline <= next.time) {
      return true;
    }
    // Only a counter from before them all is left to close, unless it is known to have done so.
    return tracedHeld.time < next.time && (shown == null || shown.position > tracedHeld.position);
  }

  /**
   * The new version's count; null for none.
   *
   * @param added the build's count with the lacking increments applied to it
   * @param witnessed whether the live count is a table's, and so knows of what came before the log
   */
  @Nullable Count settle(@Nullable Count added, boolean witnessed, long now) {
    boolean reopened = shown != null && shown.position > first.position;
    if (Objects.equals(added, live)) {
      return added;
    } else if (built == null) {
      // The job dropped a counter that had expired by its own time, or else it meant to reset it.
      return reopened || firstHeldDeadline <= now || Count.at(live, now) == null ? live : added;
    } else if (lastHeld == null) {
      return added;
    } else if (!reopened
        && live != null
        && live.deadline == built.deadline
        && !(anyDeadline && builtHasTheirDeadline)) {
      return added; // The build and the live table are in one window, which no held increment
      // opened.
    }
    Window window = Objects.requireNonNullElse(shown, logged);
    boolean inBuild = window.position <= lastHeld.position;
    if (!builtIsSum && !builtHasTheirDeadline && !(witnessed && reopened && inBuild)) {
      return added; // The build's window is older than all of them.
    } else if (live == null && mayHaveClosed) {
      return null;
    }
    long correction = builtIsSum || !inBuild ? 0 : built.value - (total.held - window.heldBefore);
    return new Count(total.all - window.sumBefore + correction, window.deadline);
  }
}
