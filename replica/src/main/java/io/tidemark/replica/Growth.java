package io.tidemark.replica;

/**
 * Tells early that a snapshot will not fit beside the table. Its manifest does not say which rows
 * the two share, but each chunk is an even sample of keys, so the first show what all will take.
 */
final class Growth {
  /** The first chunks also open a slab of each size, so the slope is taken after them. */
  private static final double WARM_UP = 1.0 / 100;

  private static final long LEAST_SAMPLE_BYTES = 8 << 20;

  /** Short of this excess, only the whole try is sure. */
  private static final double CLEARLY = 1.5;

  private double markedShare;
  private long markedBytes;

  /** The table takes so much with this share of the snapshot staged. */
  boolean willPass(long capBytes, long bytes, double share) {
    if (markedShare < WARM_UP) {
      markedShare = share;
      markedBytes = bytes;
      return false;
    }
    long grownBytes = bytes - markedBytes;
    double sampled = share - markedShare;
    return sampled >= WARM_UP
        && grownBytes >= LEAST_SAMPLE_BYTES
        && grownBytes / sampled * (1 - share) > CLEARLY * (capBytes - bytes);
  }
}
