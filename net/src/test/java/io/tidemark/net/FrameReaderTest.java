package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameReaderTest {
  private static byte[] wire(Plane plane, List<byte[]> frames) {
    var queue = new FrameQueue(plane);
    frames.forEach(queue::add);
    ByteBuf slice = queue.takeSlice(Sockets.ALLOCATOR);
    byte[] bytes = ByteBufUtil.getBytes(slice);
    slice.release();
    return bytes;
  }

  @Test
  void aFlippedBitOrACutNeverYieldsAWrongOrPartialFrame() {
    var random = new Random(Seed.fresh());
    for (int round = 0; round < 3000; round++) {
      var sent = new ArrayList<byte[]>();
      for (int i = 0; i < 5; i++) {
        sent.add(new byte[1 + random.nextInt(100)]);
        random.nextBytes(sent.getLast());
      }
      byte[] bytes = wire(Plane.STREAM, sent);
      int place = random.nextInt(bytes.length);
      bytes[place] ^= (byte) (1 << random.nextInt(8));
      int end = random.nextBoolean() ? place : bytes.length;
      var reader = new FrameReader(Plane.STREAM, 1000);
      int received = 0;
      try {
        for (int at = 0; at < end; ) {
          ByteBuf piece = Unpooled.wrappedBuffer(bytes, at, 1 + random.nextInt(end - at));
          at += piece.readableBytes();
          for (byte[] frame = reader.next(piece); frame != null; frame = reader.next(piece)) {
            assertThat(frame).isEqualTo(sent.get(received++));
          }
        }
      } catch (MalformedException e) {
        assertThat(end).isEqualTo(bytes.length);
      }
      assertThat(received).isLessThan(sent.size());
    }
  }

  @Test
  void aFrameOfOnePlaneIsNoFrameOfAnother() {
    ByteBuf bytes = Unpooled.wrappedBuffer(wire(Plane.HISTORY, List.of(new byte[10])));
    assertThatThrownBy(() -> new FrameReader(Plane.CONSENSUS, 1000).next(bytes))
        .isInstanceOf(MalformedException.class);
  }
}
