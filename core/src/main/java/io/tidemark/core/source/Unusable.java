package io.tidemark.core.source;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A record that a feed could not use, or a range of offsets in which something was lost.
 *
 * @param records how many it stands for
 * @param message may quote the record
 */
public record Unusable(
    long offset,
    long last,
    long records,
    String error,
    String message,
    byte @Nullable [] key,
    byte @Nullable [] value) {
  public static final String TRUNCATED = "truncated";
  public static final String EXPIRED = "expired";
  public static final String NOT_KEPT = "not_kept";

  /** A binary record, in which no key can be looked for. */
  public static final String UNDECODABLE = "undecodable";

  /** A record of which its mapping could make no key, so that it may be about any. */
  public static final String NO_KEY = "no_key";

  /** The message of {@link #EXPIRED} offsets that lie scattered among saved ones. */
  public static final String COMPACTED =
      "compaction dropped records in this range before they were saved";

  /** The message of a range of {@link #EXPIRED} offsets. */
  public static final String DROPPED = "Kafka dropped these records before they were saved";

  private static final String LOST =
      "the feed lost these records after they were saved, and uses their offsets again. The table still holds their changes";

  private static final String ERASED = "erased";

  /** Feeds use the errors of these messages too, with messages of their own. */
  private static final Set<String> OWN_MESSAGES = Set.of("", COMPACTED, DROPPED, LOST);

  /** The errors of the entries that the origins make. */
  private static final Set<String> OWN_ERRORS =
      Set.of(
          NOT_KEPT, ERASED, "erasure_undated", "replayed_there", "set_aside_there", "rolled_back");

  /** Whether the origins sum it with its source's others of the kind. */
  public boolean compacted() {
    return error.equals(EXPIRED) && message.equals(COMPACTED);
  }

  /** Records in a range of which there is no copy here. */
  public static Unusable notKept(long offset, long last, long records) {
    String message =
        records + " unusable records in this range have no copy here; read them from their feed";
    return new Unusable(offset, last, records, NOT_KEPT, message, null, null);
  }

  public static Unusable truncated(long offset, long last) {
    return new Unusable(offset, last, last - offset + 1, TRUNCATED, LOST, null, null);
  }

  /** Without the record's bytes, and without a message that may quote them. */
  public Unusable redacted() {
    String why = "its copy was dropped, as it may name an erased key; read it from its feed";
    return new Unusable(offset, last, records, ERASED, why, null, null);
  }

  /** A range, once one of its records has been dealt with. */
  public Unusable lessOne() {
    return error.equals(NOT_KEPT)
        ? notKept(offset, last, records - 1)
        : new Unusable(offset, last, records - 1, error, message, key, value);
  }

  /** Whether it has any of the record's bytes. */
  public boolean hasCopy() {
    return key != null || value != null;
  }

  /** Whether it has a copy, or a message that its feed wrote. Either may name a key. */
  public boolean mayQuote() {
    return hasCopy() || !(OWN_MESSAGES.contains(message) || OWN_ERRORS.contains(error));
  }

  /** About how many bytes it takes. */
  public int weight() {
    return 64
        + error.length()
        + message.length()
        + (key == null ? 0 : key.length)
        + (value == null ? 0 : value.length);
  }

  public void write(FieldWriter out) {
    out.uint(1, offset).uint(2, last).uint(3, records).string(4, error).string(5, message);
    out.optionalBytes(6, key).optionalBytes(7, value);
  }

  public static Unusable read(FieldReader in) {
    return new Unusable(
        in.uint(1),
        in.uint(2),
        in.uint(3),
        in.string(4),
        in.string(5),
        in.optionalBytes(6),
        in.optionalBytes(7));
  }

  /** As releases up to 0.3.0 stored it. */
  public void encode(Encoder out) {
    out.varint(offset).varint(last).varint(records).string(error).string(message);
    out.optional(key, (bytes, to) -> to.bytes(bytes));
    out.optional(value, (bytes, to) -> to.bytes(bytes));
  }

  public static Unusable decode(Decoder in) {
    return new Unusable(
        in.varint(),
        in.varint(),
        in.varint(),
        in.string(),
        in.string(),
        in.optional(Decoder::bytes),
        in.optional(Decoder::bytes));
  }
}
