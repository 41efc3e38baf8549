package io.tidemark.origin.fleet;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * How far back the running origins know the log to have lost nothing. Origins go back to old disks
 * only by all stopping, and an epoch begins when they return. So an origin that has caught up
 * vouches for its epoch, and for what the others in that epoch vouch for. It is never stored.
 *
 * @param epoch the one that the origin is in
 * @param index the Raft index since which some origin has always run; 0 if the table had nothing
 *     before
 * @param position the log's head at that index
 * @param millis the log's time when the first of those origins had caught up
 */
public record Continuity(long epoch, long index, long position, long millis) {
  /** Of an origin that has not caught up since it started. */
  public static final Continuity NONE =
      new Continuity(0, Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  /** With what was known of the same history earlier, or elsewhere. */
  Continuity and(Continuity other) {
    return equals(NONE)
        ? this
        : new Continuity(
            epoch,
            Math.min(index, other.index),
            Math.min(position, other.position),
            Math.min(millis, other.millis));
  }

  void write(FieldWriter out) {
    out.fixed(1, epoch).uint(2, index).uint(3, position).uint(4, millis);
  }

  static Continuity read(FieldReader in) {
    return new Continuity(in.fixed(1), in.uint(2), in.uint(3), in.uint(4));
  }
}
