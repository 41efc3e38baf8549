package io.tidemark.formats.table;

/**
 * Takes the rows that one thread reads. An exception from it stops all reading, and is passed on.
 */
public interface RowSink {
  /**
   * Takes an encoded row, which is valid only during the call.
   *
   * @param file the file's index in the table
   * @param place its line, or in Parquet its row, counted from 1
   */
  void row(int file, long place, byte[] row, int length);

  /** Is offered each line of JSON first, and says whether it needs no row for it. */
  default boolean takesUnparsed(int file, long place, byte[] line, int offset, int length) {
    return false;
  }

  /** Takes the key of a row that is to go, under {@link TableOptions#deletions}. */
  default void deletion(int file, long place, byte[] key) {
    throw new UnsupportedOperationException();
  }

  /** Called once the thread has read its last row, unless reading has failed. */
  default void finish() {}
}
