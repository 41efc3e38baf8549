package io.tidemark.kafka;

import io.tidemark.core.Failures;
import io.tidemark.formats.JsonStreams;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads and encodes one poll of a backlog, and saves none of it. A new JVM spends several times as
 * long on its first records as on later ones, and once it has joined the group, its partitions wait
 * for that.
 */
public final class PollWarmUp {
  private static final Duration LIMIT = Duration.ofSeconds(3);
  private static final int LEAST_RECORDS = 1_000;

  private PollWarmUp() {}

  /** Never fails: whatever is wrong, the connector will meet it too, and say so. */
  public static void run(TopicFeed feed, Properties properties) {
    var own = new Properties();
    own.putAll(properties);
    own.remove(ConsumerConfig.GROUP_ID_CONFIG);
    own.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    // A user's interceptor would count these records twice.
    own.remove(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG);
    CompletableFuture.runAsync(() -> read(feed, own), Thread::startVirtualThread)
        .handle((_, _) -> true)
        .completeOnTimeout(false, LIMIT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private static void read(TopicFeed feed, Properties properties) {
    Map<TopicPartition, Long> starts = backlog(feed);
    if (starts.isEmpty()) {
      return;
    }
    try (var consumer = BoundedConsumer.open(properties);
        var out = JsonStreams.generator(OutputStream.nullOutputStream())) {
      consumer.assign(starts.keySet());
      starts.forEach(consumer::seek);
      var advance = new Advance();
      for (var record : consumer.poll(LIMIT)) {
        if (!advance.isTooLarge()) {
          advance.add(record, feed.reader().read(record.key(), record.value()));
        }
      }
      advance.writeFields(out.writeStartObject(), /* release5= */ true);
      out.writeEndObject();
    }
  }

  /** Where each partition's unsaved records start. Empty if they are few in all. */
  private static Map<TopicPartition, Long> backlog(TopicFeed feed) {
    Map<String, ConnectorSourceStatus> standings = feed.standings();
    var leaders = feed.topic().leadersOf(feed.topic().confirm().online()).values();
    var starts = new HashMap<TopicPartition, Long>();
    long records = 0;
    for (var end : PartitionLeader.ends(leaders.stream().map(Failures::join).toList()).entrySet()) {
      var id = new TopicPartition(feed.topic().name(), end.getKey());
      ConnectorSourceStatus standing = standings.get(feed.source(id));
      long next = standing == null ? 0 : standing.offset() + 1;
      if (next < end.getValue()) {
        starts.put(id, next);
        records += end.getValue() - next;
      }
    }
    return records < LEAST_RECORDS ? Map.of() : starts;
  }
}
