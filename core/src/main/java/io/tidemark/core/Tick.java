package io.tidemark.core;

/**
 * Proof of the head: at {@code atNanos}, no change past {@code position} had been saved.
 *
 * @param chain the hash chain at the position
 * @param atNanos on the clock of the node that holds the tick. Each hop converts it and may only
 *     err towards earlier.
 */
public record Tick(long position, long chain, long atNanos) {
  public void encode(Encoder out) {
    out.varint(position).i64(chain).i64(atNanos);
  }

  public static Tick decode(Decoder in) {
    return new Tick(in.varint(), in.i64(), in.i64());
  }
}
