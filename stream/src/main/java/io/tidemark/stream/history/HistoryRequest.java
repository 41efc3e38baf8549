package io.tidemark.stream.history;

import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.Role;
import io.tidemark.stream.log.Slice;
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
   * @param flows whether a slice is to be followed by the next, under the same id, until the batch
   *     is whole or another kind of answer is given. A link has one such flow, the latest.
   */
  record Log(long after, long through, boolean takesSealed, int offset, boolean flows)
      implements Question {
    /** What the flow answers after this, or null if that was its last answer. */
    @Nullable Log following(HistoryResponse.Answer answer) {
      return flows
              && answer instanceof HistoryResponse.Sliced(Slice slice)
              && slice.end() < slice.length()
          ? new Log(after, after + 1, false, slice.end(), true)
          : null;
    }
  }

  /** Ends the flow of this id. It has no answer. */
  record Stop() implements Question {}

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
                  .varint(log.offset)
                  .bool(log.flows);
          case Digests digests -> out.u8(1).varint(digests.version);
          case Stop _ -> out.u8(2);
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
        var log =
            new Log(in.varint(), in.varint(), in.bool(), in.upTo(Integer.MAX_VALUE), in.bool());
        Decoder.require(log.after >= 0 && log.through > log.after, "empty range");
        yield log;
      }
      case 1 -> new Digests(in.varint());
      case 2 -> new Stop();
      default -> throw new MalformedException("unknown question");
    };
  }
}
