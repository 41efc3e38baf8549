package io.tidemark.core;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;

/** Packs bytes behind their length, compressed with zstd where that makes them smaller. */
public final class Compression {
  /** Higher levels make tag rows no smaller. */
  private static final int LEVEL = 1;

  /** Below this, zstd saves fewer bytes than a call costs each of thousands of subscribers. */
  private static final int WORTHWHILE_BYTES = 1024;

  private Compression() {}

  public static void pack(byte[] raw, int length, Encoder out) {
    out.varint(length);
    if (length >= WORTHWHILE_BYTES) {
      var packed = new byte[(int) Zstd.compressBound(length)];
      int size = (int) Zstd.compressByteArray(packed, 0, packed.length, raw, 0, length, LEVEL);
      if (size < length) {
        out.bytes(packed, 0, size);
        return;
      }
    }
    out.bytes(raw, 0, length);
  }

  public static byte[] unpack(Decoder in, int maxBytes) {
    int length = in.upTo(maxBytes);
    byte[] packed = in.bytes();
    if (packed.length == length) {
      return packed;
    }
    try {
      Decoder.require(
          packed.length > 0 && Zstd.getFrameContentSize(packed) == length, "wrong length");
      return Zstd.decompress(packed, length);
    } catch (ZstdException e) {
      throw new MalformedException("does not decompress", e);
    }
  }
}
