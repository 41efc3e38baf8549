package io.tidemark.stream.history;

import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.stream.log.Fragment;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A question on the history plane.
 *
 * @param id repeated in the {@link HistoryResponse}
 * @param logId null only from an origin that has yet to learn it
 * @param selection what the asker takes of each batch
 */
record HistoryRequest(
    long id, Role role, @Nullable UUID logId, Selection selection, Question question) {

  /** What is asked. */
  sealed interface Question {}

  /**
   * Asks for batches from the one that contains the position after {@code after}.
   *
   * @param offset how much of that batch has come already, in fragments
   * @param flows whether a fragment is to be followed by the next, under the same id, until the
   *     batch is whole or another kind of answer is given. A link has one such flow, the latest.
   * @param adjoins whether the log through {@code after} is being asked for too. A batch that
   *     starts before it may then be left out, if it is not the only one
   */
  record Log(
      long after, long through, boolean takesSealed, int offset, boolean flows, boolean adjoins)
      implements Question {
    Log(long after, long through, boolean takesSealed, int offset, boolean flows) {
      this(after, through, takesSealed, offset, flows, false);
    }

    /** What the flow answers after this, or null if that was its last answer. */
    @Nullable Log following(HistoryResponse.Answer answer) {
      return flows
              && answer instanceof HistoryResponse.Fragmented(Fragment fragment)
              && fragment.end() < fragment.length()
          ? new Log(after, after + 1, false, fragment.end(), true)
          : null;
    }
  }

  /** Ends the flow of this id. It has no answer. */
  record Stop() implements Question {}

  record Digests(long version) implements Question {}

  /** One that only a later release knows. It is answered as unavailable. */
  record Unknown(int kind) implements Question {}

  byte[] toBytes() {
    return FieldWriter.toBytes(out -> {
      out.uint(1, id).constant(2, role).uuid(3, logId).message(4, this::writeQuestion);
      selection.write(out, 5);
    });
  }

  private void writeQuestion(FieldWriter out) {
    switch (question) {
      case Log q ->
          out.message(
              1,
              to -> {
                to.uint(1, q.after).uint(2, q.through).bool(3, q.takesSealed);
                to.uint(4, q.offset).bool(5, q.flows).bool(6, q.adjoins);
              });
      case Digests q -> out.message(2, to -> to.uint(1, q.version));
      case Stop _ -> out.message(3, _ -> {});
      case Unknown q -> out.message(q.kind, _ -> {});
    }
  }

  static HistoryRequest fromBytes(byte[] frame) {
    var in = FieldReader.of(frame);
    return new HistoryRequest(
        in.uint(1),
        in.constant(2, Role.values()),
        in.optionalUuid(3),
        Selection.read(in, 5),
        in.message(4, question -> question.oneOf("question", HistoryRequest::readQuestion)));
  }

  private static Question readQuestion(int kind, FieldReader in) {
    return switch (kind) {
      case 1 -> {
        var log =
            new Log(
                in.uint(1),
                in.uint(2),
                in.bool(3),
                in.upTo(4, Integer.MAX_VALUE),
                in.bool(5),
                in.bool(6));
        Decoder.require(log.after >= 0 && log.through > log.after, "empty range");
        yield log;
      }
      case 2 -> new Digests(in.uint(1));
      case 3 -> new Stop();
      default -> new Unknown(kind);
    };
  }
}
