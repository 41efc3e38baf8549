package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.stream.log.Batches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a parent sends its child. */
sealed interface Down {
  int PART_BYTES = 64 << 10;

  /** The parent will not serve this child, and closes. */
  record Refusal(String reason, int retryMillis) implements Down {}

  /** The parent's clock at some moment after the child's read {@code childNanos}. */
  record Pong(long childNanos, long parentNanos) implements Down {}

  record NewCatalog(Catalog catalog) implements Down {}

  /** Batches go on from here. The child fetches what it skips as history, if it needs it. */
  record Jump(long position, long chain) implements Down {}

  /**
   * Where the parent stands, and for a child that follows it, the next batches.
   *
   * @param rooted whether the parent would hear of anything that the origins save
   * @param draining whether the parent is about to stop
   * @param tick the parent's newest, on its own clock
   */
  record Frame(
      long sentNanos,
      boolean rooted,
      boolean draining,
      long head,
      long chain,
      @Nullable Tick tick,
      List<StateDigest> digests,
      List<Batch> batches)
      implements Down {}

  /** A piece of a large message, so that a parent sending one does not look frozen. */
  record Part(boolean last, byte[] bytes) implements Down {}

  default byte[] toBytes() {
    var out =
        new Encoder(this instanceof Frame frame ? 256 + (int) Batches.weight(frame.batches) : 32);
    switch (this) {
      case Refusal refusal -> out.u8(0).string(refusal.reason).varint(refusal.retryMillis);
      case Pong pong -> out.u8(1).i64(pong.childNanos).i64(pong.parentNanos);
      case NewCatalog news -> out.u8(2).bytes(news.catalog.toBytes());
      case Jump jump -> out.u8(3).varint(jump.position).i64(jump.chain);
      case Frame frame ->
          out.u8(4)
              .i64(frame.sentNanos)
              .bool(frame.rooted)
              .bool(frame.draining)
              .varint(frame.head)
              .i64(frame.chain)
              .optional(frame.tick, Tick::encode)
              .list(frame.digests, StateDigest::encode)
              .list(frame.batches, Batch::encode);
      case Part part -> out.u8(5).bool(part.last).bytes(part.bytes);
    }
    return out.toBytes();
  }

  /** This message as it is sent: whole, or if large as {@link Part}s. */
  default List<byte[]> toWire() {
    byte[] whole = toBytes();
    if (whole.length <= PART_BYTES) {
      return List.of(whole);
    }
    var parts = new ArrayList<byte[]>();
    for (int from = 0; from < whole.length; from += PART_BYTES) {
      int to = Math.min(whole.length, from + PART_BYTES);
      parts.add(new Part(to == whole.length, Arrays.copyOfRange(whole, from, to)).toBytes());
    }
    return parts;
  }

  static Down fromBytes(byte[] frame) {
    return Decoder.whole(
        frame,
        in ->
            switch (in.u8()) {
              case 0 -> new Refusal(in.string(), in.upTo(60_000));
              case 1 -> new Pong(in.i64(), in.i64());
              case 2 -> new NewCatalog(Catalog.fromBytes(in.bytes()));
              case 3 -> new Jump(in.varint(), in.i64());
              case 4 ->
                  new Frame(
                      in.i64(),
                      in.bool(),
                      in.bool(),
                      in.varint(),
                      in.i64(),
                      in.optional(Tick::decode),
                      in.list(StateDigest::decode),
                      Batches.decodeVerified(in));
              case 5 -> new Part(in.bool(), in.bytes());
              default -> throw new MalformedException("unknown message");
            });
  }
}
