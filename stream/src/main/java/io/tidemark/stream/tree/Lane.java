package io.tidemark.stream.tree;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.core.Batch;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.SlotClock;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Children that get their frames together. The lane has no beat of its own. The log's clock is cut
 * into slots, and a frame leaves with the first batch of each, bringing those held since the last.
 * Every node cuts alike, so what an origin has held passes through the relays with no further wait.
 *
 * <p>A slot that had no frame is saved, and lets a later batch go at once. So nothing waits on a
 * quiet log, or after a stall. See journal/batching.md.
 *
 * <p>Tables that share connections also share their slots: see {@link SlotClock}.
 */
final class Lane {
  /**
   * A child gets a frame at least this often, so that it can tell a quiet log from a dead parent.
   */
  static final Duration HEARTBEAT = Duration.ofMillis(150);

  /** Past this, a relay's cost grows with its children again, and their freshness holds. */
  static final int LONGEST_MILLIS = 100;

  /** For a thread that is slower than it should be. Children allow for the interval it states. */
  private static final int STRAINED_MILLIS = 400;

  private static final int CODED_MILLIS = 5;

  /** The length of a round to fewer children says more of the thread's other work. */
  private static final int CROWD = 200;

  /** How long past a slot the lane waits for the next one's first batch. */
  static final long SLACK_NANOS = Duration.ofMillis(3).toNanos();

  /** How far the stamps of evenly spaced batches may waver, up to a tenth of a slot. */
  private static final int WAVER_MILLIS = 2;

  /** A tick waits longer, as a frame that carries nothing else uses no slot. */
  private static final long TICK_SLACK_NANOS = Duration.ofMillis(10).toNanos();

  /** No more of unused slots than this is saved. */
  private static final long SAVED_MILLIS = 320;

  /** So many punctual frames earn a spare one, for a slot's first batch that misses the timer. */
  private static final int SLOTS_A_SPARE = 16;

  private static final int MOST_SPARES = 2;

  private final Env env;
  private final Live live;
  private final int leastMillis;
  private final LongSupplier neededMillis;
  private final Consumer<Collection<Child>> serve;
  private final Set<Child> members = new LinkedHashSet<>();
  private long servedHead;
  private long servedMillis;
  private long servedNanos = Live.NEVER;

  /** The start of the first slot that has had no frame, on the log's clock. */
  private long nextSlotMillis;

  /**
   * Batches saved before this time are held. If the last frame left at a slot's very edge, it is a
   * little before the next slot, or a batch that wavers there would keep missing its frame.
   */
  private long opensAtMillis;

  /** They are held no longer than this, as the next slot may have no batch. */
  private long heldUntilNanos = Live.NEVER;

  /**
   * Batches saved before this time were due in the frame after the last one that was on time. If
   * the timer has sent that without them, their commit was slow, and they are not held as well.
   */
  private long dueBeforeMillis;

  /** The start of the slot whose frame the timer has used; far off after one that was on time. */
  private long takenSlotMillis = Long.MAX_VALUE;

  private int spareSlots;

  /** Second frames that saved slots have yet to pay for, so that sparse writes gain none. */
  private int extraFrames;

  /** The shorter of the last two rounds, as a single long one is only a pause. It falls slowly. */
  private long roundNanos;

  private long lastRoundNanos;

  private Loop.@Nullable Timer straggler;
  private long stragglerNanos;
  private boolean awaitsSlot;
  private boolean sending;
  private boolean beating;

  /** {@code neededMillis} is the time between frames that the parent's thread needs. */
  Lane(
      Env env,
      Live live,
      int leastMillis,
      LongSupplier neededMillis,
      Consumer<Collection<Child>> serve) {
    this.env = env;
    this.live = live;
    this.leastMillis = leastMillis;
    this.neededMillis = neededMillis;
    this.serve = serve;
  }

  /**
   * The length of a slot. A frame costs about the same whatever it holds, so it grows with the
   * children, by whole slots of this node's parents.
   */
  int intervalMillis() {
    long needed = neededMillis();
    long step = Math.max(1, leastMillis);
    long slots = Math.max(leastMillis, Math.ceilDiv(needed, step) * step);
    // Children take more than the longest for an overload.
    return (int) (needed > LONGEST_MILLIS ? slots : Math.min(slots, LONGEST_MILLIS));
  }

  /** Whether it is the thread, and not a setting, that has made the slots as long as they get. */
  boolean isAtCapacity() {
    return intervalMillis() >= LONGEST_MILLIS && neededMillis() > LONGEST_MILLIS * 4 / 5;
  }

  private long neededMillis() {
    // A third of the time stays free: a cold JVM needs it to compile, and newcomers to get in.
    long strained = Math.min(STRAINED_MILLIS, NANOSECONDS.toMillis(roundNanos * 3 / 2));
    return Math.max(strained, Math.min(LONGEST_MILLIS, neededMillis.getAsLong()));
  }

  /** Whether its frames are large enough for the bytes saved to be worth the wait for zstd. */
  boolean isWorthCoding() {
    return intervalMillis() >= CODED_MILLIS;
  }

  int leastMillis() {
    return leastMillis;
  }

  boolean isEmpty() {
    return members.isEmpty();
  }

  void add(Child child) {
    members.add(child);
    if (!beating) {
      beating = true;
      env.loop().schedule(HEARTBEAT, this::beat);
    }
  }

  void remove(Child child) {
    members.remove(child);
    if (members.size() < CROWD) {
      roundNanos = 0;
    }
  }

  /** There is news. A mere tick waits for a batch that may be about to come. */
  void wake() {
    if (sending || members.isEmpty()) {
      return;
    }
    long dueNanos =
        live.head() == servedHead
            ? servedNanos + MILLISECONDS.toNanos(intervalMillis()) + TICK_SLACK_NANOS
            : opensSlot() || isOverdue() || mayUseSpare() ? Live.NEVER : heldUntilNanos;
    long waitNanos = dueNanos - env.clock().nanos();
    if (waitNanos <= 0) {
      sending = true;
      env.loop().execute(this::serveAll);
      return;
    }
    SlotClock shared = env.loop().slotClock();
    if (shared != null && !awaitsSlot && live.head() != servedHead) {
      awaitsSlot = true;
      shared.await(opensAtMillis, () -> env.loop().execute(this::onSharedSlot));
    }
    if (straggler == null || dueNanos < stragglerNanos) {
      cancelStraggler();
      stragglerNanos = dueNanos;
      straggler = env.loop().schedule(Duration.ofNanos(waitNanos), this::serveLate);
    }
  }

  private boolean opensSlot() {
    Batch newest = live.window().newest();
    return newest == null || slotMillis(newest) >= opensAtMillis;
  }

  /** How far the log's clock has come, with this as the newest batch. */
  private long slotMillis(Batch newest) {
    SlotClock shared = env.loop().slotClock();
    return shared == null ? newest.savedAtMillis() : shared.orLater(newest.savedAtMillis());
  }

  /** It sends in this task, to be in time for the packets of the table that has called. */
  private void onSharedSlot() {
    awaitsSlot = false;
    if (!sending && !members.isEmpty() && live.head() != servedHead) {
      if (opensSlot()) {
        serveAll();
      } else {
        wake();
      }
    }
  }

  private boolean isOverdue() {
    Batch oldest = takenSlotMillis < Long.MAX_VALUE ? live.window().next(servedHead) : null;
    return oldest != null
        && oldest.savedAtMillis() > servedMillis
        && oldest.savedAtMillis() < dueBeforeMillis;
  }

  /** Whether a slot's first batch has missed its frame, as when the writer was held up. */
  private boolean mayUseSpare() {
    Batch newest = live.window().newest();
    return spareSlots >= SLOTS_A_SPARE
        && servedMillis < takenSlotMillis
        && newest != null
        && newest.savedAtMillis() >= takenSlotMillis;
  }

  private void serveLate() {
    if (!sending) {
      serveAll();
    }
  }

  private void serveAll() {
    sending = false;
    cancelStraggler();
    servedNanos = env.clock().nanos();
    Batch newest = live.window().newest();
    int interval = intervalMillis();
    if (newest != null && live.head() != servedHead && interval > 0) {
      long millis = slotMillis(newest);
      useSlot(millis, interval);
      SlotClock shared = env.loop().slotClock();
      // A table with slots to spare is quiet, and would only make the busy ones' batches miss
      // theirs.
      if (shared != null && nextSlotMillis > millis) {
        shared.advance(millis);
      }
    }
    servedHead = live.head();
    serve.accept(members);
    if (members.size() >= CROWD) {
      long beganNanos = servedNanos;
      // Behind the tasks that write to the sockets, which for a named table take two turns.
      Runnable end = () -> onRoundEnded(env.clock().nanos() - beganNanos);
      env.loop().execute(() -> env.loop().execute(end));
    }
  }

  private void useSlot(long savedAtMillis, int interval) {
    long slackNanos = Math.min(SLACK_NANOS, MILLISECONDS.toNanos(interval));
    long holdNanos = MILLISECONDS.toNanos(interval) + slackNanos;
    boolean overdue = isOverdue();
    if (opensSlot()) {
      nextSlotMillis = slotAfter(Math.max(nextSlotMillis, savedAtMillis - SAVED_MILLIS), interval);
      dueBeforeMillis = savedAtMillis + NANOSECONDS.toMillis(holdNanos);
      takenSlotMillis = Long.MAX_VALUE;
      spareSlots = Math.min(spareSlots + 1, MOST_SPARES * SLOTS_A_SPARE);
      if (extraFrames > 0 && savedAtMillis >= nextSlotMillis) {
        extraFrames--;
        nextSlotMillis += interval;
      }
    } else if (overdue || mayUseSpare()) {
      spareSlots -= overdue ? 0 : SLOTS_A_SPARE;
      extraFrames = Math.min(extraFrames + 1, MOST_SPARES);
    } else {
      // A thread that has had to join slots has no time for a second round.
      takenSlotMillis = interval > leastMillis ? Long.MAX_VALUE : nextSlotMillis;
      // A frame that the timer sent counts as the next slot's, or sparse writes would get two each.
      nextSlotMillis = slotAfter(savedAtMillis + interval, interval);
      // The slack moves such frames on until a batch opens a slot again, if the clock runs at all.
      holdNanos -= savedAtMillis > servedMillis ? 0 : slackNanos;
      spareSlots = Math.max(0, spareSlots - SLOTS_A_SPARE / 4);
    }
    int waver = Math.min(WAVER_MILLIS, interval / 10);
    opensAtMillis =
        Math.clamp(savedAtMillis + interval - waver, nextSlotMillis - waver, nextSlotMillis);
    servedMillis = savedAtMillis;
    heldUntilNanos = servedNanos + holdNanos;
  }

  private static long slotAfter(long millis, int interval) {
    return (millis / interval + 1) * interval;
  }

  private void onRoundEnded(long tookNanos) {
    if (members.size() >= CROWD) {
      roundNanos = Math.max(Math.min(tookNanos, lastRoundNanos), roundNanos * 7 / 8);
    }
    lastRoundNanos = tookNanos;
  }

  private void cancelStraggler() {
    if (straggler != null) {
      straggler.cancel();
      straggler = null;
    }
  }

  private void beat() {
    beating = !members.isEmpty();
    if (beating) {
      Duration left = HEARTBEAT.minusNanos(env.clock().nanos() - servedNanos);
      if (!left.isPositive()) {
        wake();
      }
      env.loop().schedule(left.isPositive() ? left : HEARTBEAT, this::beat);
    }
  }
}
