package io.tidemark.stream.history;

import io.tidemark.core.Batch;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.ShardDigests;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Slice;
import java.util.List;

/** The answer to a {@link HistoryRequest}. */
record HistoryResponse(long id, Answer answer) {
  /** What is answered. */
  sealed interface Answer {}

  record Log(List<Batch> batches) implements Answer {}

  /** The first batch is too large for one answer. The asker comes back for the next slice. */
  record Sliced(Slice slice) implements Answer {}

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
    var out =
        new Encoder(answer instanceof Log log ? 32 + (int) Batches.weight(log.batches) : 128)
            .varint(id);
    switch (answer) {
      case Log log -> out.u8(0).list(log.batches, Batch::encode);
      case Sealed sealed -> sealed.manifest.encode(out.u8(1));
      case Digests digests -> digests.digests.encode(out.u8(2));
      case Busy busy -> out.u8(3).varint(busy.retryMillis);
      case Unavailable unavailable -> out.u8(4).string(unavailable.reason);
      case Dropped dropped -> out.u8(5).varint(dropped.through);
      case Missing missing -> out.u8(6).varint(missing.through);
      case Sliced sliced -> sliced.slice.encode(out.u8(7));
    }
    return out.toBytes();
  }

  static HistoryResponse fromBytes(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            new HistoryResponse(
                in.varint(),
                switch (in.u8()) {
                  case 0 -> new Log(Batches.decodeVerified(in));
                  case 1 -> new Sealed(ChunkId.decode(in));
                  case 2 -> new Digests(ShardDigests.decode(in));
                  case 3 -> new Busy(in.upTo(60_000));
                  case 4 -> new Unavailable(in.string());
                  case 5 -> new Dropped(in.varint());
                  case 6 -> new Missing(in.varint());
                  case 7 -> new Sliced(Slice.decode(in));
                  default -> throw new MalformedException("unknown answer");
                }));
  }

  /** Whether this is something that the question allows. */
  boolean fits(HistoryRequest.Question question) {
    return switch (answer) {
      case Log log ->
          question instanceof HistoryRequest.Log asked
              && !log.batches.isEmpty()
              && follows(log.batches.getFirst(), asked);
      case Sliced sliced ->
          question instanceof HistoryRequest.Log asked
              && follows(sliced.slice.piece(), asked)
              && (sliced.slice.offset() == asked.offset() || sliced.slice.offset() == 0);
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

  private static boolean follows(Batch batch, HistoryRequest.Log asked) {
    return batch.after() <= asked.after() && batch.through() > asked.after();
  }
}
