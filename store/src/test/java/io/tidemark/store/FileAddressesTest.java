package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Shards;
import io.tidemark.store.memory.Space;
import io.tidemark.store.memory.Tmpfs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files of an agent's tables fit a process's addresses, however its list changes. */
class FileAddressesTest {
  /** So many that each has 64 MiB of addresses, which is less than any disk has room. */
  private static final int TABLES = (int) ((Space.BYTES / 8 * 7) >> 26);

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  @TempDir Path folder;

  /** Says whether an agent of so many tables takes the file over. */
  private boolean takesOver(int tables) throws IOException {
    TableSettings settings =
        new TableSettings(1L << 30, Duration.ofHours(1))
            .withTmpfs(new Tmpfs(() -> 1L << 50, tables, 0).newPart(0, 0));
    try (Table table = SharedTables.open(folder.resolve("a"), -1, settings, clock, _ -> {})) {
      if (table.loaded()) {
        return true;
      }
      Stage stage = table.stage(1, 0);
      stage.replace(new Model().snapshot(0, Shards.COUNT));
      stage.switchOver();
      table.freshAsOf(clock.nanos());
      table.showToReaders();
      return false;
    }
  }

  @Test
  void aFileIsReplacedOnlyIfItsPartHasChangedByMuch() throws IOException {
    assertThat(takesOver(TABLES)).isFalse();
    assertThat(takesOver(TABLES * 19 / 20)).isTrue();
    assertThat(takesOver(TABLES * 21 / 20)).isTrue();
    assertThat(takesOver(TABLES * 17 / 14)).isFalse();
    assertThat(takesOver(TABLES / 2)).isFalse();
  }

  @Test
  void aReaderWithNoAddressesToSpareMovesToTheNextFile() throws IOException {
    takesOver(TABLES);
    List<Long> regions = new ArrayList<>();
    try (var reader = new AttachedTable(folder.resolve("a"), clock)) {
      takesOver(TABLES * 2);
      for (long size = Space.BYTES; size >= Space.UNIT_BYTES; ) {
        try {
          regions.add(Space.takeRegion(size));
        } catch (IOException _) {
          size /= 2;
        }
      }
      assertThat(reader.open(null).version()).isOne();
    } finally {
      regions.forEach(Space::giveBackRegion);
    }
  }
}
