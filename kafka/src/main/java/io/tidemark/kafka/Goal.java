package io.tidemark.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a one-off load stops: at each partition's end when it was first heard from. Records behind
 * an open transaction count, so the load waits for that to end.
 */
public final class Goal {
  private static final Logger LOG = LoggerFactory.getLogger(Goal.class);

  private final TopicFeed feed;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, CompletableFuture<Long>> ends = new HashMap<>();
  private boolean told;

  public Goal(TopicFeed feed) {
    this.feed = feed;
    Topic.Layout layout = feed.topic().confirm();
    partitions = layout.all();
    ask(layout.online());
  }

  private void ask(List<TopicPartition> ids) {
    feed.topic()
        .leadersOf(ids)
        .forEach((id, leader) ->
            ends.put(
                id,
                leader.thenApplyAsync(found -> found.sure().end(), Thread::startVirtualThread)));
  }

  public boolean isSaved() {
    for (var end : ends.values()) {
      if (end.state() == CompletableFuture.State.FAILED && !told) {
        LOG.warn("Waiting for the topic's end: {}", end.exceptionNow().getMessage());
        told = true;
      }
    }
    ends.values().removeIf(CompletableFuture::isCompletedExceptionally);
    if (ends.size() < partitions.size()) {
      ask(
          feed.topic().confirm().online().stream()
              .filter(id -> partitions.contains(id) && !ends.containsKey(id))
              .toList());
      return false;
    }
    Map<String, ConnectorSourceStatus> standings = feed.standings();
    // Whoever holds a partition may not yet know that Kafka has reused its source's offsets.
    return reachesEnds(standings)
        && feed.topic().allLeaders().stream()
            .allMatch(leader ->
                new Partition(feed, leader, standings.get(feed.source(leader.id()))).isInKafka());
  }

  private boolean reachesEnds(Map<String, ConnectorSourceStatus> standings) {
    return ends.entrySet().stream()
        .allMatch(end -> {
          ConnectorSourceStatus standing = standings.get(feed.source(end.getKey()));
          return standing != null
              && end.getValue().state() == CompletableFuture.State.SUCCESS
              && standing.offset() >= end.getValue().resultNow() - 1;
        });
  }
}
