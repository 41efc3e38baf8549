package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UsabilityTest {
  @ParameterizedTest
  @CsvSource({"credit 50 same, true", "'', true", "credit 50 other, false"})
  void aTopicResumesWithTheCreditOfAllItsPartitions(String note, boolean excused) {
    var usability = new Usability(false, "same");
    for (int n = 0; n < 8; n++) {
      usability.resume(new TopicPartition("t", n), 50, note);
    }
    for (int n = 0; n < 8; n++) {
      assertThat(usability.spend(new TopicPartition("t", n), 12)).isEqualTo(excused);
    }
  }
}
