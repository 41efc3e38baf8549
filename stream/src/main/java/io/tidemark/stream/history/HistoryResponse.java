package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Fragment;
import java.util.List;

/** The answer to a {@link HistoryRequest}. */
record HistoryResponse(long id, Answer answer) {
  /** What is answered. */
  sealed interface Answer {}

  record Log(List<Batch> batches) implements Answer {}

  /** The first batch is too large for one answer. The asker comes back for the next fragment. */
  record Fragmented(Fragment fragment) implements Answer {}

  /** The log that was asked for is in this manifest, which the sender holds. */
  record Sealed(ChunkId manifest) implements Answer {}

  record Digests(ShardDigests digests) implements Answer {}

  /** The sender's budget is spent: ask again in about this long. */
  record Busy(int retryMillis) implements Answer {}

  record Unavailable(String reason) implements Answer {}

  /** Between origins: the log is no longer kept through this position. */
  record Dropped(long through) implements Answer {}

  /** Between origins: the sender's own log has a gap, from what was asked through this position. */
  record Missing(long through) implements Answer {}

  byte[] toBytes() {
    var bytes =
        new Encoder(answer instanceof Log log ? 32 + (int) Batches.weight(log.batches) : 128);
    new FieldWriter(bytes).uint(1, id).message(2, this::writeAnswer);
    return bytes.toBytes();
  }

  private void writeAnswer(FieldWriter out) {
    switch (answer) {
      case Log a ->
          out.message(1, to -> to.value(1, a.batches, (all, raw) -> raw.list(all, Batch::encode)));
      case Sealed a -> out.message(2, to -> to.value(1, a.manifest, ChunkId::encode));
      case Digests a -> out.message(3, a.digests, ShardDigests::write);
      case Busy a -> out.message(4, to -> to.uint(1, a.retryMillis));
      case Unavailable a -> out.message(5, to -> to.string(1, a.reason));
      case Dropped a -> out.message(6, to -> to.uint(1, a.through));
      case Missing a -> out.message(7, to -> to.uint(1, a.through));
      case Fragmented a -> out.message(8, a.fragment, Fragment::write);
    }
  }

  static HistoryResponse fromBytes(byte[] frame, Selection needed) {
    var in = FieldReader.of(frame);
    return new HistoryResponse(
        in.uint(1),
        in.message(
            2,
            answer -> answer.oneOf("answer", (kind, fields) -> readAnswer(kind, fields, needed))));
  }

  private static Answer readAnswer(int kind, FieldReader in, Selection needed) {
    return switch (kind) {
      case 1 -> new Log(in.value(1, run -> Batches.decodeVerified(run, needed)));
      case 2 -> new Sealed(in.value(1, ChunkId::decode));
      case 3 -> new Digests(ShardDigests.read(in));
      case 4 -> new Busy(in.upTo(1, 60_000));
      case 5 -> new Unavailable(in.string(1));
      case 6 -> new Dropped(in.uint(1));
      case 7 -> new Missing(in.uint(1));
      case 8 -> new Fragmented(Fragment.read(in));
      default -> new Unavailable("only a later release knows its answer");
    };
  }

  /** Whether this is something that the question allows. */
  boolean fits(HistoryRequest.Question question) {
    return switch (answer) {
      case Log log ->
          question instanceof HistoryRequest.Log asked
              && !log.batches.isEmpty()
              && (follows(log.batches.getFirst(), asked)
                  || (asked.adjoins() && startsWithin(log.batches.getFirst(), asked)));
      case Fragmented fragmented ->
          question instanceof HistoryRequest.Log asked
              && follows(fragmented.fragment.piece(), asked)
              && (fragmented.fragment.offset() == asked.offset()
                  || fragmented.fragment.offset() == 0);
      case Sealed _ -> question instanceof HistoryRequest.Log asked && asked.takesSealed();
      case Digests given ->
          question instanceof HistoryRequest.Digests asked
              && given.digests.version() == asked.version();
      case Dropped dropped ->
          question instanceof HistoryRequest.Log asked && dropped.through > asked.after();
      case Missing missing ->
          question instanceof HistoryRequest.Log asked && missing.through > asked.after();
      case Busy _, Unavailable _ -> true;
    };
  }

  private static boolean startsWithin(Batch batch, HistoryRequest.Log asked) {
    return batch.after() > asked.after() && batch.after() < asked.through();
  }

  private static boolean follows(Batch batch, HistoryRequest.Log asked) {
    return batch.after() <= asked.after() && batch.through() > asked.after();
  }
}
