package io.tidemark.experiments.headers;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import java.util.List;

/** A table whose rows have one tag, called {@code id}. */
interface IdMap extends AutoCloseable {
  /** Takes one chunk for each shard. */
  void load(List<RowChunk> shards);

  /** Copies a key's id, and returns its length or -1. */
  int get(byte[] key, byte[] into);

  void apply(List<Change> changes);

  long memoryBytes();

  @Override
  void close();
}
