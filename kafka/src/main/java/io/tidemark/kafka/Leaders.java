package io.tidemark.kafka;

import io.tidemark.core.Failures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds each partition's present leader. A broker that is cut off from Kafka's controller goes on
 * answering as the leader after another has taken over. But its successor is one of its in-sync or
 * eligible replicas, and knows that before it takes a record. So a leader is sure only once all of
 * those have answered, and no broker has ever named a later epoch. Safe on any thread.
 */
final class Leaders {
  private final Brokers brokers;
  private final String topic;
  private final Uuid topicId;
  private final Map<Integer, Node> addresses = new HashMap<>();

  /** For each partition, an answer with the latest epoch that any broker has named. */
  private final Map<Integer, MetadataResponsePartition> newest = new HashMap<>();

  private final Map<Integer, ElectionWatch> watches = new ConcurrentHashMap<>();

  Leaders(Brokers brokers, String topic, Uuid topicId) {
    this.brokers = brokers;
    this.topic = topic;
    this.topicId = topicId;
  }

  /** What all rounds have shown of a partition's elections. */
  ElectionWatch watch(int partition) {
    return watches.computeIfAbsent(partition, _ -> new ElectionWatch());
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
  synchronized Map<TopicPartition, CompletableFuture<PartitionLeader>> find(
      Collection<TopicPartition> ids, Collection<Node> replicas) {
    var round = new Round();
    ids.forEach(id -> round.found.put(id, new CompletableFuture<>()));
    replicas.forEach(broker -> addresses.put(broker.id(), broker));
    round.ask(replicas.stream().map(Node::id).toList());
    return round.found;
  }

  /** The brokers that were last named as replicas. */
  synchronized List<Node> replicas() {
    return newest.values().stream()
        .flatMap(each -> each.replicaNodes().stream())
        .distinct()
        .filter(addresses::containsKey)
        .map(addresses::get)
        .toList();
  }

  /** Shows the watches one broker's view, and the ends of the partitions that it leads. Blocks. */
  void lookAt(Node broker) {
    try {
      var view = note(broker.id(), Failures.join(metadataOf(broker)));
      var led = new ArrayList<PartitionLeader>();
      for (var each : view == null ? List.<MetadataResponsePartition>of() : view.values()) {
        if (each.leaderId() == broker.id()) {
          var id = new TopicPartition(topic, each.partitionIndex());
          led.add(new PartitionLeader(brokers, broker, each.leaderEpoch(), topicId, id, false));
        }
      }
      Map<Integer, Long> ends = PartitionLeader.ends(led);
      for (PartitionLeader leader : led) {
        int partition = leader.id().partition();
        watch(partition).reached(leader.epoch(), Objects.requireNonNull(ends.get(partition)));
      }
    } catch (DisconnectException e) {
      noteDown(broker.id());
    }
  }

  private synchronized void noteDown(int broker) {
    newest.forEach((partition, latest) -> {
      if (latest.replicaNodes().equals(List.of(broker))) {
        watch(partition).onlyReplicaIsDown(broker, System.nanoTime());
      }
    });
  }

  private CompletableFuture<MetadataResponse> metadataOf(Node broker) {
    return brokers.ask(
        broker, new MetadataRequest.Builder(List.of(topic), false), MetadataResponse.class);
  }

  /** Takes in a broker's answer. Returns it by partition, or null if it lacks this topic. */
  private synchronized @Nullable Map<Integer, MetadataResponsePartition> note(
      int broker, MetadataResponse answer) {
    var described = answer.data().topics().find(topic);
    if (described == null || !described.topicId().equals(topicId)) {
      return null;
    }
    answer.brokersById().forEach(addresses::putIfAbsent);
    var view = new HashMap<Integer, MetadataResponsePartition>();
    for (var partition : described.partitions()) {
      view.put(partition.partitionIndex(), partition);
      watch(partition.partitionIndex())
          .heard(
              broker,
              partition.leaderEpoch(),
              partition.leaderId(),
              partition.isrNodes(),
              System.nanoTime());
      newest.merge(
          partition.partitionIndex(),
          partition,
          (old, heard) -> heard.leaderEpoch() >= old.leaderEpoch() ? heard : old);
    }
    return view;
  }

  /** One question to every broker of the topic. Guarded by the enclosing object. */
  private final class Round {
    final Map<TopicPartition, CompletableFuture<PartitionLeader>> found = new HashMap<>();

    /** By broker, then by partition; empty until the broker answers. */
    final Map<Integer, Map<Integer, MetadataResponsePartition>> views = new HashMap<>();

    /**
     * By leader, then by partition. Only a partition with a replica out of sync can have eligible
     * ones, and metadata lacks them, so just the leaders of such are asked.
     */
    final Map<Integer, Map<Integer, DescribeTopicPartitionsResponsePartition>> details =
        new HashMap<>();

    /** The leaders whose Kafka is too old to have eligible replicas. */
    final Set<Integer> plain = new HashSet<>();

    int open;

    void ask(Collection<Integer> ids) {
      open++;
      for (int id : ids) {
        Node broker = addresses.get(id);
        if (broker != null && views.putIfAbsent(id, Map.of()) == null) {
          open++;
          metadataOf(broker).whenComplete((answer, _) -> heard(id, answer));
        }
      }
      if (--open == 0) {
        giveUp();
      }
    }

    private void heard(int broker, @Nullable MetadataResponse answer) {
      synchronized (Leaders.this) {
        var view = answer == null ? null : note(broker, answer);
        if (view != null) {
          views.put(broker, view);
          if (view.values().stream()
              .anyMatch(each -> each.leaderId() == broker && !isWhole(each))) {
            details.put(broker, new HashMap<>());
            describe(broker, null);
          }
          found.forEach(this::judge);
        }
        open--;
        ask(newest.values().stream().flatMap(each -> each.replicaNodes().stream()).toList());
      }
    }

    private static boolean isWhole(MetadataResponsePartition partition) {
      return partition.isrNodes().containsAll(partition.replicaNodes());
    }

    private void describe(int leader, @Nullable Cursor from) {
      var request = new DescribeTopicPartitionsRequestData().setCursor(from);
      request.topics().add(new TopicRequest().setName(topic));
      open++;
      brokers
          .ask(
              Objects.requireNonNull(addresses.get(leader)),
              new DescribeTopicPartitionsRequest.Builder(request),
              DescribeTopicPartitionsResponse.class)
          .whenComplete((answer, failure) -> described(leader, answer, failure));
    }

    private void described(
        int leader, @Nullable DescribeTopicPartitionsResponse answer, @Nullable Throwable failure) {
      synchronized (Leaders.this) {
        var described = answer == null ? null : answer.data().topics().find(topic);
        if ((failure != null && failure.getCause() instanceof UnsupportedVersionException)
            || (described != null && described.errorCode() == Errors.UNSUPPORTED_VERSION.code())) {
          plain.add(leader);
        } else if (answer != null && described != null && described.topicId().equals(topicId)) {
          var own = Objects.requireNonNull(details.get(leader));
          described.partitions().forEach(each -> own.put(each.partitionIndex(), each));
          var next = answer.data().nextCursor();
          if (next != null) {
            describe(
                leader, new Cursor().setTopicName(topic).setPartitionIndex(next.partitionIndex()));
          }
        }
        found.forEach(this::judge);
        if (--open == 0) {
          giveUp();
        }
      }
    }

    private void judge(TopicPartition id, CompletableFuture<PartitionLeader> leader) {
      PartitionLeader claimant = leader.isDone() ? null : claimant(id);
      if (claimant != null && claimant.confirmed()) {
        leader.complete(claimant);
      }
    }

    /** The broker that has answered as the leader in the latest epoch. */
    private @Nullable PartitionLeader claimant(TopicPartition id) {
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
      boolean confirmed = successors(own).stream().allMatch(replica -> viewOf(replica, id) != null);
      return new PartitionLeader(brokers, node, own.leaderEpoch(), topicId, id, confirmed);
    }

    /** Who can take over in a clean election. Until the leader has said, any replica can. */
    private List<Integer> successors(MetadataResponsePartition own) {
      var detail = details.getOrDefault(own.leaderId(), Map.of()).get(own.partitionIndex());
      if (plain.contains(own.leaderId())) {
        return own.isrNodes();
      } else if (detail == null || detail.leaderEpoch() != own.leaderEpoch()) {
        return own.replicaNodes();
      }
      return Stream.of(own.isrNodes(), detail.isrNodes(), detail.eligibleLeaderReplicas())
          .filter(Objects::nonNull)
          .flatMap(List::stream)
          .toList();
    }

    private @Nullable MetadataResponsePartition viewOf(int broker, TopicPartition id) {
      return views.getOrDefault(broker, Map.of()).get(id.partition());
    }

    private void giveUp() {
      found.forEach((id, leader) -> {
        PartitionLeader claimant = claimant(id);
        if (claimant != null) {
          leader.complete(claimant);
        } else {
          leader.completeExceptionally(new LeaderNotAvailableException(id + " has no leader"));
        }
      });
    }
  }
}
