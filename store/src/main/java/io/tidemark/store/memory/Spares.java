package io.tidemark.store.memory;

import java.lang.ref.WeakReference;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Huge pages that are resident and hold nothing. Safe on any thread.
 *
 * <p>The first touch of one takes up to 8 ms on a virtual machine, and giving one back waits for
 * other threads' touches. So a helper does both, and the writer only takes from here and puts here.
 */
final class Spares {
  private final Longs units = new Longs();

  /** Weak, or a helper that refers to its table would keep it from ever being collected. */
  private WeakReference<Executor> helper = new WeakReference<>(null);

  private int beingTouched;
  private int least;
  private int most;
  private boolean helping;
  private boolean closed;

  /** The caller keeps the workers reachable for as long as it uses this. */
  synchronized void helpedBy(Executor workers) {
    helper = new WeakReference<>(workers);
  }

  /** Has the helper keep their number within these bounds. */
  void keep(int newLeast, int newMost) {
    synchronized (this) {
      least = closed ? 0 : newLeast;
      most = closed ? 0 : newMost;
    }
    callHelper();
  }

  /** A resident unit. If there is no spare, the caller pays for the first touch. */
  long take() {
    long spare;
    synchronized (this) {
      spare = units.isEmpty() ? 0 : units.pop();
    }
    callHelper();
    return spare == 0 ? Space.takeHuge() : spare;
  }

  void put(long unit) {
    synchronized (this) {
      units.push(unit);
    }
    callHelper();
  }

  synchronized long bytes() {
    return (long) units.size() * Space.UNIT_BYTES;
  }

  /** Brings their number up to the upper bound, on the caller's thread. */
  void fill() {
    while (addOne(true)) {}
  }

  /** From now on gives every unit back on the caller's thread, as the helper may have stopped. */
  void close() {
    synchronized (this) {
      closed = true;
      least = 0;
      most = 0;
    }
    while (dropOne()) {}
  }

  private void callHelper() {
    Executor called;
    synchronized (this) {
      if ((helping && !closed) || (units.size() + beingTouched >= least && units.size() <= most)) {
        return;
      }
      helping = true;
      called = Objects.requireNonNullElse(closed ? null : helper.get(), Runnable::run);
    }
    called.execute(this::help);
  }

  private void help() {
    try {
      while (dropOne() || addOne(false)) {}
    } catch (OutOfMemoryError e) {
      // The writer reports that, if it comes to need the memory.
      return;
    } finally {
      synchronized (this) {
        helping = false;
      }
    }
    callHelper();
  }

  private boolean addOne(boolean toMost) {
    synchronized (this) {
      if (units.size() + beingTouched >= (toMost ? most : least)) {
        return false;
      }
      beingTouched++;
    }
    try {
      long unit = Space.takeHuge();
      synchronized (this) {
        units.push(unit);
      }
    } finally {
      synchronized (this) {
        beingTouched--;
      }
    }
    // The bounds may have fallen meanwhile.
    return !dropOne();
  }

  private boolean dropOne() {
    long unit;
    synchronized (this) {
      if (units.size() <= most) {
        return false;
      }
      unit = units.pop();
    }
    Space.giveBackHuge(unit);
    return true;
  }
}
