package io.tidemark.stream.tree;

/**
 * What an origin may send, at each look, to bring waiting subscribers up to the head. Each lacks
 * seconds of log, and together they lack more than the link carries in that time. As in TCP, the
 * allowance grows while it is used and falls when frames are delayed, so it takes what the live
 * stream leaves.
 */
final class CatchUpRate {
  private static final double FIRST_BYTES = 16 << 10;
  private static final double MIN_BYTES = 256;
  private static final double MAX_BYTES = 8 << 20;
  private static final double GROWTH = 1.1;

  /**
   * A delay shows ten looks after its cause, and by then the usual growth has more than doubled.
   */
  private static final double WARY_GROWTH = 1.02;

  private static final double CUT = 0.85;

  private double bytesALook = FIRST_BYTES;
  private double creditBytes = FIRST_BYTES;
  private boolean wary;

  /**
   * @param tables how many share the link, each of which takes its part of the allowance
   * @param raftMetQueue whether the link has lately been so full that it held Raft up
   */
  void onLook(boolean delayed, int tables, boolean raftMetQueue) {
    wary = raftMetQueue;
    double factor = delayed ? CUT : !isSpent() ? 1 : wary ? WARY_GROWTH : GROWTH;
    bytesALook = Math.clamp(bytesALook * factor, MIN_BYTES, MAX_BYTES);
    creditBytes = Math.min(creditBytes, 0) + bytesALook / tables;
  }

  boolean isSpent() {
    return creditBytes <= 0;
  }

  void spend(long bytes) {
    creditBytes -= (double) bytes;
  }

  /** After a pause the live stream may leave far less. */
  void restart() {
    bytesALook = wary ? Math.min(bytesALook, FIRST_BYTES) : FIRST_BYTES;
    creditBytes = bytesALook;
  }
}
