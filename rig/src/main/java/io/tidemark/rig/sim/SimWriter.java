package io.tidemark.rig.sim;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one numbered write at a time, again and again to any origin, until one answers. So the
 * model knows what the log must hold without reading it.
 */
final class SimWriter {
  private static final long RESEND_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration DEADLINE = Duration.ofSeconds(5);

  private final Fleet fleet;
  private final Truth truth;
  private @Nullable List<Change> unanswered;
  private long seq;
  private long after;
  private long resendAt;
  private boolean confirmed;

  SimWriter(Fleet fleet, Truth truth) {
    this.fleet = fleet;
    this.truth = truth;
  }

  /** The same writer, gone back with the log. */
  SimWriter fork(Truth forked) {
    var fork = new SimWriter(fleet, forked);
    fork.unanswered = unanswered;
    fork.seq = seq;
    fork.after = after;
    return fork;
  }

  /** Whether it has been told that a write is saved, since it was made or forked. */
  boolean hasConfirmed() {
    return confirmed;
  }

  boolean isIdle() {
    return unanswered == null;
  }

  /** For a writer that is idle. */
  void write(List<Change> changes) {
    unanswered = changes;
    seq++;
    after = truth.head();
    send(changes);
  }

  void sendNoMore() {
    resendAt = Long.MAX_VALUE;
  }

  void resendIfDue() {
    if (unanswered != null && fleet.sim().nanos() >= resendAt) {
      send(unanswered);
    }
  }

  private void send(List<Change> changes) {
    resendAt = fleet.sim().nanos() + RESEND_NANOS;
    long number = seq;
    long expected = after;
    var claim = new IdempotencyKey.Numbered("writer", number, number);
    var save = new Proposal.Save(claim, List.of(Write.of(changes)), false, List.of());
    fleet
        .anyOrigin()
        .ask(origin ->
            origin
                .consensus()
                .submit(save, DEADLINE)
                // A future would swallow a broken invariant.
                .thenAccept(outcome ->
                    fleet
                        .sim()
                        .schedule(Duration.ZERO, () -> onAnswer(number, expected, outcome))));
  }

  private void onAnswer(long number, long expected, Outcome outcome) {
    boolean right =
        switch (outcome) {
          case Outcome.Saved saved ->
              saved.receipt().after() == expected && truth.head() > expected;
          case Outcome.Refused refused ->
              refused.reason().status() > 409
                  || (number < seq && refused.reason() == Outcome.Reason.NUMBER_TOO_OLD);
          case Outcome.Answered _ -> false;
        };
    if (!right) {
      throw new AssertionError(
          "SAVED_ONCE: write %d belongs after %d, but got %s".formatted(number, expected, outcome));
    }
    if (outcome instanceof Outcome.Saved && number == seq) {
      unanswered = null;
      confirmed = true;
    }
  }

  /** An origin has applied through here. Beyond the model's head, only this write can be. */
  void sawHead(OriginHost origin, long head) {
    if (head > truth.head()) {
      if (unanswered == null || truth.head() != after || head != after + unanswered.size()) {
        throw new AssertionError(
            "SAVED_ONCE: %s is at %d, and the model at %d"
                .formatted(origin.host, head, truth.head()));
      }
      truth.save(unanswered, fleet.sim().nanos());
    }
  }
}
