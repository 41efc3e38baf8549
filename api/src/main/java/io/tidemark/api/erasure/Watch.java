package io.tidemark.api.erasure;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;

/**
 * What the log showed of the keys that were erased after one position and through another.
 *
 * @param read how far the log was read, which holds all that {@link Screen#through} counts
 * @param seen names only the keys that a source changed after their erasure
 */
public record Watch(long after, long through, long read, Screen seen) {
  void encode(Encoder out) {
    seen.encode(out.varint(after).varint(through).varint(read));
  }

  static Watch decode(Decoder in) {
    return new Watch(in.varint(), in.varint(), in.varint(), Screen.decode(in));
  }
}
