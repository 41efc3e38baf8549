package io.tidemark.store.layout;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.Shards;
import io.tidemark.store.DivergedException;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's hash table: a block of {@link Slot}s, probed linearly.
 *
 * <p>An index is named by one word, its capacity and address, so that readers load both at once.
 * Zero names an empty one. Slots are filled or overwritten but never emptied, so a reader needs no
 * lock; an index loses its tombstones by being rebuilt.
 */
public final class Index {
  public static final long EMPTY = 0;

  private static final VarHandle SLOTS = JAVA_LONG.varHandle();

  private Index() {}

  public static long of(long block, int capacity) {
    return Slot.withAddress(Slot.ofHash(capacity), block);
  }

  public static long block(long index) {
    return Slot.block(index);
  }

  public static int capacity(long index) {
    return Slot.hash(index);
  }

  public static long get(long index, int position) {
    long stored =
        (long) SLOTS.getAcquire(MEMORY, Block.body(block(index)) + 8L * position) ^ mask(index);
    return stored == 0 ? 0 : Slot.shifted(tied(stored), block(index));
  }

  public static void set(long index, int position, long slot) {
    SLOTS.setRelease(
        MEMORY,
        Block.body(block(index)) + 8L * position,
        (slot == 0 ? 0 : tied(Slot.shifted(slot, -block(index)))) ^ mask(index));
  }

  /** Slots are stored under this, so that neither zeros nor another index passes for empty ones. */
  private static long mask(long index) {
    return capacity(index) * BlockChecksum.MULTIPLIER;
  }

  /**
   * Mixes the rest of a slot into its hash, or takes it out again. An address that has rotted then
   * spoils the hash, even if it leads to an older image of the same row.
   */
  private static long tied(long slot) {
    long rest = slot & (-1L >>> Slot.HASH_BITS);
    return slot ^ ((rest * BlockChecksum.MULTIPLIER) & (-1L << Slot.HASH_SHIFT));
  }

  /** Empties a new index. */
  public static long cleared(long index) {
    long body = Block.body(block(index));
    long bytes = 8L * capacity(index);
    if (bytes > 0) {
      MEMORY.set(JAVA_LONG, body, mask(index));
    }
    // A loop over the slots runs too seldom to be compiled early in a load.
    for (long done = Long.BYTES; done < bytes; done *= 2) {
      MemorySegment.copy(MEMORY, body, MEMORY, body + done, Math.min(done, bytes - done));
    }
    return index;
  }

  public static int home(long slot, int capacity) {
    return (int) (((long) Slot.hash(slot) * capacity) >>> Slot.HASH_BITS);
  }

  /** Where a search for this hash starts, in an index or in the entries of buckets. */
  public static long homeAddress(long index, long keyHash) {
    return Block.body(block(index)) + 8L * home(Slot.ofHash(keyHash), capacity(index));
  }

  /** The slot that a search for this hash looks at first, which is mostly the key's own; or 0. */
  public static long first(long index, long keyHash) {
    return index == EMPTY ? 0 : get(index, home(Slot.ofHash(keyHash), capacity(index)));
  }

  /** The first slot with this hash, which is all but always the key's own; or 0. Reads no row. */
  public static long likely(long index, long keyHash) {
    long wanted = Slot.ofHash(keyHash);
    for (int position = home(wanted, capacity(index)); position < capacity(index); position++) {
      long slot = get(index, position);
      if (slot == 0 || Slot.hash(slot ^ wanted) == 0) {
        return slot;
      }
    }
    return 0;
  }

  /**
   * The key's slot, whose image has a sound header and {@link BlockChecksum}, or 0.
   *
   * @throws DivergedException if the search meets damage
   */
  public static long find(long index, long keyHash, byte[] key, int offset, int length) {
    long wanted = Slot.ofHash(keyHash);
    int capacity = capacity(index);
    if (capacity == 0) {
      return 0;
    }
    int home = home(wanted, capacity);
    int position = home;
    // Not a counted loop, which the compiler would prepare for thousands of turns.
    do {
      long slot = get(index, position);
      if (slot == 0) {
        break;
      }
      if (Slot.hash(slot ^ wanted) == 0) {
        long image = Slot.block(slot);
        Block.keep(Block.readLines(image));
        if (!Block.soundImage(slot, Shards.of(keyHash)) || !BlockChecksum.holdsFor(slot)) {
          throw Block.damaged(Shards.of(keyHash));
        }
        if (Block.isImageOf(image, key, offset, length)) {
          return slot;
        }
      }
      position = position + 1 == capacity ? 0 : position + 1;
    } while (position != home);
    requireOthers(index, home, Shards.of(keyHash));
    return 0;
  }

  /**
   * Checks the slots that a search has passed in vain. One that seems another key's may be this
   * key's own, with a rotted hash. A search that finds its key is spared these cache misses.
   */
  private static void requireOthers(long index, int home, int shard) {
    int position = home;
    do {
      long slot = get(index, position);
      if (slot == 0) {
        return;
      }
      Block.image(slot, shard);
      position = position + 1 == capacity(index) ? 0 : position + 1;
    } while (position != home);
  }

  /** Walks back from a row's newest image to the one that a step saw. */
  public static long imageAt(long step, long newest, int shard) {
    long slot = newest;
    for (long later = Long.MAX_VALUE; Slot.hasAddress(slot); ) {
      long block = Block.image(slot, shard);
      long born = Block.born(block);
      if (born <= step) {
        if (!BlockChecksum.holdsFor(slot)) {
          throw Block.damaged(shard);
        }
        break;
      }
      if (born >= later) {
        throw Block.damaged(shard);
      }
      later = born;
      slot = Block.previous(block);
    }
    return slot;
  }

  /**
   * Where the slot with this hash and address is, or for address 0 where a new one would go; -1 if
   * there is none. Touches no row.
   */
  public static int positionOf(long index, long hashed, long address) {
    int capacity = capacity(index);
    int position = home(hashed, capacity);
    for (int left = capacity; left > 0; left--) {
      long slot = get(index, position);
      if (slot == 0) {
        return address == 0 ? position : -1;
      }
      if (address != 0 && Slot.block(slot) == address) {
        return position;
      }
      position = position + 1 == capacity ? 0 : position + 1;
    }
    return -1;
  }

  /** The slots at which a search for this hash would compare keys. */
  public static List<Long> slotsOfHash(long index, long keyHash) {
    var slots = new ArrayList<Long>();
    long wanted = Slot.ofHash(keyHash);
    int capacity = capacity(index);
    for (int i = 0; i < capacity; i++) {
      long slot = get(index, (home(wanted, capacity) + i) % capacity);
      if (slot == 0) {
        break;
      }
      if (Slot.hash(slot ^ wanted) == 0) {
        slots.add(slot);
      }
    }
    return slots;
  }

  public static boolean holds(long index, long slot) {
    return positionOf(index, slot, Slot.block(slot)) >= 0;
  }
}
