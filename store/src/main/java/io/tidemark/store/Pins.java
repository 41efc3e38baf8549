package io.tidemark.store;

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
final class Pins {
  private static final VarHandle PLACES = MethodHandles.arrayElementVarHandle(long[].class);

  /** Two cache lines, since processors fetch them in pairs. */
  private static final int STRIDE = 16;

  private static final int GROUP_PLACES = 64;

  /** After this many taken places in a row, most must be taken, and their number is doubled. */
  private static final int TRIES = 32;

  private volatile long[][] groups = {newGroup()};
  private volatile long expiredBelow;

  private static long[] newGroup() {
    return new long[(GROUP_PLACES + 1) * STRIDE];
  }

  private static int cell(int place) {
    return (place % GROUP_PLACES + 1) * STRIDE;
  }

  /** Pins a step at the hinted place or else at any free one, and returns the place. */
  int pin(int hint, long step) {
    long[][] known = groups;
    int group = hint / GROUP_PLACES;
    return group < known.length && PLACES.compareAndSet(known[group], cell(hint), 0L, step)
        ? hint
        : pinElsewhere(step);
  }

  private int pinElsewhere(long step) {
    while (true) {
      long[][] known = groups;
      int places = known.length * GROUP_PLACES;
      for (int i = 0; i < TRIES; i++) {
        int place = ThreadLocalRandom.current().nextInt(places);
        long[] group = known[place / GROUP_PLACES];
        if ((long) PLACES.getOpaque(group, cell(place)) == 0
            && PLACES.compareAndSet(group, cell(place), 0L, step)) {
          return place;
        }
      }
      grow(known.length);
    }
  }

  private synchronized void grow(int seen) {
    if (groups.length == seen) {
      long[][] more = Arrays.copyOf(groups, seen * 2);
      for (int i = seen; i < more.length; i++) {
        more[i] = newGroup();
      }
      groups = more;
    }
  }

  static int firstPlace() {
    return (int) (Thread.currentThread().threadId() % GROUP_PLACES);
  }

  /** Leaves a place, unless expiry has already passed it on to another view. */
  void unpin(int place, long step) {
    PLACES.compareAndSet(groups[place / GROUP_PLACES], cell(place), step, 0L);
  }

  /** Whether everything that this thread has read from the step so far was still the step's. */
  boolean stillValid(long step) {
    VarHandle.loadLoadFence();
    return step >= expiredBelow;
  }

  /** The oldest step that a valid view may be reading, given the newest that is published. */
  long oldest(long published) {
    long oldest = published;
    for (long[] group : groups) {
      for (int cell = STRIDE; cell < group.length; cell += STRIDE) {
        long step = (long) PLACES.getVolatile(group, cell);
        if (step != 0 && step < expiredBelow) {
          PLACES.compareAndSet(group, cell, step, 0L);
        } else if (step != 0) {
          oldest = Math.min(oldest, step);
        }
      }
    }
    return oldest;
  }

  /** Expires the views of earlier steps. Their memory may be reused as soon as this returns. */
  void expireBelow(long step) {
    expiredBelow = step;
    VarHandle.fullFence();
  }
}
