package io.tidemark.load;

/**
 * How far one file of a feed is saved.
 *
 * @param modifiedMillis the file's time when it was last seen, which compressing it keeps
 * @param line how many lines lie before {@code offset}
 * @param print a hash of the first and the last bytes before {@code offset}
 * @param firstLine a hash of the first line
 * @param telling whether the saved lines are varied enough that a file which starts with them is
 *     most likely a copy. A feed of one counter starts every file alike
 */
record Mark(
    State state,
    FileId file,
    long modifiedMillis,
    long offset,
    long line,
    long print,
    long firstLine,
    boolean telling) {
  /** Stored by its ordinal. */
  enum State {
    /** Whatever it gains is saved. */
    OPEN,
    /** It is compressed, and saved to its end. */
    SEALED,
    /** It had been rotated before the following began, and is never read. */
    EARLIER
  }

  Mark in(FileId id, long millis) {
    return new Mark(state, id, millis, offset, line, print, firstLine, telling);
  }

  Mark as(State next) {
    return new Mark(next, file, modifiedMillis, offset, line, print, firstLine, telling);
  }

  /** The same file, with nothing of it saved. */
  Mark atStart() {
    return start(file, modifiedMillis);
  }

  static Mark start(FileId file, long modifiedMillis) {
    return new Mark(State.OPEN, file, modifiedMillis, 0, 0, OpenFeed.EMPTY_PRINT, 0, false);
  }
}
