package io.tidemark.store.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The steps that open views are reading, each on a cache line of its own.
 *
 * <p>A view takes a place when it opens and leaves it when it closes, so one that is dropped costs
 * nothing. Expiry is a single watermark, so the place of a forgotten view can be cleared and
 * reused.
 */
public final class Pins {
  /** In a place, says that it is free. Steps count from 1. */
  public static final long NO_STEP = 0;

  private static final VarHandle PLACES = MethodHandles.arrayElementVarHandle(long[].class);

  /** A place is an array of two cache lines, of which only this word in the middle is used. */
  private static final int CELL = 8;

  private static final int FIRST_PLACES = 64;

  /** After this many taken places in a row, most must be taken, and their number is doubled. */
  private static final int TRIES = 32;

  private volatile long[][] places = extended(new long[0][], FIRST_PLACES);
  private volatile long expiredBelow;

  private static long[][] extended(long[][] known, int count) {
    long[][] more = Arrays.copyOf(known, count);
    for (int i = known.length; i < count; i++) {
      more[i] = new long[2 * CELL];
    }
    return more;
  }

  /** The place that this thread's new views try first. */
  public long[] firstPlace() {
    long[][] known = places;
    return known[(int) Thread.currentThread().threadId() & (known.length - 1)];
  }

  /** Pins a step at a place, if the place is free. */
  public static boolean pin(long[] place, long step) {
    return PLACES.compareAndSet(place, CELL, NO_STEP, step);
  }

  /** Pins a step at any free place, and returns the place. */
  public long[] pinAnywhere(long step) {
    while (true) {
      long[][] known = places;
      for (int i = 0; i < TRIES; i++) {
        long[] place = known[ThreadLocalRandom.current().nextInt(known.length)];
        if ((long) PLACES.getOpaque(place, CELL) == NO_STEP && pin(place, step)) {
          return place;
        }
      }
      grow(known.length);
    }
  }

  private synchronized void grow(int seen) {
    if (places.length == seen) {
      places = extended(places, 2 * seen);
    }
  }

  /** Leaves a place, unless expiry has already passed it on to another view. */
  public static void unpin(long[] place, long step) {
    PLACES.compareAndSet(place, CELL, step, NO_STEP);
  }

  /** Whether everything that this thread has read from the step so far was still the step's. */
  public boolean stillValid(long step) {
    VarHandle.loadLoadFence();
    return step >= expiredBelow;
  }

  /** The oldest step that a valid view may be reading, given the newest that is published. */
  public long oldest(long published) {
    long oldest = published;
    for (long[] place : places) {
      long step = (long) PLACES.getVolatile(place, CELL);
      if (step != NO_STEP && step < expiredBelow) {
        unpin(place, step);
      } else if (step != NO_STEP) {
        oldest = Math.min(oldest, step);
      }
    }
    return oldest;
  }

  /** Expires the views of earlier steps. Their memory may be reused as soon as this returns. */
  public void expireBelow(long step) {
    expiredBelow = step;
    VarHandle.fullFence();
  }
}
