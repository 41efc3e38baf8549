package io.tidemark.stream.tree;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Codebook;
import io.tidemark.stream.log.Fragment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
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

  /** Comes instead of the first {@link NewCatalog}, if the {@link Up.Hello} named that one. */
  record SameCatalog() implements Down {}

  /** An origin lacks the basis of some heartbeat, so the next reports are to come whole. */
  record ReportWhole() implements Down {}

  /** Later frames on this link may be coded with it. */
  record NewCodebook(Codebook book) implements Down {}

  /** Batches go on from here. The child fetches what it skips as history, if it needs it. */
  record Jump(long position, long chain) implements Down {}

  /**
   * Where the parent stands, and for a child that follows it, the next batches.
   *
   * @param rooted whether the parent would hear of anything that the origins save
   * @param draining whether the parent is about to stop
   * @param full whether the child waits in line to be fed, or would have to if it followed
   * @param intervalMillis the mean time between its frames to this child while batches keep coming
   * @param tick the parent's newest, on its own clock; null if the child has been sent it
   * @param digests the last agreed ones; none if the child has been sent them
   */
  record Frame(
      long sentNanos,
      boolean rooted,
      boolean draining,
      boolean full,
      int intervalMillis,
      long head,
      long chain,
      @Nullable Tick tick,
      List<StateDigest> digests,
      List<Batch> batches)
      implements Down {

    Frame with(List<Batch> others) {
      return new Frame(
          sentNanos, rooted, draining, full, intervalMillis, head, chain, tick, digests, others);
    }

    /** Leaves out whatever it can, as a subscriber gets well over a hundred a second. */
    private void write(Codebook book, FieldWriter out) {
      out.fixed(1, sentNanos).bool(2, !rooted).bool(3, draining).uint(4, intervalMillis);
      Batch last = batches.isEmpty() ? null : batches.getLast();
      if (last == null || last.through() != head || last.chain() != chain) {
        out.optionalUint(5, head).fixed(6, chain);
      }
      out.message(7, tick, Tick::write).messages(8, digests, StateDigest::write);
      out.value(9, last == null ? null : batches, book::write).bool(10, full);
    }

    private static Frame read(Function<Decoder, List<Batch>> run, FieldReader in) {
      List<Batch> batches = in.has(9) ? in.value(9, run) : List.of();
      boolean endsAtHead = !in.has(5);
      Decoder.require(!endsAtHead || !batches.isEmpty(), "a frame with no head");
      return new Frame(
          in.fixed(1),
          !in.bool(2),
          in.bool(3),
          in.bool(10),
          in.upTo(4, 60_000),
          endsAtHead ? batches.getLast().through() : in.uint(5),
          endsAtHead ? batches.getLast().chain() : in.fixed(6),
          in.optionalMessage(7, Tick::read),
          in.messages(8, StateDigest::read),
          batches);
    }
  }

  /** A piece of a large message, so that a parent sending one does not look frozen. */
  record Part(boolean last, byte[] bytes) implements Down {}

  /** A piece of a large batch. A frame with no batches of its own follows the last. */
  record Fragmented(Fragment fragment) implements Down {}

  /**
   * An origin's word on the batches between two positions, and a subscriber that has them.
   *
   * @param rawBytes their length when unpacked
   */
  record Voucher(long after, long through, long rawBytes, ChunkId hash, Node standIn)
      implements Down {
    private void write(FieldWriter out) {
      out.uint(1, after).uint(2, through).uint(3, rawBytes);
      out.value(4, hash, ChunkId::encode).message(5, standIn, Node::write);
    }

    private static Voucher read(FieldReader in) {
      Decoder.require(in.uint(1) < in.uint(2), "a voucher for no batches");
      return new Voucher(
          in.uint(1),
          in.uint(2),
          in.uint(3),
          in.value(4, ChunkId::decode),
          in.message(5, Node::read));
    }
  }

  default byte[] toBytes() {
    return toBytes(Codebook.NONE);
  }

  default byte[] toBytes(Codebook book) {
    var bytes =
        new Encoder(this instanceof Frame frame ? 256 + (int) Batches.weight(frame.batches) : 32);
    var out = new FieldWriter(bytes);
    switch (this) {
      case Refusal m -> out.message(1, to -> to.string(1, m.reason).uint(2, m.retryMillis));
      case Pong m -> out.message(2, to -> to.fixed(1, m.childNanos).fixed(2, m.parentNanos));
      case NewCatalog m -> out.message(3, to -> to.bytes(1, m.catalog.toBytes()));
      case Jump m -> out.message(4, to -> to.uint(1, m.position).fixed(2, m.chain));
      case Frame m -> out.message(5, to -> m.write(book, to));
      case Part m -> out.message(6, to -> to.bool(1, m.last).bytes(2, m.bytes));
      case NewCodebook m -> out.message(7, to -> to.value(1, m.book, Codebook::encode));
      case Fragmented m -> out.message(8, m.fragment, Fragment::write);
      case Voucher m -> out.message(9, m::write);
      case SameCatalog _ -> out.message(10, _ -> {});
      case ReportWhole _ -> out.message(11, _ -> {});
    }
    return bytes.toBytes();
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

  /**
   * Null for a message that only a later release knows.
   *
   * @param batches reads those of a frame, as {@link Codebook#read} does
   */
  static @Nullable Down fromBytes(byte[] frame, Function<Decoder, List<Batch>> batches) {
    return FieldReader.of(frame).oneOf((kind, in) -> read(kind, in, batches));
  }

  private static @Nullable Down read(int kind, FieldReader in, Function<Decoder, List<Batch>> run) {
    return switch (kind) {
      case 1 -> new Refusal(in.string(1), in.upTo(2, 60_000));
      case 2 -> new Pong(in.fixed(1), in.fixed(2));
      case 3 -> new NewCatalog(Catalog.fromBytesOrTree(in.bytes(1)));
      case 4 -> new Jump(in.uint(1), in.fixed(2));
      case 5 -> Frame.read(run, in);
      case 6 -> new Part(in.bool(1), in.bytes(2));
      case 7 -> new NewCodebook(in.value(1, Codebook::decode));
      case 8 -> new Fragmented(Fragment.read(in));
      case 9 -> Voucher.read(in);
      case 10 -> new SameCatalog();
      case 11 -> new ReportWhole();
      default -> null;
    };
  }
}
