package io.tidemark.core.codec;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.ToIntBiFunction;

/** Packs bytes behind their length, compressed with zstd where that makes them smaller. */
public final class Compression {
  /** Higher levels make tag rows no smaller. */
  private static final int LEVEL = 1;

  /** Below this, zstd saves fewer bytes than a call costs each of thousands of subscribers. */
  private static final int WORTHWHILE_BYTES = 1024;

  /** So much takes about half a millisecond to pack. */
  private static final int LONG_BYTES = 128 << 10;

  /**
   * Contexts that are not in use. Making one takes as long as unpacking 10 KB, and the threads that
   * call here are too many and too brief to keep one each.
   */
  private static final Queue<ZstdCompressCtx> PACKERS = new ArrayBlockingQueue<>(16);

  private static final Queue<ZstdDecompressCtx> UNPACKERS = new ArrayBlockingQueue<>(16);

  private Compression() {}

  /**
   * While zstd works on an array, a collection must wait for it, with every other thread stopped.
   */
  private static int offHeap(
      ToIntBiFunction<ByteBuffer, ByteBuffer> zstd,
      byte[] from,
      int offset,
      int length,
      byte[] to,
      int room) {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer source =
          arena
              .allocateFrom(JAVA_BYTE, MemorySegment.ofArray(from), JAVA_BYTE, offset, length)
              .asByteBuffer();
      ByteBuffer target = arena.allocate(room).asByteBuffer();
      int size = zstd.applyAsInt(target, source);
      target.get(0, to, 0, size);
      return size;
    }
  }

  public static void pack(byte[] raw, int length, Encoder out) {
    out.varint(length);
    if (length >= WORTHWHILE_BYTES) {
      var packed = new byte[(int) Zstd.compressBound(length)];
      ZstdCompressCtx packer =
          Objects.requireNonNullElseGet(
              PACKERS.poll(), () -> new ZstdCompressCtx().setLevel(LEVEL));
      int size;
      try {
        size =
            length < LONG_BYTES
                ? packer.compressByteArray(packed, 0, packed.length, raw, 0, length)
                : offHeap(packer::compress, raw, 0, length, packed, packed.length);
      } finally {
        if (!PACKERS.offer(packer)) {
          packer.close();
        }
      }
      if (size < length) {
        out.bytes(packed, 0, size);
        return;
      }
    }
    out.bytes(raw, 0, length);
  }

  /** These bytes as {@link #pack} leaves those that it does not compress. */
  public static byte[] asIs(byte[] raw, int length) {
    return new Encoder(length + 20).varint(length).bytes(raw, 0, length).toBytes();
  }

  public static byte[] unpack(Decoder in, int maxBytes) {
    return unpack(in, maxBytes, new Encoder(0)).array();
  }

  /** Unpacks over whatever {@code out} holds, and returns it. */
  @SuppressWarnings("deprecation") // A host's Kafka client may bring zstd-jni 1.5.5-1.
  public static Encoder unpack(Decoder in, int maxBytes, Encoder out) {
    int length = in.upTo(maxBytes);
    int size = in.count();
    int start = in.skip(size);
    byte[] packed = in.array();
    if (size == length) {
      return out.length(0).raw(packed, start, size);
    }
    ZstdDecompressCtx unpacker =
        Objects.requireNonNullElseGet(UNPACKERS.poll(), ZstdDecompressCtx::new);
    try {
      Decoder.require(
          size > 0 && Zstd.decompressedSize(packed, start, size) == length, "wrong length");
      byte[] raw = out.length(0).reserve(length);
      int got =
          length < LONG_BYTES
              ? unpacker.decompressByteArray(raw, 0, length, packed, start, size)
              : offHeap(unpacker::decompress, packed, start, size, raw, length);
      Decoder.require(got == length, "wrong length");
      return out.length(length);
    } catch (ZstdException e) {
      throw new MalformedException("does not decompress", e);
    } finally {
      if (!UNPACKERS.offer(unpacker)) {
        unpacker.close();
      }
    }
  }
}
