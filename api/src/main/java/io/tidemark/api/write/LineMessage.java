package io.tidemark.api.write;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an origin sends on a line: the WebSocket that a writer keeps to it, which carries the same
 * writes and answers as HTTP does, many at a time and in order. The writer speaks first.
 */
public sealed interface LineMessage {
  String PATH = "/v1/line";

  /** The WebSocket subprotocol, which holds the format's number. */
  String PROTOCOL = "tidemark-writes-2";

  /** The state of another log that a restore or a follower has started this one from. */
  record Former(UUID logId, long position) {
    private void write(FieldWriter out) {
      out.uuid(1, logId).uint(2, position);
    }

    private static Former read(FieldReader in) {
      return new Former(in.uuid(1), in.uint(2));
    }
  }

  /**
   * Which log the origin holds, and whether it leads. It comes first, at each change of leader or
   * members, and as a sign of life.
   *
   * @param standby whether its log began as a copy of a running one
   * @param alone whether it takes itself for the only voter, and no operator has vouched for its
   *     history by opening adoption
   */
  record Standing(
      UUID logId,
      long term,
      boolean leads,
      @Nullable Former former,
      OriginUrls origins,
      boolean standby,
      boolean alone)
      implements LineMessage {
    public Standing(
        UUID logId,
        long term,
        boolean leads,
        @Nullable Former former,
        OriginUrls origins,
        boolean standby) {
      this(logId, term, leads, former, origins, standby, false);
    }

    public Standing(UUID logId, long term, boolean leads) {
      this(logId, term, leads, null, OriginUrls.NONE, false);
    }

    /** Whether a writer may have saved more in another log than this one knows of. */
    public boolean hasFormer() {
      return former != null || standby;
    }
  }

  /** The status and the body that HTTP would give. Answers come in any order. */
  record Answer(long id, int status, byte[] body) implements LineMessage {}

  /** How a writer's message starts. The rest of it is the body of a {@code POST} to this path. */
  record Head(long id, String path, String contentType) {
    public byte[] toBytes() {
      byte[] fields =
          FieldWriter.toBytes(out -> out.uint(1, id).string(2, path).string(3, contentType));
      return new Encoder().bytes(fields).toBytes();
    }

    public static Head decode(Decoder in) {
      FieldReader head = in.nested().fields();
      return new Head(head.uint(1), head.string(2), head.string(3));
    }
  }

  default byte[] toBytes() {
    return FieldWriter.toBytes(this::write);
  }

  private void write(FieldWriter out) {
    switch (this) {
      case Standing m ->
          out.message(
              1,
              to -> {
                to.uuid(1, m.logId).uint(2, m.term).bool(3, m.leads);
                to.message(4, m.former, Former::write).message(5, m.origins, OriginUrls::write);
                to.bool(6, m.standby).bool(7, m.alone);
              });
      case Answer m -> out.message(2, to -> to.uint(1, m.id).uint(2, m.status).bytes(3, m.body));
    }
  }

  /** Null for a message that only a later release knows. */
  static @Nullable LineMessage fromBytes(byte[] bytes) {
    return FieldReader.of(bytes).oneOf(LineMessage::read);
  }

  private static @Nullable LineMessage read(int kind, FieldReader in) {
    return switch (kind) {
      case 1 ->
          new Standing(
              in.uuid(1),
              in.uint(2),
              in.bool(3),
              in.optionalMessage(4, Former::read),
              OriginUrls.read(in.view(5).fields()),
              in.bool(6),
              in.bool(7));
      case 2 -> new Answer(in.uint(1), in.upTo(2, 599), in.bytes(3));
      default -> null;
    };
  }
}
