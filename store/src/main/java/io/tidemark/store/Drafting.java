package io.tidemark.store;

import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Longs;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets the blocks of a step be written all or not at all.
 *
 * <p>What a change adds to memory is known only by packing its row. So a step first writes all its
 * images where no index leads to them, and asks for the room of each block as it comes. Only then
 * does it link them.
 */
final class Drafting {
  private final Allocator allocator;
  private final Reclaimer reclaimer;
  private final @Nullable Sharing sharing;
  private final Longs written = new Longs();
  private final Longs replaced = new Longs();
  private @Nullable IntConsumer requireRoom;

  Drafting(Allocator allocator, Reclaimer reclaimer, @Nullable Sharing sharing) {
    this.sharing = sharing;
    this.allocator = allocator;
    this.reclaimer = reclaimer;
  }

  /**
   * Runs writes that link nothing. The caller must then link them all, in this step.
   *
   * @param room is given each block's size before it is allocated
   * @throws TableFullException if {@code room} does; all the blocks are then free again
   */
  void allOrNone(IntConsumer room, Runnable writes) {
    requireRoom = room;
    try {
      writes.run();
      while (!replaced.isEmpty()) {
        long page = replaced.pop();
        // Rot can lead two lists to one page.
        if (allocator.inUse(page)) {
          reclaimer.retire(page);
        }
      }
    } catch (TableFullException e) {
      while (!written.isEmpty()) {
        long block = written.pop();
        allocator.retire(block);
        allocator.free(block);
      }
      throw e;
    } finally {
      requireRoom = null;
      written.clear();
      replaced.clear();
    }
  }

  /** Outside {@link #allOrNone}, the caller has seen to the room. */
  long allocate(int bytes) {
    if (requireRoom == null) {
      return take(bytes);
    }
    requireRoom.accept(bytes);
    long block = take(bytes);
    written.push(block);
    return block;
  }

  /** A row is packed before it is given a block, so a shared file gets all its names here. */
  private long take(int bytes) {
    if (sharing == null) {
      return allocator.allocate(bytes);
    }
    try {
      sharing.names.catchUp();
      return allocator.allocate(bytes);
    } catch (TableFullException e) {
      sharing.press();
      throw e;
    }
  }

  /** Retires a page once all the writes have found room. */
  void replace(long page) {
    replaced.push(page);
  }
}
