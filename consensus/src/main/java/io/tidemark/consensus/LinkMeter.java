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

  /** A burst of this length makes two pulses arrive together too, and leaves no queue to see. */
  private static final Duration BURST = Duration.ofMillis(30);

  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  /** Two or three pulses of each peer. A queue can grow from nothing to a choke in 200 ms. */
  private static final long GLANCE_NANOS = Duration.ofMillis(25).toNanos();

  /** The usual round trip creeps up by this share of the time, to follow a route that changes. */
  private static final long CREEP_DIVISOR = 2000;

  private static final long NONE = Long.MAX_VALUE / 2;

  private final String self;
  private final Consumer<Duration> listener;
  private final Consumer<Duration> promptListener;
  private final Map<String, Long> usual = new HashMap<>();
  private final Map<String, Integer> grades = new HashMap<>();
  private long least = NONE;
  private long periodBegan;

  // A glance begins as a pulse comes, so it has the newest of those that a stall has held up.
  private long leastOfGlance = NONE;
  private long glanceBegan;

  /** {@code promptListener} hears of the queue sooner and more often. */
  LinkMeter(String self, long now, Consumer<Duration> listener, Consumer<Duration> promptListener) {
    this.self = self;
    this.listener = listener;
    this.promptListener = promptListener;
    this.periodBegan = now;
  }

  void onPulse(String from, Pulse pulse, long now) {
    int grade = pulse.grades().getOrDefault(self, 0);
    if (grade > grades.getOrDefault(from, 0)) {
      listener.accept(LOSS);
      promptListener.accept(BURST);
    }
    grades.put(from, grade);
    long roundTrip = now - pulse.echo();
    // An echo may be of an earlier process's clock.
    if (pulse.echo() != 0 && roundTrip >= 0) {
      long late = roundTrip - usual.merge(from, roundTrip, Math::min);
      least = Math.min(least, late);
      glance(late, now);
    }
    if (now - periodBegan >= PERIOD_NANOS && least != NONE) {
      listener.accept(Duration.ofNanos(least));
      long creep = (now - periodBegan) / CREEP_DIVISOR;
      usual.replaceAll((_, nanos) -> nanos + creep);
      least = NONE;
      periodBegan = now;
    }
  }

  private void glance(long late, long now) {
    glanceBegan = leastOfGlance == NONE ? now : glanceBegan;
    leastOfGlance = Math.min(leastOfGlance, late);
    if (now - glanceBegan >= GLANCE_NANOS) {
      promptListener.accept(Duration.ofNanos(leastOfGlance));
      leastOfGlance = NONE;
    }
  }
}
