package io.tidemark.client.scan;

import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.store.DivergedException;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.ViewExpiredException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** What goes over the socket: requests and their answers in turn, each behind its length. */
final class ScanWire {
  static final int FORMAT = 1;

  /** What a request asks for, after the first, which has the format and the table's name. */
  enum Request {
    READ,
    HOLD,
    FIND,
    HIDE_EXPIRED
  }

  /** How an answer starts. All but the first are followed by a message. */
  enum Outcome {
    DONE,
    NOT_READY,
    DIVERGED,
    EXPIRED,
    MISUSED;

    static Outcome of(RuntimeException failure) {
      return switch (failure) {
        case NotReadyException _, NotHeldException _ -> NOT_READY;
        case DivergedException _ -> DIVERGED;
        case ViewExpiredException _ -> EXPIRED;
        default -> MISUSED;
      };
    }

    Decoder orThrow(Decoder rest) {
      return switch (this) {
        case DONE -> rest;
        case NOT_READY -> throw new NotReadyException(rest.string());
        case DIVERGED -> throw new DivergedException(rest.string());
        case EXPIRED -> throw new ViewExpiredException(rest.string());
        case MISUSED -> throw new IllegalStateException(rest.string());
      };
    }
  }

  /** All that a scan tells without reading rows. */
  record Summary(
      long version,
      long position,
      long time,
      long rows,
      long rowBytes,
      Digest digest,
      List<Digest> shardDigests,
      List<Long> shardBytes) {
    static void encode(Scan scan, Encoder out) {
      out.varint(scan.version()).varint(scan.position()).varint(scan.time());
      scan.digest().encode(out.varint(scan.rows()).varint(scan.rowBytes()));
      out.list(scan.shardDigests(), Digest::encode);
      IntStream.range(0, Shards.COUNT).forEach(shard -> out.varint(scan.shardBytes(shard)));
    }

    static Summary decode(Decoder in) {
      return new Summary(
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint(),
          in.varint(),
          Digest.decode(in),
          List.copyOf(in.list(Digest::decode)),
          IntStream.range(0, Shards.COUNT).mapToObj(_ -> in.varint()).toList());
    }
  }

  private ScanWire() {}

  static Path socketIn(Path folder) {
    return folder.resolve("scans.socket");
  }

  static void send(SocketChannel channel, Encoder message) throws IOException {
    var out = new DataOutputStream(Channels.newOutputStream(channel));
    out.writeInt(message.length());
    out.write(message.array(), 0, message.length());
  }

  static Decoder receive(SocketChannel channel, int mostBytes) throws IOException {
    var in = new DataInputStream(Channels.newInputStream(channel));
    int length = in.readInt();
    if (length < 0 || length > mostBytes) {
      throw new IOException("a message is too long");
    }
    var message = new byte[length];
    in.readFully(message);
    return new Decoder(message);
  }
}
