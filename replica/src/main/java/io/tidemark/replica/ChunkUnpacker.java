package io.tidemark.replica;

import io.tidemark.bulk.Download;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Turn;
import io.tidemark.store.Prepared;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a download's chunks and unpacks them on workers, a few ahead of whoever stages them. The
 * workers also touch the memory that the rows will go to.
 */
final class ChunkUnpacker {
  private record Buffers(Encoder entries, Encoder rows) {}

  private record Unpacked(Prepared chunk, Buffers buffers) {}

  /** Enough for every core, and for those that are being read or copied, if the heap allows. */
  static final int MOST_AHEAD =
      Math.clamp(
          Math.min(
              Runtime.getRuntime().availableProcessors() + 4,
              Runtime.getRuntime().maxMemory() / (32 << 20)),
          6,
          16);

  private static final int FEW_AHEAD = 3;

  /** Unpacking takes seven times as long as placing, and no increment is saved until it is done. */
  private static final int AHEAD_AT_AN_ORIGIN = 16;

  private final ReplicaParts parts;
  private final Download download;
  private final Supplier<CompletableFuture<ChunkReader>> opener;
  private final Runnable wake;
  private final Turn turn;
  private final int mostAhead;
  private final Consumer<Throwable> failed;
  private final ArrayDeque<Unpacked> unpacked = new ArrayDeque<>();

  /** Used in turn, as a table's worth of garbage would bring on collections. */
  private final ArrayDeque<Buffers> buffers = new ArrayDeque<>();

  private final AtomicLong workNanos = new AtomicLong();
  private @Nullable CompletableFuture<ChunkReader> reader;
  private final List<Unpacked> lent = new ArrayList<>();
  private int underWay;
  private boolean ended;

  ChunkUnpacker(
      ReplicaParts parts,
      ChainDownload links,
      int link,
      Runnable wake,
      Consumer<Throwable> failed) {
    this.opener = () -> ChunkReader.of(parts, links, link);
    this.parts = parts;
    this.download = links.link(link);
    this.wake = wake;
    this.failed = failed;
    int most = Double.isInfinite(parts.settings().stagingCores()) ? AHEAD_AT_AN_ORIGIN : MOST_AHEAD;
    mostAhead =
        parts.budget().unlimited()
            ? most
            : FEW_AHEAD + (int) Math.min(parts.settings().stagingCores(), FEW_AHEAD);
    turn = new Turn(parts.env(), Turn.Work.UNPACK_CHUNKS, wake);
  }

  /**
   * The next chunk, or null if none is at hand; {@code wake} runs when that changes. It is valid
   * until a call at which it is no longer being read.
   */
  @Nullable Prepared poll(Predicate<Prepared> isRead) {
    for (Unpacked done : lent.stream().filter(each -> !isRead.test(each.chunk())).toList()) {
      lent.remove(done);
      buffers.add(done.buffers());
    }
    Unpacked next = unpacked.poll();
    if (next != null) {
      lent.add(next);
    }
    if (inUse() == 0 && turn.isOver()) {
      turn.release();
    }
    while (hasRoom() && turn.take()) {
      underWay++;
      Buffers spare =
          buffers.isEmpty() ? new Buffers(new Encoder(0), new Encoder(0)) : buffers.remove();
      reader = reader == null ? opener.get() : reader;
      download
          .next()
          .thenCombineAsync(
              reader,
              (piece, with) -> piece.map(it -> unpack(it, with, spare)),
              parts.budget()::work)
          .whenCompleteAsync(this::arrived, parts.env().loop());
    }
    if (ended && inUse() == 0) {
      close();
    } else if (!turn.isHeld()) {
      buffers.clear();
    }
    return next == null ? null : next.chunk();
  }

  private int inUse() {
    return underWay + unpacked.size() + lent.size();
  }

  private boolean hasRoom() {
    return !ended && !turn.isOver() && inUse() < (turn.isWanted() ? FEW_AHEAD : mostAhead);
  }

  /** Gives up its turn and its spare buffers. */
  void close() {
    turn.leave();
    buffers.clear();
  }

  private Unpacked unpack(Download.Piece piece, ChunkReader with, Buffers spare) {
    int bytes = piece.chunk().rawBytes();
    var own = new Buffers(withRoom(spare.entries(), bytes), withRoom(spare.rows(), bytes));
    parts.table().prepareMemory();
    long before = parts.env().clock().threadNanos();
    try {
      return new Unpacked(with.read(piece.bytes(), own.entries(), own.rows()), own);
    } finally {
      workNanos.addAndGet(parts.env().clock().threadNanos() - before);
    }
  }

  /** Left to grow by itself, a buffer would double for the sake of a few bytes. */
  private static Encoder withRoom(Encoder buffer, int bytes) {
    return buffer.array().length < bytes + bytes / 16 ? new Encoder(bytes + bytes / 6) : buffer;
  }

  private void arrived(Optional<Unpacked> chunk, @Nullable Throwable error) {
    if (error != null) {
      ended = true;
      failed.accept(error);
      return;
    }
    underWay--;
    chunk.ifPresentOrElse(unpacked::add, () -> ended = true);
    wake.run();
  }

  /** The processor time that unpacking has taken. */
  long workNanos() {
    return workNanos.get();
  }

  /** Whether every chunk has been handed out. */
  boolean exhausted() {
    return ended && underWay == 0 && unpacked.isEmpty();
  }
}
