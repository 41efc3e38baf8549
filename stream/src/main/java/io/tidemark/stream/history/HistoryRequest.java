package io.tidemark.stream.history;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Role;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A question on the history plane.
 *
 * @param id repeated in the {@link HistoryResponse}
 * @param logId null only from an origin that has yet to learn it
 */
record HistoryRequest(long id, Role role, @Nullable UUID logId, Question question) {
  private static final int FORMAT = 2;

  /** What is asked. */
  sealed interface Question {}

  /**
   * Asks for batches from the one that contains the position after {@code after}.
   *
   * @param offset how much of that batch has come already, in slices
   */
  record Log(long after, long through, boolean takesSealed, int offset) implements Question {}

  record Digests(long version) implements Question {}

  byte[] toBytes() {
    var out =
        new Encoder()
            .u8(FORMAT)
            .varint(id)
            .constant(role)
            .optional(logId, (log, to) -> to.uuid(log));
    return (switch (question) {
          case Log log ->
              out.u8(0)
                  .varint(log.after)
                  .varint(log.through)
                  .bool(log.takesSealed)
                  .varint(log.offset);
          case Digests digests -> out.u8(1).varint(digests.version);
        })
        .toBytes();
  }

  static HistoryRequest fromBytes(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            new HistoryRequest(
                in.format("history", FORMAT).varint(),
                in.constant(Role.values()),
                in.optional(Decoder::uuid),
                question(in)));
  }

  private static Question question(Decoder in) {
    return switch (in.u8()) {
      case 0 -> {
        var log = new Log(in.varint(), in.varint(), in.bool(), in.upTo(Integer.MAX_VALUE));
        Decoder.require(log.after >= 0 && log.through > log.after, "empty range");
        yield log;
      }
      case 1 -> new Digests(in.varint());
      default -> throw new MalformedException("unknown question");
    };
  }
}
