package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectorProgressTest {
  @Test
  void aRecordThatIsReadAgainIsWrittenOnceUnlessAnotherHasItsOffset(@TempDir Path dir)
      throws IOException {
    Path file = dir.resolve("aside.jsonl");
    try (var progress = new ConnectorProgress(file)) {
      for (byte value : List.of((byte) 'a', (byte) 'a', (byte) 'b')) {
        progress.note(
            new TopicPartition("tags", 0),
            new UnusableRecord(7, 7, "malformed", "no JSON", null, new byte[] {value}));
      }
    }
    assertThat(Files.readAllLines(file)).hasSize(2).doesNotHaveDuplicates();
  }
}
