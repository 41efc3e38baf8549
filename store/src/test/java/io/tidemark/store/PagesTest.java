package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.settle;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowEditor;
import io.tidemark.simkit.Seed;
import io.tidemark.store.memory.Space;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Large rows. {@link TableModelTest} takes them through stages, views and scans. */
class PagesTest {
  private static final byte[] KEY = Model.bytes("wide");

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  @AfterEach
  void close() {
    table.close();
  }

  private static Map<String, String> wide(int tags) {
    var row = new HashMap<String, String>();
    for (int i = 0; i < tags; i++) {
      row.put("segment." + i, Integer.toString(1_799_000_000 + i));
    }
    return row;
  }

  @Test
  void aSmallChangeWritesLittleOfALargeRowOrOfItsLargeNeighbour() {
    Map<String, String> row = wide(100_000);
    row.put("blob", "b".repeat(1 << 20));
    apply(table, Change.put("wide", row));
    try (TableView held = table.newView().open()) {
      long before = table.memoryBytes();
      for (int i = 0; i < 50; i++) {
        apply(table, Change.increment("wide", "segment." + random.nextInt(100_000), 1));
        apply(table, Change.increment("wide", "blob.size", 1));
        apply(table, Change.removeTags("wide", "blob.size"));
      }
      assertThat(table.memoryBytes() - before).isLessThan(150 * 16_000);
      assertThat(Model.read(held, "wide").equals(row)).isTrue();
    }
    assertThat(table.scrub(Shards.of(KEY))).isTrue();
  }

  @Test
  void changesInPagesHaveTheResultsAndAnomaliesOfChangesToTheWholeRow() {
    compareWithWholeRows(false);
  }

  @Test
  void soDoChangesThatAreSplicedIntoASmallRow() {
    compareWithWholeRows(true);
  }

  private void compareWithWholeRows(boolean small) {
    var rows = new RandomRows(random);
    var editor = new RowEditor().loadAbsent(KEY);
    long anomalies = 0;
    for (int round = 0; round < Integer.getInteger("rounds", 600); round++) {
      var changes = new ArrayList<Change>();
      if (small && (round % 6 == 0 || editor.length() > 16_000)) {
        Tags tags = rows.tags();
        apply(table, Change.put(Model.bytes("teacher"), tags), Change.put(KEY, tags));
        apply(table, Change.delete("teacher"));
        editor.apply(Change.put(KEY, tags));
      }
      for (int i = random.nextInt(3); i >= 0; i--) {
        var names = new ArrayList<byte[]>();
        Tags now = editor.exists() ? editor.tags() : Tags.EMPTY;
        int oneIn = random.nextInt(1, 200);
        for (var tag = now.cursor(); tag.next(); ) {
          if (random.nextInt(oneIn) == 0 || tag.valueLength() > 1 << 20) {
            names.add(tag.name());
          }
        }
        Change change =
            switch (random.nextInt(60) / 7) {
              case 0, 1, 2 -> Change.setTags(KEY, rows.tags());
              case 3, 4 -> Change.removeTags(KEY, names);
              case 5, 6, 7 -> Change.increment(KEY, rows.name(), random.nextLong());
              default ->
                  small || random.nextInt(4) > 0
                      ? Change.put(KEY, rows.tags())
                      : Change.setTags("wide", Map.of("big", "b".repeat(Limits.ROW_BYTES - 20)));
            };
        anomalies += editor.apply(change) == RowEditor.Outcome.APPLIED ? 0 : 1;
        changes.add(change);
      }
      table.apply(changes, table.position() + 1);
      table.work(100);
      assertThat(table.anomalies()).isEqualTo(anomalies);
      if (editor.exists()) {
        assertThat(table.digest()).isEqualTo(Digest.ofRow(editor.array(), 0, editor.length()));
        assertThat(table.rowBytes()).isEqualTo(editor.length());
        assertThat(table.scrub(Shards.of(KEY))).isTrue();
      }
    }
    apply(table, Change.delete(KEY));
    settle(table);
    assertThat(table.memoryBytes()).isEqualTo(table.dictionary().memoryBytes());
  }

  @Test
  void pagesAreMovedOutOfSlabsThatHaveEmptied() {
    Map<String, String> row = new HashMap<>();
    wide(400).forEach((name, value) -> row.put(name, "v".repeat(300)));
    for (int i = 0; i < 300; i++) {
      apply(table, Change.put("wide-" + i, row));
    }
    for (int i = 0; i < 300; i++) {
      table.apply(i % 10 == 0 ? List.of() : List.of(Change.delete("wide-" + i)), 1000 + i);
    }
    settle(table);
    assertThat(table.memoryBytes()).isLessThan(table.rowBytes() + 3L * Space.UNIT_BYTES);
    try (TableView view = table.newView().open()) {
      for (int i = 0; i < 300; i += 10) {
        assertThat(Model.read(view, "wide-" + i)).isEqualTo(row);
      }
    }
  }
}
