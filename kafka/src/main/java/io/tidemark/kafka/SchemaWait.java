package io.tidemark.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives a registry's nodes time to hear of a new schema before its records are set aside. One wait
 * serves all the records that a partition had when it began, however many ids they name. Safe on
 * any thread.
 */
public final class SchemaWait {
  static final Duration LIMIT = Duration.ofSeconds(10);
  private static final int REMEMBERED_IDS = 1000;

  private record Wait(long end, long sinceNanos) {}

  private final LongSupplier nanos;
  private final Map<TopicPartition, Wait> waits = new ConcurrentHashMap<>();

  /** A producer that keeps naming one of these must not keep its partitions behind. */
  private final Set<Integer> neverCame = ConcurrentHashMap.newKeySet();

  public SchemaWait(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /**
   * Whether the record at this offset has waited long enough for its schema.
   *
   * @param end asks where the partition ends now
   */
  boolean isOver(TopicPartition id, long offset, int schema, LongSupplier end) {
    if (neverCame.contains(schema)) {
      return true;
    }
    Wait wait = waits.get(id);
    if (wait == null || offset >= wait.end) {
      waits.put(id, new Wait(end.getAsLong(), nanos.getAsLong()));
      return false;
    }
    boolean over = nanos.getAsLong() - wait.sinceNanos >= LIMIT.toNanos();
    if (over && neverCame.size() < REMEMBERED_IDS) {
      neverCame.add(schema);
    }
    return over;
  }
}
