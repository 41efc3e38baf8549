package io.tidemark.origin.parts;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.store.Scan;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What a table server has of one placed table, as its builds use it. Safe on any thread. */
public interface ServerRows {
  /** What a build leaves free on its disk. */
  long RESERVE_BYTES = 256 << 20;

  /** One part's excerpts of the log. */
  interface PartLog {
    /** Null before the first. */
    @Nullable Catalog catalog();

    /** The last position that it has been sent. */
    long head();

    /** From the one that contains {@code after + 1}. The iterator blocks. */
    Iterator<Batch> batches(long after, long through);
  }

  Chunks chunks();

  /** Those of all its parts. */
  Groups groups();

  /** Throws unless it holds the part. */
  PartLog log(int part);

  /** The scan that an origin has pinned of a shard's part. Throws if there is none. */
  Scan pinned(long pin, int shard);
}
