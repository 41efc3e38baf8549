package io.tidemark.kafka;

import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import tools.jackson.databind.JsonNode;

/**
 * Looks for a topic's records in the table. Their times cannot show that they are newer than it, as
 * producers set those. But a table holds nothing of records whose rows it does not have.
 *
 * @param properties the connector's, so that the records are read as it would read them
 */
public record TopicOverlap(TopicFeed feed, Properties properties) {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int KEYS_AT_ONCE = 1_000;

  /** A search reads whole snapshots, so it takes as many keys as a request can hold. */
  private static final int KEYS_A_SEARCH = 100_000;

  private static final int KEY_BYTES_A_SEARCH = 4 << 20;
  private static final Duration SEARCH_PATIENCE = Duration.ofMinutes(30);

  /** Why a table that can be served may hold some of the records that these partitions have now. */
  Optional<String> in(List<TopicPartition> partitions) {
    // Asked first, so that only an open transaction puts an end past the committed one.
    Map<Integer, Long> ends =
        PartitionLeader.ends(
            feed.topic().leadersOf(partitions).values().stream().map(Failures::join).toList());
    try (var committed = open("read_committed", partitions)) {
      committed.seekToBeginning(partitions);
      Map<TopicPartition, Long> settled = committed.endOffsets(partitions, PATIENCE);
      var unsettled = new HashMap<TopicPartition, Long>();
      settled.forEach(
          (id, from) -> unsettled.put(id, Math.max(from, ends.getOrDefault(id.partition(), from))));
      Optional<String> doubt = search(committed, settled);
      if (doubt.isPresent() || unsettled.equals(settled)) {
        return doubt;
      }
      try (var rest = open("read_uncommitted", partitions)) {
        settled.forEach(rest::seek);
        return search(rest, unsettled);
      }
    } catch (RefusedException e) {
      return Optional.of("the table could not be searched for them (" + e.getMessage() + ")");
    }
  }

  private BoundedConsumer open(String isolation, List<TopicPartition> partitions) {
    var own = new Properties();
    own.putAll(properties);
    own.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    own.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation);
    var consumer = BoundedConsumer.open(own);
    consumer.assign(partitions);
    return consumer;
  }

  private Optional<String> search(BoundedConsumer consumer, Map<TopicPartition, Long> ends) {
    var unsearched = new LinkedHashSet<ByteBuffer>();
    var credit = new Credit(0);
    long unsearchedBytes = 0;
    long leastLeft = Long.MAX_VALUE;
    long movedNanos = System.nanoTime();
    while (true) {
      long left = 0;
      for (var end : ends.entrySet()) {
        left += Math.max(0, end.getValue() - consumer.position(end.getKey(), PATIENCE));
      }
      if (left == 0) {
        return inAnyVersion(unsearched);
      } else if (left < leastLeft) {
        leastLeft = left;
        movedNanos = System.nanoTime();
      } else if (System.nanoTime() - movedNanos > PATIENCE.plus(consumer.throttle()).toNanos()) {
        throw new TimeoutException("a first start must read every partition, and one is silent");
      }
      List<byte[]> keys = keysOf(consumer.poll(POLL), credit);
      if (anyInTable(keys)) {
        return Optional.of("its records change a row of the table");
      }
      for (byte[] key : keys) {
        unsearchedBytes += unsearched.add(ByteBuffer.wrap(key)) ? key.length : 0;
        if (unsearched.size() == KEYS_A_SEARCH || unsearchedBytes >= KEY_BYTES_A_SEARCH) {
          Optional<String> doubt = inAnyVersion(unsearched);
          if (doubt.isPresent()) {
            return doubt;
          }
          unsearched.clear();
          unsearchedBytes = 0;
        }
      }
    }
  }

  /** Fails if almost none can be read, as those say nothing of what the table holds. */
  private List<byte[]> keysOf(ConsumerRecords<byte[], byte[]> poll, Credit credit) {
    var keys = new ArrayList<byte[]>();
    Usability.Exceeded first = null;
    long usable = 0;
    for (var record : poll) {
      try {
        for (Change change : feed.reader().read(record.key(), record.value()).changes()) {
          keys.add(change.key());
        }
        usable++;
      } catch (IllegalArgumentException e) {
        if (first == null) {
          var id = new TopicPartition(record.topic(), record.partition());
          first =
              new Usability.Exceeded(
                  id, record.offset(), "bad_change", String.valueOf(e.getMessage()));
        }
      }
    }
    long cost = feed.usability().cost(usable, poll.count() - usable);
    if (cost == 0) {
      credit.earn(usable);
    } else if (first != null && !credit.covers(cost)) {
      throw new Failure(first.advice());
    }
    credit.spend(cost);
    return keys;
  }

  private boolean anyInTable(List<byte[]> keys) {
    for (int from = 0; from < keys.size(); from += KEYS_AT_ONCE) {
      List<byte[]> some = keys.subList(from, Math.min(keys.size(), from + KEYS_AT_ONCE));
      if (ask(Call.post("/v1/read"), some)
          .path("rows")
          .valueStream()
          .anyMatch(row -> !row.isNull())) {
        return true;
      }
    }
    return false;
  }

  /** A rollout or a rollback can bring rows that the live table lacks. */
  private Optional<String> inAnyVersion(Set<ByteBuffer> keys) {
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    Call search =
        Call.post("/v1/versions/search").patience(SEARCH_PATIENCE).retryFor(SEARCH_PATIENCE);
    JsonNode version = ask(search, keys.stream().map(ByteBuffer::array).toList()).path("version");
    return version.isNumber()
        ? Optional.of(
            "its records change a row of version %d, which can still be served"
                .formatted(version.asLong()))
        : Optional.empty();
  }

  private JsonNode ask(Call call, List<byte[]> keys) {
    var named =
        keys.stream()
            .map(key -> Map.of("base64", Base64.getEncoder().encodeToString(key)))
            .toList();
    return Replies.tree(feed.origins().call(call.json(Json.bytes(Map.of("keys", named)))));
  }
}
