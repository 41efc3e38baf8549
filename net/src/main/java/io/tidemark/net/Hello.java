package io.tidemark.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.Priority;
import java.util.List;
import java.util.Objects;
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
  /** Not to be raised again: a later release adds fields, so that it can roll through a fleet. */
  static final int FORMAT = 4;

  private static final int MAGIC = 0x54444D4B; // "TDMK"

  /** The start, which every format shares, so that any release can name the other's. */
  private static final int START_BYTES = 8;

  private static final int FORMAT_OFFSET = 4;

  /** The numbered fields follow the start, behind two bytes of length. */
  private static final int FIELDS_OFFSET = START_BYTES + Short.BYTES;

  private static final int MAX_FIELDS_BYTES = 4096;

  ByteBuf encode() {
    byte[] fields = FieldWriter.toBytes(out -> out.uuid(1, cluster).constant(2, priority));
    return Unpooled.buffer(FIELDS_OFFSET + fields.length)
        .writeInt(MAGIC)
        .writeByte(format)
        .writeByte(plane.ordinal())
        .writeBoolean(tls)
        .writeBoolean(open)
        .writeShort(fields.length)
        .writeBytes(fields);
  }

  /** This answer, turned into a refusal. */
  Hello refusing() {
    return new Hello(format, plane, tls, false, cluster, priority);
  }

  /** Why this cannot go on with the other end's hello, or null if it can. */
  @Nullable String mismatch(Hello other) {
    if (other.format != format) {
      return "transport format version %d is unknown: this release speaks version %d%s"
          .formatted(other.format, format, other.format < format ? ", so upgrade the peer" : "");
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
    return cluster.equals(ClusterIdentity.NONE) || other.cluster.equals(ClusterIdentity.NONE)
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
      int at = in.readerIndex();
      boolean ours = in.getInt(at) == MAGIC;
      boolean known = ours && in.getByte(at + FORMAT_OFFSET) == FORMAT;
      if (known && in.readableBytes() < FIELDS_OFFSET) {
        return;
      }
      int length = known ? in.getUnsignedShort(at + START_BYTES) : 0;
      if (!ours || length > MAX_FIELDS_BYTES) {
        in.skipBytes(in.readableBytes());
        throw new MalformedException("the peer does not speak the protocol between nodes");
      }
      if (known && in.readableBytes() < FIELDS_OFFSET + length) {
        return;
      }
      byte[] start = ByteBufUtil.getBytes(in.readSlice(known ? FIELDS_OFFSET : START_BYTES));
      then.accept(read(start, FieldReader.of(ByteBufUtil.getBytes(in.readSlice(length)))));
      context.pipeline().remove(this);
    }

    private static Hello read(byte[] start, FieldReader fields) {
      var in = new Decoder(start, FORMAT_OFFSET, START_BYTES - FORMAT_OFFSET);
      return new Hello(
          in.u8(),
          in.constant(Plane.values()),
          in.bool(),
          in.bool(),
          Objects.requireNonNullElse(fields.optionalUuid(1), ClusterIdentity.NONE),
          fields.constant(2, Priority.values(), Priority.USUAL));
    }
  }
}
