package io.tidemark.kafka;

import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.core.Failures;
import io.tidemark.kafka.Locator.Located;
import io.tidemark.transfer.Failure;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CloseOptions.GroupMembershipOperation;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer's loop. A partition is paused until it has been located, and goes back to that state
 * whenever its place is in doubt, as after each change of its leader. The loop never waits for one
 * partition's broker.
 */
public final class Connector implements ConsumerRebalanceListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration CONTACT = Duration.ofSeconds(2);

  /** How many fresh findings of a partition's leader the consumer may disagree with. */
  private static final int DISPUTES = 5;

  /** Why the loop has ended. */
  public enum End {
    /** It was stopped, or its goal is saved. */
    DONE,

    /**
     * The consumer is outdated, or clings to a deposed leader, which answers it as if there were no
     * news. Only a new consumer mends that.
     */
    STALE,

    /** It cannot save its partitions, and closing it hands them to other connectors. */
    CUT_OFF
  }

  private final Consumer<byte[], byte[]> consumer;
  private final Unintercepted unintercepted = new Unintercepted();
  private final TopicFeed feed;
  private final Locator locator;
  private final Isolation isolation;
  private final GroupOffsets groupOffsets;
  private final PausedPartitions pauses = new PausedPartitions();
  private final FreshPolls polls = new FreshPolls(System::nanoTime, this::poll, this::save);

  /**
   * Its partitions, by the rebalances that it was told of. Under Kafka's newer protocol the
   * consumer still lists a revoked one for a while, and another thread then takes it away.
   */
  private final Set<TopicPartition> owned = new HashSet<>();

  private final Map<TopicPartition, Partition> active = new HashMap<>();
  private final Map<TopicPartition, CompletableFuture<Located>> locating = new HashMap<>();

  /** The leaders that have answered since their partitions' last writes. */
  private final Map<TopicPartition, PartitionLeader> alive = new ConcurrentHashMap<>();

  /** How often in a row the consumer has taken another broker for a partition's leader. */
  private final Map<TopicPartition, Integer> disputes = new HashMap<>();

  /** A static member that subscribes is given what it had, however the topic has grown since. */
  private final boolean keepsAssignment;

  private final Every locateDue = new Every(Outage.RETRY);
  private final Every growthDue = new Every(Duration.ofMillis(500));
  private final Every goalDue = new Every(Outage.RETRY);
  private final Every contactDue = new Every(CONTACT);
  private List<Integer> offline = List.of();
  private GroupMembershipOperation onClose = GroupMembershipOperation.DEFAULT;
  private long backlogDueNanos = System.nanoTime();
  private int partitionsSeen;
  private boolean joined;
  private boolean inTrouble;
  private boolean continuous;

  public Connector(Properties properties, TopicFeed feed, Locator locator, Isolation isolation) {
    this.consumer = BoundedConsumer.open(unintercepted.tapped(properties));
    this.keepsAssignment =
        ClientSetup.isClassic(properties)
            && properties.containsKey(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    this.feed = feed;
    this.locator = locator;
    this.isolation = isolation;
    this.groupOffsets = new GroupOffsets(consumer, feed.usability());
  }

  /**
   * @param outdated whether a new consumer is wanted
   */
  public End run(@Nullable Goal goal, BooleanSupplier stopped, BooleanSupplier outdated) {
    continuous = goal == null;
    consumer.subscribe(List.of(feed.topic().name()), this);
    while (!stopped.getAsBoolean()) {
      if (outdated.getAsBoolean()) {
        return End.STALE;
      } else if (isolation.shouldLeave()) {
        return cutOff();
      }
      try {
        step();
        String fatal = pauses.fatal(owned, goal != null).orElse(null);
        if (fatal != null) {
          groupOffsets.finish();
          throw new Failure(fatal);
        }
        if (goal != null && goalDue.now() && isSettled() && goal.isSaved()) {
          break;
        } else if (disputes.containsValue(DISPUTES)) {
          return End.STALE;
        }
      } catch (UnavailableException | RefusedException e) {
        if (e instanceof RefusedException refusal
            && (goal != null || !Isolation.mayPass(refusal))) {
          throw e;
        }
        // The call has outlasted an election. A member that stayed would hold up every rebalance.
        LOG.warn("Retrying -> out of the group: {}", e.getMessage());
        return cutOff();
      } catch (RetriableException e) {
        retrying(e);
        forget(List.copyOf(active.keySet()));
        // A failure that comes at once would keep this loop spinning.
        LockSupport.parkNanos(Outage.RETRY.toNanos());
      }
    }
    groupOffsets.finish();
    return End.DONE;
  }

  /**
   * Unless it is told to leave, a static member keeps its partitions until its session runs out.
   */
  private End cutOff() {
    feed.tally().retries.increment();
    groupOffsets.finish();
    onClose = GroupMembershipOperation.LEAVE_GROUP;
    return End.CUT_OFF;
  }

  private void step() {
    resumeLocated();
    feed.tally().holds(owned.size(), active.size());
    locatePaused();
    if (!awaitsBacklog() && contactDue.now()) {
      contact();
    }
    if (growthDue.now()) {
      followGrowth();
      compareLeaders();
    }
    try {
      polls.pollAndSave(POLL);
    } catch (OffsetOutOfRangeException e) {
      feed.topic().confirm();
      forget(e.partitions());
    } finally {
      groupOffsets.report();
    }
  }

  private ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    return unintercepted.mend(consumer.poll(timeout));
  }

  /** Whether new partitions may be about to give records, which signs of life must not hold up. */
  private boolean awaitsBacklog() {
    return System.nanoTime() - backlogDueNanos < 0
        && (active.size() < owned.size()
            || active.values().stream().anyMatch(Partition::wasBehind));
  }

  private void locatePaused() {
    var paused = new HashSet<>(consumer.paused());
    paused.retainAll(owned);
    paused.removeAll(locating.keySet());
    paused.removeIf(pauses::holds);
    if (paused.isEmpty() || !locateDue.now()) {
      return;
    }
    Topic.Layout layout = feed.topic().confirm();
    paused.retainAll(Set.copyOf(layout.online()));
    if (!paused.isEmpty()) {
      groupOffsets.resume(paused);
      Map<String, ConnectorSourceStatus> standings = feed.standings();
      feed.topic()
          .leadersOf(paused, layout)
          .forEach((id, leader) ->
              locating.put(id, aside(() -> locator.locate(Failures.join(leader), standings))));
    }
  }

  private void resumeLocated() {
    for (var entry : Map.copyOf(locating).entrySet()) {
      TopicPartition id = entry.getKey();
      Located located = null;
      if (entry.getValue().isDone()) {
        locating.remove(id);
        located = outcome(entry.getValue());
      }
      if (located != null) {
        consumer.seek(id, located.position());
        consumer.resume(List.of(id));
        active.put(id, located.partition());
        // Its records will show that it is alive, and should not wait for an empty write.
        if (!located.partition().wasBehind()) {
          alive.put(id, located.partition().leader());
        }
        stands(id, located.partition());
      }
    }
  }

  /**
   * The consumer looks for new partitions every five minutes, and whenever it subscribes. Making it
   * look more often makes the group rebalance as often while a broker throttles it. A static member
   * asks for a rebalance once it has looked, which Kafka grants if it is the one that assigns.
   */
  private void followGrowth() {
    if (!joined) {
      return;
    }
    String topic = feed.topic().name();
    int partitions = feed.topic().confirm().all().size();
    if (partitions > partitionsSeen) {
      int known = consumer.partitionsFor(topic, CONTACT).size();
      if (known < partitions) {
        LOG.info("Partitions of {}: {} -> {}", topic, known, partitions);
        consumer.unsubscribe();
        joined = false;
        consumer.subscribe(List.of(topic), this);
      } else if (keepsAssignment && consumer.assignment().size() < known) {
        consumer.enforceRebalance("the topic may have grown");
      }
      partitionsSeen = known;
    }
  }

  /** A poll is as quiet when a broker is down as when it is idle, and only the second is life. */
  private void contact() {
    if (!feed.release5().get()) {
      feed.standings(); // The origins may have been upgraded since.
    }
    Topic.Layout layout = feed.topic().confirm();
    var online = Set.copyOf(layout.online());
    List<Integer> without =
        layout.all().stream()
            .filter(id -> !online.contains(id))
            .map(TopicPartition::partition)
            .toList();
    if (!without.equals(offline)) {
      LOG.warn("Partitions of {} with no broker: {} -> {}", feed.topic().name(), offline, without);
      offline = without;
    }
    var leaders = new HashMap<>(feed.topic().leadersOf(consumer.assignment(), layout));
    leaders.forEach((id, leader) -> {
      if (active.containsKey(id)) {
        var _ = leader.thenAccept(present -> alive.put(id, present));
      }
    });
    leaders.keySet().retainAll(online);
    isolation.contacted(leaders);
  }

  /** Either the consumer has heard of a new leader first, or it has yet to. */
  private void compareLeaders() {
    if (active.isEmpty()) {
      return;
    }
    for (PartitionInfo believed : consumer.partitionsFor(feed.topic().name(), CONTACT)) {
      var id = new TopicPartition(believed.topic(), believed.partition());
      Partition partition = active.get(id);
      if (partition != null && partition.leader().is(believed.leader())) {
        disputes.remove(id);
      } else if (partition != null) {
        disputes.merge(id, 1, Integer::sum);
        forget(List.of(id));
      }
    }
  }

  /** Saves the partitions side by side, so that the leader can commit them together. */
  private void save(ConsumerRecords<byte[], byte[]> records) {
    if (!records.nextOffsets().isEmpty()) {
      feed.topic().confirm();
      backlogDueNanos = System.nanoTime();
    } else if (awaitsBacklog()) {
      return;
    }
    var writes = new HashMap<TopicPartition, CompletableFuture<Boolean>>();
    Map.copyOf(active)
        .forEach((id, partition) -> {
          OffsetAndMetadata next = records.nextOffsets().get(id);
          PartitionLeader present = alive.remove(id);
          if (present != null && present.epoch() > partition.leader().epoch()) {
            forget(List.of(id));
          } else if (present != null || next != null) {
            writes.put(id, aside(() -> partition.save(records.records(id), next)));
          }
        });
    CompletableFuture.allOf(writes.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    writes.forEach((id, write) -> {
      Partition partition = Objects.requireNonNull(active.get(id));
      stands(id, partition);
      if (write.isCompletedExceptionally()
          && write.exceptionNow() instanceof Usability.Exceeded reason) {
        pauses.pause(id, partition.offset(), reason);
        forget(List.of(id));
        return;
      }
      Boolean goesOn = outcome(write);
      if (goesOn == null || !goesOn) {
        forget(List.of(id));
      } else if (inTrouble) {
        LOG.info("Retrying -> ingesting");
        inTrouble = false;
      }
    });
  }

  private void stands(TopicPartition id, Partition partition) {
    groupOffsets.note(id, partition.offset());
    pauses.stands(id, partition.offset());
    if (partition.offset() >= 0) {
      locator.fed(id);
    }
  }

  /** Whether Kafka has accepted the position of every partition that this connector reads. */
  private boolean isSettled() {
    try {
      active.keySet().forEach(id -> consumer.position(id, Duration.ZERO));
      return joined && consumer.paused().isEmpty();
    } catch (TimeoutException e) {
      return false;
    } catch (OffsetOutOfRangeException e) {
      forget(e.partitions().stream().filter(active::containsKey).toList());
      return false;
    }
  }

  private static <T> CompletableFuture<T> aside(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  /** Null after a failure that locating the partition again will mend. */
  private <T> @Nullable T outcome(CompletableFuture<T> work) {
    try {
      return Failures.join(work);
    } catch (UnavailableException | RetriableException e) {
      retrying(e);
    } catch (RefusedException e) {
      // A retry or another connector has moved the source, or these are other origins.
      if (e.code().equals("resent_late") && continuous) {
        retrying(e); // Its feed is yet to be declared.
      } else if (!e.code().equals("wrong_offset")) {
        throw e;
      }
    }
    return null;
  }

  private void retrying(RuntimeException problem) {
    feed.tally().retries.increment();
    if (!inTrouble) {
      LOG.warn("Ingesting -> retrying: {}", problem.getMessage());
    }
    inTrouble = true;
  }

  private void forget(Collection<TopicPartition> ids) {
    List<TopicPartition> own = ids.stream().filter(owned::contains).toList();
    own.forEach(active::remove);
    // Even a paused partition must have a position, or the consumer throws.
    own.forEach(id -> consumer.seek(id, 0));
    consumer.pause(own);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> ids) {
    LOG.info(
        "Now reading partitions {} of {}",
        consumer.assignment().stream().map(TopicPartition::partition).sorted().toList(),
        feed.topic().name());
    joined = true;
    if (active.isEmpty()) {
      backlogDueNanos = System.nanoTime() + CONTACT.toNanos();
    }
    owned.addAll(ids);
    forget(ids);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> ids) {
    var gone = Set.copyOf(ids);
    joined = false;
    owned.removeAll(gone);
    active.keySet().removeAll(gone);
    locating.keySet().removeAll(gone);
    groupOffsets.drop(gone);
    pauses.drop(gone);
  }

  @Override
  public void close() {
    feed.tally().holds(0, 0);
    consumer.close(CloseOptions.timeout(CONTACT).withGroupMembershipOperation(onClose));
  }
}
