package io.tidemark.consensus;

import io.tidemark.consensus.raft.Message.Pulse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells from the peers' pulses how crowded this member's own link is, so that its other traffic can
 * make way before the link is called sick. The least delay of a period, from any peer, is the queue
 * that stands on it.
 */
final class LinkMeter {
  /** What a lost pulse is reported as: a short queue overflows before it shows as a delay. */
  private static final Duration LOSS = Duration.ofMillis(100);

  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /** The usual round trip creeps up by this share of the time, to follow a route that changes. */
  private static final long CREEP_DIVISOR = 2000;

  private static final long NONE = Long.MAX_VALUE / 2;

  private final String self;
  private final Consumer<Duration> listener;
  private final Map<String, Long> usual = new HashMap<>();
  private final Map<String, Integer> grades = new HashMap<>();
  private long least = NONE;
  private long periodBegan;

  LinkMeter(String self, long now, Consumer<Duration> listener) {
    this.self = self;
    this.listener = listener;

    this.periodBegan = now;
  }

  void onPulse(String from, Pulse pulse, long now) {
    int grade = pulse.grades().getOrDefault(self, 0);
    if (grade > grades.getOrDefault(from, 0)) {
      listener.accept(LOSS);
    }
    grades.put(from, grade);
    long roundTrip = now - pulse.echo();
    // An echo may be of an earlier process's clock.
    if (pulse.echo() != 0 && roundTrip >= 0) {
      least = Math.min(least, roundTrip - usual.merge(from, roundTrip, Math::min));
    }
    if (now - periodBegan >= PERIOD_NANOS && least != NONE) {
      listener.accept(Duration.ofNanos(least));
      long creep = (now - periodBegan) / CREEP_DIVISOR;
      usual.replaceAll((_, nanos) -> nanos + creep);
      least = NONE;
      periodBegan = now;
    }
  }
}
