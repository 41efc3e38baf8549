package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.settle;
import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.NameTable;
import io.tidemark.simkit.Seed;
import io.tidemark.store.layout.Index;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The life of a table's dictionary: what it learns, its bound, its renewal and its rot. */
class DictionaryTest {
  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  @AfterEach
  void close() {
    table.close();
  }

  /** Rows of 20 tags, in which neighbours share names, and no name outlasts its night. */
  private static Model night(int night, int rows, int rowsToAName, int nameBytes) {
    var model = new Model();
    for (int row = 0; row < rows; row++) {
      model.rows.put("user-" + row, tags(night, row / rowsToAName, nameBytes));
    }
    return model;
  }

  private static Map<String, String> tags(int night, int group, int nameBytes) {
    var tags = new HashMap<String, String>();
    for (int i = 0; i < 20; i++) {
      tags.put("n".repeat(nameBytes) + night + "." + group + "." + i, "" + i);
    }
    return tags;
  }

  private void put(Model model) {
    for (int row = 0; row < model.rows.size(); row++) {
      apply(table, Change.put("user-" + row, model.rows.get("user-" + row)));
    }
  }

  private long imageBytes() {
    long bytes = 0;
    for (Shard shard : table.shards()) {
      for (int i = 0; i < Index.capacity(shard.index()); i++) {
        long slot = Index.get(shard.index(), i);
        bytes += Slot.live(slot) ? Block.length(Slot.address(slot)) : 0;
      }
    }
    return bytes;
  }

  private static void check(TableView view, Model model) {
    model.rows.forEach((key, tags) -> {
      Row row = view.get(bytes(key));
      var tag = tags.entrySet().iterator().next();
      if (!row.tags().toMap().equals(tags) || !tag.getValue().equals(row.tag(tag.getKey()))) {
        throw new AssertionError("the wrong row for " + key);
      }
    });
  }

  @Test
  void aNameIsLearnedFromASecondRowAndFoundInBoth() {
    TagName name = TagName.of("a.new.segment");
    var matcher = TagMatcher.of(List.of(name));
    for (int i = 0; i < 10; i++) {
      apply(table, Change.increment("first", "a.new.segment", 1));
    }
    TableView view = table.newView().open();
    assertThat(view.get(bytes("first")).number(name, -1)).isEqualTo(10);
    assertThat(view.get(bytes("first")).match(matcher)).isOne();
    assertThat(table.names()).isZero();

    apply(table, Change.increment("second", "a.new.segment", 10));
    assertThat(table.names()).isOne();
    for (String key : List.of("first", "second")) {
      assertThat(view.open().get(bytes(key)).number(name, -1)).isEqualTo(10);
      assertThat(view.get(bytes(key)).match(matcher)).isOne();
    }
  }

  @Test
  void namesThatNeverRepeatAreNotLearned() {
    put(night(0, 3000, 1, 8));
    assertThat(table.names()).isLessThan(5);
  }

  @Test
  void aFullDictionaryIsRenewedAndRowsShrinkWithNoReload() {
    put(night(0, 2000, 2, 100));
    settle(table);
    assertThat(table.dictionary().refused()).isPositive();
    assertThat(table.dictionary().memoryBytes()).isLessThan(2 << 20);

    Model next = night(1, 2000, 20, 100);
    Fixtures.load(table, next);
    assertThat(imageBytes()).isGreaterThan(table.rowBytes() * 9 / 10);
    TableView early = table.newView().open();
    check(early, next);
    early.close();
    settle(table);
    assertThat(imageBytes()).isLessThan(table.rowBytes() / 2);
    check(table.newView().open(), next);
    assertThat(table.digest()).isEqualTo(next.digest());
  }

  @Test
  void viewsScansAndResolvedNamesOutliveAnyNumberOfRenewals() {
    var names = new ArrayList<TagName>();
    IntStream.range(0, 12).forEach(night -> names.add(TagName.of("n" + night + ".0.7")));
    var matcher = TagMatcher.of(names);
    Model first = night(0, 600, 3, 1);
    put(first);
    Scan scan = table.scan();
    long era = table.dictionary().era();
    int renewals = 0;
    for (int night = 1; night < names.size(); night++) {
      Model before = night(night - 1, 600, 3, 1);
      TableView old = table.newView().open();
      Model model = night(night, 600, 3, 1);
      if (random.nextBoolean()) {
        Fixtures.load(table, model);
      } else {
        put(model);
      }
      table.work(random.nextInt(2000));
      check(old, before);
      old.close();
      // Changes land in the middle of the walks.
      for (int i = 0; table.work(50); i++) {
        String key = "user-" + random.nextInt(600);
        if (i < 200) {
          apply(table, Change.put(key, model.rows.get(key)));
        }
      }
      try (TableView view = table.newView().open()) {
        check(view, model);
        for (int row = 0; row < 600; row++) {
          Row found = view.get(bytes("user-" + row));
          assertThat(found.match(matcher)).isEqualTo(row < 3 ? 1 : 0);
          assertThat(matcher.number(night, -1)).isEqualTo(row < 3 ? 7 : -1);
          assertThat(found.has(names.get(row % night))).isFalse();
        }
      }
      renewals += table.dictionary().era() == era ? 0 : 1;
      era = table.dictionary().era();
    }
    assertThat(renewals).isGreaterThan(3);
    assertThat(table.names()).isLessThanOrEqualTo(4 * 4000);
    var scanned = new Model();
    scanned.add(scan.read(0, Shards.COUNT));
    assertThat(scanned.rows).isEqualTo(first.rows);
  }

  @Test
  void aReaderNeverMissesANameThatIsBeingLearnedOrWhoseIdIsReused() {
    int nights = 40;
    var names =
        IntStream.range(0, nights).mapToObj(night -> TagName.of("n" + night + ".0.7")).toList();
    var done = new AtomicBoolean();
    put(night(0, 200, 2, 1));
    var reader =
        CompletableFuture.runAsync(() -> {
          var matcher = TagMatcher.of(names);
          for (TableView view = table.newView(); !done.get(); view.close()) {
            Row row = view.open().get(bytes("user-1"));
            assertThat(row.match(matcher)).isOne();
            assertThat(names.stream().filter(row::has))
                .containsExactly(names.get(matcher.found(0)));
            assertThat(row.tags().toMap()).isEqualTo(tags(matcher.found(0), 0, 1));
          }
        });
    for (int night = 1; night < nights; night++) {
      put(night(night, 200, 2, 1));
      settle(table);
    }
    done.set(true);
    reader.join();
  }

  @Test
  void aRottedNameIsNotPackedIntoACheckpoint() {
    Fixtures.load(table, night(0, 60, 6, 1));
    NameTable names = table.dictionary().names();
    names.text()[names.start(1)] ^= 1;
    assertThatThrownBy(() -> table.scan().hold(0, Shards.COUNT).pack())
        .isInstanceOf(MalformedException.class);
  }

  private void assertEachReadIsRightOrRefused(Model model) {
    try (TableView view = table.newView().open()) {
      model.rows.forEach((key, tags) -> {
        rightOrRefused(() -> Model.read(view, key), tags);
        tags.forEach(
            (name, value) -> rightOrRefused(() -> view.get(Model.bytes(key)).tag(name), value));
      });
    }
  }

  private static void rightOrRefused(Supplier<Object> read, Object expected) {
    try {
      assertThat(read.get()).isEqualTo(expected);
    } catch (DivergedException e) {
      assertThat(e).hasMessageContaining("awaits repair");
    }
  }

  @Test
  void rotInTheDictionaryIsNoticedAndRepaired() throws Exception {
    Model model = night(0, 60, 6, 1);
    for (int round = 0; round < 60; round++) {
      Fixtures.load(table, model);
      settle(table);
      NameTable names = table.dictionary().names();
      String part = List.of("text", "offsets", "hashes", "slots").get(round % 4);
      var field = NameTable.class.getDeclaredField(part);
      field.setAccessible(true);
      if (field.get(names) instanceof int[] words) {
        int[] set = IntStream.range(0, words.length).filter(i -> words[i] != 0).toArray();
        words[set[random.nextInt(set.length)]] ^= 1 << random.nextInt(32);
      } else if (field.get(names) instanceof long[] words) {
        int[] set = IntStream.range(0, words.length).filter(i -> words[i] != 0).toArray();
        words[set[random.nextInt(set.length)]] ^= 1L << random.nextInt(64);
      } else {
        names.text()[random.nextInt(1, names.textBytes())] ^= (byte) (1 << random.nextInt(8));
      }
      assertEachReadIsRightOrRefused(model);
      IntStream.range(0, Shards.COUNT).forEach(table::scrub);
      assertThat(table.damagedShards().isEmpty()).as("rot in the %s goes unseen", part).isFalse();
      String key =
          model.rows.keySet().stream()
              .filter(it -> !table.scrub(Model.shard(it)))
              .findAny()
              .orElse("");
      if (!key.isEmpty()) {
        assertThatThrownBy(() -> Model.read(table.newView().open(), key))
            .isInstanceOf(DivergedException.class);
      }

      Fixtures.load(table, model);
      assertThat(IntStream.range(0, Shards.COUNT).allMatch(table::scrub)).isTrue();
      try (TableView view = table.newView().open()) {
        model.rows.forEach((user, tags) ->
            tags.forEach(
                (name, value) -> assertThat(view.get(bytes(user)).tag(name)).isEqualTo(value)));
      }
    }
  }
}
