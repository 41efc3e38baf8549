package io.tidemark.api.erasure;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.util.Map;

/**
 * What the log showed of the keys that were erased after one position and through another.
 *
 * @param read how far the log was read, which holds all that {@link Screen#through} counts
 * @param seen names only the keys that a source changed after their erasure, and only the named
 *     writers that have written since the watch before
 */
public record Watch(long after, long through, long read, Screen seen) {
  /** False if a source's record is known to be newer than the erasure of its key. */
  public boolean mayPrecede(KeyHash key, String source, long offset) {
    return new Screen(seen.through(), Map.of(key, seen.keys().getOrDefault(key, Map.of())))
        .covers(key, source, offset);
  }

  void encode(Encoder out) {
    seen.encode(out.varint(after).varint(through).varint(read));
  }

  static Watch decode(Decoder in) {
    return new Watch(in.varint(), in.varint(), in.varint(), Screen.decode(in));
  }
}
