package io.tidemark.formats.table;

import io.tidemark.formats.RowBuilder;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An open file of a table, which one thread at a time cuts into pieces. */
interface Part extends Closeable {
  /** Large enough that handing a piece over costs nothing, small enough to stay in cache. */
  int PIECE_BYTES = 256 << 10;

  /** Some rows of the file. Any thread may read them. */
  interface Piece {
    void read(Output out) throws IOException;
  }

  /** Where one thread puts rows. */
  interface Output {
    /** The builder for the next row's tags. */
    RowBuilder tags();

    /** Ends the row whose tags are in the builder. */
    void row(long place, byte[] key);

    /** See {@link RowSink#takesUnparsed}. */
    boolean takesUnparsed(long place, byte[] line, int offset, int length);

    void deletion(long place, byte[] key);
  }

  /** The next piece, or null after the last. Pieces stay readable after the part is closed. */
  @Nullable Piece next() throws IOException;
}
