package io.tidemark.core;

/**
 * Converts a peer's times to this node's, as bounds on the truth.
 *
 * <p>The peer stamps a pong after this node stamped the ping, however long either waited on the
 * way. That pair is the anchor. Any other time is reckoned from it, less the most that two clocks
 * could drift apart in between. When a message arrives plays no part, so one that waited in a
 * socket through a pause is as old as it should be.
 *
 * <p>The other bound has its own anchor: the message that arrived soonest after its stamp.
 */
public final class PeerClock {
  /** Each clock may be off by 500 parts per million, the most that NTP slews. */
  private static final long DRIFT_DIVISOR = 990;

  private boolean anchored;
  private long ownNanos;
  private long peerNanos;
  private boolean heard;
  private long arrivedNanos;
  private long sentNanos;

  /** Takes a ping's two stamps, if they give a tighter bound than the anchor now does. */
  public void sample(long pingNanos, long pongNanos) {
    if (!anchored || pingNanos >= earliest(pongNanos)) {
      anchored = true;
      ownNanos = pingNanos;
      peerNanos = pongNanos;
    }
  }

  /** Takes a message's stamp and its time of arrival, if they give a tighter {@link #latest}. */
  public void heard(long peerSentNanos, long ownArrivedNanos) {
    long bound = latest(peerSentNanos);
    // Bounds cross only if the peer's clock has stood still.
    if (!heard || ownArrivedNanos <= bound || bound < earliest(peerSentNanos)) {
      heard = true;
      sentNanos = peerSentNanos;
      arrivedNanos = ownArrivedNanos;
    }
  }

  /**
   * The peer's tick on this node's clock, once there are both bounds. It is dated as early as can
   * be, for staleness, and the log's time goes back as far, or tags would expire early.
   */
  public Tick convert(Tick sent) {
    long atNanos = earliest(sent.atNanos());
    long doubtMillis = Math.ceilDiv(latest(sent.atNanos()) - atNanos, 1_000_000);
    return sent.at(atNanos).putBack(doubtMillis);
  }

  private long latest(long atPeerNanos) {
    long since = atPeerNanos - sentNanos;
    return arrivedNanos + since + Math.abs(since) / DRIFT_DIVISOR + 1;
  }

  /** The most that a span on one clock can be on another. */
  public static long longest(long spanNanos) {
    return spanNanos + spanNanos / DRIFT_DIVISOR;
  }

  public boolean isAnchored() {
    return anchored;
  }

  /** The earliest that this node's clock can have read when the peer's read this. */
  public long earliest(long atPeerNanos) {
    long since = atPeerNanos - peerNanos;
    return ownNanos + since - Math.abs(since) / DRIFT_DIVISOR - 1;
  }
}
