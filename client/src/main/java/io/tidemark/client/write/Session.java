package io.tidemark.client.write;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Failures;
import io.tidemark.core.codec.Decoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * One generated writer id and its run of numbered requests. Once a request fails the session ends.
 * Its number is then filled with an empty write, so that a late copy cannot follow a newer write.
 */
final class Session {
  /** The refusal of a request that came before its turn, as one does behind a retry. */
  static final String SKIPPED = "skipped_number";

  private static final String EXPIRED = "writer_expired";
  private static final String REUSED = "reused_number";

  /** A request that certainly saved nothing, and that another session could send. */
  static final class Expired extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /** What became of changes that were confirmed. */
  enum Fate {
    KEPT,
    LOST,
    UNKNOWN
  }

  private final Carrier carrier;
  private final Runnable onWentBack;
  private final String writer;
  private final Fate fateOfPlace;
  private final ArrayDeque<Request> latest = new ArrayDeque<>();
  private long seq;
  private volatile boolean ended;

  /** The highest number that was confirmed with any change. */
  private final AtomicLong savedSeq = new AtomicLong();

  /** The highest number that is known to be used. */
  private final AtomicLong usedSeq = new AtomicLong();

  /** The number that the origins expected when they let the id expire; 0 if they have not said. */
  private volatile long expiredAtSeq;

  private volatile boolean disordered;

  /** The refusal that a filler got, if the id had expired by then. */
  private volatile @Nullable RefusedException expiry;

  /**
   * Blocks until the origins have given an id.
   *
   * @param kept a place that their log should still have
   * @param onWentBack run if they turn out not to know a request that they have confirmed
   */
  Session(
      Carrier carrier, long deadlineNanos, Confirmation.@Nullable Place kept, Runnable onWentBack) {
    this.onWentBack = onWentBack;
    this.carrier = carrier;
    Call call = opening();
    call = kept == null ? call : call.body(Submission.CONTENT_TYPE, kept.toBytes());
    byte[] answer = carrier.deliver(call, deadlineNanos, () -> {});
    try (var in = new JsonFactory().createParser(ObjectReadContext.empty(), answer)) {
      in.nextToken();
      Decoder.require("writer".equals(in.nextName()), "the server gave no writer id");
      this.writer = in.nextStringValue();
      Boolean lost = "lost".equals(in.nextName()) ? in.nextBooleanValue() : Boolean.FALSE;
      fateOfPlace = lost == null ? Fate.UNKNOWN : lost ? Fate.LOST : Fate.KEPT;
    }
  }

  /** Asks for an id. */
  static Call opening() {
    return Call.post("/v1/writers");
  }

  /** Of the place that it was opened with. */
  Fate fateOfPlace() {
    return fateOfPlace;
  }

  boolean hasSaved() {
    return savedSeq.get() > 0;
  }

  /**
   * Of the changes under this id. Blocks while it sends a number that skips one, which saves
   * nothing, and whose refusal names the number that is due.
   */
  Fate askFate(long deadlineNanos) {
    RefusedException known = expiry;
    if (known != null) {
      return fateBy(known);
    }
    try {
      carrier.deliver(call(new Submission(writer, seq + 2, List.of())), deadlineNanos, () -> {});
      return Fate.UNKNOWN;
    } catch (RefusedException refusal) {
      return fateBy(refusal);
    }
  }

  private Fate fateBy(RefusedException refusal) {
    long due = nextSeq(refusal);
    return due == 0 ? Fate.UNKNOWN : due <= savedSeq.get() ? Fate.LOST : Fate.KEPT;
  }

  /** Blocks until none of its requests can be saved any more. */
  void seal(long deadlineNanos) {
    carrier.await(fillThrough(seq, deadlineNanos), deadlineNanos);
  }

  /** Uses up the numbers of the requests that were given up. */
  private CompletableFuture<Boolean> fillThrough(long last, long deadlineNanos) {
    long number = usedSeq.get() + 1;
    if (number > last) {
      return CompletableFuture.completedFuture(true);
    }
    return carrier
        .send(call(new Submission(writer, number, List.of())), deadlineNanos, () -> {})
        .handle((_, failure) -> failure == null || showsUse(Failures.cause(failure)))
        .thenCompose(used -> {
          if (!used) {
            return CompletableFuture.completedFuture(false);
          }
          usedSeq.accumulateAndGet(number, Math::max);
          return fillThrough(last, deadlineNanos);
        });
  }

  /** False if the number is out of reach. Throws a failure that leaves it open. */
  private boolean showsUse(Throwable failure) {
    return switch (failure instanceof RefusedException refusal ? refusal.code() : "") {
      case REUSED, "number_too_old" -> true;
      case SKIPPED -> false;
      case EXPIRED -> {
        expiry = (RefusedException) failure;
        yield false;
      }
      default -> throw new CompletionException(failure);
    };
  }

  private static Call call(Submission body) {
    return Call.post("/v1/changes").body(Submission.CONTENT_TYPE, body.toBytes());
  }

  /** 0 if the refusal does not say. */
  private static long nextSeq(RefusedException refusal) {
    return Long.parseLong(refusal.field("next_seq", "0"));
  }

  boolean expiredAtKnownNumber() {
    return expiredAtSeq > 0;
  }

  /** Sends no more, as it cannot be told whether the last number was used. Takes no memory. */
  void end() {
    ended = true;
  }

  boolean hasEnded() {
    return ended;
  }

  /** Whether the id has expired in a log that lacks changes which were confirmed under it. */
  boolean expiredWithLosses() {
    return expiredAtKnownNumber() && expiredAtSeq <= savedSeq.get();
  }

  /** Sends the writes under the next number. For one calling thread. */
  CompletableFuture<Confirmation> send(List<Pending> writes, Erased erased, String load) {
    if (latest.size() == Submission.NUMBERS_KEPT) {
      // This number makes the origins forget the oldest, whose answer may have been lost.
      latest.remove().awaitEnd();
    }
    Request before = latest.peekLast();
    if (disordered && before != null) {
      // Behind a request that must be sent again, each new one would be refused in its turn.
      before.awaitEnd();
      disordered = false;
    }
    var body =
        new Submission(writer, ++seq, writes.stream().map(Pending::changes).toList(), erased, load);
    var request = new Request(before);
    latest.add(request);
    request.attempt(call(body), writes.getLast().deadlineNanos(), before);
    return request.receipt;
  }

  private final class Request {
    private final CompletableFuture<Confirmation> receipt = new CompletableFuture<>();

    /** Completes when this is next sent, or has ended: either gives the one behind it a chance. */
    private CompletableFuture<@Nullable Void> nextMove = new CompletableFuture<>();

    private final long number = seq;
    private volatile boolean doubtful;

    /** Completes once all earlier requests have ended, whose numbers are theirs until then. */
    private final CompletableFuture<?> earlierEnded;

    Request(@Nullable Request before) {
      earlierEnded =
          before == null
              ? CompletableFuture.completedFuture(null)
              : CompletableFuture.allOf(before.earlierEnded, before.receipt).handle((_, _) -> true);
    }

    void attempt(Call call, long deadlineNanos, @Nullable Request before) {
      CompletableFuture<?> turn = before == null ? null : before.nextMove();
      boolean due = before == null || before.receipt.state() == Future.State.SUCCESS;
      CompletableFuture<byte[]> answer = carrier.send(call, deadlineNanos, () -> doubtful = true);
      moved();
      answer
          .thenApply(Confirmation::fromBytes)
          .whenComplete((given, failure) -> {
            if (failure == null) {
              confirm(given);
            } else if (turn != null && isSkip(Failures.cause(failure))) {
              disordered = true;
              turn.thenRun(() -> attempt(call, deadlineNanos, before));
              return;
            } else if (!due && isSkip(Failures.cause(failure))) {
              attemptAfterFailedOnes(call, deadlineNanos);
              return;
            } else {
              if (Failures.cause(failure) instanceof RefusedException refusal) {
                if (refusal.code().equals(EXPIRED)) {
                  expiredAtSeq = nextSeq(refusal);
                }
                // Only origins that went back have the number before unused, or give an id twice.
                if ((due && isSkip(refusal))
                    || (refusal.code().equals(REUSED) && !receipt.isDone())) {
                  onWentBack.run();
                }
              }
              fail(call, deadlineNanos, Failures.cause(failure));
              return;
            }
            moved();
          });
    }

    private void confirm(Confirmation given) {
      savedSeq.accumulateAndGet(given.receipt().count() > 0 ? number : 0, Math::max);
      usedSeq.accumulateAndGet(number, Math::max);
      receipt.complete(given);
    }

    private void fail(Call call, long deadlineNanos, Throwable failure) {
      ended = true;
      if (!doubtful || !(failure instanceof RefusedException refusal) || isSkip(refusal)) {
        receipt.completeExceptionally(explain(failure));
        moved();
        return;
      }
      settle(call, deadlineNanos)
          .whenComplete((saved, open) -> {
            if (open != null) {
              receipt.completeExceptionally(Carrier.refusedInDoubt(refusal));
            } else {
              saved.ifPresentOrElse(this::confirm, () -> receipt.completeExceptionally(refusal));
            }
            moved();
          });
    }

    /**
     * Finds out whether an unanswered try was saved. Either an empty write takes the number, so
     * that no try ever will be, or the number is used, and the request then gets its receipt.
     */
    private CompletableFuture<Optional<Confirmation>> settle(Call call, long deadlineNanos) {
      Call filler = call(new Submission(writer, number, List.of()));
      return earlierEnded
          .thenCompose(_ -> fillThrough(number - 1, deadlineNanos))
          .thenCompose(_ -> carrier.send(filler, deadlineNanos, () -> {}))
          .thenApply(_ -> {
            usedSeq.accumulateAndGet(number, Math::max);
            return Optional.<Confirmation>empty();
          })
          .exceptionallyCompose(failure ->
              Failures.cause(failure) instanceof RefusedException used && used.code().equals(REUSED)
                  ? carrier
                      .send(call, deadlineNanos, () -> {})
                      .thenApply(answer -> Optional.of(Confirmation.fromBytes(answer)))
                  : CompletableFuture.failedFuture(failure));
    }

    private void attemptAfterFailedOnes(Call call, long deadlineNanos) {
      earlierEnded
          .thenCompose(_ -> fillThrough(number - 1, deadlineNanos))
          .whenComplete((_, failure) -> {
            if (failure == null) {
              attempt(call, deadlineNanos, null);
            } else {
              ended = true;
              receipt.completeExceptionally(explain(Failures.cause(failure)));
              moved();
            }
          });
    }

    /** Null once it has ended. */
    private synchronized @Nullable CompletableFuture<?> nextMove() {
      return receipt.isDone() ? null : nextMove;
    }

    private void moved() {
      CompletableFuture<@Nullable Void> move;
      synchronized (this) {
        move = nextMove;
        nextMove = new CompletableFuture<>();
      }
      move.complete(null);
    }

    private Throwable explain(Throwable failure) {
      if (!(failure instanceof RefusedException refusal)) {
        return failure;
      }
      if (doubtful || isSkip(refusal)) {
        return Carrier.refusedInDoubt(refusal);
      }
      return refusal.code().equals(EXPIRED) ? new Expired() : refusal;
    }

    void awaitEnd() {
      // A stage in between could be left open by a lack of heap.
      try {
        receipt.join();
      } catch (CompletionException e) {
        // Its own callers hear of that.
      }
    }
  }

  private static boolean isSkip(Throwable failure) {
    return failure instanceof RefusedException refusal && refusal.code().equals(SKIPPED);
  }
}
