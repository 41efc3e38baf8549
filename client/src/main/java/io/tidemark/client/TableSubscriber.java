package io.tidemark.client;

import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Clock;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/** Readiness of, and waits for, a table, whoever writes it. */
abstract sealed class TableSubscriber implements Subscriber
    permits StoreSubscriber, AttachedSubscriber {
  /** No other origins can have taken over, and saved a write, this soon after a tick. */
  static final Duration SAME_ORIGINS = Duration.ofMillis(500);

  /** Ticks signal nobody, so a wait looks again this often. */
  private static final long LOOK_NANOS = Duration.ofMillis(20).toNanos();

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final Reads reads = new Reads();

  abstract TableName name();

  abstract Clock clock();

  abstract boolean isClosed();

  /** Whether its log was then still the origins'. A position says nothing in any other log. */
  boolean followedOriginsAt(long nanos) {
    return true;
  }

  @Override
  public Reads reads() {
    return reads;
  }

  @Override
  public List<String> tables() {
    return List.of(name().value());
  }

  @Override
  public Subscriber table(String name) {
    if (!name.equals(name().value())) {
      throw NotHeldException.ofTable(name);
    }
    return this;
  }

  /** Whether it lets its host be ready. Dropping a table must not take a fleet out of service. */
  final boolean isSettled() {
    return (isDropped() && !isClosed()) || isReady();
  }

  final void requireHeld() {
    if (isDropped()) {
      throw NotHeldException.dropped(name().value());
    }
  }

  /** As {@link #isReady}, but also while a drain has left it its rows. */
  boolean answersReads() {
    return isReady();
  }

  final void requireReady() {
    if (!answersReads()) {
      requireHeld();
      String subject = name().isDefault() ? "the subscriber" : "the table " + name();
      throw new NotReadyException(subject + " is not ready: " + status().health().reason());
    }
  }

  @Override
  public void awaitReady(Duration timeout) throws InterruptedException, TimeoutException {
    await(this::isReady, timeout, 0, "ready");
  }

  @Override
  public void awaitPosition(long position, Duration timeout)
      throws InterruptedException, TimeoutException {
    // A named table can be dropped, created again and written to at any moment.
    long asked = clock().nanos() - (name().isDefault() ? SAME_ORIGINS.toNanos() : 0);
    await(
        () ->
            answersReads() && followedOriginsAt(asked) && status().health().position() >= position,
        timeout,
        0,
        "at position " + position + " of the origins' log");
  }

  final void await(BooleanSupplier done, Duration timeout, long spentNanos, String goal)
      throws InterruptedException, TimeoutException {
    long leftNanos = TimeUnit.NANOSECONDS.convert(timeout);
    leftNanos -= Math.min(Math.max(leftNanos, 0), spentNanos);
    lock.lock();
    try {
      while (!done.getAsBoolean()) {
        if (isClosed()) {
          throw new IllegalStateException("closed before it was " + goal);
        }
        if (leftNanos <= 0) {
          Health health = status().health();
          throw new TimeoutException(
              "%snot %s after %d ms: %s at position %d. %s"
                  .formatted(
                      name().isDefault() ? "" : "the table " + name() + " is ",
                      goal,
                      timeout.toMillis(),
                      health.state().word(),
                      health.position(),
                      health.reason()));
        }
        long waitNanos = Math.min(leftNanos, LOOK_NANOS);
        leftNanos -= waitNanos - changed.awaitNanos(waitNanos);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Has whoever waits look again. */
  final void signal() {
    lock.lock();
    try {
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
