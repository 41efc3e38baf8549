package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something that is wrong with a node, as against what it is busy with. */
public record Problem(Kind kind, String text) {
  /** What is at fault. */
  public enum Kind {
    DISK,
    TABLE,
    ORIGINS,
    CREDENTIALS,
    NAME,
    /** A failure in one of its threads. */
    FAILURE,
    /** It is leaving, and attached readers keep its table. */
    STILL_READ;

    /** The problem with this text, or none if the text is null or empty. */
    public List<Problem> of(@Nullable String text) {
      return text == null || text.isEmpty() ? List.of() : List.of(new Problem(this, text));
    }
  }

  void write(FieldWriter out) {
    out.constant(1, kind).string(2, text);
  }

  static Problem read(FieldReader in) {
    return new Problem(in.constant(1, Kind.values(), Kind.FAILURE), in.string(2));
  }
}
