package io.tidemark.load;

import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.FormatException;
import io.tidemark.formats.Lines;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next lines of a followed file, up to the first bad one.
 *
 * @param end the mark after them
 * @param bad what is wrong with the line at that mark
 * @param torn whether that line is the last, and has no line feed yet
 * @param reach the offset before which no whole line is left after these, unless one is bad
 */
record Piece(
    List<Sender.Line> lines, Mark end, @Nullable FormatException bad, boolean torn, long reach) {
  /**
   * @param ended whether the producer has gone on to another file
   */
  static Piece read(OpenFeed feed, Mark mark, boolean ended) throws IOException {
    Lines.Block block = feed.after(mark, ended);
    var lines = new ArrayList<Sender.Line>();
    FormatException bad = null;
    try {
      block.forEach((number, bytes, offset, length) ->
          lines.add(new Sender.Line(number, ChangeJson.parse(bytes, offset, length))));
    } catch (FormatException e) {
      bad = e;
    }
    // Before a bad line, the mark is at the end of the last good one.
    long lastLine = bad == null ? Long.MAX_VALUE : lines.isEmpty() ? 0 : lines.getLast().number();
    return new Piece(
        lines,
        through(feed, mark, block, lastLine),
        bad,
        bad != null && block.bytes()[block.length() - 1] != '\n',
        mark.offset() + block.bytes().length);
  }

  /** The mark after a line of the block that follows it, or after the whole block. */
  static Mark through(OpenFeed feed, Mark mark, Lines.Block block, long lastLine)
      throws IOException {
    long line = mark.line();
    int taken = 0;
    while (taken < block.length() && line < lastLine) {
      line += block.bytes()[taken++] == '\n' ? 1 : 0;
    }
    return taken == 0 ? mark : feed.moved(mark, mark.offset() + taken, line);
  }
}
