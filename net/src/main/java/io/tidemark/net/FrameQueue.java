package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.core.io.Plane;
import java.util.ArrayDeque;

/**
 * Frames that wait for a socket. They stay in the sender's arrays, shared between links, and are
 * copied out one slice at a time: a slow peer pins one slice, and small frames share a system call.
 */
final class FrameQueue {
  private static final int SLICE_BYTES = 64 << 10;

  /** A block of a chunk leaves in one, with the few small frames that may be around it. */
  static final int BULK_SLICE_BYTES = 132 << 10;

  /** What the smallest array and its place in the queue cost. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  private final Plane plane;
  private final ArrayDeque<byte[]> frames = new ArrayDeque<>(4);
  private long bytes;

  /** How much of the first frame has been taken; negative until its header has. */
  private int taken = -1;

  FrameQueue(Plane plane) {
    this.plane = plane;
  }

  void add(byte[] frame) {
    frames.add(frame);
    bytes += FrameReader.HEADER_BYTES + frame.length;
  }

  long bytes() {
    return bytes;
  }

  /**
   * The memory to charge for this queue and the slice that is being written. The stream bounds the
   * bytes for its children itself, and makes them wait where this would close their links.
   */
  long heldBytes(int writingBytes) {
    return (long) frames.size() * FRAME_OVERHEAD_BYTES
        + (plane == Plane.STREAM ? 0 : bytes + writingBytes);
  }

  ByteBuf takeSlice(ByteBufAllocator allocator) {
    int size = sliceBytes();
    return takeInto(allocator.directBuffer(size, size), size);
  }

  /** The size of the next slice. */
  int sliceBytes() {
    return (int) Math.min(bytes, plane == Plane.BULK ? BULK_SLICE_BYTES : SLICE_BYTES);
  }

  /** Puts up to so many bytes into an empty buffer, as far as the frames last. */
  ByteBuf takeInto(ByteBuf slice, int most) {
    while (!frames.isEmpty()
        && most - slice.writerIndex() >= (taken < 0 ? FrameReader.HEADER_BYTES : 1)) {
      byte[] frame = frames.element();
      if (taken < 0) {
        slice.writeLong(FrameReader.header(plane, frame));
        taken = 0;
      }
      int count = Math.min(most - slice.writerIndex(), frame.length - taken);
      slice.writeBytes(frame, taken, count);
      taken += count;
      if (taken == frame.length) {
        frames.remove();
        taken = -1;
      }
    }
    bytes -= slice.readableBytes();
    return slice;
  }

  void clear() {
    frames.clear();
    bytes = 0;
    taken = -1;
  }
}
