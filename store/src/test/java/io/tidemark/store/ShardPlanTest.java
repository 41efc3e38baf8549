package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Shards;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which rows a snapshot shares with the served table, in a shard with more than a sample. */
class ShardPlanTest {
  private static final int ROWS = 640;
  private static final int LARGE = 333;
  private static final List<String> KEYS =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "user-" + i)
          .filter(key -> Shards.of(bytes(key)) == 7)
          .limit(ROWS)
          .sorted()
          .toList();

  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  @AfterEach
  void close() {
    table.close();
  }

  @Test
  void equalRowsAreAllSharedThoughTheyComeLast() {
    assertThat(sharedIfEqual(row -> row >= 600))
        .containsExactlyElementsOf(IntStream.range(600, ROWS).boxed().toList());
  }

  @Test
  void whereTheSampleFindsNoneOnlyLargeRowsAreLookedFor() {
    assertThat(sharedIfEqual(row -> row == LARGE || row == LARGE + 1)).containsExactly(LARGE);
  }

  private List<Integer> sharedIfEqual(IntPredicate equal) {
    Fixtures.load(table, model(_ -> true));
    List<Long> before = KEYS.stream().map(this::slotOf).toList();
    Model next = model(equal);
    Fixtures.load(table, next);
    assertThat(table.digest()).isEqualTo(next.digest());
    try (TableView view = table.newView().open()) {
      KEYS.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(next.rows.get(key)));
    }
    return IntStream.range(0, ROWS)
        .filter(row -> before.get(row) == slotOf(KEYS.get(row)))
        .boxed()
        .toList();
  }

  private static Model model(IntPredicate asAtFirst) {
    var model = new Model();
    for (int row = 0; row < ROWS; row++) {
      String value = (asAtFirst.test(row) ? "x" : "y").repeat(row == LARGE ? 2000 : 200);
      model.rows.put(KEYS.get(row), new TreeMap<>(Map.of("text", value)));
    }
    return model;
  }

  private long slotOf(String text) {
    byte[] key = bytes(text);
    return table.shards()[Shards.of(key)].find(Shards.hash(key, 0, key.length), key);
  }
}
