package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.row.HeldRow;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * One exact state of a table, read out as chunks while the table moves on, across switches too.
 *
 * <p>Any number of threads may take chunks at once. Each shard can be read once, and from then on
 * the scan holds none of its memory. A scan has no lifetime, but expires if the table needs its
 * memory to apply changes.
 */
public abstract class Scan implements AutoCloseable {
  private int nextShard;
  private int endShard = Shards.COUNT;

  /** For Tidemark's own use. */
  protected Scan() {}

  public abstract long version();

  public abstract long position();

  public abstract Digest digest();

  public abstract List<Digest> shardDigests();

  public abstract long rows();

  public abstract long rowBytes();

  /** About the size of a shard's entries in a chunk. */
  public abstract long shardBytes(int shard);

  /**
   * Has {@link #next}, {@link #read} and {@link #rows} leave out what has expired by this Unix
   * second. It is called before any of them, and walks all the rows.
   */
  public abstract Scan hideExpiredBy(long seconds);

  /** See {@link #hideExpiredBy}; 0 if it hides nothing. */
  public abstract long time();

  /** Has {@link #next} give only these shards. It is called before that. */
  public final synchronized Scan within(int firstShard, int lastShardPlusOne) {
    nextShard = firstShard;
    endShard = lastShardPlusOne;
    return this;
  }

  /**
   * The next whole shards, about {@link RowChunk#TARGET_BYTES} of them, or null after the last.
   * Throws as {@link #read} does.
   */
  public final @Nullable RowChunk next() {
    return next(true, this::read);
  }

  /** Has the next chunk's shards read. Only one that travels is cut to suit slices. */
  final <T> @Nullable T next(boolean travels, BiFunction<Integer, Integer, T> shards) {
    int first;
    int end;
    synchronized (this) {
      first = nextShard;
      for (long bytes = 0;
          nextShard < endShard
              && bytes < RowChunk.TARGET_BYTES
              && !(travels && RowChunk.endsEarlyAt(nextShard, bytes)); ) {
        bytes += shardBytes(nextShard++);
      }
      end = nextShard;
    }
    return first == end ? null : shards.apply(first, end);
  }

  /**
   * The rows of these shards, for callers that choose their own ranges instead of {@link #next}.
   *
   * @throws DivergedException if a shard is distrusted, or its memory fails its digest
   * @throws ViewExpiredException if the scan is closed or has expired
   */
  public abstract RowChunk read(int firstShard, int endShard);

  /**
   * As {@link #read}, with packed rows left packed, and nothing hidden. Their digests have been
   * checked, but not the text of their names: packing does that, and whoever spells one out must
   * hash it again.
   */
  public abstract HeldChunk hold(int firstShard, int endShard);

  /**
   * The rows that these keys have, as {@link #hold} gives them, but checked by their seals alone.
   * Their shards must not have been read.
   */
  public abstract List<HeldRow> find(Iterable<byte[]> keys);

  @Override
  public abstract void close();
}
