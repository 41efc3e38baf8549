package io.tidemark.core;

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
  public void encode(Encoder out) {
    out.i64(id).varint(firstIndex).varint(after);
  }

  public static Epoch decode(Decoder in) {
    return new Epoch(in.i64(), in.varint(), in.varint());
  }
}
