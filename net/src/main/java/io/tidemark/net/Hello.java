package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.core.Decoder;
import io.tidemark.core.io.Plane;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first eight bytes each way, sent before TLS so that a mismatch can be told in words. The
 * caller sends nothing more until it is answered, which lets the connection change loops.
 *
 * @param open in an answer, whether the plane is served
 */
record Hello(int format, Plane plane, boolean tls, boolean open) {
  static final int FORMAT = 1;
  private static final int MAGIC = 0x54444D4B; // "TDMK"
  private static final int BYTES = 8;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(format)
        .writeByte(plane.ordinal())
        .writeBoolean(tls)
        .writeBoolean(open);
  }

  /** Why this cannot go on with the other end's hello, or null if it can. */
  @Nullable String mismatch(Hello other) {
    if (other.format != format) {
      return "transport format version %d is unknown: this release speaks version %d"
          .formatted(other.format, format);
    }
    if (other.tls != tls) {
      return tls ? "the peer runs without credentials" : "the peer requires credentials";
    }
    return open && other.open && other.plane == plane ? null : "refused: not serving yet";
  }

  /** Reads one hello, hands it on and leaves the pipeline. */
  static final class Reader extends ByteToMessageDecoder {
    private final Consumer<Hello> then;

    Reader(Consumer<Hello> then) {
      this.then = then;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() >= BYTES) {
        boolean ours = in.readInt() == MAGIC;
        var rest =
            new Decoder(new byte[] {in.readByte(), in.readByte(), in.readByte(), in.readByte()});
        Decoder.require(ours, "the peer does not speak the protocol between nodes");
        then.accept(new Hello(rest.u8(), rest.constant(Plane.values()), rest.bool(), rest.bool()));
        context.pipeline().remove(this);
      }
    }
  }
}
