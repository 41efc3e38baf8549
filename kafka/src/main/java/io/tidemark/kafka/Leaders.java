package io.tidemark.kafka;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds each partition's present leader. A broker that is cut off from Kafka's controller goes on
 * answering as the leader after another has taken over. But its successor is one of its in-sync
 * replicas, and knows that before it takes a record. So a leader is sure only once all of those
 * have answered, and no broker has ever named a later epoch. Safe on any thread.
 */
final class Leaders {
  private final Brokers brokers;
  private final String topic;
  private final Uuid topicId;
  private final Map<Integer, Node> addresses = new HashMap<>();

  /** For each partition, an answer with the latest epoch that any broker has named. */
  private final Map<Integer, MetadataResponsePartition> newest = new HashMap<>();

  Leaders(Brokers brokers, String topic, Uuid topicId) {
    this.brokers = brokers;
    this.topic = topic;
    this.topicId = topicId;
  }

  /** The most partitions that a broker has named. */
  synchronized int partitions() {
    return newest.size();
  }

  /** Where the brokers listen that were last named as leaders, as a client's bootstrap servers. */
  synchronized Set<String> addresses() {
    return newest.values().stream()
        .map(MetadataResponsePartition::leaderId)
        .distinct()
        .filter(addresses::containsKey)
        .map(addresses::get)
        .map(broker -> "[%s]:%s".formatted(broker.host(), broker.port()))
        .collect(Collectors.toSet());
  }

  /**
   * Each partition's leader at some moment of this call or after it. One whose brokers are silent
   * holds up no other. What depends on the futures must not block.
   *
   * @param replicas the brokers that are believed to hold the topic
   */
  synchronized Map<TopicPartition, CompletableFuture<Leader>> find(
      Collection<TopicPartition> ids, Collection<Node> replicas) {
    var round = new Round();
    ids.forEach(id -> round.found.put(id, new CompletableFuture<>()));
    replicas.forEach(broker -> addresses.put(broker.id(), broker));
    round.ask(replicas.stream().map(Node::id).toList());
    return round.found;
  }

  /** One question to every broker of the topic. Guarded by the enclosing object. */
  private final class Round {
    final Map<TopicPartition, CompletableFuture<Leader>> found = new HashMap<>();

    /** By broker, then by partition; empty until the broker answers. */
    final Map<Integer, Map<Integer, MetadataResponsePartition>> views = new HashMap<>();

    int open;

    void ask(Collection<Integer> ids) {
      open++;
      for (int id : ids) {
        Node broker = addresses.get(id);
        if (broker != null && views.putIfAbsent(id, Map.of()) == null) {
          open++;
          brokers
              .ask(
                  broker,
                  new MetadataRequest.Builder(List.of(topic), false),
                  MetadataResponse.class)
              .whenComplete((answer, _) -> heard(id, answer));
        }
      }
      if (--open == 0) {
        giveUp();
      }
    }

    private void heard(int broker, @Nullable MetadataResponse answer) {
      synchronized (Leaders.this) {
        var described = answer == null ? null : answer.data().topics().find(topic);
        if (answer != null && described != null && described.topicId().equals(topicId)) {
          answer.brokersById().forEach(addresses::putIfAbsent);
          var view = new HashMap<Integer, MetadataResponsePartition>();
          for (var partition : described.partitions()) {
            view.put(partition.partitionIndex(), partition);
            newest.merge(
                partition.partitionIndex(),
                partition,
                (old, heard) -> heard.leaderEpoch() >= old.leaderEpoch() ? heard : old);
          }
          views.put(broker, view);
          found.forEach(this::judge);
        }
        open--;
        ask(newest.values().stream().flatMap(each -> each.replicaNodes().stream()).toList());
      }
    }

    private void judge(TopicPartition id, CompletableFuture<Leader> leader) {
      Leader claimant = leader.isDone() ? null : claimant(id);
      if (claimant != null && claimant.confirmed()) {
        leader.complete(claimant);
      }
    }

    /** The broker that has answered as the leader in the latest epoch. */
    private @Nullable Leader claimant(TopicPartition id) {
      MetadataResponsePartition latest = newest.get(id.partition());
      if (latest == null) {
        return null;
      }
      MetadataResponsePartition own = viewOf(latest.leaderId(), id);
      Node node = addresses.get(latest.leaderId());
      if (own == null
          || node == null
          || own.leaderId() != latest.leaderId()
          || own.leaderEpoch() != latest.leaderEpoch()) {
        return null;
      }
      boolean confirmed = own.isrNodes().stream().allMatch(replica -> viewOf(replica, id) != null);
      return new Leader(brokers, node, own.leaderEpoch(), topicId, id, confirmed);
    }

    private @Nullable MetadataResponsePartition viewOf(int broker, TopicPartition id) {
      return views.getOrDefault(broker, Map.of()).get(id.partition());
    }

    private void giveUp() {
      found.forEach((id, leader) -> {
        Leader claimant = claimant(id);
        if (claimant != null) {
          leader.complete(claimant);
        } else {
          leader.completeExceptionally(new LeaderNotAvailableException(id + " has no leader"));
        }
      });
    }
  }
}
