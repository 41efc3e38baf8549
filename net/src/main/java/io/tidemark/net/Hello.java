package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.core.Decoder;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes each way, sent before TLS so that a mismatch can be told in words. The caller
 * sends nothing more until it is answered, which lets the connection change loops.
 *
 * @param open in an answer, whether the caller is served
 * @param cluster the one that the sender belongs to
 * @param priority the caller's
 */
record Hello(int format, Plane plane, boolean tls, boolean open, UUID cluster, Priority priority) {
  static final int FORMAT = 3;
  private static final int MAGIC = 0x54444D4B; // "TDMK"

  /** The start, which every format shares, so that any release can name the other's. */
  private static final int START_BYTES = 8;

  private static final int FORMAT_OFFSET = 4;
  private static final int BYTES = START_BYTES + 2 * Long.BYTES + 1;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeByte(format)
        .writeByte(plane.ordinal())
        .writeBoolean(tls)
        .writeBoolean(open)
        .writeLong(cluster.getMostSignificantBits())
        .writeLong(cluster.getLeastSignificantBits())
        .writeByte(priority.ordinal());
  }

  /** This answer, turned into a refusal. */
  Hello refusing() {
    return new Hello(format, plane, tls, false, cluster, priority);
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
    if (!open || !other.open || other.plane != plane) {
      return "refused: not serving yet, or busy with other callers";
    }
    if (cluster.equals(other.cluster) || PlaneRules.takesGuests(plane)) {
      return null;
    }
    return cluster.equals(Membership.NONE) || other.cluster.equals(Membership.NONE)
        ? "refused: one end has yet to join a cluster"
        : "the peer belongs to another cluster, that of log " + other.cluster;
  }

  /** Reads one hello, hands it on and leaves the pipeline. */
  static final class Reader extends ByteToMessageDecoder {
    private final Consumer<Hello> then;

    Reader(Consumer<Hello> then) {
      this.then = then;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
      if (in.readableBytes() < START_BYTES) {
        return;
      }
      boolean ours = in.getInt(in.readerIndex()) == MAGIC;
      boolean known = ours && in.getByte(in.readerIndex() + FORMAT_OFFSET) == FORMAT;
      if (!known || in.readableBytes() >= BYTES) {
        in.skipBytes(FORMAT_OFFSET);
        var rest =
            new Decoder(new byte[] {in.readByte(), in.readByte(), in.readByte(), in.readByte()});
        Decoder.require(ours, "the peer does not speak the protocol between nodes");
        UUID cluster = known ? new UUID(in.readLong(), in.readLong()) : Membership.NONE;
        Priority priority =
            known
                ? new Decoder(new byte[] {in.readByte()}).constant(Priority.values())
                : Priority.USUAL;
        then.accept(
            new Hello(
                rest.u8(),
                rest.constant(Plane.values()),
                rest.bool(),
                rest.bool(),
                cluster,
                priority));
        context.pipeline().remove(this);
      }
    }
  }
}
