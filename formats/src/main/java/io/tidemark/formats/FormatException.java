package io.tidemark.formats;

/** A user's input that is malformed or past a limit. The message is meant for that user. */
public final class FormatException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public FormatException(String problem) {
    super(problem);
  }

  public FormatException(String problem, Throwable cause) {
    super(problem, cause);
  }

  /** The problem behind its place, such as "part-3.jsonl line 17" or "change 2". */
  public static FormatException at(String place, RuntimeException problem) {
    return new FormatException(place + ": " + JsonStreams.explain(problem), problem);
  }
}
