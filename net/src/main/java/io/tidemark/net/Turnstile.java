package io.tidemark.net;

import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Loop;
import io.tidemark.core.io.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Lets children in at a pace that their loop can bear. Handshakes that crowd out the frames make
 * the children that are in dial again, and such an overload never ends. Only the loop touches it.
 *
 * <p>It goes by rounds. Each ends once an empty task has passed through the handshakes' threads and
 * the loop, so rounds grow longer as those fall behind. A caller that stalls holds up nobody.
 */
final class Turnstile {
  /** A connection that has said hello, and waits for the answer. */
  interface Caller {
    String host();

    /**
     * Returns false if it has hung up.
     *
     * @param onProved to be run once the caller has proved who it is
     */
    boolean admit(Runnable onProved);

    void refuse();
  }

  private static final Duration ROUND = Duration.ofMillis(10);
  private static final int CALLERS_A_ROUND = 4;

  /**
   * A round lets one more in for each such time that the last was late. A full core lengthens the
   * rounds, and would otherwise go to the children that are in, however many wait with no parent.
   */
  private static final long CALLER_NANOS = Duration.ofMillis(10).toNanos();

  /** While the handshakes' threads are this far behind, a round lets one caller in. */
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** Handshakes lengthen rounds too, so this must have an end. */
  private static final int MAX_CALLERS_A_ROUND = 48;

  /** After a round this late, the next lets in one of the callers that can wait. */
  private static final long SPARE_LATE_NANOS = Duration.ofMillis(20).toNanos();

  /** Less than a child waits. A caller costs nothing while it waits, unlike one that redials. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(8).toNanos();

  private record Waiting(Caller caller, long sinceNanos) {}

  private final Clock clock;
  private final Loop loop;
  private final Executor helpers;
  private final Map<Priority, ArrayDeque<Waiting>> lines = new EnumMap<>(Priority.class);
  private final Strangers strangers = new Strangers();

  /** Callers whose word counts for nothing. */
  private final ArrayDeque<Waiting> lastLine = new ArrayDeque<>();

  private int admitted;
  private long lateNanos;

  /** How long the last round's empty task waited for the handshakes' threads. */
  private long helpersNanos;

  Turnstile(Clock clock, Loop loop, Executor helpers) {
    this.clock = clock;
    this.loop = loop;
    this.helpers = helpers;
  }

  void add(Priority priority, Caller caller) {
    lines
        .computeIfAbsent(priority, _ -> new ArrayDeque<>())
        .add(new Waiting(caller, clock.nanos()));
    admit();
  }

  /** The newest first, as it has the most patience left for its handshake. */
  private void admit() {
    lines.forEach((priority, line) -> {
      while (admitted < callersThisRound(priority) && !line.isEmpty()) {
        Waiting next = line.removeLast();
        if (strangers.includes(next.caller().host())) {
          lastLine.add(next);
        } else {
          admit(next.caller());
        }
      }
    });
    while (admitted < callersThisRound(Priority.SPARE) && !lastLine.isEmpty()) {
      admit(lastLine.removeLast().caller());
    }
  }

  private void admit(Caller caller) {
    String host = caller.host();
    if (caller.admit(() -> loop.execute(() -> strangers.onProved(host)))) {
      strangers.onAdmitted(host);
      if (admitted++ == 0) {
        startRound();
      }
    }
  }

  private long callersThisRound(Priority priority) {
    if (priority == Priority.SPARE ? lateNanos > SPARE_LATE_NANOS : helpersNanos > LATE_NANOS) {
      return 1;
    }
    return Math.min(CALLERS_A_ROUND + lateNanos / CALLER_NANOS, MAX_CALLERS_A_ROUND);
  }

  private void startRound() {
    long dueNanos = clock.nanos() + ROUND.toNanos();
    loop.schedule(
        ROUND,
        () -> {
          long sentNanos = clock.nanos();
          helpers.execute(() -> {
            long waitedNanos = clock.nanos() - sentNanos;
            loop.execute(() -> endRound(dueNanos, waitedNanos));
          });
        });
  }

  private void endRound(long dueNanos, long waitedNanos) {
    long now = clock.nanos();
    lines.values().forEach(line -> refuseOverdue(line, now));
    refuseOverdue(lastLine, now);
    admitted = 0;
    lateNanos = now - dueNanos;
    helpersNanos = waitedNanos;
    admit();
  }

  private static void refuseOverdue(ArrayDeque<Waiting> line, long now) {
    while (!line.isEmpty() && now - line.getFirst().sinceNanos() > LONGEST_WAIT_NANOS) {
      line.removeFirst().caller().refuse();
    }
  }
}
