package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Model.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.RowEditor;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TableTest {
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, clock);

  @AfterEach
  void close() {
    table.close();
  }

  @Test
  void aChangeThatFailsPartWayIsNeverShownNorAppliedAgain() {
    var both = List.of(Change.increment("a", "n", 1), Change.increment("b", "n", 1));
    table.apply(both, 2);
    Stage stage = table.stage(2, 2);
    var rows = new AtomicInteger();
    table.runMidway(() -> {
      if (rows.incrementAndGet() == 2) {
        throw new OutOfMemoryError("injected");
      }
    });
    assertThatThrownBy(() -> table.apply(both, 4)).hasMessage("injected");

    table.freshAsOf(1);
    stage.abandon();
    try (TableView view = table.newView().open()) {
      assertThat(view.position()).isEqualTo(2);
      assertThat(view.get(both.getFirst().key()).tag("n")).isEqualTo("1");
    }
    assertThatThrownBy(() -> table.apply(both, 4)).hasMessageContaining("part-way");
    assertThatThrownBy(() -> table.work(1)).hasMessageContaining("part-way");
    assertThatThrownBy(table::scan).hasMessageContaining("part-way");
  }

  @Test
  void aTableThatIsNotLoadedNeverSaysNoSuchRow() {
    try (var fresh = new Table(TableSettings.defaults(), clock)) {
      Stage stage = fresh.stage(1, 0);
      stage.replace(new Model().snapshot(0, Shards.COUNT - 1));
      assertThatThrownBy(fresh.newView()::open).isInstanceOf(NotReadyException.class);
      assertThatThrownBy(stage.newView()::open).isInstanceOf(NotReadyException.class);
      assertThatThrownBy(stage::switchOver).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void aRowGivesItsTagsInEveryForm() {
    var tags = Map.of("", "blank", "a", "", "long-name-of-a-tag", "v".repeat(300), "z", "26");
    apply(table, Change.put("k", tags));
    try (TableView view = table.newView().open()) {
      Row row = view.get(bytes("(k)"), 1, 1);
      tags.forEach((name, value) -> assertThat(row.tag(name)).isEqualTo(value));
      assertThat(row.tag("b")).isNull();
      assertThat(row.has(bytes("a"))).isTrue();
      var buffer = new byte[2];
      assertThat(row.tag(bytes("long-name-of-a-tag"), buffer)).isEqualTo(300);
      assertThat(row.tag(bytes("b"), buffer)).isEqualTo(Row.ABSENT);
      assertThat(row.tag(bytes("z"), buffer)).isEqualTo(2);
      assertThat(buffer).isEqualTo(bytes("26"));
      var visited = new HashMap<String, String>();
      row.forEach(
          tag -> visited.put(new String(tag.name(), UTF_8), new String(tag.value(), UTF_8)));
      assertThat(visited).isEqualTo(tags);
      assertThat(row.copyTo(new RowEditor()).tags()).isEqualTo(Tags.of(tags));
    }
  }

  @Test
  void readsMakeNoGarbageEvenBeforeTheyAreCompiled() {
    apply(table, Change.put("k", Map.of("a", "1", "b", "2")));
    TableView view = table.newView();
    var row = new Row();
    byte[] key = bytes("k");
    byte[] name = bytes("b");
    var value = new byte[64];
    Consumer<TagCursor> visitor = tag -> value[1]++;
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < 10_000; i++) {
        view.open().get(key, 0, key.length, row);
        row.tag(name, value);
        row.copyTags(value);
        row.forEach(visitor);
        view.close();
      }
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(least).isZero();
  }

  @Test
  void aRowGrowsPastTheLimitAndIsCounted() {
    apply(
        table,
        put("big", Limits.ROW_BYTES - 100),
        Change.setTags("big", Map.of("w", "y".repeat(3 << 20))));
    assertThat(table.anomalies()).isEqualTo(1);
    try (TableView view = table.newView().open()) {
      assertThat(view.get(bytes("big")).tag("w")).hasSize(3 << 20);
    }
    apply(table, Change.delete("big"));
    Fixtures.settle(table);
    assertThat(table.memoryBytes()).isEqualTo(table.dictionary().memoryBytes());
  }

  @Test
  void aRowDoesNotOutliveItsViewEvenIfTheViewOpensAgain() {
    apply(table, put("k", 10));
    TableView view = table.newView().open();
    Row row = view.get(bytes("k"));
    view.close();
    assertThatThrownBy(row::tags).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(() -> view.get(bytes("k"))).isInstanceOf(ViewExpiredException.class);
    view.open();
    assertThatThrownBy(row::tags).isInstanceOf(ViewExpiredException.class);
  }

  @Test
  void aViewExpiresOnlyOnceItHasHeldReplacedRowsForItsLifetime() {
    apply(table, put("k", 1));
    TableView view = table.newView().open();
    Row row = view.get(bytes("k"));
    clock.advance(Duration.ofHours(1));
    apply(table, put("k", 2));
    clock.advance(Duration.ofSeconds(9));
    Fixtures.settle(table);
    assertThat(row.tag("v")).isEqualTo("x");

    TableView younger = table.newView().open();
    clock.advance(Duration.ofSeconds(1));
    Fixtures.settle(table);
    assertThatThrownBy(() -> row.tag("v")).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(() -> view.get(bytes("nobody"))).isInstanceOf(ViewExpiredException.class);
    assertThat(younger.get(bytes("k")).tag("v")).isEqualTo("xx");
    assertThat(view.open().get(bytes("k")).tag("v")).isEqualTo("xx");
  }

  @Test
  void aThousandOpenViewsEachKeepTheirOwnState() {
    var views = new ArrayList<TableView>();
    for (int i = 0; i < 1000; i++) {
      apply(table, Change.increment("k", "n", 1));
      views.add(table.newView().open());
    }
    for (TableView view : views) {
      assertThat(view.get(bytes("k")).tag("n")).isEqualTo("" + view.position());
      view.close();
      table.work(100);
    }
  }

  @Test
  void aViewKeepsTheFreshnessOfItsOwnState() {
    TableView view = table.newView().open();
    table.freshAsOf(42);
    apply(table, put("k", 1));
    assertThat(view.freshAsOfNanos()).isEqualTo(Table.UNKNOWN);
    assertThat(view.open().freshAsOfNanos()).isEqualTo(42);

    Stage adopted = table.stage(1, 7);
    adopted.replace(new Model().snapshot(0, Shards.COUNT));
    adopted.switchOver(true);
    assertThat(view.open().freshAsOfNanos()).isEqualTo(Table.UNKNOWN);
  }

  @Test
  void closingTheTableExpiresItsViewsAndScans() {
    apply(table, put("k", 10));
    TableView view = table.newView().open();
    Row row = view.get(bytes("k"));
    Scan scan = table.scan();
    table.close();
    assertThatThrownBy(row::tags).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(scan::next).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(view::open).isInstanceOf(NotReadyException.class);
    assertThat(table.memoryBytes()).isZero();
  }

  @Test
  void aChunkWithAKeyTwiceOrOutOfPlaceSpoilsOnlyItsStage() {
    apply(table, put("served", 1));
    byte[] row = Model.encode("k", Map.of());
    var entries = new Encoder();
    RowChunk.addRow(entries, row, 0, row.length);
    RowChunk.addRow(entries, row, 0, row.length);
    var twice = new RowChunk(0, Shards.COUNT, entries.toBytes());
    var misplaced = new RowChunk(0, Model.shard("k"), entries.toBytes());
    List<Consumer<Stage>> loads =
        List.of(stage -> stage.replace(twice), stage -> stage.overlay(twice));
    for (Consumer<Stage> load : loads) {
      Stage stage = table.stage(2, table.position());
      assertThatThrownBy(() -> stage.replace(misplaced)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> load.accept(stage)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(stage::switchOver).isInstanceOf(IllegalStateException.class);
      stage.abandon();
    }
    assertThat(Model.read(table.newView().open(), "served")).isEqualTo(Map.of("v", "x"));
  }
}
