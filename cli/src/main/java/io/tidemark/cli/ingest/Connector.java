package io.tidemark.cli.ingest;

import static io.tidemark.cli.ingest.Topic.KAFKA_LIMIT;

import io.tidemark.cli.Failure;
import io.tidemark.cli.Replies;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.Courier;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer's loop. A partition is paused until the origins have said where it stands, and goes
 * back to that state whenever a write fails.
 */
final class Connector implements ConsumerRebalanceListener {
  private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration CONTACT = Duration.ofSeconds(2);

  private final Consumer<byte[], byte[]> consumer;
  private final Origins origins;
  private final Courier courier;
  private final SetAside setAside;
  private final Topic topic;
  private final boolean skipExpired;
  private final Map<TopicPartition, Partition> active = new HashMap<>();
  private final AtomicLong saved = new AtomicLong();
  private Map<TopicPartition, Long> goal = Map.of();
  private long contactNanos = System.nanoTime();
  private boolean inTrouble;
  private volatile boolean stopped;

  Connector(
      Consumer<byte[], byte[]> consumer,
      Origins origins,
      SetAside setAside,
      Topic topic,
      boolean skipExpired) {
    this.consumer = consumer;
    this.origins = origins;
    this.courier = new Courier(origins);
    this.setAside = setAside;
    this.topic = topic;
    this.skipExpired = skipExpired;
  }

  void run(boolean untilEnd) {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic.name(), KAFKA_LIMIT).stream()
            .map(info -> new TopicPartition(topic.name(), info.partition()))
            .toList();
    if (partitions.isEmpty()) {
      throw new Failure("Kafka has no topic named " + topic.name());
    }
    goal = untilEnd ? consumer.endOffsets(partitions, KAFKA_LIMIT) : Map.of();
    offsetsAtOrigins(); // A wrong address fails now, while somebody is watching.
    consumer.subscribe(List.of(topic.name()), this);
    while (!stopped) {
      try {
        if (step()) {
          return;
        }
      } catch (UnavailableException | TimeoutException e) {
        if (!inTrouble) {
          LOG.warn("Ingesting -> retrying: {}", e.getMessage());
        }
        inTrouble = true;
        forget(List.copyOf(active.keySet()));
        // Untrusted certificates fail at once, and would keep this loop spinning.
        LockSupport.parkNanos(
            ThreadLocalRandom.current().nextLong(POLL.toNanos(), 2 * POLL.toNanos()));
      } catch (OffsetOutOfRangeException e) {
        forget(e.partitions());
      }
    }
  }

  /** Returns true once the goal, if there is one, is saved. */
  private boolean step() {
    locate();
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
    topic.confirm();
    boolean contactDue = System.nanoTime() - contactNanos >= 0;
    if (contactDue) {
      // A poll is as quiet when Kafka is down as when it is idle, and only the second is life.
      consumer.endOffsets(active.keySet(), KAFKA_LIMIT);
    }
    save(records, contactDue);
    if (contactDue) {
      afterContact();
    }
    return contactDue && !goal.isEmpty() && goalIsSaved();
  }

  private void afterContact() {
    contactNanos = System.nanoTime() + CONTACT.toNanos();
    if (inTrouble && !active.isEmpty()) {
      LOG.info("Retrying -> ingesting");
      inTrouble = false;
    }
    // Only for tools that watch a group's lag. These offsets are never read back.
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    active.forEach(
        (id, partition) -> offsets.put(id, new OffsetAndMetadata(partition.offset() + 1)));
    consumer.commitAsync(offsets, (_, _) -> {});
  }

  /** Asks where the paused partitions stand, and resumes them from there. */
  private void locate() {
    Set<TopicPartition> paused = consumer.paused();
    if (paused.isEmpty()) {
      return;
    }
    Map<String, Long> offsets = offsetsAtOrigins();
    topic.confirm();
    Map<TopicPartition, Long> starts = consumer.beginningOffsets(paused, KAFKA_LIMIT);
    Map<TopicPartition, Long> ends = consumer.endOffsets(paused, KAFKA_LIMIT);
    for (TopicPartition id : paused) {
      Long offset = offsets.get(source(id));
      long start = starts.getOrDefault(id, 0L);
      var partition =
          new Partition(
              source(id), topic.id(), offset == null ? -1 : offset, courier, setAside, saved);
      if (offset != null) {
        checkRange(partition, id, start, ends.getOrDefault(id, Long.MAX_VALUE));
      }
      consumer.seek(id, Math.max(start, partition.offset() + 1));
      active.put(id, partition);
    }
    consumer.resume(paused);
    contactNanos = System.nanoTime();
  }

  private void checkRange(Partition partition, TopicPartition id, long start, long end) {
    long next = partition.offset() + 1;
    if (next > end) {
      throw new Failure(
          "%s stands at offset %d, but the partition ends before %d. Kafka has lost records that were saved. To read the topic from its start, give --source NEW-NAME"
              .formatted(source(id), partition.offset(), end));
    }
    if (next < start) {
      String loss =
          "Kafka dropped offsets %d to %d of %s before they were saved"
              .formatted(next, start - 1, id);
      if (!skipExpired) {
        throw new Failure(loss + ". To go on without them, give --skip-expired");
      }
      LOG.warn("{}: going on without them", loss);
      partition.skipThrough(start - 1);
    }
  }

  /** Saves the partitions side by side, so that the leader can commit them together. */
  private void save(ConsumerRecords<byte[], byte[]> records, boolean evenIdle) {
    var writes = new HashMap<TopicPartition, CompletableFuture<Void>>();
    active.forEach((id, partition) -> {
      long through = consumer.position(id, KAFKA_LIMIT) - 1;
      if (evenIdle || through > partition.offset()) {
        writes.put(
            id,
            CompletableFuture.runAsync(
                () -> partition.save(records.records(id), through), Thread::startVirtualThread));
      }
    });
    CompletableFuture.allOf(writes.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .join();
    writes.forEach((id, write) -> {
      Throwable failure = write.isCompletedExceptionally() ? write.exceptionNow() : null;
      if (failure instanceof RefusedException refusal && refusal.code().equals("wrong_offset")) {
        forget(List.of(id)); // A retry, or another connector, has moved the source.
      } else if (failure != null) {
        throw failure instanceof RuntimeException known ? known : new CompletionException(failure);
      }
    });
  }

  private boolean goalIsSaved() {
    Map<String, Long> offsets = offsetsAtOrigins();
    return goal.entrySet().stream()
        .allMatch(end -> offsets.getOrDefault(source(end.getKey()), -2L) >= end.getValue() - 1);
  }

  private Map<String, Long> offsetsAtOrigins() {
    var offsets = new HashMap<String, Long>();
    for (var source : Replies.tree(origins.call(Call.get("/v1/sources"))).path("sources")) {
      topic.checkSource(source.path("name").asString(), source.path("identity").asString(""));
      offsets.put(source.path("name").asString(), source.path("offset").asLong());
    }
    return offsets;
  }

  private String source(TopicPartition id) {
    return topic.source() + "-" + id.partition();
  }

  private void forget(Collection<TopicPartition> ids) {
    active.keySet().removeAll(Set.copyOf(ids));
    // Even a paused partition must have a position, or the consumer throws.
    ids.forEach(id -> consumer.seek(id, 0));
    consumer.pause(ids);
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> ids) {
    LOG.info(
        "Now reading partitions {} of {}",
        consumer.assignment().stream().map(TopicPartition::partition).sorted().toList(),
        topic.name());
    forget(ids);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> ids) {
    active.keySet().removeAll(Set.copyOf(ids));
  }

  /** Safe on any thread. */
  void stop() {
    stopped = true;
  }

  long saved() {
    return saved.get();
  }
}
