package io.tidemark.net;

import static io.tidemark.net.Writeback.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WritebackTest {
  @TempDir Path dir;

  @Test
  void itTakesEveryWholeStepAndEndsThoughTheFileKeepsGrowing() throws IOException {
    Path file = Files.write(dir.resolve("chunks"), new byte[(int) (3 * STEP_BYTES + 5)]);
    assertThat(Writeback.write(file, 0, () -> 3 * STEP_BYTES + 5)).isEqualTo(3 * STEP_BYTES);

    var end = new AtomicLong();
    assertThat(Writeback.write(file, 0, () -> end.addAndGet(2 * STEP_BYTES)))
        .isBetween(3 * STEP_BYTES, 64 * STEP_BYTES);
  }

  @Test
  void aLargeFileThatWasRenamedIsSyncedAndLeavesNothingUnderItsOldName() throws IOException {
    var disk = new FileDisk(dir);
    var bytes = new byte[(int) (4 * STEP_BYTES)];
    new SplittableRandom(1).nextBytes(bytes);
    try (Disk.File file = disk.open("draft")) {
      file.write(0, bytes, 0, bytes.length);
      disk.rename("draft", "table");
      file.sync();
    }
    assertThat(disk.list()).containsExactly("table");
    assertThat(Files.readAllBytes(dir.resolve("table"))).isEqualTo(bytes);
  }
}
