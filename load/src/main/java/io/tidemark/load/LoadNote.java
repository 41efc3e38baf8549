package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What the bookmark of a named load holds.
 *
 * @param attempt how often the load has begun at a first line
 * @param input the hash of all the bytes of the input that last moved the bookmark
 */
record LoadNote(long attempt, String input, Prefix saved, boolean finished) {
  private static final String FORMAT = "1";

  String toText() {
    return "%s %s %s %s %s".formatted(FORMAT, attempt, input, saved.line(), saved.hash())
        + (finished ? Bookmark.LOADED : "");
  }

  /** Null for a name that is unused. */
  static @Nullable LoadNote of(Bookmark bookmark) {
    String text = bookmark.place();
    if (text == null) {
      return null;
    }
    String[] field = text.split(" ", -1);
    if (!field[0].equals(FORMAT)) {
      throw new Failure("a newer release has saved the load of this name; use that one");
    }
    return new LoadNote(
        Long.parseLong(field[1]),
        field[2],
        new Prefix(Long.parseLong(field[3]), Long.parseLong(field[4])),
        text.endsWith(Bookmark.LOADED));
  }
}
