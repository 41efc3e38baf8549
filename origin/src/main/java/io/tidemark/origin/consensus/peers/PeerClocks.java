package io.tidemark.origin.consensus.peers;

import io.tidemark.core.io.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** What the other voters' wall clocks read, never more than they really do. */
public final class PeerClocks {
  private static final long ASK_EVERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long GOOD_FOR_NANOS = 3 * ASK_EVERY_NANOS;

  private record Told(long wallMillis, long sureMillis) {}

  private record Reading(long wallMillis, long heardNanos) {}

  private final Clock clock;
  private final PeerLinks links;
  private final Supplier<List<String>> peers;
  private final Map<String, Reading> latest = new ConcurrentHashMap<>();
  private final LongConsumer onReading;
  private long dueNanos;

  /** {@code onReading} gets the ledger's time if the peer is sure of it, and otherwise 0. */
  public PeerClocks(
      Clock clock, PeerLinks links, Supplier<List<String>> peers, LongConsumer onReading) {
    this.onReading = onReading;
    this.clock = clock;
    this.links = links;
    this.peers = peers;
  }

  /** To be called several times a second. Says whether it asked. */
  public boolean askIfDue() {
    boolean due = clock.nanos() >= dueNanos;
    if (due) {
      dueNanos = clock.nanos() + ASK_EVERY_NANOS;
      ask();
    }
    return due;
  }

  /** Asks now. */
  public void ask() {
    latest.keySet().retainAll(peers.get());
    for (String peer : peers.get()) {
      links
          .call(peer, new PeerRequest.AskTime(), answer -> new Told(answer.uint(1), answer.uint(2)))
          .thenAccept(told -> {
            latest.put(peer, new Reading(told.wallMillis, clock.nanos()));
            onReading.accept(told.sureMillis);
          });
    }
  }

  /** One for each peer that has answered lately. Safe on any thread. */
  public long[] readings() {
    long now = clock.nanos();
    return latest.values().stream()
        .filter(reading -> now - reading.heardNanos < GOOD_FOR_NANOS)
        .mapToLong(reading -> reading.wallMillis + (now - reading.heardNanos) / 1_000_000)
        .toArray();
  }
}
