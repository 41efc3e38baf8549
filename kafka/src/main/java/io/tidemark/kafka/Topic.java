package io.tidemark.kafka;

import io.tidemark.core.Failures;
import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.DescribeConsumerGroupsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * One life of a topic, and the questions that Kafka answers about it. A topic that is deleted and
 * created anew keeps its name and counts offsets from 0 again, so only its id says whether a saved
 * offset still means anything. Each partition is answered by itself, so that one with no broker
 * holds up no other. Safe on any thread.
 */
public final class Topic {
  /** What every topic has before Kafka 2.8. */
  static final String NO_ID = Uuid.ZERO_UUID.toString();

  private static final Duration HEDGE = Duration.ofMillis(200);

  /**
   * The partitions at one moment.
   *
   * @param online those that have a leader, in one broker's view
   * @param replicas the brokers that hold any of them
   */
  record Layout(List<TopicPartition> all, List<TopicPartition> online, Set<Node> replicas) {}

  private final Admin admin;
  private final String name;
  private final String id;
  private final Leaders leaders;
  private final SharedQuestion<Layout> layout = new SharedQuestion<>(this::readLayout);
  private final Map<String, SharedQuestion<Map<TopicPartition, OffsetAndMetadata>>> groups =
      new ConcurrentHashMap<>();

  private Topic(Admin admin, String name, String id, Leaders leaders) {
    this.admin = admin;
    this.name = name;
    this.id = id;
    this.leaders = leaders;
  }

  public static Topic find(Admin admin, Brokers brokers, String name) {
    try {
      Uuid id = describe(admin, name).topicId();
      return new Topic(admin, name, id.toString(), new Leaders(brokers, name, id));
    } catch (UnknownTopicOrPartitionException e) {
      throw new Failure("Kafka has no topic named " + name, e);
    }
  }

  String name() {
    return name;
  }

  String id() {
    return id;
  }

  public Leaders leaders() {
    return leaders;
  }

  boolean hasId() {
    return !id.equals(NO_ID);
  }

  /** Once this returns, whatever was read before the call came from this life of the topic. */
  Layout confirm() {
    return layout.ask();
  }

  private Layout readLayout() {
    TopicDescription topic = describe(admin, name);
    if (!topic.topicId().toString().equals(id)) {
      throw hasId()
          ? replaced(name, id, topic.topicId().toString())
          : new Failure(
              "the topic %s has got its first id. Run the connector again, and it says how to go on"
                  .formatted(name));
    }
    List<TopicPartitionInfo> described = topic.partitions();
    List<TopicPartition> all =
        IntStream.range(0, Math.max(described.size(), leaders.partitions()))
            .mapToObj(number -> new TopicPartition(name, number))
            .toList();
    Set<Integer> offline =
        described.stream()
            .filter(each -> each.leader() == null || each.leader().isEmpty())
            .map(TopicPartitionInfo::partition)
            .collect(Collectors.toSet());
    return new Layout(
        all,
        all.stream().filter(each -> !offline.contains(each.partition())).toList(),
        described.stream()
            .flatMap(each -> each.replicas().stream())
            .filter(broker -> !broker.isEmpty())
            .collect(Collectors.toSet()));
  }

  /** Asks afresh who leads each partition; see {@link Leaders#find}. */
  Map<TopicPartition, CompletableFuture<PartitionLeader>> leadersOf(
      Collection<TopicPartition> ids) {
    return leadersOf(ids, confirm());
  }

  /** The same, for a caller that has just confirmed the layout. */
  Map<TopicPartition, CompletableFuture<PartitionLeader>> leadersOf(
      Collection<TopicPartition> ids, Layout confirmed) {
    return leaders.find(ids, confirmed.replicas());
  }

  /** Every partition's leader, asked afresh. Throws unless all are known. */
  List<PartitionLeader> allLeaders() {
    Layout now = confirm();
    var found = leaders.find(now.all(), now.replicas());
    List<PartitionLeader> all =
        now.all().stream().map(found::get).map(Failures::join).map(PartitionLeader::sure).toList();
    if (leaders.partitions() > all.size()) {
      throw new LeaderNotAvailableException("the topic has just grown");
    }
    return all;
  }

  static Failure replaced(String name, String old, String present) {
    return new Failure(
        "the topic %s was created anew, or is another one: its id is %s, but its sources' offsets count in %s. To read it from its start, give --source NEW-NAME; then `tidemark sources retire` the old ones"
            .formatted(name, present, old));
  }

  private static TopicDescription describe(Admin admin, String name) {
    var options = new DescribeTopicsOptions().timeoutMs(Brokers.LIMIT_MILLIS);
    return hedged(() ->
        admin.describeTopics(List.of(name), options).topicNameValues().values().iterator().next());
  }

  /** The broker that is asked may be frozen, and the client gives a second question to another. */
  private static <T> T hedged(Supplier<KafkaFuture<T>> question) {
    var answer = new CompletableFuture<T>();
    for (long waitMillis = HEDGE.toMillis(); !answer.isDone(); waitMillis *= 2) {
      question
          .get()
          .whenComplete((value, failure) -> {
            if (failure == null) {
              answer.complete(value);
            } else {
              answer.completeExceptionally(failure);
            }
          });
      answer
          .handle((_, _) -> true)
          .completeOnTimeout(false, waitMillis, TimeUnit.MILLISECONDS)
          .join();
    }
    return Failures.join(answer);
  }

  /** The last offset that a group's connectors have reported as saved. */
  OptionalLong savedBy(String group, TopicPartition partition) {
    OffsetAndMetadata next =
        groups
            .computeIfAbsent(group, _ -> new SharedQuestion<>(() -> offsetsOf(group)))
            .ask()
            .get(partition);
    return next == null ? OptionalLong.empty() : OptionalLong.of(next.offset() - 1);
  }

  private Map<TopicPartition, OffsetAndMetadata> offsetsOf(String group) {
    var options = new ListConsumerGroupOffsetsOptions().timeoutMs(Brokers.LIMIT_MILLIS);
    return Failures.join(
        future(admin.listConsumerGroupOffsets(group, options).partitionsToOffsetAndMetadata()));
  }

  CompletableFuture<ConsumerGroupDescription> describeGroup(String group) {
    var options = new DescribeConsumerGroupsOptions().timeoutMs(Brokers.LIMIT_MILLIS);
    return future(
        admin
            .describeConsumerGroups(List.of(group), options)
            .all()
            .thenApply(all -> all.get(group)));
  }

  private static <T> CompletableFuture<T> future(KafkaFuture<T> answer) {
    return answer.toCompletionStage().toCompletableFuture();
  }
}
