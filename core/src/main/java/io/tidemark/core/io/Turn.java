package io.tidemark.core.io;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A table's turn at work that takes so much heap that only a few of a node's tables may do it at
 * once. A turn that is not used lapses, so a table that waits for a peer or a disk cannot stop the
 * others. Used on the table's loop.
 */
public final class Turn {
  private static final Duration LAPSE = Duration.ofSeconds(3);

  /** Each kind has its own queue, as one may wait for another. */
  public enum Work {
    UNPACK_LOG(200),
    UNPACK_CHUNKS(3000),
    FETCH_LARGE_BATCH(0);

    private final long fairNanos;

    Work(long fairMillis) {
      fairNanos = Duration.ofMillis(fairMillis).toNanos();
    }
  }

  private final Env env;
  private final Work work;
  private final @Nullable Turns turns;
  private final Runnable wake;
  private CompletableFuture<Void> awaited = CompletableFuture.completedFuture(null);

  /** Set while the turn is held. */
  private Loop.@Nullable Timer lapse;

  private boolean entered;
  private long begunNanos;
  private long usedNanos;

  /** Runs {@code wake} when a turn comes for which it has had to wait. */
  public Turn(Env env, Work work, Runnable wake) {
    this.env = env;
    this.work = work;
    this.wake = wake;
    turns = env.loop().turns(work);
  }

  /** Takes the turn or uses it further, or else joins the queue and returns false. */
  public boolean take() {
    if (turns == null) {
      return true;
    }
    entered = true;
    usedNanos = env.clock().nanos();
    if (lapse == null && turns.enter(this)) {
      begunNanos = usedNanos;
      lapse = env.loop().schedule(LAPSE, this::lapseIfUnused);
    }
    return lapse != null;
  }

  /** Completes once it has taken the turn. One caller may wait at a time. */
  public CompletableFuture<Void> await() {
    awaited = take() ? CompletableFuture.completedFuture(null) : new CompletableFuture<>();
    return awaited;
  }

  /** Whether its table never has to wait. */
  public boolean isFree() {
    return turns == null;
  }

  public boolean isHeld() {
    return turns == null || lapse != null;
  }

  /** Whether any table waits for such a turn. */
  public boolean isWanted() {
    return waiting() > 0;
  }

  /** How many tables wait for such a turn. */
  public int waiting() {
    return turns == null ? 0 : turns.waiting();
  }

  /** Whether its holder should start nothing more, as it has had its time and others wait. */
  public boolean isOver() {
    return lapse != null && env.clock().nanos() - begunNanos >= work.fairNanos && isWanted();
  }

  /** Passes the turn on if it is held. A place in the queue is kept. */
  public void release() {
    if (lapse != null) {
      leave();
    }
  }

  /** Gives up the turn, or the place in the queue. */
  public void leave() {
    if (lapse != null) {
      lapse.cancel();
      lapse = null;
    }
    if (entered && turns != null) {
      entered = false;
      turns.leave(this::equals);
    }
  }

  Loop loop() {
    return env.loop();
  }

  /** On any thread. */
  void onGranted() {
    env.loop()
        .execute(() -> {
          if (turns != null && turns.isHeldBy(this) && take()) {
            awaited.complete(null);
            wake.run();
          }
        });
  }

  private void lapseIfUnused() {
    Duration left = LAPSE.minusNanos(env.clock().nanos() - usedNanos);
    if (left.isPositive()) {
      lapse = env.loop().schedule(left, this::lapseIfUnused);
    } else {
      leave();
    }
  }
}
