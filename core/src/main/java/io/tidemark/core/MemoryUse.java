package io.tidemark.core;

/**
 * What a host's table takes outside the heap.
 *
 * @param capBytes the most that it may take, beside what the host's other tables have claimed
 */
public record MemoryUse(long usedBytes, long capBytes) {
  public long leftBytes() {
    return Math.max(0, capBytes - usedBytes);
  }

  void write(FieldWriter out) {
    out.uint(1, usedBytes).uint(2, capBytes);
  }

  static MemoryUse read(FieldReader in) {
    return new MemoryUse(in.uint(1), in.uint(2));
  }
}
