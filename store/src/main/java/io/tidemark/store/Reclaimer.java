package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.io.Clock;
import io.tidemark.store.file.Floor;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Longs;
import io.tidemark.store.memory.Pins;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the writer's steps, and frees what each one retired once nothing can read it.
 *
 * <p>A view holds everything retired since its step, and expires if it holds it too long. A scan
 * holds only the blocks of its own state, and only in the shards that it has yet to read.
 */
final class Reclaimer {
  /** Returning a slab to the system takes about as long as freeing this many blocks. */
  private static final int SLAB_COST = 200;

  private record Retired(long step, long atNanos, Longs blocks) {}

  private static final class Hold {
    final LocalScan scan;

    /** For each shard, pairs of a block that waits for the scan and the step that retired it. */
    final NavigableMap<Integer, Longs> parked = new TreeMap<>();

    long parkedBytes;

    Hold(LocalScan scan) {
      this.scan = scan;
    }
  }

  private final Allocator allocator;
  private final Pins pins;
  private final @Nullable Floor floor;
  private final Clock clock;
  private final Deque<Retired> queue = new ArrayDeque<>();
  private final List<Hold> holds = new ArrayList<>();
  private Longs retiring = new Longs();
  private long step = 1;
  private long horizon;

  Reclaimer(Allocator allocator, Pins pins, @Nullable Floor floor, Clock clock) {
    this.floor = floor;
    this.allocator = allocator;
    this.pins = pins;
    this.clock = clock;
  }

  /** The step being written. Views have only earlier ones. */
  long step() {
    return step;
  }

  /** No valid view reads a step before this one. */
  long horizon() {
    return horizon;
  }

  /** Brings the {@link #horizon} up to date. */
  void lookAtViews() {
    horizon = Math.max(horizon, oldestViewed());
  }

  private long oldestViewed() {
    if (floor == null) {
      return pins.oldest(step - 1);
    }
    floor.rise();
    return Math.min(pins.oldest(step - 1), floor.step());
  }

  /** Counts on from another writer's last step. */
  void continueAfter(long published) {
    step = published + 1;
  }

  /** Takes a block that views of this step and later ones cannot reach. */
  void retire(long block) {
    allocator.retire(block);
    retiring.push(block);
  }

  boolean hasRetired() {
    return !retiring.isEmpty();
  }

  /** Whether all that was retired up to this step is freed, or held only by scans. */
  boolean freedThrough(long retiredStep) {
    return !hasRetired() && (queue.isEmpty() || queue.element().step > retiredStep);
  }

  /** Whether a block that was retired up to this step could be freed now. */
  boolean canFreeThrough(long retiredStep) {
    lookAtViews();
    return !queue.isEmpty() && queue.element().step <= Math.min(retiredStep, horizon);
  }

  /** Ends the step, once its state is published. */
  void endStep() {
    if (hasRetired()) {
      queue.add(new Retired(step, clock.nanos(), retiring));
      retiring = new Longs();
    }
    step++;
  }

  void hold(LocalScan scan) {
    holds.add(new Hold(scan));
  }

  /** Whether a scan has yet to read the shard's index, which must then stay as it is. */
  boolean frozen(Shard shard) {
    for (Hold hold : holds) {
      if (hold.scan.needsIndex(shard.number, shard.index())) {
        return true;
      }
    }
    return false;
  }

  boolean isHeldByViews() {
    return !queue.isEmpty() && Math.max(horizon, pins.oldest(step - 1)) < queue.getLast().step;
  }

  /** How many have yet to finish. */
  long scans() {
    return holds.isEmpty() ? 0 : holds.stream().filter(hold -> !hold.scan.finished()).count();
  }

  /** Ends the scans that keep memory from being freed. */
  void expireScans() {
    holds.stream().filter(hold -> !hold.parked.isEmpty()).forEach(hold -> hold.scan.close());
  }

  /** Ends the scan that keeps the most, if that is over so much, and says whether it did. */
  boolean expireLargestScan(long overBytes) {
    Optional<Hold> largest =
        holds.stream()
            .filter(hold -> hold.parkedBytes > overBytes && !hold.scan.finished())
            .max(Comparator.comparingLong(hold -> hold.parkedBytes));
    largest.ifPresent(hold -> hold.scan.close());
    return largest.isPresent();
  }

  /** Ends the scans for which the shard is {@link #frozen}. */
  void expireScansOf(Shard shard) {
    holds.stream()
        .filter(hold -> hold.scan.needsIndex(shard.number, shard.index()))
        .forEach(hold -> hold.scan.close());
  }

  /** What only scans keep from being freed. */
  long scannedBytes() {
    long bytes = 0;
    for (Hold hold : holds) {
      bytes += hold.parkedBytes;
    }
    return bytes;
  }

  /** Frees what it can, expiring views that have held memory too long. Returns the budget left. */
  int reclaim(int budget, long viewLifetimeNanos) {
    int left = holds.isEmpty() ? budget : unpark(budget);
    boolean looked = false;
    while (left > 0 && !queue.isEmpty()) {
      Retired oldest = queue.element();
      if (oldest.step > horizon && !looked) {
        lookAtViews();
        looked = true;
      }
      if (oldest.step > horizon) {
        if (clock.nanos() - oldest.atNanos < viewLifetimeNanos
            || (floor != null && floor.step() < oldest.step)) {
          break;
        }
        pins.expireBelow(oldest.step);
        horizon = oldest.step;
        looked = false;
      }
      if (oldest.blocks.size() % Lookahead.SHARE == 0) {
        readAhead(oldest.blocks);
      }
      left -= release(oldest.blocks.pop(), oldest.step);
      if (oldest.blocks.isEmpty()) {
        queue.remove();
      }
    }
    return left;
  }

  private void readAhead(Longs blocks) {
    long read = 0;
    for (int i = blocks.size() - Lookahead.SHARE; i < blocks.size(); i++) {
      read += allocator.readAhead(blocks.get(i));
    }
    Block.keep(read);
  }

  private int unpark(int budget) {
    int left = budget;
    for (Hold hold : holds) {
      var reached = hold.parked.headMap(hold.scan.needsAllFrom());
      for (var shards = reached.entrySet().iterator(); left > 0 && shards.hasNext(); ) {
        var shard = shards.next();
        if (!hold.scan.needs(shard.getKey())) {
          Longs pairs = shard.getValue();
          while (left > 0 && !pairs.isEmpty()) {
            long block = pairs.pop();
            hold.parkedBytes -= allocator.cellBytesOf(block);
            left -= release(block, pairs.pop());
          }
          if (pairs.isEmpty()) {
            shards.remove();
          }
        }
      }
    }
    holds.removeIf(hold -> hold.parked.isEmpty() && hold.scan.finished());
    return left;
  }

  /** Frees a block that no view can read, or parks it with a scan that can. Returns the cost. */
  private int release(long block, long retiredStep) {
    for (Hold hold : holds) {
      long scanned = hold.scan.step();
      if (scanned < retiredStep && Block.born(block) <= scanned && hold.scan.mayRead(block)) {
        Longs pairs =
            hold.parked.computeIfAbsent(Block.shard(block) % Shards.COUNT, _ -> new Longs());
        pairs.push(retiredStep);
        pairs.push(block);
        hold.parkedBytes += allocator.cellBytesOf(block);
        return 1;
      }
    }
    return allocator.free(block) ? SLAB_COST : 1;
  }

  void close() {
    pins.expireBelow(Long.MAX_VALUE);
    holds.forEach(hold -> hold.scan.close());
    holds.clear();
    queue.clear();
  }
}
