package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.MalformedException;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a parent sends its child. */
sealed interface Down {
  int PART_BYTES = 64 << 10;

  /**
   * A backlog, which is never coded, comes in smaller parts, and the first at once. Or a child on a
   * slow link would take each parent for late, and have the same backlog sent by them all.
   */
  int BACKLOG_PART_BYTES = 8 << 10;

  int FIRST_PART_BYTES = 256;

  /** The parent will not serve this child, and closes. */
  record Refusal(String reason, int retryMillis) implements Down {}

  /** The parent's clock at some moment after the child's read {@code childNanos}. */
  record Pong(long childNanos, long parentNanos) implements Down {}

  record NewCatalog(Catalog catalog) implements Down {}

  /** Later frames on this link may be coded with it. */
  record NewCodebook(Codebook book) implements Down {}

  /** Batches go on from here. The child fetches what it skips as history, if it needs it. */
  record Jump(long position, long chain) implements Down {}

  /**
   * Where the parent stands, and for a child that follows it, the next batches.
   *
   * @param rooted whether the parent would hear of anything that the origins save
   * @param draining whether the parent is about to stop
   * @param intervalMillis the mean time between its frames to this child while batches keep coming
   * @param tick the parent's newest, on its own clock; null if the child has been sent it
   * @param digests the last agreed ones; none if the child has been sent them
   */
  record Frame(
      long sentNanos,
      boolean rooted,
      boolean draining,
      int intervalMillis,
      long head,
      long chain,
      @Nullable Tick tick,
      List<StateDigest> digests,
      List<Batch> batches)
      implements Down {
    private static final int ROOTED = 1;
    private static final int DRAINING = 2;
    private static final int HEAD = 4;
    private static final int TICK = 8;
    private static final int DIGESTS = 16;

    Frame with(List<Batch> others) {
      return new Frame(
          sentNanos, rooted, draining, intervalMillis, head, chain, tick, digests, others);
    }

    /** Leaves out whatever it can, as a subscriber gets well over a hundred a second. */
    private void encode(Codebook book, Encoder out) {
      boolean endsAtHead =
          !batches.isEmpty()
              && batches.getLast().through() == head
              && batches.getLast().chain() == chain;
      out.u8(
          (rooted ? ROOTED : 0)
              | (draining ? DRAINING : 0)
              | (endsAtHead ? 0 : HEAD)
              | (tick == null ? 0 : TICK)
              | (digests.isEmpty() ? 0 : DIGESTS));
      book.write(batches, out.i64(sentNanos).u8(intervalMillis));
      if (!endsAtHead) {
        out.varint(head).i64(chain);
      }
      if (tick != null) {
        tick.encode(out);
      }
      if (!digests.isEmpty()) {
        out.list(digests, StateDigest::encode);
      }
    }

    private static Frame decode(Codebook book, Decoder in) {
      int flags = in.u8();
      long sentNanos = in.i64();
      int intervalMillis = in.u8();
      List<Batch> batches = book.read(in);
      boolean endsAtHead = (flags & HEAD) == 0;
      Decoder.require(!endsAtHead || !batches.isEmpty(), "a frame with no head");
      return new Frame(
          sentNanos,
          (flags & ROOTED) != 0,
          (flags & DRAINING) != 0,
          intervalMillis,
          endsAtHead ? batches.getLast().through() : in.varint(),
          endsAtHead ? batches.getLast().chain() : in.i64(),
          (flags & TICK) == 0 ? null : Tick.decode(in),
          (flags & DIGESTS) == 0 ? List.of() : in.list(StateDigest::decode),
          batches);
    }
  }

  /** A piece of a large message, so that a parent sending one does not look frozen. */
  record Part(boolean last, byte[] bytes) implements Down {}

  /** A piece of a large batch. A frame with no batches of its own follows the last. */
  record Sliced(Slice slice) implements Down {}

  default byte[] toBytes() {
    return toBytes(Codebook.NONE);
  }

  default byte[] toBytes(Codebook book) {
    var out =
        new Encoder(this instanceof Frame frame ? 256 + (int) Batches.weight(frame.batches) : 32);
    switch (this) {
      case Refusal refusal -> out.u8(0).string(refusal.reason).varint(refusal.retryMillis);
      case Pong pong -> out.u8(1).i64(pong.childNanos).i64(pong.parentNanos);
      case NewCatalog news -> out.u8(2).bytes(news.catalog.toBytes());
      case Jump jump -> out.u8(3).varint(jump.position).i64(jump.chain);
      case Frame frame -> frame.encode(book, out.u8(4));
      case Part part -> out.u8(5).bool(part.last).bytes(part.bytes);
      case NewCodebook news -> news.book.encode(out.u8(6));
      case Sliced sliced -> sliced.slice.encode(out.u8(7));
    }
    return out.toBytes();
  }

  /** This message as it is sent: whole, or if large as {@link Part}s. */
  default List<byte[]> toWire(Codebook book) {
    byte[] whole = toBytes(book);
    int partBytes = book.equals(Codebook.NONE) ? BACKLOG_PART_BYTES : PART_BYTES;
    if (whole.length <= partBytes) {
      return List.of(whole);
    }
    var parts = new ArrayList<byte[]>();
    for (int from = 0, to; from < whole.length; from = to) {
      to = Math.min(whole.length, from == 0 ? FIRST_PART_BYTES : from + partBytes);
      parts.add(new Part(to == whole.length, Arrays.copyOfRange(whole, from, to)).toBytes());
    }
    return parts;
  }

  static Down fromBytes(byte[] frame, Codebook book) {
    return Decoder.whole(
        frame,
        in ->
            switch (in.u8()) {
              case 0 -> new Refusal(in.string(), in.upTo(60_000));
              case 1 -> new Pong(in.i64(), in.i64());
              case 2 -> new NewCatalog(Catalog.fromBytes(in.bytes()));
              case 3 -> new Jump(in.varint(), in.i64());
              case 4 -> Frame.decode(book, in);
              case 5 -> new Part(in.bool(), in.bytes());
              case 6 -> new NewCodebook(Codebook.decode(in));
              case 7 -> new Sliced(Slice.decode(in));
              default -> throw new MalformedException("unknown message");
            });
  }
}
