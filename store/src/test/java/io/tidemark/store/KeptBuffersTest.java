package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class KeptBuffersTest {
  private static final int TABLES = 24;
  private static final int ROW_BYTES = 4_000_000;

  private final List<Table> tables = new ArrayList<>();

  @AfterEach
  void close() {
    tables.forEach(Table::close);
  }

  @Test
  void tablesKeepNoHeapForTheLargeRowsThatTheyHaveHandled() {
    while (tables.size() < TABLES) {
      tables.add(Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock()));
    }
    long before = liveHeapBytes();
    tables.forEach(KeptBuffersTest::handleALargeRow);
    assertThat(liveHeapBytes() - before).isLessThan(TABLES * ROW_BYTES / 2);
  }

  /** By the writer, in pages, by a helper of a large step, and by the scrub. */
  private static void handleALargeRow(Table table) {
    apply(table, Fixtures.put("k0", ROW_BYTES));
    apply(table, Change.setTags("k0", Map.of("v", "y".repeat(ROW_BYTES))));
    table.helpedBy(Runnable::run);
    apply(
        table,
        IntStream.range(0, StepHelpers.LEAST_ROWS)
            .mapToObj(i -> Fixtures.put("k" + i, i == 0 ? ROW_BYTES : 1))
            .toArray(Change[]::new));
    assertThat(table.scrub(Model.shard("k0"))).isTrue();
  }

  private static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
