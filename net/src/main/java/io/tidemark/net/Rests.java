package io.tidemark.net;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Makes one thread give way on a busy machine. Once it waits for a core longer than it runs, each
 * further moment of waiting buys many of sleep between its tasks.
 *
 * <p>Niceness would give way too, but its waits fall anywhere in the code. A collection has to stop
 * every thread, so the stream and the host would wait with it. A sleeping thread holds up nobody.
 */
final class Rests {
  static final int PER_WAIT = 30;
  static final Duration LONGEST = Duration.ofMillis(200);

  /** The most waiting that earlier running can excuse. */
  static final Duration CREDIT = Duration.ofMillis(10);

  /** Waking on an idle machine can take this long. */
  static final Duration HARMLESS_WAIT = Duration.ofNanos(200_000);

  /** Looking takes two system calls, which a run of tiny tasks should not pay for each. */
  private static final Duration BETWEEN_LOOKS = Duration.ofNanos(500_000);

  static final ScopedValue<Rests> OWN = ScopedValue.newInstance();

  private final LongSupplier clock;
  private final LongSupplier excess;
  private final LongConsumer sleep;
  private long lookedAtNanos;
  private long excusedNanos;

  /** All three are in nanoseconds, and the second is as {@link CoreWaits#excessNanos}. */
  Rests(LongSupplier clock, LongSupplier excess, LongConsumer sleep) {
    this.clock = clock;
    this.excess = excess;
    this.sleep = sleep;
    lookedAtNanos = clock.getAsLong();
    excusedNanos = excess.getAsLong();
  }

  /** Runs the whole life of a thread, in which {@link #betweenTasks} then takes its rests. */
  static void during(Runnable life) {
    CoreWaits waits;
    try {
      waits = new CoreWaits();
    } catch (IOException _) {
      life.run(); // Some sandboxes keep no count, which changes only timing.
      return;
    }
    try (waits) {
      var rests = new Rests(System::nanoTime, waits::excessNanos, LockSupport::parkNanos);
      ScopedValue.where(OWN, rests).run(life);
    }
  }

  /** Does nothing on a thread that takes no rests. */
  static void betweenTasks() {
    if (OWN.isBound()) {
      OWN.get().take();
    }
  }

  /** Sleeps for as long as is due. */
  void take() {
    if (clock.getAsLong() - lookedAtNanos < BETWEEN_LOOKS.toNanos()) {
      return;
    }
    long total = excess.getAsLong();
    excusedNanos = Math.min(excusedNanos, total + CREDIT.toNanos());
    long wait = total - excusedNanos;
    if (wait > HARMLESS_WAIT.toNanos()) {
      sleep.accept(Math.min(wait * PER_WAIT, LONGEST.toNanos()));
      // Or waking from each rest would earn the next.
      excusedNanos = excess.getAsLong();
    }
    lookedAtNanos = clock.getAsLong();
  }
}
