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

  /** Called once the thread has read its last row, unless reading has failed. */
  default void finish() {}
}
