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
  /** A piece is a burst that Raft may have to queue behind. */
  private static final long PIECE_BYTES = 192 << 10;

  /** Two pieces both bring the batch between them, so a piece is at least so many long. */
  private static final int PIECE_BATCHES = 16;

  private static final long LARGEST_PIECE_BYTES = 2L * Batches.READ_BYTES;

  /** Enough for a gigabit at 200 ms. */
  private static final long MOST_BYTES = 32 << 20;

  private static final int MOST_FROM_ONE = 96;
  private static final long QUEUE_NANOS = Duration.ofMillis(25).toNanos();

  private record Piece(long after, long through, CompletableFuture<List<Batch>> batches) {}

  private static final class Peer {
    int asked;
    double window = 1;
    long quickestNanos = Long.MAX_VALUE;

    /** Each answer moves the window by a part of a piece, as it shows a queue only a trip later. */
    void answered(long nanos) {
      quickestNanos = Math.min(quickestNanos, nanos);
      if (nanos > quickestNanos + QUEUE_NANOS) {
        window = Math.max(1, window - 0.25);
      } else if (asked + 1 > window) {
        window = Math.min(MOST_FROM_ONE, window + 0.5);
      }
    }
  }

  private final Clock clock;
  private final History history;
  private final LongSupplier heapShareBytes;
  private final Map<Node, Peer> peers = new LinkedHashMap<>();

  // By the last batches that came; a guess before those.
  private long pieceBytes = PIECE_BYTES;
  private long pieceChanges = 4096;

  ReadAhead(Clock clock, History history, LongSupplier heapShareBytes) {
    this.clock = clock;
    this.history = history;
    this.heapShareBytes = heapShareBytes;
  }

  private List<Batch> measured(List<Batch> batches) {
    long bytes = Batches.weight(batches);
    long changes = batches.getLast().through() - batches.getFirst().after();
    pieceBytes =
        Math.clamp(PIECE_BATCHES * bytes / batches.size(), PIECE_BYTES, LARGEST_PIECE_BYTES);
    pieceChanges = Math.max(1, changes * pieceBytes / bytes);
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
      if (through != gapThrough) {
        // The first answer tells how large the changes are, and who is silent.
        stop();
        gapThrough = through;
      } else if (pieces.isEmpty() || pieces.getFirst().after <= after) {
        askedThrough = pieces.isEmpty() ? after : askedThrough;
        askMore();
      }
      Piece next = pieces.peekFirst();
      return (next == null || next.after > after ? completedFuture(null) : next.batches)
          .thenCompose(_ -> {
            List<Batch> ready = readyAfter(after);
            return ready.isEmpty()
                ? history
                    .read(after, Math.min(through, after + pieceChanges))
                    .thenApply(ReadAhead.this::measured)
                : completedFuture(ready);
          });
    }

    /** Lets go of what nobody is going to read. */
    void stop() {
      pieces.clear();
      failed.clear();
      gapThrough = 0;
    }

    /** All that has come and follows the position without a gap. */
    private List<Batch> readyAfter(long position) {
      var ready = new ArrayList<Batch>();
      for (Piece piece : pieces) {
        long reached = ready.isEmpty() ? position : ready.getLast().through();
        if (piece.after > reached || !piece.batches.isDone()) {
          break;
        }
        ready.addAll(Batches.after(piece.batches.resultNow(), reached));
      }
      return ready;
    }

    private void askMore() {
      long most = Math.max(1, Math.min(MOST_BYTES, heapShareBytes.getAsLong()) / pieceBytes);
      for (boolean more = true; more; ) {
        more = false;
        for (Node node : history.promptSources()) {
          Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
          if (askedThrough < gapThrough
              && pieces.size() < most
              && peer.asked + 1 <= peer.window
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
      var piece =
          new Piece(after, askedThrough, fetch(node, peer, after, askedThrough, new ArrayList<>()));
      pieces.add(piece);
      piece.batches.thenRun(() -> {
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
            if (reply == null
                || !(reply.answer() instanceof HistoryResponse.Log(List<Batch> more))) {
              peer.window = 1;
              return completedFuture(got);
            }
            peer.answered(clock.nanos() - askedNanos);
            got.addAll(more);
            long reached = more.getLast().through();
            return reached >= through || Batches.weight(got) >= LARGEST_PIECE_BYTES
                ? completedFuture(measured(got))
                : fetch(node, peer, reached, through, got);
          });
    }
  }
}
