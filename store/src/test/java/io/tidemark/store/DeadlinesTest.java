package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.simkit.Seed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DeadlinesTest {
  private static final long NOW = 1_799_000_000;
  private static final byte[] KEY = bytes("user");

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  @AutoClose private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, clock);

  private static Tags until(String name, long deadline) {
    return Tags.of(Map.of(name, "")).withDeadline(deadline);
  }

  @Test
  void aViewKeepsItsTimeAndNoLaterViewHasAnEarlierOne() {
    Fixtures.apply(table, Change.put(KEY, until("auto", NOW + 10)).at(NOW));
    assertThat(table.newView().open().time()).isEqualTo(NOW);
    table.setTime(NOW * 1000, clock.nanos());
    clock.advance(Duration.ofMillis(9_999));
    TableView before = table.newView().open();
    assertThat(before.get(KEY)).isNotNull();

    clock.advance(Duration.ofMillis(1));
    assertThat(table.newView().open().get(KEY)).isNull();
    assertThat(before.get(KEY).deadline("auto")).isEqualTo(NOW + 10);

    table.setTime(NOW * 1000, clock.nanos());
    assertThat(before.open().get(KEY)).isNull();
  }

  @Test
  void aDeadlineTakesNoMoreMemoryThanThatTimeAsAValue() {
    long seed = Seed.fresh();
    for (int tags : new int[] {1, 3, 50, 2000}) {
      assertThat(memoryBytes(seed, tags, true)).isLessThanOrEqualTo(memoryBytes(seed, tags, false));
    }
  }

  private long memoryBytes(long seed, int count, boolean asDeadlines) {
    var random = new SplittableRandom(seed);
    try (Table own = Fixtures.emptyTable(Fixtures.SETTINGS, clock)) {
      for (int row = 0; row < 100_000 / count; row++) {
        var tags = new Tags.Builder();
        for (int tag = 0; tag < count; tag++) {
          long time = NOW + random.nextInt(90 * 86_400);
          if (asDeadlines) {
            tags.put(bytes("segment." + tag), new byte[0], time);
          } else {
            tags.put(bytes("segment." + tag), bytes("" + time));
          }
        }
        Fixtures.apply(own, Change.put(bytes("user-" + row), tags.build()));
      }
      return own.memoryBytes();
    }
  }

  @Test
  void aDeltasEditKeepsTheOtherTagsWhenAllThatItSetHasExpired() {
    Fixtures.apply(table, Change.put(KEY, Tags.of(Map.of("home", "x"))));
    long cut = table.position();
    Change later = Change.removeTags("user", "none").at(NOW + 20);
    Fixtures.apply(table, later);
    var edit = new Encoder();
    RowChunk.addEdit(edit, RandomRows.row(KEY, until("auto", NOW + 10)), new byte[0]);

    Stage stage = table.stage(2, cut);
    stage.overlay(new RowChunk(0, Shards.COUNT, edit.toBytes()));
    stage.replay(List.of(later), table.position());
    while (stage.work(100)) {}
    stage.switchOver();

    assertThat(Model.read(table.newView().open(), "user")).isEqualTo(Map.of("home", "x"));
  }

  @Test
  void aDeadlineThatNoTagCanHaveIsRefusedWithTheCause() {
    assertThatThrownBy(() -> until("auto", NOW * 1000)).hasMessageContaining("not milliseconds");
    assertThatThrownBy(() -> until("auto", 0)).hasMessageContaining("not a positive");
  }
}
