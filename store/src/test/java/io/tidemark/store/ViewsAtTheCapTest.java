package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A table that fills over half of its cap is rewritten under a reader. */
class ViewsAtTheCapTest {
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final Table table =
      Fixtures.emptyTable(Fixtures.SETTINGS.withMemoryCapBytes(64 << 20), clock);

  @AfterEach
  void close() {
    table.close();
  }

  private void writeAll(int bytes) {
    for (int i = 0; i < 30_000; i++) {
      apply(table, put("user-" + i, bytes));
    }
  }

  @Test
  void aViewKeepsItsWholeLifetime() {
    writeAll(1300);
    TableView view = table.newView().open();
    apply(table, put("user-0", 1300));
    clock.advance(Duration.ofSeconds(2));
    assertThatThrownBy(() -> writeAll(1301)).isInstanceOf(TableFullException.class);
    clock.advance(Duration.ofMillis(7900));
    assertThatThrownBy(() -> writeAll(1301)).isInstanceOf(TableFullException.class);
    assertThat(Model.read(view, "user-0")).isEqualTo(Map.of("v", "x".repeat(1300)));
    assertThat(table.isHeldByViews()).isTrue();
    view.close();
    assertThat(table.isHeldByViews()).isFalse();
    writeAll(1301);
  }

  @Test
  @ExpectedToFail(
      value = "changes take the memory of a scan",
      withExceptions = ViewExpiredException.class)
  void aScanGoesOn() {
    writeAll(1300);
    try (Scan scan = table.scan()) {
      writeAll(1301);
      assertThat(scan.next()).isNotNull();
    }
  }
}
