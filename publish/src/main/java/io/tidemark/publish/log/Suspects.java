package io.tidemark.publish.log;

import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.WriteHead;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.rows.KeyFilter;
import io.tidemark.publish.work.Job;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The changes of some writers in a stretch of the log. Once found, it is safe on any thread. */
public final class Suspects {
  private static final int PAGE_BITS = 20;

  /** The position and the key's hash of each change, in turn. */
  private record Found(long[] changes, Map<String, Long> firstOffsets) {}

  private final Map<Long, BitSet> positions = new HashMap<>();
  private final @Nullable KeyFilter keys;

  /** By source. */
  public final Map<String, Long> firstOffsets = new TreeMap<>();

  public long count;

  /** The position before the first. */
  public long after = Long.MAX_VALUE;

  /** That of the last. */
  public long through;

  /**
   * Finds those after a position. No erasure is among them, as none is ever taken back. {@code
   * keys} takes theirs.
   */
  public Suspects(Reverted wanted, long from, @Nullable KeyFilter keys, RowSite site, Job job) {
    this(wanted, from, _ -> false, keys, site, job);
  }

  /** The same without the changes at some positions. */
  public Suspects(
      Reverted wanted,
      long from,
      LongPredicate known,
      @Nullable KeyFilter keys,
      RowSite site,
      Job job) {
    this.keys = keys;
    long start = Math.max(from, wanted.after());
    site.workers()
        .eachStretch(
            job,
            site.log(),
            start,
            wanted.through(),
            batches -> find(batches, wanted::covers, known, start, wanted.through()),
            this::add);
  }

  private static Found find(
      List<Batch> batches,
      Predicate<WriteHead> wanted,
      LongPredicate known,
      long from,
      long through) {
    LongStream.Builder changes = LongStream.builder();
    var firstOffsets = new HashMap<String, Long>();
    for (Batch whole : batches) {
      var batch = BatchIndex.of(whole);
      for (int i = 0; i < batch.size(); i++) {
        long position = batch.position(i);
        if (position > from
            && position <= through
            && !batch.op(i).isListed()
            && batch.op(i) != Change.Op.SWEEP
            && wanted.test(batch.write(i))
            && !known.test(position)) {
          changes.add(position).add(batch.keyHash(i));
          String source = batch.write(i).source();
          if (!source.isEmpty()) {
            firstOffsets.merge(source, batch.offset(i), Math::min);
          }
        }
      }
    }
    return new Found(changes.build().toArray(), firstOffsets);
  }

  private void add(Found found) {
    for (int i = 0; i < found.changes.length; i += 2) {
      long position = found.changes[i];
      positions.computeIfAbsent(position >> PAGE_BITS, _ -> new BitSet()).set(inPage(position));
      if (keys != null) {
        keys.add(found.changes[i + 1]);
      }
      through = position;
      after = Math.min(after, position - 1);
      count++;
    }
    found.firstOffsets.forEach((source, offset) -> firstOffsets.merge(source, offset, Math::min));
  }

  private static int inPage(long position) {
    return (int) position & ((1 << PAGE_BITS) - 1);
  }

  public boolean has(long position) {
    BitSet page = positions.get(position >> PAGE_BITS);
    return page != null && page.get(inPage(position));
  }
}
