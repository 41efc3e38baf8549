package io.tidemark.stream.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Reads a long gap from the other origins, with as many pieces on their way as it takes to fill the
 * link at any distance, and gives them in order. A peer is asked for more at once while its answers
 * come about as quickly as its quickest, and for fewer when they queue. So the copy leaves Raft and
 * the stream a short queue. Whatever is unusual, it leaves to {@link History#read}.
 */
final class ReadAhead {
  /** Neighbours both fetch the batch between them, which is little of so much. */
  private static final long PIECE_BYTES = 2 * Batches.READ_BYTES * 9 / 10;

  /** Enough for a gigabit at 200 ms. */
  private static final int MOST_PIECES = 32;

  /** A peer reads no more from its disk at once. */
  private static final int MOST_FROM_ONE = 14;

  private static final long QUEUE_NANOS = Duration.ofMillis(25).toNanos();

  private record Piece(long after, long through, CompletableFuture<List<Batch>> batches) {}

  private static final class Peer {
    int asked;
    double window = 1;
    long quickestNanos = Long.MAX_VALUE;

    /** Each answer moves the window by a part of a piece, as it shows a queue only a trip later. */
    void answered(long nanos) {
      quickestNanos = Math.min(quickestNanos, nanos);
      boolean queued = nanos > quickestNanos + QUEUE_NANOS;
      window = Math.clamp(window + (queued ? -0.25 : 0.5), 1, MOST_FROM_ONE);
    }
  }

  private final Clock clock;
  private final History history;
  private final LongSupplier heapShareBytes;
  private final Map<Node, Peer> peers = new LinkedHashMap<>();

  /** How many changes make a piece; 0 until some have been seen. */
  private long pieceChanges;

  ReadAhead(Clock clock, History history, LongSupplier heapShareBytes) {
    this.clock = clock;
    this.history = history;
    this.heapShareBytes = heapShareBytes;
  }

  private List<Batch> measured(List<Batch> batches) {
    long changes = batches.getLast().through() - batches.getFirst().after();
    pieceChanges = Math.max(1, changes * PIECE_BYTES / Batches.weight(batches));
    return batches;
  }

  /** One reader's pieces. What is known of the peers outlasts it. */
  final class Reader {
    /** Those that have failed a piece of the present gap. */
    private final Set<Node> failed = new HashSet<>();

    private final ArrayDeque<Piece> pieces = new ArrayDeque<>();
    private long askedThrough;
    private long gapThrough;

  /** As {@link History#read}, for a caller that goes on to read the rest of this gap. */
  CompletableFuture<List<Batch>> read(long after, long through) {
    while (!pieces.isEmpty() && pieces.getFirst().through <= after) {
      pieces.removeFirst();
    }
    if (through != gapThrough || (!pieces.isEmpty() && pieces.getFirst().after > after)) {
      stop();
    }
    gapThrough = through;
    askedThrough = pieces.isEmpty() ? after : askedThrough;
    askMore();
    Piece next = pieces.peekFirst();
    return (next == null ? completedFuture(List.<Batch>of()) : next.batches)
        .thenCompose(batches -> {
          List<Batch> rest = Batches.after(batches, after);
          return rest.isEmpty()
              ? history.read(after, through).thenApply(ReadAhead.this::measured)
              : completedFuture(rest);
        });
  }

  /** Lets go of what nobody is going to read. */
  void stop() {
    pieces.clear();
    failed.clear();
    gapThrough = 0;
  }

  private void askMore() {
    long most = Math.clamp(heapShareBytes.getAsLong() / PIECE_BYTES, 1, MOST_PIECES);
    // A short gap may well be in memory.
    boolean more = pieceChanges > 0 && (!pieces.isEmpty() || gapThrough - askedThrough > pieceChanges);
    while (more) {
      more = false;
      for (Node node : history.promptSources()) {
        Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
        if (askedThrough < gapThrough
            && pieces.size() < most
            && (peer.asked + 1 <= peer.window || pieces.isEmpty())
            && !failed.contains(node)) {
          ask(node, peer);
          more = true;
        }
      }
    }
  }

  private void ask(Node node, Peer peer) {
    long after = askedThrough;
    askedThrough = Math.min(gapThrough, after + pieceChanges);
    peer.asked++;
    CompletableFuture<List<Batch>> batches = fetch(node, peer, after, askedThrough, new ArrayList<>());
    pieces.add(new Piece(after, askedThrough, batches));
    batches.thenRun(() -> {
      peer.asked--;
      askMore();
    });
  }

  /** Never fails, but may end early. */
  private CompletableFuture<List<Batch>> fetch(
      Node node, Peer peer, long after, long through, List<Batch> got) {
    long askedNanos = clock.nanos();
    return history
        .askFirst(node, after, through)
        .handle((reply, _) -> reply)
        .thenCompose(reply -> {
          if (reply == null || !reply.from().equals(node)) {
            failed.add(node);
          }
          if (reply == null || !(reply.answer() instanceof HistoryResponse.Log(List<Batch> more))) {
            peer.window = 1;
            return completedFuture(got);
          }
          if (Batches.weight(more) > Batches.READ_BYTES / 2) {
            peer.answered(clock.nanos() - askedNanos);
          }
          got.addAll(more);
          long reached = more.getLast().through();
          return reached >= through || Batches.weight(got) > 2 * PIECE_BYTES
              ? completedFuture(measured(got))
              : fetch(node, peer, reached, through, got);
        });
  }
}
}
