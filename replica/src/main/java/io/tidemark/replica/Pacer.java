package io.tidemark.replica;

import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Holds background work, on loops and on workers together, to a {@link CoreShare}. It charges
 * processor time alone: waiting for a core or a disk costs nothing. Safe on any thread.
 */
final class Pacer {
  /** Timers are too coarse to wait out less. */
  private static final long SLACK_NANOS = Duration.ofMillis(2).toNanos();

  private final Env env;
  private final CoreShare share;
  private final StagingAccount account;
  private volatile boolean lifted;

  /** Whether the loop is doing work that cannot wait. */
  private volatile boolean urgent;

  /** More at once would only take the cores from the compiler, while they run its slow code. */
  private final Semaphore processors = new Semaphore(Runtime.getRuntime().availableProcessors());

  /** For a fixed share. With infinitely many cores, nothing ever waits. */
  Pacer(Env env, double cores) {
    this(env, cores, cores, new StagingAccount(1));
  }

  /** For what the host can spare, up to so many cores. Pacers with one account share those. */
  Pacer(Env env, double mostCores, StagingAccount account) {
    this(env, Math.min(CoreShare.LEAST, mostCores), mostCores, account);
  }

  private Pacer(Env env, double leastCores, double mostCores, StagingAccount account) {
    this.account = account;
    this.env = env;
    this.share = new CoreShare(leastCores, mostCores, env.clock()::hasSpareCore);
  }

  StagingAccount account() {
    return account;
  }

  /** While it is lifted, nothing is charged and nothing waits. */
  void lift(boolean value) {
    lifted = value;
  }

  boolean unlimited() {
    return lifted || Double.isInfinite(share.cores());
  }

  /** Does work on this thread now, and charges it. */
  boolean charge(BooleanSupplier work) {
    return charge(work, true);
  }

  /**
   * Does work on the loop that cannot wait. Neither it nor the tasks that it starts are charged.
   */
  boolean exempt(BooleanSupplier work) {
    urgent = true;
    try {
      return work.getAsBoolean();
    } finally {
      urgent = false;
    }
  }

  void streamTook(long nanos) {
    share.streamTook(nanos);
  }

  /** See {@link CoreShare#isRacing}. */
  boolean isRacing() {
    return share.isRacing();
  }

  void streamIsLate() {
    share.streamIsLate();
  }

  private boolean charge(BooleanSupplier work, boolean needsOnlyACore) {
    if (unlimited()) {
      return work.getAsBoolean();
    }
    long start = env.clock().nanos();
    long ranBefore = env.clock().threadNanos();
    boolean result = work.getAsBoolean();
    long ran = env.clock().threadNanos() - ranBefore;
    if (needsOnlyACore) {
      long now = env.clock().nanos();
      // Giving way would win back none of what is stolen, and leave the other cores idle.
      long stolen = (long) ((double) ran * env.clock().stolenPerRun());
      share.note(now, ran, now - start - ran - stolen);
    }
    long cost = (long) (ran / share.cores());
    account.paidUpAtNanos.updateAndGet(paidUpAt -> Math.max(paidUpAt, start) + cost);
    return result;
  }

  /** Runs a task that touches no disk on another thread now, and charges it. */
  void work(Runnable task) {
    Runnable billed = urgent ? task : charged(task, true);
    boolean atOnce = urgent || unlimited();
    env.computers()
        .execute(
            atOnce
                ? () -> onAProcessor(billed)
                : () -> share.runInTurn(() -> onAProcessor(billed)));
  }

  private void onAProcessor(Runnable task) {
    processors.acquireUninterruptibly();
    try {
      task.run();
    } finally {
      processors.release();
    }
  }

  /** Runs the task on the loop as soon as the budget allows, behind whatever is waiting there. */
  Loop.Timer later(Runnable task) {
    // A timer, even of no delay, lets the loop read its sockets first.
    return env.loop().schedule(debt(), task);
  }

  /** The same world, with workers whose tasks wait for this budget and are charged to it. */
  Env paced(Env other) {
    return new Env(
        other.clock(), other.loop(), task -> whenDue(other, task), other.network(), other.random());
  }

  private void whenDue(Env other, Runnable task) {
    Duration wait = debt();
    if (wait.isZero()) {
      other.workers().execute(charged(task, false));
    } else {
      other.loop().schedule(wait, () -> other.workers().execute(charged(task, false)));
    }
  }

  private Runnable charged(Runnable task, boolean needsOnlyACore) {
    return () ->
        charge(
            () -> {
              task.run();
              return true;
            },
            needsOnlyACore);
  }

  private Duration debt() {
    long nanos = account.paidUpAtNanos.get() - env.clock().nanos();
    return nanos > SLACK_NANOS && !unlimited() ? Duration.ofNanos(nanos) : Duration.ZERO;
  }
}
