package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Plane;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into frames, each behind its length and checksum, copying them once,
 * straight into the array that the receiver gets.
 */
final class FrameReader {
  static final int HEADER_BYTES = 8;

  /** A length is believed only this far ahead of the bytes that have come. */
  private static final int FIRST_BYTES = 2 << 20;

  private final Plane plane;
  private final int limit;
  private long header;
  private int headerRead;
  private byte @Nullable [] frame;
  private int filled;

  FrameReader(Plane plane, int limit) {
    this.plane = plane;
    this.limit = limit;
  }

  /** The checksum covers the plane, which binds the plain hello to what TLS protects. */
  static long header(Plane plane, byte[] frame) {
    var crc = new CRC32C();
    crc.update(frame, 0, frame.length);
    return (long) frame.length << 32 | (crc.getValue() ^ plane.ordinal());
  }

  /** The memory that an unfinished frame takes. */
  int heldBytes() {
    return frame == null ? 0 : frame.length;
  }

  /** Lets an unfinished frame go. Nothing more may be read. */
  void discard() {
    frame = null;
  }

  /** The next whole frame, or null once the input is used up. */
  byte @Nullable [] next(ByteBuf in) {
    for (; headerRead < HEADER_BYTES; headerRead++) {
      if (!in.isReadable()) {
        return null;
      }
      header = header << 8 | in.readUnsignedByte();
    }
    long length = header >>> 32;
    if (length > limit) {
      throw new MalformedException(
          "a frame of %d bytes is over the limit of %d".formatted(length, limit));
    }
    byte[] bytes = frame == null ? new byte[(int) Math.min(length, FIRST_BYTES)] : frame;
    while (filled < length && in.isReadable()) {
      if (filled == bytes.length) {
        bytes = Arrays.copyOf(bytes, (int) Math.min(length, 4L * filled));
      }
      int count = Math.min(in.readableBytes(), bytes.length - filled);
      in.readBytes(bytes, filled, count);
      filled += count;
    }
    if (filled < length) {
      frame = bytes;
      return null;
    }
    Decoder.require(header == header(plane, bytes), "a frame's checksum is wrong");
    frame = null;
    filled = 0;
    headerRead = 0;
    return bytes;
  }
}
