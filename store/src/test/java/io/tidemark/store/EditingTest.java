package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which of a delta's edits go straight into the served rows, and which wait to be merged. */
class EditingTest {
  private static final int ROWS = 100;

  private final Model model = rows();
  private final Table table =
      Fixtures.load(new Table(Fixtures.SETTINGS, new Fixtures.ManualClock()), model);

  private static Model rows() {
    return new Model()
        .apply(
            IntStream.range(0, ROWS)
                .mapToObj(row -> Change.put("k" + row, Map.of("n", "1", "old", "2")))
                .toList());
  }

  @AfterEach
  void freeMemory() {
    table.close();
  }

  /** Applies increments to the first few rows, a step each, and returns them. */
  private List<Change> increment(int steps, int rows) {
    var changes = new ArrayList<Change>();
    for (int i = 0; i < steps; i++) {
      changes.add(Change.increment("k" + i % rows, "n", 1));
      Fixtures.apply(table, changes.getLast());
    }
    return changes;
  }

  private Model rebuilt() {
    Model target = model.copy();
    for (String key : model.rows.keySet()) {
      target.apply(List.of(Change.removeTags(key, "old"), Change.increment(key, "n", 100)));
    }
    return target;
  }

  @Test
  void onlyRowsThatChangedSinceTheDeltaWaitToBeMergedEvenThousandsOfStepsLater() {
    model.apply(increment(ROWS, ROWS));
    model.apply(increment(2000, 3));
    long at = table.position();
    Model target = rebuilt();
    List<Change> since = increment(5000, 3);

    Stage stage = table.stage(2, at);
    stage.overlay(target.deltaFrom(model, 0, Shards.COUNT, () -> true));
    stage.replay(since, table.position());
    int merged = 1;
    while (stage.work(1)) {
      merged++;
    }
    assertThat(merged).isEqualTo(3);
    assertThat(stage.digest()).isEqualTo(target.apply(since).digest());
  }

  @Test
  void rowsThatWereLoadedPastTheDeltaAreNotTakenForItsBase() {
    Model target = rebuilt();
    RowChunk delta = target.deltaFrom(model, 0, Shards.COUNT, () -> true);
    var since = List.of(Change.setTags("k1", Map.of("extra", "1", "old", "3")));
    Fixtures.apply(table, since.getFirst());
    Fixtures.load(table, model.apply(since));

    Stage stage = table.stage(3, 0);
    stage.overlay(delta);
    stage.replay(since, 1);
    while (stage.work(10)) {}
    assertThat(stage.digest()).isEqualTo(target.apply(since).digest());
  }

  @Test
  void aKeyThatIsEditedTwiceSpoilsTheStage() {
    var entries = new Encoder();
    RowChunk.addEdit(entries, Model.encode("k1", Map.of("n", "5")), new byte[0]);
    RowChunk.addEdit(entries, Model.encode("k1", Map.of("n", "6")), new byte[0]);
    Stage stage = table.stage(2, 0);
    assertThatThrownBy(() -> stage.overlay(new RowChunk(0, Shards.COUNT, entries.toBytes())))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(stage::switchOver).isInstanceOf(IllegalStateException.class);
  }
}
