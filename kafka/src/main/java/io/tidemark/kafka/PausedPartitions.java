package io.tidemark.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The partitions that stand before too many unusable records. Each is tried again now and then, as
 * usable records may follow, or a row may be mended. For the consumer's thread.
 */
final class PausedPartitions {
  private static final Logger LOG = LoggerFactory.getLogger(PausedPartitions.class);
  private static final int LONGEST_SECONDS = 60;

  private record Pause(Usability.Exceeded reason, long offset, int tries, long untilNanos) {}

  private final Map<TopicPartition, Pause> pauses = new HashMap<>();

  /** Pauses a partition whose source stands at this offset. */
  void pause(TopicPartition id, long offset, Usability.Exceeded reason) {
    Pause before = pauses.get(id);
    if (before == null) {
      LOG.warn(
          "{}: ingesting -> paused: {}. See them with --dry-run, or set them aside with --skip-unusable",
          id,
          reason.getMessage());
    }
    int tries = before == null ? 1 : before.tries + 1;
    Duration wait = Duration.ofSeconds(Math.min(tries, LONGEST_SECONDS));
    pauses.put(id, new Pause(reason, offset, tries, System.nanoTime() + wait.toNanos()));
  }

  /** A pause ends when its source moves. */
  void stands(TopicPartition id, long offset) {
    Pause pause = pauses.get(id);
    if (pause != null && pause.offset != offset) {
      LOG.info("{}: paused -> ingesting", id);
      pauses.remove(id);
    }
  }

  void drop(Set<TopicPartition> ids) {
    pauses.keySet().removeAll(ids);
  }

  boolean holds(TopicPartition id) {
    Pause pause = pauses.get(id);
    return pause != null && System.nanoTime() - pause.untilNanos < 0;
  }

  /**
   * Why the connector should exit, if it should. A one-off load tries twice, as the other
   * partitions' records may excuse these.
   */
  Optional<String> fatal(Set<TopicPartition> assigned, boolean oneOff) {
    boolean all = pauses.keySet().containsAll(assigned);
    return pauses.values().stream()
        .filter(pause -> all || (oneOff && pause.tries > 1))
        .map(pause -> pause.reason.advice())
        .findAny();
  }
}
