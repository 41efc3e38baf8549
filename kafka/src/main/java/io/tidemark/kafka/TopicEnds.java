package io.tidemark.kafka;

import io.tidemark.client.feed.Prover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Reads where a topic's partitions end, for its feed's proofs. A new leader may reuse offsets, so
 * its end counts only while the source agrees with its log. For one thread.
 */
public final class TopicEnds implements Prover.Ends {
  /** Under this leader, the ends up to this one need no further check. */
  private record Checked(int epoch, long last) {}

  private final TopicFeed feed;
  private final Map<String, Checked> checked = new HashMap<>();
  private boolean provisional;

  public TopicEnds(TopicFeed feed) {
    this.feed = feed;
  }

  @Override
  public Map<String, Long> read() {
    List<PartitionLeader> leaders = feed.topic().allLeaders();
    Map<Integer, Long> ends = PartitionLeader.ends(leaders);
    Map<String, ConnectorSourceStatus> standings = null;
    var lasts = new HashMap<String, Long>();
    provisional = false;
    for (PartitionLeader leader : leaders) {
      String source = feed.source(leader.id());
      long last = Objects.requireNonNull(ends.get(leader.id().partition())) - 1;
      feed.topic().leaders().watch(leader.id().partition()).reached(leader.epoch(), last + 1);
      Checked known = checked.get(source);
      if (known == null || known.epoch != leader.epoch() || known.last < last) {
        standings = standings == null ? feed.standings() : standings;
        var partition = new Partition(feed, leader, standings.get(source));
        if (!partition.isInKafka()) {
          throw new IllegalStateException("Kafka has lost records that %s saved".formatted(source));
        }
        long through = partition.isInLeadersEpoch() ? Long.MAX_VALUE : partition.offset();
        checked.put(source, new Checked(leader.epoch(), through));
        provisional |= through < last; // A deposed leader may yet fill that gap.
      }
      lasts.put(source, last);
    }
    return lasts;
  }

  @Override
  public boolean isProvisional() {
    return provisional;
  }
}
