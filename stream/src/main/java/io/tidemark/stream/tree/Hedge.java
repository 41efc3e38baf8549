package io.tidemark.stream.tree;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the standbys for the next batches as soon as they are late. That is harmless if the log is
 * only idle, so it needs no verdict on the primary, and while frames come on time it sends nothing.
 * See journal/failover.md for the ways that need no timer at all.
 *
 * <p>No batch of a quiet table is ever due. One standby is asked as soon as it would be for a busy
 * table, and the other after the usual gap. On a shared connection that time starts anew with each
 * frame of any table, since those show that the primary lives.
 */
final class Hedge {
  private static final long SLACK_NANOS = Duration.ofMillis(8).toNanos();
  private static final int GAPS_IN_MEAN = 16;

  private static final long STEP_NANOS = Duration.ofMillis(2).toNanos();

  /** The margin grows by a step for a late frame, and so many that are in time undo that. */
  private static final int FRAMES_A_STEP = 50;

  /** A frame with no more changes is of a quiet table, and a second copy of it costs little. */
  private static final int FEW_CHANGES = 8;

  private final Env env;
  private final Live live;
  private final Supplier<List<Parent>> standbys;
  private final Supplier<@Nullable Parent> primary;
  private final long mostGapNanos;
  private final long quietGapNanos;
  private final Runnable onDue = this::onDue;

  /** Writes that come in bursts would otherwise be fetched again after every burst. */
  private long usualGapNanos;

  /** How late a frame may be. It settles where few of those that do come are later. */
  private long marginNanos = Lane.SLACK_NANOS + STEP_NANOS;

  private long lastHeardNanos;
  private boolean quiet;
  private long lastSentNanos;
  private Loop.@Nullable Timer timer;

  /** Whether the timer awaits the silence of the primary's connection. */
  private boolean watchesConnection;

  /** {@code standbys} gives those that may be asked. */
  Hedge(
      Env env,
      Live live,
      Supplier<@Nullable Parent> primary,
      Supplier<List<Parent>> standbys,
      StreamSettings settings) {
    this.env = env;
    this.live = live;
    this.primary = primary;
    this.standbys = standbys;
    this.mostGapNanos = settings.patience().toNanos();
    this.quietGapNanos = settings.frameInterval().toNanos();
  }

  /** Notes a frame that has been taken, and where the head was before it. */
  void onFrame(Parent parent, Down.Frame frame, long headBefore) {
    if (parent.isFollowed() && !frame.batches().isEmpty()) {
      // A longer gap is a pause, or a change of parent.
      long gap = Math.clamp(frame.sentNanos() - lastSentNanos, 0, mostGapNanos);
      usualGapNanos += (gap - usualGapNanos) / GAPS_IN_MEAN;
      lastSentNanos = frame.sentNanos();
      adjustMargin(parent.heardNanos() - lastHeardNanos - gapNanos());
      lastHeardNanos = parent.heardNanos();
    }
    if (live.head() > headBefore) {
      quiet = live.head() - headBefore <= FEW_CHANGES;
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
    if (timer == null && (frame.head() > headBefore || parent.isNew())) {
      timer =
          parent.isFollowed() || live.head() == headBefore
              ? awaitNext()
              : after(earlyNanos(), this::afterAnswer);
    }
  }

  /** A frame that is later than any margin allows says nothing of what the margin should be. */
  private void adjustMargin(long lateNanos) {
    long mostNanos = gapNanos() / 4 + SLACK_NANOS;
    if (lateNanos <= mostNanos) {
      long stepNanos = lateNanos > marginNanos ? STEP_NANOS : -STEP_NANOS / FRAMES_A_STEP;
      // A lane may hold a batch past its slot, for as long again if that is short.
      long leastNanos = Math.min(Lane.SLACK_NANOS, gapNanos()) + STEP_NANOS;
      marginNanos = Math.clamp(marginNanos + stepNanos, leastNanos, mostNanos);
    }
  }

  /** The standbys have changed, and a question that stands is put to the new ones too. */
  void onMove() {
    if (timer == null) {
      timer = after(waitNanos(), onDue);
    }
  }

  /** Its connection may go on for other tables, and says nothing of the new primary. */
  void forgetPrimary() {
    if (timer != null && watchesConnection) {
      timer.cancel();
      timer = after(waitNanos(), onDue);
    }
  }

  private Loop.Timer awaitNext() {
    Parent current = quiet ? primary.get() : null;
    Loop.Timer shared = current == null ? null : current.afterSharedSilence(waitNanos(), onDue);
    if (shared == null) {
      return after(waitNanos(), onDue);
    }
    watchesConnection = true;
    return shared;
  }

  /**
   * A standby has had to deliver. Unless the primary has shown since that it was only slow, the
   * next question goes out before the next frame is due, and that frame is not late at all.
   */
  private void afterAnswer() {
    Parent current = primary.get();
    if (current == null || env.clock().nanos() - current.heardNanos() > waitNanos()) {
      onDue();
    } else {
      timer = after(waitNanos() - earlyNanos(), onDue);
    }
  }

  private Loop.Timer after(long nanos, Runnable task) {
    watchesConnection = false;
    return env.loop().schedule(Duration.ofNanos(nanos), task);
  }

  private long waitNanos() {
    return gapNanos() + marginNanos;
  }

  private long earlyNanos() {
    return Math.max(gapNanos() / 2, gapNanos() - SLACK_NANOS);
  }

  private long gapNanos() {
    Parent current = primary.get();
    long usual = quiet ? Math.min(usualGapNanos, quietGapNanos) : usualGapNanos;
    return Math.max(usual, current == null ? 0 : current.intervalNanos());
  }

  /** If it was this node that stood still, the batches are waiting, and cancel the timer. */
  private void onDue() {
    watchesConnection = false;
    timer = env.loop().afterInput(this::onLate);
  }

  private void onLate() {
    timer = null;
    Parent current = primary.get();
    if (current != null && current.isMidFrame()) {
      return;
    }
    long earlyByNanos = (usualGapNanos - gapNanos()) * 5 / 4;
    if (earlyByNanos > SLACK_NANOS) {
      quiet = false;
      timer = after(earlyByNanos, onDue);
      standbys.get().stream().limit(1).forEach(standby -> standby.ask(live.head()));
    } else {
      standbys.get().forEach(standby -> standby.ask(live.head()));
    }
  }
}
