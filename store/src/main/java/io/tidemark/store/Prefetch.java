package io.tidemark.store;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.row.NamesAhead;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Allocator;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.List;

/**
 * Reads ahead what a step is about to need. Each row costs a chain of cache misses, from the shard
 * to the slot to the image, and so does each name. Taken a link at a time for all, the misses
 * overlap.
 */
final class Prefetch {
  private final Allocator allocator;
  private final Dictionary dictionary;
  private final NamesAhead names = new NamesAhead();

  Prefetch(Allocator allocator, Dictionary dictionary) {
    this.allocator = allocator;
    this.dictionary = dictionary;
  }

  /** For the writer, which also reads the allocator's books. */
  void rows(List<RowChanges> rows, Shard[] shards) {
    long read = 0;
    for (long image : images(rows, shards)) {
      read += allocator.readAhead(image);
    }
    Block.keep(read + twins(rows, shards));
  }

  /** The same for rows that other threads have worked out, whose images it need not read. */
  void workedOut(List<RowChanges> rows, Shard[] shards) {
    long read = 0;
    for (RowChanges row : rows) {
      NextImage next = row.workedOut();
      read += shards[row.shard()].index() + (next == null ? 0 : next.previous());
    }
    for (RowChanges row : rows) {
      NextImage next = row.workedOut();
      read += Block.near(Index.homeAddress(shards[row.shard()].index(), row.keyHash), 0);
      if (next != null && next.length() > 0) {
        read += next.row()[0] + next.row()[next.length() / 2] + next.row()[next.length() - 1];
      }
    }
    for (RowChanges row : rows) {
      NextImage next = row.workedOut();
      read += next == null ? 0 : allocator.readAhead(Slot.block(next.previous()));
    }
    Block.keep(read + twins(rows, shards));
  }

  /** What linking reads. A large step has pushed it out of the cache since it was drafted. */
  void links(List<ImageDraft> drafts) {
    long read = 0;
    for (ImageDraft draft : drafts) {
      read += draft.shard().index() + Block.near(Slot.block(draft.previous()), Long.BYTES);
      read += Block.near(Slot.block(draft.slot()), 2 * Long.BYTES) + draft.difference().rows();
    }
    for (ImageDraft draft : drafts) {
      read += Block.near(Index.homeAddress(draft.shard().index(), Slot.hash(draft.slot())), 0);
      read += allocator.readAhead(Slot.block(draft.previous()));
    }
    Block.keep(read);
  }

  /** Returns where the images are likely to be. */
  long[] images(List<RowChanges> rows, Shard[] shards) {
    var hashes = new long[rows.size()];
    int next = 0;
    for (RowChanges row : rows) {
      hashes[next++] = row.keyHash;
      for (int i = 0; i < row.changes.size(); i++) {
        names.add(row.changes.get(i).tags());
      }
    }
    Block.keep(names.read(dictionary.names()));
    return keys(hashes, shards);
  }

  /** A version that is staged or kept looks each key up too, and mostly finds the same image. */
  private static long twins(List<RowChanges> rows, Shard[] shards) {
    var indexes = new long[rows.size()];
    for (int i = 0; i < indexes.length; i++) {
      Shard twin = shards[rows.get(i).shard()].twin;
      indexes[i] = twin == null || twin.discarded ? Index.EMPTY : twin.index();
    }
    long read = 0;
    for (int i = 0; i < indexes.length; i++) {
      read += Index.first(indexes[i], rows.get(i).keyHash);
    }
    return read;
  }

  /** Changes that another thread has unpacked are in that one's cache. */
  static void changes(List<Change> changes) {
    long read = 0;
    for (Change change : changes) {
      read += change.key().length + change.tags().encoded().length;
    }
    Block.keep(read);
  }

  /** As {@link #images(List, Shard[])}, by the hashes of their keys. */
  static long[] keys(long[] hashes, Shard[] shards) {
    int count = hashes.length;
    var found = new long[count];
    var starts = new long[count];
    long read = 0;
    for (int i = 0; i < count; i++) {
      found[i] = shards[Shards.of(hashes[i])].index();
      starts[i] = shards[Shards.of(hashes[i])].buckets();
    }
    for (int i = 0; i < count; i++) {
      read += Block.near(Index.homeAddress(found[i], hashes[i]), 0);
      read += Block.near(Index.homeAddress(starts[i], hashes[i]), 0);
    }
    for (int i = 0; i < count; i++) {
      long index = found[i];
      found[i] = Slot.block(Index.likely(index, hashes[i]));
      if (found[i] == 0) {
        // A search that finds nothing checks the images that it has passed.
        read += Block.near(Slot.block(Index.first(index, hashes[i])), Long.BYTES);
      }
      starts[i] = found[i] == 0 ? Buckets.startOf(starts[i], hashes[i]) : found[i];
    }
    for (long start : starts) {
      read += Block.readLines(start);
    }
    Block.keep(read);
    return found;
  }

  /** Reads the images in a range of an index's slots. */
  static void images(long index, int from, int end) {
    long read = 0;
    for (int position = from; position < end; position++) {
      long image = Slot.block(Index.get(index, position));
      read += image == 0 ? 0 : Block.readLines(image);
    }
    Block.keep(read);
  }
}
