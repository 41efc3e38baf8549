package io.tidemark.origin.ledger;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Change;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.row.Made;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * After a restore or a takeover, sources send again what the former log had. Writes are then dated
 * by that log's time, so that a counter whose window has ended since is still there to take its
 * increments. See journal/resent-increments.md.
 */
final class HeldTime {
  /** For sources that are in no feed, and so never say that they have caught up. */
  static final Duration LEAST = Duration.ofMinutes(10);

  private boolean allowed;
  private long formerSeconds;
  private long seconds;

  /** The Unix time of the restore or the takeover. */
  private long beganMillis;

  private long untilMillis;

  /** The position at which it began. */
  private long after;

  /** From now on every member holds the time. */
  void allow() {
    allowed = true;
  }

  boolean isAllowed() {
    return allowed;
  }

  /** Notes a Unix second that the former log had reached. */
  void formerLogAt(long unixSeconds) {
    formerSeconds = allowed ? Math.max(formerSeconds, unixSeconds) : 0;
  }

  void begin(long head, long wallMillis, long unixMillis) {
    if (allowed) {
      // A log that has had no write has no time, and a write at 0 would pass for undated.
      seconds = Math.max(1, formerSeconds);
      after = head;
      beganMillis = unixMillis;
      untilMillis = wallMillis + LEAST.toMillis();
    }
  }

  /** A sender that is in no feed has not caught up while it sends what the former log had. */
  void saved(Write write, Feeds feeds, long wallMillis) {
    if (seconds != 0 && resends(write, feeds, _ -> true)) {
      untilMillis = wallMillis + LEAST.toMillis();
    }
  }

  /** For such a sender that comes when the windows of its increments are gone; otherwise null. */
  Outcome.@Nullable Refused refusalIfLate(List<Write> parts, Feeds feeds) {
    return seconds == 0
            && beganMillis != 0
            && parts.stream()
                .anyMatch(part -> resends(part, feeds, change -> change.tags().hasDeadlines()))
        ? new Outcome.Refused(
            Outcome.Reason.RESENT_LATE,
            "nothing was saved: the write has increments with deadlines that were made between %s and the restore or takeover at %s, and their windows are no longer kept. Leave out those that have expired. To count the others in the present window, send them with no `made`, or from a continuous feed, such as a connector with no --until-end"
                .formatted(Instant.ofEpochSecond(formerSeconds), Instant.ofEpochMilli(beganMillis)))
        : null;
  }

  /** Older times do not count, or a producer whose clock is far behind would hold it for ever. */
  private boolean resends(Write write, Feeds feeds, Predicate<Change> counts) {
    long from = Math.max(1, formerSeconds);
    return write.changes().stream()
            .filter(change -> Made.of(change) >= from && Made.of(change) < beganMillis / 1000)
            .anyMatch(counts)
        && feeds.feedOf(write.source()).isEmpty();
  }

  /**
   * A write of this cluster's own, as the log keeps it. While the time is held it ends no window,
   * so each increment says when it was made.
   */
  Write dated(Write write, long nowSeconds) {
    if (seconds == 0) {
      return allowed ? write.map(change -> Made.at(change, 0)) : write;
    }
    return write.map(change ->
        Made.of(change) == 0 || Made.of(change) > nowSeconds
            ? Made.at(change, nowSeconds)
            : change);
  }

  /** A standby's feeds may have proved long before its takeover, which says nothing of the rest. */
  void endIfCaughtUp(long wallMillis, long unixMillis, long feedLagNanos) {
    if (wallMillis >= untilMillis
        && feedLagNanos != Tick.UNPROVED
        && NANOSECONDS.toMillis(feedLagNanos) <= unixMillis - beganMillis) {
      end();
    }
  }

  void end() {
    seconds = 0;
  }

  /** The Unix second at which the time is held; 0 if it is not. */
  long seconds() {
    return seconds;
  }

  /** The Unix time of the last restore or takeover; 0 if none is noted. */
  long beganMillis() {
    return beganMillis;
  }

  long after() {
    return after;
  }

  void write(FieldWriter out) {
    out.bool(1, allowed).uint(2, formerSeconds).uint(3, seconds).uint(4, untilMillis);
    out.uint(5, beganMillis).uint(6, after);
  }

  static HeldTime read(FieldReader in) {
    var held = new HeldTime();
    held.allowed = in.bool(1);
    held.formerSeconds = in.uint(2);
    held.seconds = in.uint(3);
    held.untilMillis = in.uint(4);
    held.beganMillis = in.uint(5);
    held.after = in.uint(6);
    return held;
  }
}
