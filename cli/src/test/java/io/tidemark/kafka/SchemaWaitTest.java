package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class SchemaWaitTest {
  @Test
  void aBacklogWaitsOnceAndALaterRecordOnlyForAnotherId() {
    var nanos = new AtomicLong();
    var wait = new SchemaWait(nanos::get);
    var id = new TopicPartition("t", 0);
    assertThat(wait.isOver(id, 0, 1, () -> 10)).isFalse();
    nanos.set(SchemaWait.LIMIT.toNanos() - 1);
    assertThat(wait.isOver(id, 0, 1, () -> 20)).isFalse();
    nanos.incrementAndGet();
    assertThat(wait.isOver(id, 0, 1, () -> 20)).isTrue();
    assertThat(wait.isOver(id, 9, 2, () -> 20)).isTrue();
    assertThat(wait.isOver(id, 10, 1, () -> 20)).isTrue();
    assertThat(wait.isOver(id, 11, 3, () -> 20)).isFalse();
  }
}
