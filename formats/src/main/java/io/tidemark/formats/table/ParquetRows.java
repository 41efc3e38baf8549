package io.tidemark.formats.table;

import io.tidemark.formats.RowBuilder;
import org.jspecify.annotations.Nullable;

/** The rows of some of a Parquet file's row groups, for one thread. */
interface ParquetRows extends AutoCloseable {
  /** Reads the next row's tags into the builder, and returns its key; null after the last. */
  byte @Nullable [] next(RowBuilder into);

  @Override
  void close();
}
