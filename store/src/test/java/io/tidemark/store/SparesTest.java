package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Fixtures.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.store.memory.Space;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A table large enough for huge pages, with a helper that runs only when told to. */
class SparesTest {
  private static final long CAP_BYTES = 160 << 20;
  private static final int ROW_BYTES = 30_000;
  private static final int ROWS = 4600;

  private final Deque<Runnable> chores = new ArrayDeque<>();
  private final Table table =
      Fixtures.emptyTable(
          Fixtures.SETTINGS.withMemoryCapBytes(CAP_BYTES), new Fixtures.ManualClock());

  SparesTest() {
    table.helpedBy(chores::add);
    for (int i = 0; i < ROWS; i++) {
      apply(table, put("user-" + i, ROW_BYTES));
    }
  }

  @AfterEach
  void close() {
    table.close();
  }

  private void help() {
    while (!chores.isEmpty()) {
      chores.remove().run();
    }
  }

  @Test
  void theWriterUsesWhatTheHelperPreparedAndManagesWithout() {
    assertThat(chores).hasSize(1);
    long unhelped = table.memoryBytes();
    help();
    long helped = table.memoryBytes();
    assertThat(helped).isEqualTo(unhelped + 2L * Space.UNIT_BYTES);

    for (int i = 0; i < Space.UNIT_BYTES / ROW_BYTES; i++) {
      apply(table, put("more-" + i, ROW_BYTES));
    }
    assertThat(table.memoryBytes()).isLessThan(helped + Space.UNIT_BYTES / 2);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      assertThat(table.scrub(shard)).isTrue();
    }
  }

  @Test
  void sparesGiveWayToRowsNearTheCap() {
    assertThatThrownBy(
            () -> {
              for (int i = ROWS; i < 2 * ROWS; i++) {
                apply(table, put("user-" + i, ROW_BYTES));
                table.prepareMemory();
                help();
                assertThat(table.memoryBytes()).isLessThanOrEqualTo(CAP_BYTES + Space.UNIT_BYTES);
              }
            })
        .isInstanceOf(TableFullException.class);
    assertThat(table.rowBytes()).isGreaterThan(CAP_BYTES * 9 / 10);
  }

  @Test
  void freedPagesGoBackThroughTheHelper() {
    for (int i = 0; i < ROWS; i++) {
      apply(table, Change.delete("user-" + i));
    }
    settle(table);
    help();
    assertThat(table.memoryBytes()).isLessThan(Space.UNIT_BYTES);
  }

  @Test
  void closingFreesEverythingThoughTheHelperHasStopped() {
    table.prepareMemory();
    table.close();
    assertThat(table.memoryBytes()).isZero();
    help();
    table.prepareMemory();
    assertThat(table.memoryBytes()).isZero();
  }

  @Test
  void aTableThatWasNeverClosedIsCollectedAlthoughItsHelperRefersToIt() {
    WeakReference<Table> forgotten = tableKnownToItsHelper();

    Awaitility.await()
        .until(() -> {
          System.gc();
          return forgotten.refersTo(null);
        });
  }

  private static WeakReference<Table> tableKnownToItsHelper() {
    var table = new Table(Fixtures.SETTINGS, new Fixtures.ManualClock());
    table.helpedBy(_ -> table.loaded());
    return new WeakReference<>(table);
  }
}
