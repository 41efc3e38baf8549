package io.tidemark.core.version;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The SHA-256 of a chunk's bytes, which is also its name. */
public record ChunkId(long a, long b, long c, long d) {
  public static ChunkId of(byte[] chunk) {
    try {
      return decode(new Decoder(MessageDigest.getInstance("SHA-256").digest(chunk)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  public void encode(Encoder out) {
    out.i64(a).i64(b).i64(c).i64(d);
  }

  public static ChunkId decode(Decoder in) {
    return new ChunkId(in.i64(), in.i64(), in.i64(), in.i64());
  }

  @Override
  public String toString() {
    return "%016x%016x%016x%016x".formatted(a, b, c, d);
  }
}
