package io.tidemark.api.write;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an origin sends on a line: the WebSocket that a writer keeps to it, which carries the same
 * writes and answers as HTTP does, many at a time and in order. The writer speaks first.
 */
public sealed interface LineMessage {
  String PATH = "/v1/line";

  /** The WebSocket subprotocol, which holds the format's number. */
  String PROTOCOL = "tidemark-writes-1";

  /** A flag in the query. A writer of release 0.2.0 sets none, and cannot read a {@link Former}. */
  String ASKS_FOR_FORMER = "former";

  /** The state of another log that a restore or a follower has started this one from. */
  record Former(UUID logId, long position) {}

  /**
   * Which log the origin holds, and whether it leads. It comes first, at each change of leader, and
   * as a sign of life.
   */
  record Standing(UUID logId, long term, boolean leads, @Nullable Former former)
      implements LineMessage {
    public Standing(UUID logId, long term, boolean leads) {
      this(logId, term, leads, null);
    }
  }

  /** The status and the body that HTTP would give. Answers come in any order. */
  record Answer(long id, int status, byte[] body) implements LineMessage {}

  /** How a writer's message starts. The rest of it is the body of a {@code POST} to this path. */
  record Head(long id, String path, String contentType) {
    public byte[] toBytes() {
      return new Encoder().varint(id).string(path).string(contentType).toBytes();
    }

    public static Head decode(Decoder in) {
      return new Head(in.varint(), in.string(), in.string());
    }
  }

  default byte[] toBytes() {
    var out = new Encoder();
    switch (this) {
      case Standing m -> {
        out.u8(m.former == null ? 0 : 2).uuid(m.logId).varint(m.term).bool(m.leads);
        if (m.former != null) {
          out.uuid(m.former.logId).varint(m.former.position);
        }
      }
      case Answer m -> out.u8(1).varint(m.id).varint(m.status).bytes(m.body);
    }
    return out.toBytes();
  }

  static LineMessage fromBytes(byte[] bytes) {
    return Decoder.whole(
        bytes,
        in ->
            switch (in.u8()) {
              case 0 -> new Standing(in.uuid(), in.varint(), in.bool());
              case 1 -> new Answer(in.varint(), in.upTo(599), in.bytes());
              case 2 ->
                  new Standing(
                      in.uuid(), in.varint(), in.bool(), new Former(in.uuid(), in.varint()));
              default -> throw new MalformedException("unknown kind of message on a line");
            });
  }
}
