package io.tidemark.rig.sim;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.member.Origin;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** For each write that is in the model, by number, the position before it. */
  private final Map<Long, Long> places = new HashMap<>();

  private long time;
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
    fork.places.putAll(places);
    fork.time = time;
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
                    fleet.sim().schedule(Duration.ZERO, () -> onAnswer(number, outcome))));
  }

  private void onAnswer(long number, Outcome outcome) {
    long expected = places.getOrDefault(number, -1L);
    if (fleet.expires()
        && outcome instanceof Outcome.Saved saved
        && saved.receipt().after() >= truth.head()) {
      return; // No origin's stream has it yet. It is sent again.
    }
    boolean right =
        switch (outcome) {
          case Outcome.Saved saved -> saved.receipt().after() == expected;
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

  void watch(OriginHost host, Origin origin) {
    if (!fleet.expires()) {
      sawHead(host, origin.consensus().head());
      return;
    }
    for (long seen = -1; seen < truth.head() && truth.head() < origin.feed().head(); ) {
      seen = truth.head();
      origin
          .feed()
          .read(seen)
          .getNow(List.of())
          .forEach(batch -> batch.writes().forEach(this::sawWrite));
    }
  }

  /** Only the log says when a write was saved, and where the sweeps are. */
  private void sawWrite(Write write) {
    if (write.time() < time) {
      throw new AssertionError(
          "TIME_NEVER_FALLS: the log goes from %d to %d".formatted(time, write.time()));
    }
    time = write.time();
    if (!write.isSweep()) {
      List<Change> sent = Objects.requireNonNullElse(unanswered, List.of());
      // A ttl is counted from somewhere in that second.
      boolean same =
          write.changes().equals(withDeadlines(sent, time))
              || write.changes().equals(withDeadlines(sent, time + 1));
      if (!same || places.put(seq, truth.head()) != null) {
        throw new AssertionError(
            "SAVED_ONCE: write %d is not what follows %d".formatted(seq, truth.head()));
      }
    }
    truth.save(write.changes(), fleet.sim().nanos());
  }

  private static List<Change> withDeadlines(List<Change> changes, long from) {
    return changes.stream()
        .map(change ->
            change.ttl() == 0
                ? change
                : change.withDeadline(Instant.ofEpochSecond(from + change.ttl())))
        .toList();
  }

  /** An origin has applied through here. Beyond the model's head, only this write can be. */
  private void sawHead(OriginHost origin, long head) {
    if (head > truth.head()) {
      if (unanswered == null
          || places.put(seq, truth.head()) != null
          || head != truth.head() + unanswered.size()) {
        throw new AssertionError(
            "SAVED_ONCE: %s is at %d, and the model at %d"
                .formatted(origin.host, head, truth.head()));
      }
      truth.save(unanswered, fleet.sim().nanos());
    }
  }
}
