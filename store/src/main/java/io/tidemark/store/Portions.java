package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.store.SortedLog.Run;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts a {@link SortedLog} into portions, of which no two that are out at once share a shard. */
final class Portions {
  /** A few thousand changes, which take some megabytes of heap while they are worked out. */
  private static final int BYTES = 256 << 10;

  /** What some runs have for a range of shards. */
  record Portion(List<Run> runs, int firstShard, int endShard, int bytes) {}

  private final List<Run> runs = new ArrayList<>();
  private final long[] bytesLeft = new long[Shards.COUNT];
  private final int[] nextRun = new int[Shards.COUNT];

  /** The shards that have changes left, and no portion out. */
  private final BitSet waiting = new BitSet();

  /** Those with a hot row. Taken last, one of them would leave all but one core idle. */
  private final BitSet hot = new BitSet();

  private long totalBytes;

  void add(Run run) {
    runs.add(run);
    for (int shard = 0, start = 0; shard < Shards.COUNT; shard++) {
      int end = run.start(shard + 1);
      bytesLeft[shard] += end - start;
      start = end;
    }
    totalBytes += run.start(Shards.COUNT);
  }

  /** No more runs will come. */
  void end() {
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      waiting.set(shard, bytesLeft[shard] > 0);
      hot.set(shard, bytesLeft[shard] > Math.max(BYTES, totalBytes / 256));
    }
  }

  long totalBytes() {
    return totalBytes;
  }

  boolean anyWaits() {
    return !waiting.isEmpty();
  }

  /** The next one within these shards; null if there is none for now. */
  @Nullable Portion next(BitSet ready) {
    var open = (BitSet) waiting.clone();
    open.and(ready);
    var urgent = (BitSet) open.clone();
    urgent.and(hot);
    int first = (urgent.isEmpty() ? open : urgent).nextSetBit(0);
    if (first < 0) {
      return null;
    }
    return bytesLeft[first] > BYTES || nextRun[first] > 0 ? partOf(first) : wholeFrom(first, open);
  }

  private Portion partOf(int shard) {
    int first = nextRun[shard];
    int bytes = 0;
    while (bytes < BYTES && nextRun[shard] < runs.size()) {
      Run run = runs.get(nextRun[shard]++);
      bytes += run.start(shard + 1) - run.start(shard);
    }
    bytesLeft[shard] -= bytes;
    waiting.clear(shard);
    return new Portion(runs.subList(first, nextRun[shard]), shard, shard + 1, bytes);
  }

  private Portion wholeFrom(int first, BitSet open) {
    int end = first;
    long bytes = 0;
    while (end < Shards.COUNT
        && nextRun[end] == 0
        && (open.get(end) || bytesLeft[end] == 0)
        && bytes + bytesLeft[end] <= BYTES) {
      bytes += bytesLeft[end];
      bytesLeft[end] = 0;
      nextRun[end++] = runs.size();
    }
    waiting.clear(first, end);
    return new Portion(runs, first, end, (int) bytes);
  }

  /** A portion has been applied, so the next of its shard may follow. */
  void applied(Portion portion) {
    if (bytesLeft[portion.firstShard] > 0) {
      waiting.set(portion.firstShard);
    }
  }
}
