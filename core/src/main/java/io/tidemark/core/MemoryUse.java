package io.tidemark.core;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/**
 * What a host's table takes outside the heap.
 *
 * @param capBytes the most that it may take, beside what the host's other tables have claimed
 * @param othersBytes what those take
 * @param othersClaimBytes what they have claimed, which includes room to grow
 */
public record MemoryUse(long usedBytes, long capBytes, long othersBytes, long othersClaimBytes) {
  public MemoryUse(long usedBytes, long capBytes) {
    this(usedBytes, capBytes, 0, 0);
  }

  /**
   * Whether under a fifth is left of the host's cap or of the table's, if the table needs so much.
   */
  public boolean isShort(long neededBytes) {
    long own = Math.min(usedBytes, neededBytes);
    return own > 0.8 * capBytes || own + othersBytes > 0.8 * (capBytes + othersClaimBytes);
  }

  public long leftBytes() {
    return Math.max(0, capBytes - usedBytes);
  }

  void write(FieldWriter out) {
    out.uint(1, usedBytes).uint(2, capBytes).uint(3, othersBytes).uint(4, othersClaimBytes);
  }

  static MemoryUse read(FieldReader in) {
    return new MemoryUse(in.uint(1), in.uint(2), in.uint(3), in.uint(4));
  }
}
