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
 * @param end the offset after them
 * @param bad what is wrong with the line at that offset
 * @param torn whether that line is the last, and has no line feed yet
 * @param reach the offset before which no whole line is left after these, unless one is bad
 */
record LineRun(
    List<Sender.Line> lines,
    FileOffset end,
    @Nullable FormatException bad,
    boolean torn,
    long reach) {
  /**
   * @param ended whether the producer has gone on to another file
   */
  static LineRun read(OpenFile file, FileOffset from, boolean ended) throws IOException {
    Lines.Block block = file.after(from, ended);
    var lines = new ArrayList<Sender.Line>();
    FormatException bad = null;
    try {
      block.forEach((number, bytes, offset, length) ->
          lines.add(new Sender.Line(number, ChangeJson.parse(bytes, offset, length))));
    } catch (FormatException e) {
      bad = e;
    }
    // Before a bad line, the offset is at the end of the last good one.
    long lastLine = bad == null ? Long.MAX_VALUE : lines.isEmpty() ? 0 : lines.getLast().number();
    return new LineRun(
        lines,
        through(file, from, block, lastLine),
        bad,
        bad != null && block.bytes()[block.length() - 1] != '\n',
        from.offset() + block.bytes().length);
  }

  /** The offset after a line of the block that follows it, or after the whole block. */
  static FileOffset through(OpenFile file, FileOffset from, Lines.Block block, long lastLine)
      throws IOException {
    long line = from.line();
    int taken = 0;
    while (taken < block.length() && line < lastLine) {
      line += block.bytes()[taken++] == '\n' ? 1 : 0;
    }
    return taken == 0 ? from : file.moved(from, from.offset() + taken, line);
  }
}
