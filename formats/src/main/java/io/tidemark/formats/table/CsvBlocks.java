package io.tidemark.formats.table;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Lines;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a file into blocks of whole CSV records, by following its quotes. It also refuses what the
 * parser would let pass or could not place: a quote left open, and text after a closing quote.
 */
final class CsvBlocks {
  /** The largest row, were it all doubled quotes. */
  private static final int RECORD_BYTES = 2 * Limits.ROW_BYTES + Limits.KEY_BYTES;

  private final Lines lines;

  /** The start of a record that the last block of lines left inside quotes. */
  private Encoder pending = new Encoder();

  private long pendingLine = 1;
  private boolean quoted;

  CsvBlocks(Lines lines) {
    this.lines = lines;
  }

  /** The next whole records, or null after the last. */
  Lines.@Nullable Block next() throws IOException {
    for (Lines.Block block; pending.length() <= RECORD_BYTES && (block = lines.next()) != null; ) {
      byte[] bytes = block.bytes();
      int start = block.firstLine() == 1 ? Lines.afterMark(bytes, 0, block.length()) : 0;
      long firstLine = pendingLine;
      int end = endOfRecords(block, start);
      if (end == start) {
        pending.raw(bytes, start, block.length() - start);
      } else {
        Encoder whole = pending.raw(bytes, start, end - start);
        pending = new Encoder().raw(bytes, end, block.length() - end);
        return new Lines.Block(firstLine, whole.array(), whole.length());
      }
    }
    if (quoted) {
      throw new FormatException(
          "line "
              + pendingLine
              + ": a quote is not closed, so the file is cut off or malformed, or the row is too large");
    }
    return null;
  }

  /** Where the last whole record in a block of lines ends. */
  private int endOfRecords(Lines.Block block, int start) {
    byte[] bytes = block.bytes();
    long line = block.firstLine();
    int end = start;
    int closed = -2;
    for (int i = start; i < block.length(); i++) {
      if (bytes[i] == '\n') {
        line++;
        if (!quoted) {
          end = i + 1;
          pendingLine = line;
        }
      } else if (bytes[i] == '"' && quoted) {
        quoted = false;
        closed = i;
        if (i + 1 < block.length() && bytes[i + 1] != '"' && !endsField(bytes[i + 1])) {
          throw new FormatException(
              "line "
                  + line
                  + ": text follows a closing quote; fields are separated by commas, and a quote inside one is doubled");
        }
      } else if (bytes[i] == '"') {
        // As for the parser, a quote in the middle of a field is only a character.
        quoted = i == start || i == closed + 1 || endsField(bytes[i - 1]);
      }
    }
    return quoted ? end : block.length();
  }

  private static boolean endsField(byte next) {
    return next == ',' || next == '\n' || next == '\r';
  }
}
