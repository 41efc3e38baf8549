package io.tidemark.client.write;

import io.tidemark.api.write.Receipt;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends the outbox's requests, keeps a few in flight, and answers the callers. */
public final class Pipeline {
  /** Enough to keep the leader busy. More would only be more to resend after a fault. */
  private static final int IN_FLIGHT = 8;

  /** What a write costs in memory beyond its changes. */
  private static final int WRITE_OVERHEAD_BYTES = 64;

  /** A write is answered at most this share of the timeout late. */
  private static final int SPANS_PER_TIMEOUT = 50;

  /** A request whose callers are still being told. */
  private record Telling(List<Pending> writes, CountDownLatch left) {}

  private final Carrier carrier;
  private final Outbox outbox;
  private final Duration timeout;
  private final UnheardFailures unheard = new UnheardFailures();
  private final Losses losses = new Losses();
  private final Semaphore room = new Semaphore(IN_FLIGHT);

  private final Map<Long, Telling> answering = new ConcurrentHashMap<>();

  /** The requests of an expired session, by the order in which they were sent. */
  private final Map<Long, List<Pending>> expired = new ConcurrentHashMap<>();

  private final Thread thread =
      Thread.ofPlatform().name("tidemark-writer").daemon().unstarted(this::run);
  private @Nullable Session session;
  private volatile Losses.Confirmed atSessionStart = losses.confirmed();
  private boolean sessionSpent;
  private long requests;

  public Pipeline(Carrier carrier, long queueBytes, Duration timeout) {
    this.carrier = carrier;
    this.outbox = new Outbox(queueBytes, timeout.toNanos() / SPANS_PER_TIMEOUT);
    carrier.onNewLog(losses::moved);
    this.timeout = timeout;
    thread.start();
  }

  /** Blocks while the queue is full. */
  public CompletableFuture<Saved> submit(List<Change> changes, long bytes) {
    var write =
        new Pending(
            changes,
            bytes + WRITE_OVERHEAD_BYTES,
            System.nanoTime() + timeout.toNanos(),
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
    while (outbox.awaitWork()) {
      room.acquireUninterruptibly();
      List<Pending> writes = outbox.take();
      if (writes.isEmpty() || (session != null && session.hasEnded() && !sessionSpent)) {
        restart(writes);
      } else {
        send(writes);
      }
    }
  }

  /** Lets the old session drain, so that what it leaves unsent goes out again in order. */
  private void restart(List<Pending> taken) {
    room.acquireUninterruptibly(IN_FLIGHT - 1);
    outbox.putBack(taken);
    new TreeMap<>(expired).reversed().values().forEach(outbox::putBack);
    expired.clear();
    sessionSpent = session != null && session.hasEnded();
    room.release(IN_FLIGHT);
  }

  private void send(List<Pending> writes) {
    long order = ++requests;
    Losses.Confirmed before = losses.confirmed();
    CompletableFuture<Receipt> receipt;
    try {
      long deadlineNanos = writes.getLast().deadlineNanos();
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new UnavailableException("no origin took the writes before this one in time", null);
      }
      receipt = session(deadlineNanos).send(writes);
    } catch (RuntimeException e) {
      receipt = CompletableFuture.failedFuture(e);
    }
    receipt.whenCompleteAsync(
        (answer, failure) -> {
          if (failure == null) {
            losses.saved(before, answer.after(), answer.count());
          }
          finish(order, writes, answer, failure == null ? null : Failures.cause(failure));
        },
        Thread::startVirtualThread);
  }

  private Session session(long deadlineNanos) {
    if (session == null || sessionSpent) {
      var next = new Session(carrier, deadlineNanos, () -> losses.wentBack(atSessionStart));
      if (session != null && session.wasLostBefore(next)) {
        losses.wentBack(atSessionStart);
      }
      atSessionStart = losses.confirmed();
      session = next;
      sessionSpent = false;
    }
    return session;
  }

  /** Each future completes on a thread of its own, so that its callbacks hold up no other. */
  private void finish(
      long order, List<Pending> writes, Receipt receipt, @Nullable Throwable failure) {
    if (failure instanceof Session.Expired) {
      expired.put(order, writes);
      outbox.wake();
      room.release();
      return;
    }
    var failures = new Throwable[writes.size()];
    if (failure != null) {
      Arrays.fill(failures, failure);
    } else {
      for (Receipt.Fault fault : receipt.faults()) {
        failures[fault.part()] =
            RefusedException.ofChange(400, fault.code(), fault.message(), fault.change());
      }
    }
    for (int part = 0; part < failures.length; part++) {
      if (failures[part] != null) {
        writes.get(part).result().willFail(failures[part]);
      }
    }
    var telling = new Telling(writes, new CountDownLatch(writes.size()));
    answering.put(order, telling);
    room.release();
    outbox.release(writes);
    long position = failure == null ? receipt.after() : 0;
    for (int part = 0; part < failures.length; part++) {
      Pending write = writes.get(part);
      Throwable failed = failures[part];
      var saved = new Saved(position + 1, position + write.changes().size());
      position = failed == null ? saved.last() : position;
      Thread.startVirtualThread(() -> {
        if (failed == null) {
          write.result().complete(saved);
        } else {
          write.result().completeExceptionally(failed);
        }
        telling.left.countDown();
        if (telling.left.getCount() == 0) {
          answering.remove(order);
        }
      });
    }
  }

  /**
   * Waits, even on an interrupted thread, until the writes so far are answered.
   *
   * @throws UnavailableException if any has ever failed whose future nobody has looked at, or if
   *     saved ones were lost and no write has been refused to say so
   */
  public void flush() {
    outbox.awaitAnswers(System.nanoTime() + timeout.toNanos());
    // The limit is for a callback that blocks, or that is itself closing the writer.
    long limitNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    boolean interrupted = false;
    for (Telling telling : List.copyOf(answering.values())) {
      while (telling.left.getCount() > 0
          && (System.nanoTime() - limitNanos < 0
              || !telling.writes.stream().allMatch(write -> write.result().isDone()))) {
        try {
          var _ = telling.left.await(10, TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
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
  }
}
