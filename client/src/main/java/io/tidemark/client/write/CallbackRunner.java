package io.tidemark.client.write;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * Sees that every request in flight ends, and that its callers are told. It has a thread from the
 * start, and goes by how things stand rather than by callbacks, so an error costs it only a round.
 */
final class CallbackRunner {
  private static final long LOOK_WHILE_IDLE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LOOK_WHILE_BUSY_NANOS = Duration.ofMillis(20).toNanos();

  private final Outbox outbox;
  private final Losses losses;
  private final UnheardFailures unheard;
  private final Executor threads;
  private final List<Telling> tellings = new CopyOnWriteArrayList<>();
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-writer-answers").daemon().unstarted(this::run);

  /**
   * @param threads on which futures complete
   */
  CallbackRunner(Outbox outbox, Losses losses, UnheardFailures unheard, Executor threads) {
    this.outbox = outbox;
    this.losses = losses;
    this.unheard = unheard;
    this.threads = threads;
  }

  /** It ends once the outbox is closed and every caller is told. */
  void start() {
    thread.start();
  }

  /** Has it look now. Takes no memory. */
  void wake() {
    LockSupport.unpark(thread);
  }

  private void run() {
    while (true) {
      boolean idle = false;
      try {
        look();
        if (tellings.isEmpty() && outbox.isFinished()) {
          return;
        }
        idle = tellings.isEmpty();
      } catch (Throwable e) {
        // The next round takes up what this one left.
      }
      Thread.interrupted();
      LockSupport.parkNanos(idle ? LOOK_WHILE_IDLE_NANOS : LOOK_WHILE_BUSY_NANOS);
    }
  }

  private void look() {
    long now = outbox.nanos();
    for (Flight flight : outbox.inFlight()) {
      flight.giveUpIfOverdue(now);
      if (flight.expired()) {
        outbox.wake();
      } else if (tellings.stream().noneMatch(telling -> telling.flight.equals(flight))) {
        Flight.Outcome[] outcomes = flight.outcomes(losses);
        if (outcomes != null) {
          tellings.add(new Telling(flight, outcomes));
        }
      }
    }
    for (Telling telling : tellings) {
      telling.noteFailures();
      outbox.release(telling.flight);
      telling.advance(threads);
    }
    tellings.removeIf(Telling::isOver);
    unheard.logIfDue(now);
  }

  /** Waits, even on an interrupted thread, until the callers of ended requests are told. */
  void awaitTold() {
    // The limit is for a callback that blocks, or that is itself closing the writer.
    long limitNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
    boolean interrupted = false;
    for (Telling telling : tellings) {
      interrupted |= telling.await(limitNanos);
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
