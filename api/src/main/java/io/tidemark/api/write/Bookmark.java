package io.tidemark.api.write;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How far a client has come with some input. The origins keep it under a name, and move it in the
 * same step as they save a {@link BookmarkedWrite}.
 *
 * @param seq the next write must have the number after this
 * @param note the client's own text; empty once it has finished, and null for an unknown name
 * @param forgotten the highest number of any bookmark that the origins have forgotten. An unknown
 *     name that once had a higher one was lost together with the changes that it stood for
 * @param restored whether it came from a backup, and has not moved since
 */
public record Bookmark(long seq, @Nullable String note, long forgotten, boolean restored) {
  public static final String FINISHED = "";
  public static final int NOTE_BYTES = 1024;

  /** Starts the name of a followed file's. */
  public static final String OF_FILE = "follow/";

  /** The note of a client that has begun and not finished, or else null. */
  public @Nullable String place() {
    return FINISHED.equals(note) ? null : note;
  }

  /** Release 0.2.0 reads the first two fields, and passes over the rest. */
  public void encode(Encoder out) {
    out.varint(seq).optional(note, (text, to) -> to.string(text)).varint(forgotten).bool(restored);
  }

  public static Bookmark decode(Decoder in) {
    return new Bookmark(in.varint(), in.optional(Decoder::string), in.varint(), in.bool());
  }
}
