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
    return unpack(in, maxBytes, new Encoder(0)).array();
  }

  /** Unpacks over whatever {@code out} holds, and returns it. */
  public static Encoder unpack(Decoder in, int maxBytes, Encoder out) {
    int length = in.upTo(maxBytes);
    int size = in.count();
    int start = in.skip(size);
    byte[] packed = in.array();
    if (size == length) {
      return out.length(0).raw(packed, start, size);
    }
    try {
      Decoder.require(
          size > 0 && Zstd.getFrameContentSize(packed, start, size) == length, "wrong length");
      byte[] raw = out.length(0).reserve(length);
      Decoder.require(
          Zstd.decompressByteArray(raw, 0, length, packed, start, size) == length, "wrong length");
      return out.length(length);
    } catch (ZstdException e) {
      throw new MalformedException("does not decompress", e);
    }
  }
}
