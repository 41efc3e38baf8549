package io.tidemark.replica;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the tables of one host share for their background work: the processor time that it has
 * spent, the turn to stage a whole version when there is no memory for two at once, and the heap
 * for first loads. Safe on any thread.
 */
public final class StagingAccount {
  /** A table that fails gives nothing back, so its turn ends unless it is renewed. */
  private static final long TURN_NANOS = Duration.ofSeconds(15).toNanos();

  /** A table never waits for one that is so many times as large. */
  private static final int MUCH_LARGER = 10;

  static final int FIRST_LOADS = 12;

  /** A load that is large, or waits for a source, keeps the others waiting for no longer. */
  private static final long FIRST_LOAD_NANOS = Duration.ofSeconds(2).toNanos();

  final AtomicLong paidUpAtNanos = new AtomicLong();
  private final int tables;
  private final Map<Object, Turn> turns = new HashMap<>();
  private final Map<Object, Long> loadingSinceNanos = new HashMap<>();

  private record Turn(long bytes, long renewedNanos) {}

  public StagingAccount(int tables) {
    this.tables = tables;
  }

  boolean isShared() {
    return tables > 1;
  }

  /** Whether a stage of this size may start, in a table that has so much memory left. */
  synchronized boolean takeTurn(Object stage, long bytes, long leftBytes, long nowNanos) {
    turns.remove(stage);
    turns.values().removeIf(turn -> nowNanos - turn.renewedNanos > TURN_NANOS);
    long othersBytes = turns.values().stream().mapToLong(Turn::bytes).sum();
    if (turns.isEmpty() || bytes + othersBytes <= leftBytes || bytes * MUCH_LARGER <= othersBytes) {
      turns.put(stage, new Turn(bytes, nowNanos));
    }
    return turns.containsKey(stage);
  }

  /** Whether a table that has no rows yet may start to load. Each load takes heap until it ends. */
  synchronized boolean startFirstLoad(Object stage, long nowNanos) {
    loadingSinceNanos.values().removeIf(since -> nowNanos - since > FIRST_LOAD_NANOS);
    if (loadingSinceNanos.size() < FIRST_LOADS) {
      loadingSinceNanos.putIfAbsent(stage, nowNanos);
    }
    return loadingSinceNanos.containsKey(stage);
  }

  synchronized void renewTurn(Object stage, long nowNanos) {
    turns.computeIfPresent(stage, (_, turn) -> new Turn(turn.bytes, nowNanos));
  }

  synchronized void endTurn(Object stage) {
    loadingSinceNanos.remove(stage);
    turns.remove(stage);
  }
}
