package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FreshPollsTest {
  private static final Duration TIMEOUT = Duration.ofMillis(50);
  private static final TopicPartition ID = new TopicPartition("t", 0);

  private final Queue<Long> offsets = new ArrayDeque<>();
  private final List<String> saves = new ArrayList<>();
  private final FreshPolls polls = new FreshPolls(() -> this.nanos, this::poll, this::save);
  private long nanos;
  private long pollNanos;

  private ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
    nanos += pollNanos;
    long offset = offsets.remove();
    var record = new ConsumerRecord<>("t", 0, offset, new byte[1], new byte[1]);
    return new ConsumerRecords<>(
        Map.of(ID, List.of(record)), Map.of(ID, new OffsetAndMetadata(offset + 1)));
  }

  private void save(ConsumerRecords<byte[], byte[]> records) {
    nanos += Duration.ofMillis(8).toNanos();
    saves.add(
        records.records(ID).stream().map(ConsumerRecord::offset).toList()
            + " next "
            + records.nextOffsets().values().iterator().next().offset());
  }

  @BeforeEach
  void saveOnce() {
    offsets.add(0L);
    polls.pollAndSave(TIMEOUT);
    saves.clear();
  }

  @Test
  void whatCameDuringTheLastSaveJoinsWhatWasFetchedAhead() {
    offsets.addAll(List.of(1L, 2L, 3L));
    polls.pollAndSave(TIMEOUT);
    assertThat(saves).containsExactly("[1, 2] next 3");
  }

  @Test
  void aRecordThatWasAwaitedWaitsForNoOther() {
    pollNanos = Duration.ofMillis(30).toNanos();
    offsets.addAll(List.of(1L, 2L));
    polls.pollAndSave(TIMEOUT);
    assertThat(saves).containsExactly("[1] next 2");
  }

  @Test
  void theFirstPollIsSavedThoughTheSecondThrows() {
    offsets.add(1L);
    assertThatThrownBy(() -> polls.pollAndSave(TIMEOUT)).isInstanceOf(NoSuchElementException.class);
    assertThat(saves).containsExactly("[1] next 2");
  }
}
