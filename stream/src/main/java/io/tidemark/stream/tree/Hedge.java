package io.tidemark.stream.tree;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a standby for the next batches when they are late, and then the other. That is harmless if
 * the log is only idle, so it need not wait until the primary is known to be at fault. If neither
 * has answered and the primary is quiet too, it polls them, to learn whether they live.
 */
final class Hedge {
  private static final long SLACK_NANOS = Duration.ofMillis(8).toNanos();
  private static final int WAITS_BEFORE_POLL = 3;

  private final Env env;
  private final Live live;
  private final Supplier<List<Parent>> standbys;
  private final Supplier<@Nullable Parent> primary;
  private final long mostNanos;
  private final Runnable onDue = this::onDue;
  private long usualGapNanos;
  private long lastSentNanos;
  private int waits;
  private Loop.@Nullable Timer timer;

  /** {@code standbys} gives those that may be asked, the best first. */
  Hedge(
      Env env,
      Live live,
      Supplier<@Nullable Parent> primary,
      Supplier<List<Parent>> standbys,
      Duration longestWait) {
    this.env = env;
    this.live = live;
    this.primary = primary;
    this.standbys = standbys;
    this.mostNanos = longestWait.toNanos();
    this.usualGapNanos = mostNanos;
  }

  /** Learns the primary's rhythm from a frame with batches, by the primary's clock. */
  void onPrimaryBatches(long sentNanos) {
    long gap = sentNanos - lastSentNanos;
    lastSentNanos = sentNanos;
    // A longer gap is a pause, or a change of parent, and counts for no more than the longest wait.
    usualGapNanos += ((gap < 0 ? mostNanos : Math.min(gap, mostNanos)) - usualGapNanos) / 16;
  }

  /** Starts the wait afresh, as the head has moved. */
  void restart() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    start();
  }

  /** Starts a wait unless one is running, as some parent has more or is new. */
  void start() {
    if (timer == null) {
      waits = 0;
      arm();
    }
  }

  private long waitNanos() {
    return Math.min(mostNanos, usualGapNanos * 3 / 2 + SLACK_NANOS);
  }

  private void arm() {
    timer = env.loop().schedule(Duration.ofNanos(waitNanos()), onDue);
  }

  /** If it was this node that stood still, the batches are waiting, and cancel the timer. */
  private void onDue() {
    timer = env.loop().afterInput(this::onLate);
  }

  private void onLate() {
    timer = null;
    waits++;
    Parent current = primary.get();
    if (current != null && current.isMidFrame()) {
      return;
    }
    long now = env.clock().nanos();
    if (waits == WAITS_BEFORE_POLL
        && current != null
        && current.quietNanos(now) > 2 * waitNanos()) {
      standbys.get().forEach(standby -> standby.poll(now));
    }
    if (askOne() || waits < WAITS_BEFORE_POLL) {
      arm();
    }
  }

  private boolean askOne() {
    for (Parent standby : standbys.get()) {
      if (standby.ask(live.head())) {
        return true;
      }
    }
    return false;
  }
}
