package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A container with little memory still sees all the cores of its machine. */
class PublishHeapTest extends TableStory {
  /** They would fill a block for each of a dozen reading threads. */
  private static final int ROWS = 12_000;

  private static final int VALUE_BYTES = 8_000;

  @Test
  void aSmallHeapOnManyCoresPublishesATableLargerThanItself() throws Exception {
    Path table = dir.resolve("table.jsonl");
    try (var out = Files.newBufferedWriter(table)) {
      var random = new SplittableRandom(1);
      var value = new byte[VALUE_BYTES / 2];
      for (int key = 0; key < ROWS; key++) {
        random.nextBytes(value);
        String tag = HexFormat.of().formatHex(value);
        out.write("{\"key\":\"u%d\",\"tags\":{\"v\":\"%s\"}}\n".formatted(key, tag));
      }
    }
    Path log = dir.resolve("publish.log");

    Process publish =
        Launcher.launch(
            List.of("publish", table.toString(), "--at=0", "--origin=" + origin.url()),
            log,
            "-XX:ActiveProcessorCount=32",
            "-Xmx80m",
            "-XX:+ExitOnOutOfMemoryError");
    try {
      assertThat(publish.waitFor(LIMIT)).isTrue();
    } finally {
      publish.destroyForcibly().waitFor();
    }

    assertThat(log).content().contains("Published version 1: 12,000 rows");
    assertThat(publish.exitValue()).isZero();
  }
}
