package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * The stretch of the log that one leader wrote. Histories part only where an epoch begins.
 *
 * <p>Release 0.3.0 noted the starts of origins instead. Each is read as an epoch whose first index
 * is 0, and is placed by its position alone.
 *
 * @param id the random number that the leader drew
 * @param firstIndex the Raft index of its first entry that the ledger applied
 * @param after the position of the last change before it
 */
public record Epoch(long id, long firstIndex, long after) {
  public void write(FieldWriter out) {
    out.fixed(1, id).uint(2, firstIndex).uint(3, after);
  }

  public static Epoch read(FieldReader in) {
    return new Epoch(in.fixed(1), in.uint(2), in.uint(3));
  }

  /** As release 0.3.0 stored the start of an origin. */
  public void encodeStart(Encoder out) {
    out.varint(after).i64(id);
  }

  public static Epoch decodeStart(Decoder in) {
    long after = in.varint();
    return new Epoch(in.i64(), 0, after);
  }
}
