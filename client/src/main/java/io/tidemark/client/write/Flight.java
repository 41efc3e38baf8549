package io.tidemark.client.write;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Receipt;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Failures;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The writes of one request, from the outbox to their outcomes. Safe on any thread. */
final class Flight {
  /** What a caller is told: one of the two. */
  record Outcome(@Nullable Saved saved, @Nullable RuntimeException failure) {}

  private record Sent(
      Session session, Losses.Confirmed before, CompletableFuture<Confirmation> receipt) {}

  final List<Pending> writes;
  final long bytes;
  private volatile @Nullable Sent sent;
  private volatile @Nullable Throwable unsent;

  Flight(List<Pending> writes) {
    this.writes = writes;
    bytes = writes.stream().mapToLong(Pending::bytes).sum();
  }

  long deadlineNanos() {
    return writes.getLast().deadlineNanos();
  }

  void sent(Session session, Losses.Confirmed before, CompletableFuture<Confirmation> receipt) {
    sent = new Sent(session, before, receipt);
  }

  /** Notes what was thrown on the way to {@link #sent}. Takes no memory. */
  void failedToSend(Throwable failure) {
    unsent = failure;
  }

  /** Whether it certainly saved nothing, and is for another session to send. */
  boolean expired() {
    return failure() instanceof Session.Expired;
  }

  private @Nullable Throwable failure() {
    Sent known = sent;
    if (known == null) {
      return unsent;
    }
    return known.receipt.state() == Future.State.FAILED
        ? Failures.cause(known.receipt.exceptionNow())
        : null;
  }

  /** Fails it if the carrier has not, well past the deadline: an error has eaten its answer. */
  void giveUpIfOverdue(long nowNanos) {
    Sent known = sent;
    if (known != null
        && !known.receipt.isDone()
        && nowNanos - deadlineNanos() > Carrier.GRACE_NANOS) {
      known.session.end();
      known.receipt.completeExceptionally(Carrier.noAnswer());
    }
  }

  /** One for each write, or null if there are none yet. Asking twice is harmless. */
  Outcome @Nullable [] outcomes(Losses losses) {
    Sent known = sent;
    if (known != null && known.receipt.state() == Future.State.SUCCESS) {
      Receipt receipt = known.receipt.resultNow().receipt();
      losses.saved(
          known.before, receipt.after(), receipt.count(), known.receipt.resultNow().epoch());
      return outcomes(receipt);
    }
    Throwable failure = failure();
    if (failure == null || failure instanceof Session.Expired) {
      return null;
    }
    var outcomes = new Outcome[writes.size()];
    Arrays.fill(outcomes, new Outcome(null, forCaller(failure)));
    return outcomes;
  }

  private Outcome[] outcomes(Receipt receipt) {
    var outcomes = new Outcome[writes.size()];
    long position = receipt.after();
    for (Receipt.Fault fault : receipt.faults()) {
      if (fault.part() < 0 || fault.part() >= outcomes.length) {
        var wrong = new IllegalStateException("the receipt names a write that was not sent");
        Arrays.fill(outcomes, new Outcome(null, forCaller(wrong)));
        break;
      }
      outcomes[fault.part()] =
          new Outcome(
              null,
              RefusedException.ofChange(
                  fault.status(), fault.code(), fault.message(), fault.change()));
    }
    for (int part = 0; part < outcomes.length; part++) {
      if (outcomes[part] == null) {
        long last = position + writes.get(part).changes().size();
        outcomes[part] = new Outcome(new Saved(position + 1, last), null);
        position = last;
      }
    }
    return outcomes;
  }

  private static RuntimeException forCaller(Throwable failure) {
    return switch (failure) {
      case RefusedException refusal -> refusal;
      case UnavailableException unknown -> unknown;
      default ->
          new UnavailableException(
              "the write may or may not be saved, as the writer met " + failure, failure);
    };
  }
}
