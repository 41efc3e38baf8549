package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The note of a run that has not finished, or that has resumed a {@link Forerunner}.
 *
 * @param line the last that is saved
 * @param hash of the changes up to there; empty in a note of release 0.2.0
 * @param increments whether those changes may hold one, and so cannot safely be saved again
 */
record Progress(long line, OptionalLong hash, boolean increments) {
  /** The note of a run that had saved no increment when one of a like input began. */
  static final String OVERTAKEN = "overtaken";

  private static final String ENDED = " ended";

  /** Hashes an input's changes as they pass. */
  static final class Tally implements Spool.Visitor {
    private final Encoder encoded = new Encoder();
    private long line;
    private long hash;
    private boolean increments;

    @Override
    public void change(long number, Change change) {
      change.encode(encoded.length(0).i64(hash).varint(number));
      hash = ChunkId.of(encoded.toBytes()).a();
      line = number;
      increments |= change.op() == Change.Op.INCREMENT;
    }

    Progress progress() {
      return new Progress(line, OptionalLong.of(hash), increments);
    }
  }

  /** Whether the input starts with the lines that are saved. */
  boolean isStartOf(Spool input) throws IOException {
    var tally = new Tally();
    input.replay((number, change) -> {
      if (number <= line) {
        tally.change(number, change);
      }
    });
    return equals(tally.progress());
  }

  String toNote() {
    return line + " " + hash.orElseThrow() + " " + increments;
  }

  /** For a resumed run that has saved all of its input. */
  String toEndedNote() {
    return toNote() + ENDED;
  }

  /** Whether the bookmark stands for no saved line. */
  static boolean isBlank(Bookmark bookmark) {
    return bookmark.note() == null || OVERTAKEN.equals(bookmark.note());
  }

  /** Null if the bookmark is blank or finished. */
  static @Nullable String placeOf(Bookmark bookmark) {
    return isBlank(bookmark) ? null : bookmark.place();
  }

  static boolean hasEnded(@Nullable String note) {
    return note != null && note.endsWith(ENDED);
  }

  static Progress fromNote(String note) {
    String[] field = note.split(" ", -1);
    long line = Long.parseLong(field[0]);
    return field.length == 1
        ? new Progress(line, OptionalLong.empty(), true)
        : new Progress(
            line, OptionalLong.of(Long.parseLong(field[1])), Boolean.parseBoolean(field[2]));
  }
}
