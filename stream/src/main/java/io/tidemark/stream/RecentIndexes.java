package io.tidemark.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.BatchIndex;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The batches that were unpacked last, for several readers that each take other groups.
 * Thread-safe.
 */
final class RecentIndexes {
  private static final int RAW_BYTES = 4 << 20;

  private final Map<BatchId, BatchIndex> recent = new LinkedHashMap<>();
  private long rawBytes;

  @SuppressWarnings("ReferenceEquality") // Another copy of the batch may be damaged, or an excerpt.
  BatchIndex of(Batch batch) {
    BatchId id = BatchId.of(batch);
    synchronized (this) {
      BatchIndex known = recent.get(id);
      if (known != null && known.batch() == batch) {
        return known;
      }
    }
    var index = BatchIndex.of(batch);
    keep(id, index);
    return index;
  }

  /** The newest stays whatever its size, as the other readers are about to want it. */
  private synchronized void keep(BatchId id, BatchIndex index) {
    BatchIndex replaced = recent.put(id, index);
    rawBytes += index.batch().rawLength() - (replaced == null ? 0 : replaced.batch().rawLength());
    for (var oldest = recent.values().iterator();
        rawBytes > RAW_BYTES && recent.size() > 1;
        oldest.remove()) {
      rawBytes -= oldest.next().batch().rawLength();
    }
  }
}
