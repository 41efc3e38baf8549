package io.tidemark.kafka;

import io.tidemark.api.write.Epochs;
import io.tidemark.core.Failures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.jspecify.annotations.Nullable;

/**
 * One partition's leader for one epoch, and the questions that only it can answer. Each names the
 * epoch, so each fails with a retriable error once the broker knows of another. Calls block.
 *
 * @param confirmed whether all replicas that can succeed it have answered. If not it may be
 *     deposed: its records are good, but its end may be old
 */
record PartitionLeader(
    Brokers brokers, Node node, int epoch, Uuid topicId, TopicPartition id, boolean confirmed) {
  private static final int FETCH_BYTES = 64 << 10;

  /** The last version of a fetch that names its topic, as it must before Kafka 2.8. */
  private static final short FETCH_BY_NAME = 12;

  /** Itself, for a decision that a deposed leader would get wrong. */
  PartitionLeader sure() {
    if (!confirmed) {
      throw new LeaderNotAvailableException(
          "an in-sync or eligible replica of "
              + id
              + " does not answer, so its leader may be deposed");
    }
    return this;
  }

  boolean is(@Nullable Node broker) {
    return broker != null && broker.id() == node.id();
  }

  /** The first offset that Kafka has. */
  long first() {
    return offset(ListOffsetsRequest.EARLIEST_TIMESTAMP).offset();
  }

  /** The offset that the next record will get, counting open transactions. */
  long end() {
    return offset(ListOffsetsRequest.LATEST_TIMESTAMP).offset();
  }

  /** The first offset of a transaction that is still open, or else the {@link #end}. */
  long settledEnd() {
    return offset(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED).offset();
  }

  /** The first record whose timestamp is at least this; its offset is -1 if there is none. */
  ListOffsetsPartitionResponse offset(long millis) {
    return offset(millis, IsolationLevel.READ_UNCOMMITTED);
  }

  private ListOffsetsPartitionResponse offset(long millis, IsolationLevel isolation) {
    return Objects.requireNonNull(offsets(List.of(this), millis, isolation).get(id.partition()));
  }

  /** Each partition's {@link #end}, with one question to each broker. */
  static Map<Integer, Long> ends(Collection<PartitionLeader> leaders) {
    return offsets(leaders, ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED)
        .values()
        .stream()
        .collect(Collectors.toMap(each -> each.partitionIndex(), each -> each.offset()));
  }

  private static Map<Integer, ListOffsetsPartitionResponse> offsets(
      Collection<PartitionLeader> leaders, long millis, IsolationLevel isolation) {
    var answers = new ArrayList<CompletableFuture<ListOffsetsResponse>>();
    for (var led :
        leaders.stream().collect(Collectors.groupingBy(PartitionLeader::node)).values()) {
      var asked = new HashMap<TopicPartition, ListOffsetsPartition>();
      for (PartitionLeader each : led) {
        asked.put(
            each.id,
            new ListOffsetsPartition()
                .setPartitionIndex(each.id.partition())
                .setCurrentLeaderEpoch(each.epoch)
                .setTimestamp(millis));
      }
      var request =
          ListOffsetsRequest.Builder.forConsumer(true, isolation)
              .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(asked))
              .setTimeoutMs(Brokers.LIMIT_MILLIS);
      PartitionLeader any = led.getFirst();
      answers.add(any.brokers.ask(any.node, request, ListOffsetsResponse.class));
    }
    var offsets = new HashMap<Integer, ListOffsetsPartitionResponse>();
    for (var answer : answers) {
      for (var partition : Failures.join(answer).topics().getFirst().partitions()) {
        Errors.forCode(partition.errorCode()).maybeThrow();
        offsets.put(partition.partitionIndex(), partition);
      }
    }
    return offsets;
  }

  /**
   * The latest epoch in Kafka's log of those up to this one, and where it ends; -1 for both if the
   * log cannot say. Null before Kafka 2.3, which does not answer.
   */
  @Nullable EpochEndOffset endOf(int earlier) {
    var partition =
        new OffsetForLeaderPartition()
            .setPartition(id.partition())
            .setCurrentLeaderEpoch(epoch)
            .setLeaderEpoch(earlier);
    var topics = new OffsetForLeaderTopicCollection();
    topics.add(new OffsetForLeaderTopic().setTopic(id.topic()).setPartitions(List.of(partition)));
    var request = OffsetsForLeaderEpochRequest.Builder.forConsumer(topics);
    try {
      var answer = Failures.join(brokers.ask(node, request, OffsetsForLeaderEpochResponse.class));
      EpochEndOffset end = answer.data().topics().find(id.topic()).partitions().getFirst();
      Errors.forCode(end.errorCode()).maybeThrow();
      return end;
    } catch (UnsupportedVersionException e) {
      return null;
    }
  }

  /** Whether its log has this record, as far as it can say. */
  boolean has(Epochs.Point record) {
    return record.offset() <= lastOf(record.epoch());
  }

  /** The last offset of an epoch in its log: -1 if it has none, and unbounded before Kafka 2.3. */
  long lastOf(int earlier) {
    EpochEndOffset end = endOf(earlier);
    return end == null ? Long.MAX_VALUE : end.leaderEpoch() == earlier ? end.endOffset() - 1 : -1;
  }

  /** Where the epochs of its log start, ending with its own. Empty if it cannot say. */
  List<Epochs.Start> starts() {
    long first = first();
    var starts = new ArrayList<Epochs.Start>();
    EpochEndOffset later = epoch < 0 ? null : endOf(epoch);
    while (later != null && later.endOffset() >= 0) {
      int of = later.leaderEpoch();
      EpochEndOffset before = of > 0 ? endOf(of - 1) : null;
      long start = before == null ? first : Math.max(first, before.endOffset());
      if (starts.isEmpty() || start < later.endOffset()) {
        starts.addFirst(new Epochs.Start(of, start));
      }
      later = start > first ? before : null;
    }
    return starts;
  }

  /**
   * The log as it is stored from an offset on, with the markers of transactions, their aborted
   * records and a list of those. Null if a quota held the answer back.
   */
  @Nullable PartitionData fetch(long offset) {
    var from = new FetchRequest.PartitionData(topicId, offset, -1, FETCH_BYTES, Optional.of(epoch));
    short version = topicId.equals(Uuid.ZERO_UUID) ? FETCH_BY_NAME : ApiKeys.FETCH.latestVersion();
    var request =
        FetchRequest.Builder.forConsumer(version, 0, 0, Map.of(id, from))
            .isolationLevel(IsolationLevel.READ_COMMITTED);
    FetchResponse answer = Failures.join(brokers.ask(node, request, FetchResponse.class));
    answer.error().maybeThrow();
    if (answer.data().responses().isEmpty()) {
      return null;
    }
    var partition = answer.data().responses().getFirst().partitions().getFirst();
    Errors error = Errors.forCode(partition.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE || partition.highWatermark() <= offset) {
      throw new NotLeaderOrFollowerException("the leader of " + id + " lacks offset " + offset);
    }
    error.maybeThrow();
    return partition;
  }
}
