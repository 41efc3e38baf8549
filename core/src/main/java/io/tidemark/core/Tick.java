package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.UnknownFields;

/**
 * Proof of the head: at {@code atNanos}, no change past {@code position} had been saved.
 *
 * @param chain the hash chain at the position
 * @param atNanos on the clock of the node that holds the tick. Each hop converts it and may only
 *     err towards earlier.
 * @param feedLagNanos the log up to the position holds all that the sources of the continuous feeds
 *     had this long before {@code atNanos}. Zero if there is no such feed; {@link #UNPROVED} if one
 *     has no proof. It is a span, and allows for drift, so it holds on every clock.
 * @param catalog the point of the catalog that was in force, without which the tick must not count
 * @param unixMillis the log's time at {@code atNanos}; 0 if it is not stated
 * @param doubtMillis how much later than that it may have been, as far as the hops have said
 */
public record Tick(
    long position,
    long chain,
    long atNanos,
    long feedLagNanos,
    Point catalog,
    long unixMillis,
    long doubtMillis,
    UnknownFields unknown) {
  public static final long UNPROVED = Long.MAX_VALUE;

  public Tick(long position, long chain, long atNanos, long feedLagNanos, Point catalog) {
    this(position, chain, atNanos, feedLagNanos, catalog, 0, 0, UnknownFields.NONE);
  }

  /** A tick that names no catalog. */
  public Tick(long position, long chain, long atNanos, long feedLagNanos) {
    this(position, chain, atNanos, feedLagNanos, Point.NONE);
  }

  /** A tick of a log with no continuous feed. */
  public Tick(long position, long chain, long atNanos) {
    this(position, chain, atNanos, 0);
  }

  /** The same tick, as another clock has it. */
  public Tick at(long otherNanos) {
    return new Tick(
        position, chain, otherNanos, feedLagNanos, catalog, unixMillis, doubtMillis, unknown);
  }

  public Tick withTime(long millis) {
    return new Tick(position, chain, atNanos, feedLagNanos, catalog, millis, doubtMillis, unknown);
  }

  /** Puts the log's time back, as it may have been read up to so long after {@code atNanos}. */
  public Tick putBack(long millis) {
    long back = Math.clamp(millis, 0, Math.max(0, unixMillis));
    return new Tick(
        position,
        chain,
        atNanos,
        feedLagNanos,
        catalog,
        unixMillis - back,
        doubtMillis + back,
        unknown);
  }

  public void write(FieldWriter out) {
    out.uint(1, position)
        .fixed(2, chain)
        .fixed(3, atNanos)
        .uint(4, feedLagNanos)
        .message(5, catalog::write)
        .uint(6, unixMillis)
        .uint(7, doubtMillis);
    out.unknown(unknown);
  }

  public static Tick read(FieldReader in) {
    var tick =
        new Tick(
            in.uint(1),
            in.fixed(2),
            in.fixed(3),
            in.uint(4),
            in.message(5, Point::read),
            in.uint(6),
            in.uint(7),
            in.unknown());
    Decoder.require(tick.feedLagNanos >= 0, "a feed's lag is below zero");
    return tick;
  }
}
