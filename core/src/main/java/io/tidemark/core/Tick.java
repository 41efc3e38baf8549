package io.tidemark.core;

/**
 * Proof of the head: at {@code atNanos}, no change past {@code position} had been saved.
 *
 * @param chain the hash chain at the position
 * @param atNanos on the clock of the node that holds the tick. Each hop converts it and may only
 *     err towards earlier.
 * @param feedLagNanos the log up to the position holds all that the sources of the continuous feeds
 *     had this long before {@code atNanos}. Zero if there is no such feed; {@link #UNPROVED} if one
 *     has no proof. It is a span, and allows for drift, so it holds on every clock.
 */
public record Tick(
    long position, long chain, long atNanos, long feedLagNanos, UnknownFields unknown) {
  public static final long UNPROVED = Long.MAX_VALUE;

  public Tick(long position, long chain, long atNanos, long feedLagNanos) {
    this(position, chain, atNanos, feedLagNanos, UnknownFields.NONE);
  }

  /** A tick of a log with no continuous feed. */
  public Tick(long position, long chain, long atNanos) {
    this(position, chain, atNanos, 0);
  }

  /** The same tick, as another clock has it. */
  public Tick at(long otherNanos) {
    return new Tick(position, chain, otherNanos, feedLagNanos, unknown);
  }

  public void write(FieldWriter out) {
    out.uint(1, position).fixed(2, chain).fixed(3, atNanos).uint(4, feedLagNanos);
    out.unknown(unknown);
  }

  public static Tick read(FieldReader in) {
    var tick = new Tick(in.uint(1), in.fixed(2), in.fixed(3), in.uint(4), in.unknown());
    Decoder.require(tick.feedLagNanos >= 0, "a feed's lag is below zero");
    return tick;
  }
}
