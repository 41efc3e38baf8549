package io.tidemark.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StolenTimeTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void itGoesByTheLatestPeriodAndByNothingThatItCannotRead(@TempDir Path folder)
      throws IOException {
    Path stat = folder.resolve("stat");
    var stolen = new StolenTime(stat);
    assertThat(stolen.perRun(0)).isZero();
    Files.writeString(stat, "cpu  900 0 100 5000 7 0 0 0 0 0\ncpu0 1 2 3\n");
    assertThat(stolen.perRun(SECOND)).isZero();
    Files.writeString(stat, "cpu  1050 10 130 5300 9 0 10 150 0 0\n");
    assertThat(stolen.perRun(2 * SECOND)).isEqualTo(0.75);
    Files.writeString(stat, "cpu  many\n");
    assertThat(stolen.perRun(3 * SECOND)).isZero();
  }
}
