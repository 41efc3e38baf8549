package io.tidemark.stream.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.core.Batch;
import io.tidemark.core.Node;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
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
import java.util.stream.LongStream;

/**
 * Reads a long gap from the other origins, with as many pieces on their way as it takes to fill the
 * link at any distance, and gives them in order. A peer is asked for more at once while its answers
 * come about as quickly as its quickest, and for fewer when they queue. So the copy leaves Raft and
 * the stream a short queue. Whatever is unusual, it leaves to {@link History#read}.
 */
final class ReadAhead {
  /** A piece is a burst that Raft may have to queue behind. */
  private static final long PIECE_BYTES = 192 << 10;

  /** A piece in which no batch starts brings one twice, so it is at least so many long. */
  private static final int PIECE_BATCHES = 2;

  private static final long LARGEST_PIECE_BYTES = 2L * Batches.READ_BYTES;

  /** Enough for a gigabit at 200 ms. */
  private static final long MOST_BYTES = 32 << 20;

  private static final int MOST_FROM_ONE = 96;
  private static final long QUEUE_NANOS = Duration.ofMillis(25).toNanos();

  /** Pieces that fall due within this are asked for together. */
  private static final long BURST_NANOS = Duration.ofMillis(2).toNanos();

  private record Piece(long after, long through, CompletableFuture<List<Batch>> batches) {}

  private static final class Peer {
    int asked;
    double window = 1;

    /**
     * At N, of the answers of at least 2^N bytes. A large one takes longer to read, send and verify
     * than a small one, which is no sign of a queue.
     */
    final long[] quickestNanos = LongStream.generate(() -> Long.MAX_VALUE).limit(64).toArray();

    long lastQuickNanos = Long.MIN_VALUE;

    /** When it may be asked for the next piece. */
    long dueNanos = Long.MIN_VALUE;

    /**
     * Each answer moves the window by a part of a piece, as it shows a queue only a trip later. A
     * queue that the copy keeps up slows every answer, and a pause at either end only some.
     */
    void answered(long askedNanos, long nowNanos, long bytes) {
      long nanos = nowNanos - askedNanos;
      int size = Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes);
      for (int i = 0; i <= size; i++) {
        quickestNanos[i] = Math.min(quickestNanos[i], nanos);
      }
      double step = Math.clamp(2 / window, 0.125, 0.5);
      if (nanos <= quickestNanos[size] + QUEUE_NANOS) {
        lastQuickNanos = nowNanos;
        window = asked + 1 > window ? Math.min(MOST_FROM_ONE, window + step) : window;
      } else if (askedNanos > lastQuickNanos) {
        window = Math.max(1, window - step);
      }
    }

    /**
     * Spreads a window over most of a round trip. Asked for at once, its answers would queue behind
     * each other however idle the link.
     */
    void asking(long nowNanos) {
      asked++;
      long trip = quickestNanos[0] == Long.MAX_VALUE ? 0 : quickestNanos[0];
      dueNanos = Math.max(dueNanos, nowNanos - BURST_NANOS) + (long) (0.8 * trip / window);
    }
  }

  private final Clock clock;
  private final Loop loop;
  private final History history;
  private final LongSupplier heapShareBytes;
  private final Map<Node, Peer> peers = new LinkedHashMap<>();

  // By the last batches that came; a guess before those.
  private long pieceBytes = PIECE_BYTES;
  private long pieceChanges = 4096;

  ReadAhead(Env env, History history, LongSupplier heapShareBytes) {
    this.clock = env.clock();
    this.loop = env.loop();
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
    private boolean waking;

    /** As {@link History#read}, for a caller that goes on to read the rest of this gap. */
    CompletableFuture<List<Batch>> read(long after, long through) {
      while (!pieces.isEmpty() && pieces.getFirst().through <= after) {
        pieces.removeFirst();
      }
      if (pieces.isEmpty() || pieces.getFirst().after > after) {
        pieces.clear();
        askedThrough = after;
      }
      boolean isFirst = gapThrough == 0;
      // Its end moves as others read the log too, which spoils no piece.
      if (through != gapThrough) {
        failed.clear();
        gapThrough = through;
      }
      // The first answer tells how large the changes are, and who is silent.
      if (!isFirst) {
        askMore();
      }
      return (pieces.isEmpty() ? completedFuture(null) : pieces.getFirst().batches)
          .thenCompose(_ -> {
            List<Batch> ready = Batches.take(readyAfter(after), through, Integer.MAX_VALUE);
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
        List<Batch> more = Batches.after(piece.batches.resultNow(), reached);
        if (!more.isEmpty() && more.getFirst().after() > reached) {
          break;
        }
        ready.addAll(more);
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
            if (peer.dueNanos <= clock.nanos()) {
              ask(node, peer);
              more = true;
            } else {
              askSoon();
            }
          }
        }
      }
    }

    private void askSoon() {
      if (!waking) {
        waking = true;
        loop.schedule(
            Duration.ofNanos(BURST_NANOS),
            () -> {
              waking = false;
              askMore();
            });
      }
    }

    private void ask(Node node, Peer peer) {
      long after = askedThrough;
      askedThrough = Math.min(gapThrough, after + pieceChanges);
      peer.asking(clock.nanos());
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
            peer.answered(askedNanos, clock.nanos(), Batches.weight(more));
            got.addAll(more);
            long reached = more.getLast().through();
            return reached >= through || Batches.weight(got) >= LARGEST_PIECE_BYTES
                ? completedFuture(measured(got))
                : fetch(node, peer, reached, through, got);
          });
    }
  }
}
