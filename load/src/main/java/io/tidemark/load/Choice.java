package io.tidemark.load;

/** What the user has said of input that may have been saved before. */
public enum Choice {
  /** Nothing, so the command stops and asks. */
  ASK,
  /** {@code --resume}: go on after the lines that are saved. */
  RESUME,
  /** {@code --again}: start at the first line. */
  AGAIN
}
