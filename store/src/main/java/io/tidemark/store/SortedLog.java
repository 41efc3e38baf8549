package io.tidemark.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.store.memory.Longs;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;

/**
 * Holds stretches of the log off the heap, each sorted by shard. A shard's changes stay in their
 * order. Safe on any thread, though whatever is under way when it is closed throws.
 *
 * <p>It does not use the table's slabs, since a shared file would never give them back.
 */
public final class SortedLog {
  private static final Cleaner CLEANER = Cleaner.create();
  private static final long OFFSETS_BYTES = Integer.BYTES * (Shards.COUNT + 1L);

  /**
   * One stretch.
   *
   * @param memory where each shard's changes start, and then the changes, each behind its time
   * @param sweeps those of the stretch, which have no place among the rest
   */
  public record Run(MemorySegment memory, int changes, List<Change> sweeps) {
    /** Where a shard's changes start, counted from the first shard's. */
    int start(int shard) {
      return memory.getAtIndex(JAVA_INT, shard);
    }
  }

  /** Used again, as a log's worth of large arrays would bring on collections. */
  private record Buffers(Encoder picked, Encoder sorted, Longs ends) {}

  private final Arena arena = Arena.ofShared();
  private final Cleaner.Cleanable free = CLEANER.register(this, arena::close);
  private final Queue<Buffers> spare = new ConcurrentLinkedQueue<>();

  SortedLog() {}

  /** Sorts the changes of those keys whose hashes pass the test. */
  Run sort(List<BatchIndex> batches, LongPredicate wanted) {
    Buffers buffers = spare.poll();
    buffers = buffers != null ? buffers : new Buffers(new Encoder(), new Encoder(), new Longs());
    Encoder picked = buffers.picked.length(0);
    buffers.ends.clear();
    var starts = new int[Shards.COUNT + 1];
    var sweeps = new ArrayList<Change>();
    for (BatchIndex batch : batches) {
      for (int i = 0; i < batch.size(); i++) {
        if (batch.op(i) == Change.Op.SWEEP) {
          sweeps.add(batch.change(i));
        } else if (wanted.test(batch.keyHash(i))) {
          pick(batch, i, buffers, starts);
        }
      }
    }
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      starts[shard + 1] += starts[shard];
    }
    MemorySegment memory = arena.allocate(OFFSETS_BYTES + picked.length(), Integer.BYTES);
    MemorySegment.copy(starts, 0, memory, JAVA_INT, 0, starts.length);
    MemorySegment.copy(
        distribute(buffers, starts), 0, memory, JAVA_BYTE, OFFSETS_BYTES, picked.length());
    var run = new Run(memory, buffers.ends.size(), sweeps);
    spare.add(buffers);
    return run;
  }

  private static void pick(BatchIndex batch, int i, Buffers buffers, int[] sizes) {
    int shard = Shards.of(batch.keyHash(i));
    int start = buffers.picked.length();
    batch.encodeSaved(i, buffers.picked.varint(batch.time(i)));
    sizes[shard + 1] += buffers.picked.length() - start;
    buffers.ends.push((long) buffers.picked.length() << Shards.BITS | shard);
  }

  private static byte[] distribute(Buffers buffers, int[] next) {
    byte[] sorted = buffers.sorted.length(0).reserve(buffers.picked.length());
    for (int i = 0, start = 0; i < buffers.ends.size(); i++) {
      int shard = (int) buffers.ends.get(i) & (Shards.COUNT - 1);
      int length = (int) (buffers.ends.get(i) >>> Shards.BITS) - start;
      System.arraycopy(buffers.picked.array(), start, sorted, next[shard], length);
      next[shard] += length;
      start += length;
    }
    return sorted;
  }

  /** The changes that these runs have for a range of shards, which take so many bytes. */
  List<Change> read(List<Run> runs, int firstShard, int endShard, int bytes) {
    var encoded = new byte[bytes];
    int at = 0;
    for (Run run : runs) {
      int start = run.start(firstShard);
      int length = run.start(endShard) - start;
      MemorySegment.copy(run.memory, JAVA_BYTE, OFFSETS_BYTES + start, encoded, at, length);
      at += length;
    }
    var changes = new ArrayList<Change>();
    for (var in = new Decoder(encoded); in.hasMore(); ) {
      long time = in.varint();
      changes.add(Change.decode(in).at(time));
    }
    return changes;
  }

  void dropBuffers() {
    spare.clear();
  }

  void close() {
    free.clean();
  }
}
