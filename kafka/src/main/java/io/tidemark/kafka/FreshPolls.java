package io.tidemark.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Gives each save the newest records. A consumer fetches ahead as a poll returns, so on a busy
 * topic the next poll gives only what had come before the last save began. A second one brings what
 * has come since, which would otherwise wait for a whole save more. See journal/pace-of-commits.md.
 */
final class FreshPolls {
  /** A larger poll is of a backlog, whose records are old anyway. */
  private static final long SMALL_BYTES = 256 << 10;

  /** A second poll may take one part in so many of the time of a save. */
  private static final int SHARE_OF_SAVE = 4;

  private static final long LONGEST_NANOS = Duration.ofMillis(20).toNanos();

  private final LongSupplier clock;
  private final Function<Duration, ConsumerRecords<byte[], byte[]>> poll;
  private final Consumer<ConsumerRecords<byte[], byte[]>> save;
  private long spareNanos;

  FreshPolls(
      LongSupplier clock,
      Function<Duration, ConsumerRecords<byte[], byte[]>> poll,
      Consumer<ConsumerRecords<byte[], byte[]>> save) {
    this.clock = clock;
    this.poll = poll;
    this.save = save;
  }

  /** Saves all that it has polled, even if the second poll throws. */
  void pollAndSave(Duration timeout) {
    long startNanos = clock.getAsLong();
    ConsumerRecords<byte[], byte[]> records = poll.apply(timeout);
    try {
      boolean wasWaiting = clock.getAsLong() - startNanos < spareNanos;
      if (wasWaiting && !records.isEmpty() && bytes(records) < SMALL_BYTES) {
        // The consumer counts in whole milliseconds, and may be at the end of one.
        records = joined(records, poll.apply(Duration.ofNanos(spareNanos).plusMillis(1)));
      }
    } finally {
      startNanos = clock.getAsLong();
      save.accept(records);
      spareNanos = Math.min(LONGEST_NANOS, (clock.getAsLong() - startNanos) / SHARE_OF_SAVE);
    }
  }

  private static long bytes(ConsumerRecords<byte[], byte[]> records) {
    long bytes = 0;
    for (var record : records) {
      bytes += Math.max(0, record.serializedKeySize()) + Math.max(0, record.serializedValueSize());
    }
    return bytes;
  }

  private static ConsumerRecords<byte[], byte[]> joined(
      ConsumerRecords<byte[], byte[]> first, ConsumerRecords<byte[], byte[]> second) {
    var records = new HashMap<TopicPartition, List<ConsumerRecord<byte[], byte[]>>>();
    var nextOffsets = new HashMap<>(first.nextOffsets());
    nextOffsets.putAll(second.nextOffsets());
    for (var each : List.of(first, second)) {
      for (TopicPartition id : each.partitions()) {
        records.computeIfAbsent(id, _ -> new ArrayList<>()).addAll(each.records(id));
      }
    }
    return new ConsumerRecords<>(records, nextOffsets);
  }
}
