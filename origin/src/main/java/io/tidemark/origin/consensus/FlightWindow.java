package io.tidemark.origin.consensus;

import io.tidemark.core.io.Clock;
import io.tidemark.origin.directory.TableDefinition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Shares the links between origins among tables. An entry waits behind all that is uncommitted, so
 * that is kept to what the links carry in a little more than a round trip, and each table that has
 * entries on its way gets an equal part. A table with none never waits. For Raft's loop alone.
 */
final class FlightWindow {
  private static final long MOST_BYTES = 1536 << 10;
  private static final long LEAST_BYTES = 128 << 10;

  /** How much longer than the quickest an entry may take to commit, before the window shrinks. */
  private static final long QUEUE_NANOS = Duration.ofMillis(20).toNanos();

  /** The quickest is that of the last one or two of these, since the majority can change. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(10).toNanos();

  private record Sent(long index, long table, int bytes, long aheadBytes, long atNanos) {}

  private final Clock clock;
  private final LongSupplier distanceNanos;
  private final Deque<Sent> uncommitted = new ArrayDeque<>();
  private final Map<Long, Long> bytesByTable = new HashMap<>();
  private long bytes;
  private long windowBytes = 2 * LEAST_BYTES;
  private long quickestNanos = Long.MAX_VALUE;
  private long formerQuickestNanos = Long.MAX_VALUE;
  private long sinceNanos;

  FlightWindow(Clock clock, LongSupplier distanceNanos) {
    this.clock = clock;
    this.distanceNanos = distanceNanos;
    sinceNanos = clock.nanos();
  }

  boolean hasRoom(long table) {
    Long own = bytesByTable.get(table);
    return own == null
        || table == TableDefinition.DIRECTORY
        || bytes < windowBytes
        || own < windowBytes / bytesByTable.size();
  }

  void onAppended(long index, long table, int size) {
    bytes += size;
    bytesByTable.merge(table, (long) size, Long::sum);
    uncommitted.add(new Sent(index, table, size, bytes, clock.nanos()));
  }

  void onCommitted(long index) {
    while (!uncommitted.isEmpty() && uncommitted.element().index <= index) {
      Sent sent = uncommitted.remove();
      bytes -= sent.bytes;
      bytesByTable.merge(sent.table, (long) -sent.bytes, Long::sum);
      bytesByTable.remove(sent.table, 0L);
      learnFrom(sent);
    }
  }

  private void learnFrom(Sent sent) {
    long now = clock.nanos();
    if (now - sinceNanos > MEMORY_NANOS) {
      sinceNanos = now;
      formerQuickestNanos = quickestNanos;
      quickestNanos = Long.MAX_VALUE;
    }
    long took = now - sent.atNanos;
    quickestNanos = Math.min(quickestNanos, took);
    // Only an entry that met a full window says anything about its size.
    if (2 * sent.aheadBytes >= windowBytes) {
      boolean queued = took - Math.min(quickestNanos, formerQuickestNanos) > QUEUE_NANOS;
      windowBytes =
          Math.clamp(
              windowBytes + (queued ? -sent.bytes / 2 : sent.bytes), leastBytes(), MOST_BYTES);
    }
  }

  /**
   * A busy core or disk delays commits as a queue does, so the window may stay at its floor on free
   * links. That grows with the distance, to carry about 6 MB/s over any round trip.
   */
  private long leastBytes() {
    return Math.min(
        MOST_BYTES, LEAST_BYTES + LEAST_BYTES * distanceNanos.getAsLong() / QUEUE_NANOS);
  }

  /** This member no longer leads. */
  void clear() {
    uncommitted.clear();
    bytesByTable.clear();
    bytes = 0;
  }
}
