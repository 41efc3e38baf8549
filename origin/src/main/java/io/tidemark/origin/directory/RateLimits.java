package io.tidemark.origin.directory;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;

/** Caps in changes a second, on a whole table and on each of its writers. 0 is no cap. */
public record RateLimits(long table, long writer) {
  public static final RateLimits NONE = new RateLimits(0, 0);

  void write(FieldWriter out) {
    out.uint(1, table).uint(2, writer);
  }

  static RateLimits read(FieldReader in) {
    return new RateLimits(in.uint(1), in.uint(2));
  }
}
