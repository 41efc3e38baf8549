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
    /** Returns false if it has hung up. */
    boolean admit();

    void refuse();
  }

  private static final Duration ROUND = Duration.ofMillis(10);
  private static final int CALLERS_A_ROUND = 4;

  /** After a round this late, the next lets one caller in. Children bear twice that silence. */
  private static final long LATE_NANOS = Duration.ofMillis(200).toNanos();

  /** The same for callers that can wait. */
  private static final long SPARE_LATE_NANOS = Duration.ofMillis(20).toNanos();

  /** Less than a child waits. A caller costs nothing while it waits, unlike one that redials. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(8).toNanos();

  private record Waiting(Caller caller, long sinceNanos) {}

  private final Clock clock;
  private final Loop loop;
  private final Executor helpers;
  private final Map<Priority, ArrayDeque<Waiting>> lines = new EnumMap<>(Priority.class);
  private int admitted;
  private long lateNanos;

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
      boolean late = lateNanos > (priority == Priority.SPARE ? SPARE_LATE_NANOS : LATE_NANOS);
      while (admitted < (late ? 1 : CALLERS_A_ROUND) && !line.isEmpty()) {
        if (line.removeLast().caller().admit() && admitted++ == 0) {
          startRound();
        }
      }
    });
  }

  private void startRound() {
    long dueNanos = clock.nanos() + ROUND.toNanos();
    loop.schedule(ROUND, () -> helpers.execute(() -> loop.execute(() -> endRound(dueNanos))));
  }

  private void endRound(long dueNanos) {
    long now = clock.nanos();
    for (ArrayDeque<Waiting> line : lines.values()) {
      while (!line.isEmpty() && now - line.getFirst().sinceNanos() > LONGEST_WAIT_NANOS) {
        line.removeFirst().caller().refuse();
      }
    }
    admitted = 0;
    lateNanos = now - dueNanos;
    admit();
  }
}
