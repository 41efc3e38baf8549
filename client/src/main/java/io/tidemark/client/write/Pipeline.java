package io.tidemark.client.write;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Erased;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Change;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends the outbox's requests, whose callers a {@link CallbackRunner} then answers. Nothing that is
 * thrown ends the thread of either.
 */
public final class Pipeline {
  /** What a write costs in memory beyond its changes. */
  private static final int WRITE_OVERHEAD_BYTES = 64;

  /** A write may be answered this share of the timeout late. */
  private static final int SPANS_PER_TIMEOUT = 50;

  /** A round trip drains only as many spans as there are requests in flight. */
  private static final long WANTED_SPAN_NANOS = Duration.ofMillis(100).toNanos();

  private static final long PAUSE_NANOS = Duration.ofMillis(10).toNanos();

  private static final long LAST_LOOK_NANOS = Duration.ofSeconds(2).toNanos();

  private final Carrier carrier;
  private final Outbox outbox;
  private final LoadShedder shedder;
  private final Duration timeout;
  private final Erased erased;
  private volatile String load = "";
  private final UnheardFailures unheard = new UnheardFailures();
  private final Losses losses = new Losses();
  private final CallbackRunner callbacks;
  private final Thread thread =
      Thread.ofPlatform().name("tidemark-writer").daemon().unstarted(this::run);
  private @Nullable Session session;
  private @Nullable Session lastToSave;
  private volatile Losses.Confirmed atSessionStart = losses.confirmed();
  private boolean sessionSpent;
  private final AtomicBoolean closed = new AtomicBoolean();

  public Pipeline(Carrier carrier, long queueBytes, Duration timeout) {
    this(carrier, queueBytes, timeout, Erased.ASK);
  }

  public Pipeline(Carrier carrier, long queueBytes, Duration timeout, Erased erased) {
    this(carrier, queueBytes, timeout, erased, Thread::startVirtualThread);
  }

  /**
   * @param threads on which futures complete
   */
  Pipeline(Carrier carrier, long queueBytes, Duration timeout, Erased erased, Executor threads) {
    this.erased = erased;
    this.carrier = carrier;
    this.outbox = new Outbox(queueBytes, spanNanos(timeout), carrier::nanos, System::nanoTime);
    carrier.onNewLog(losses::moved);
    this.timeout = timeout;
    shedder = new LoadShedder(carrier, timeout);
    callbacks = new CallbackRunner(outbox, losses, unheard, threads);
    try {
      callbacks.start();
      thread.start();
    } catch (OutOfMemoryError noThread) {
      outbox.close();
      throw noThread;
    }
  }

  static long spanNanos(Duration timeout) {
    long nanos = timeout.toNanos();
    return Math.clamp(WANTED_SPAN_NANOS, nanos / SPANS_PER_TIMEOUT, nanos / Outbox.MAX_IN_FLIGHT);
  }

  /** Gives its writes the name of a load in the log. It must come before the first. */
  public Pipeline named(String name) {
    load = name;
    return this;
  }

  /** Blocks while the queue is full. */
  public CompletableFuture<Saved> submit(List<Change> changes, long bytes) {
    var write =
        new Pending(
            changes,
            bytes + WRITE_OVERHEAD_BYTES,
            carrier.nanos() + timeout.toNanos(),
            new Answer<>(unheard));
    RefusedException loss = losses.take();
    if (loss != null) {
      turnAway(write, loss);
      return write.result();
    }
    try {
      if (!outbox.put(write)) {
        turnAway(write, "the writer's queue stayed full");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      turnAway(write, "interrupted while the queue was full");
    }
    return write.result();
  }

  private static void turnAway(Pending write, String why) {
    turnAway(write, RefusedException.ofChange(429, "busy", why, 0));
  }

  private static void turnAway(Pending write, RefusedException refusal) {
    write.result().willFail(refusal);
    write.result().completeExceptionally(refusal);
  }

  private void run() {
    while (true) {
      try {
        if (!outbox.awaitWork()) {
          return;
        }
        if (session != null && session.hasEnded() && !sessionSpent) {
          // The old session drains first, so that what it leaves unsent goes out again in order.
          outbox.takeBackExpired();
          sessionSpent = true;
        } else {
          send(outbox.take());
        }
      } catch (Throwable e) {
        // The outbox changes whole or not at all, so the step is tried again.
        Thread.interrupted();
        LockSupport.parkNanos(PAUSE_NANOS);
      }
    }
  }

  private void send(Flight flight) {
    Session used = null;
    try {
      Losses.Confirmed before = losses.confirmed();
      if (carrier.nanos() - flight.deadlineNanos() >= 0 || isShed(flight)) {
        throw new UnavailableException("no origin took the writes before this one in time", null);
      }
      used = session(flight.deadlineNanos());
      CompletableFuture<Confirmation> receipt = used.send(flight.writes, erased, load);
      flight.sent(used, before, receipt);
      receipt.whenComplete((given, _) -> {
        if (given != null) {
          outbox.suit(given.askedMillis());
        }
        callbacks.wake();
      });
    } catch (Throwable e) {
      if (used != null) {
        used.end();
      }
      flight.failedToSend(e);
      callbacks.wake();
    }
  }

  private boolean isShed(Flight flight) {
    if (session == null || sessionSpent) {
      return shedder.sheds(flight.deadlineNanos());
    } else if (session.hasSaved()) {
      shedder.reset();
    }
    return false;
  }

  private Session session(long deadlineNanos) {
    if (session == null || sessionSpent) {
      if (session != null) {
        session.seal(deadlineNanos);
      }
      Losses.Confirmed last = losses.confirmed();
      // A new id knows nothing of the old one's numbers, so only the log can show a loss.
      boolean asks = last.epoch() != 0 && session != null && !session.expiredAtKnownNumber();
      var kept = asks ? new Confirmation.Place(last.through(), last.epoch()) : null;
      var next = new Session(carrier, deadlineNanos, kept, () -> losses.wentBack(atSessionStart));
      if (session != null && session.hasSaved()) {
        lastToSave = session;
      }
      Session.Fate fate = next.fateOfPlace();
      if (fate == Session.Fate.UNKNOWN && lastToSave != null) {
        fate = lastToSave.askFate(deadlineNanos);
      }
      switch (fate) {
        case KEPT -> {}
        case LOST -> losses.wentBack(last);
        case UNKNOWN -> losses.cannotTell(last);
      }
      if (session != null && session.expiredWithLosses()) {
        losses.wentBack(atSessionStart);
      }
      atSessionStart = losses.confirmed();
      session = next;
      sessionSpent = false;
    }
    return session;
  }

  /**
   * Waits, even on an interrupted thread, until the writes so far are answered.
   *
   * @throws UnavailableException if any has ever failed whose future nobody has looked at, or if
   *     saved ones were lost and no write has been refused to say so
   */
  public void flush() {
    if (!outbox.awaitAnswers(carrier.nanos() + timeout.toNanos())) {
      throw new UnavailableException(
          "some writes have had no answer within the timeout, and may or may not be saved", null);
    }
    callbacks.awaitTold();
    unheard.throwIfAny();
    RefusedException loss = losses.take();
    if (loss != null) {
      throw new UnavailableException(String.valueOf(loss.getMessage()), loss);
    }
  }

  /** Takes no more writes, and then does as {@link #flush}. */
  public void close() {
    outbox.close();
    flush();
    if (!closed.getAndSet(true) && losses.isDueForCheck()) {
      lookForLosses();
      flush();
    }
  }

  /** No later write is going to show one. */
  private void lookForLosses() {
    Losses.Confirmed last = losses.confirmed();
    long deadlineNanos = carrier.nanos() + Math.min(timeout.toNanos(), LAST_LOOK_NANOS);
    try {
      var place = new Confirmation.Place(last.through(), last.epoch());
      if (new Session(carrier, deadlineNanos, place, () -> {}).fateOfPlace() == Session.Fate.LOST) {
        losses.wentBack(last);
      }
    } catch (UnavailableException | RefusedException unanswered) {
      // Every write was confirmed, and an outage is no sign of a loss.
    }
  }
}
