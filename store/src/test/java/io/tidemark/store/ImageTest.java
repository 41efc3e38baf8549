package io.tidemark.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.NameTable;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImageTest {
  private static final List<String> KEYS = Fixtures.crowdedKeys(120, 3);

  private final Random random = new Random(Long.getLong("seed", 1));
  private final List<Table> tables = new ArrayList<>();
  private final Model model = new Model();
  private final Table table = newTable();

  private Table newTable() {
    tables.add(new Table(Fixtures.SETTINGS, new Fixtures.ManualClock()));
    return tables.getLast();
  }

  @AfterEach
  void freeMemory() {
    tables.forEach(Table::close);
  }

  /** Most rows have so many tags. A few are larger, and one is in pages. */
  private void load(int usualTags) {
    for (int row = 0; row < KEYS.size(); row++) {
      var tags = new HashMap<String, String>();
      for (int tag = row == 0 ? 2000 : row % 10 == 0 ? 40 : usualTags; tag > 0; tag--) {
        tags.put("name." + random.nextInt(row == 0 ? 5000 : 60), "" + random.nextInt(1 << 30));
      }
      model.rows.put(KEYS.get(row), tags);
    }
    Fixtures.load(table, model);
  }

  private void apply(Change... changes) {
    table.apply(List.of(changes), table.position() + changes.length);
    model.apply(List.of(changes));
  }

  private static void assertShows(Table loaded, Model rows) {
    assertThat(loaded.digest()).isEqualTo(rows.digest());
    assertThat(IntStream.range(0, Shards.COUNT).filter(shard -> !loaded.scrub(shard))).isEmpty();
    try (TableView view = loaded.newView().open()) {
      KEYS.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(rows.rows.get(key)));
    }
  }

  @ParameterizedTest(name = "rows of {0} tags")
  @ValueSource(ints = {0, 2, 40})
  void itIsOfOneStateWhileTheTableMovesOnAndTakesChangesOnceLoaded(int tags) {
    load(tags);
    apply(Change.delete(KEYS.get(1)), Change.increment(KEYS.get(2), "n", 5));
    Model then = model.copy();
    Image image = Image.of(table, () -> apply(Change.delete(KEYS.get(random.nextInt(120)))));

    Table loaded = newTable();
    assertThat(image.loadInto(loaded)).as("taken as it is").isTrue();

    assertShows(loaded, then);
    List<Change> later = KEYS.stream().map(key -> Change.increment(key, "new.name", 1)).toList();
    loaded.apply(later, 1000);
    Fixtures.settle(loaded);
    assertShows(loaded, then.apply(later));
  }

  @ParameterizedTest(name = "rows of {0} tags")
  @ValueSource(ints = {0, 2, 40})
  void aTableWithOtherIdsSpellsItOut(int tags) {
    load(tags);
    Table other = newTable();
    Fixtures.load(
        other,
        new Model()
            .apply(KEYS.stream().map(key -> Change.put(key, Map.of("other", "12345"))).toList()));

    assertThat(Image.of(table, () -> {}).loadInto(other)).as("taken as it is").isFalse();

    assertShows(other, model);
  }

  @ParameterizedTest(name = "its ids have gone to other names: {0}")
  @ValueSource(booleans = {false, true})
  void aTableThatHasDroppedItsRowsTakesItAsItIsIfItsIdsAllow(boolean otherIds) {
    load(40);
    Image image = Image.of(table, () -> {});
    Table emptied = otherIds ? newTable() : table;
    if (otherIds) {
      Fixtures.load(
          emptied,
          new Model()
              .apply(KEYS.stream().map(key -> Change.put(key, Map.of("other", "12345"))).toList()));
    }
    Stage nothing = emptied.stage(1, emptied.position());
    nothing.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
    nothing.switchOver();

    assertThat(image.loadInto(emptied)).as("taken as it is").isEqualTo(!otherIds);

    assertShows(emptied, model);
  }

  @Test
  void aSliceTakesOnlyItsGroups() {
    load(2);
    Table slice = newTable();
    Groups one = Groups.only(Shards.groupOf(Model.shard(KEYS.getFirst())));
    slice.holdGroups(one);
    Stage stage = slice.stage(1, 0);
    stage.startReplacing(
        slice.prepare(new RowChunk(0, Shards.COUNT, new byte[0])), shard -> !one.hasShard(shard));
    while (stage.fill(100)) {}
    Image image = Image.of(table, () -> {});
    assertThat(slice.adopt(ImageNames.open(image.names()))).isTrue();
    for (byte[] chunk : image.chunks()) {
      stage.startReplacing(new ImageChunk(chunk), _ -> true);
      while (stage.fill(100)) {}
    }

    stage.switchOver();

    assertThat(slice.digest()).isEqualTo(table.groupDigests().of(one));
  }

  @Test
  void nothingIsLeftOfAnErasedRowThatMemoryStillHolds() {
    List<String> erased = List.of(KEYS.get(1), KEYS.get(2));
    load(2);
    erased.forEach(key -> apply(Change.put(key, Map.of("secret.name", "secret value"))));
    apply(Change.erase(erased.get(0)), Change.erase(erased.get(1)));
    byte[] name = Model.bytes("secret.name");
    int hash = NameTable.hash(name, 0, name.length);
    assertThat(table.dictionary().find(name, hash)).as("the name's id").isPositive();

    Image image = Image.of(table, () -> {});

    assertThat(ImageNames.open(image.names()).table.find(name, 0, name.length, hash)).isZero();
    for (byte[] chunk : image.chunks()) {
      assertThat(new String(new ImageChunk(chunk).bytes, ISO_8859_1))
          .doesNotContain(
              "secret",
              (char) erased.get(0).length() + erased.get(0),
              (char) erased.get(1).length() + erased.get(1));
    }
  }

  @Test
  void aStageThatIsDroppedFreesWhatItReservedAndNoTaskWritesThereAfterwards() {
    load(40);
    Image image = Image.of(table, () -> {});
    Table loading = newTable();
    Stage stage = loading.stage(1, 0);
    assertThat(loading.adopt(ImageNames.open(image.names()))).isTrue();
    stage.startReplacing(new ImageChunk(image.chunks().getFirst()), _ -> true);
    Runnable late = stage.nextTask();

    stage.abandon();
    Fixtures.settle(loading);

    assertThat(loading.engine().allocator.usedBytes()).isZero();
    Model other =
        new Model()
            .apply(
                KEYS.stream().map(key -> Change.put(key, Map.of("v", "x".repeat(200)))).toList());
    Fixtures.load(loading, other);
    late.run();
    assertShows(loading, other);
  }

  @Test
  void noneIsWrittenOfARowThatHasRotted() {
    load(40);
    table.flipByte(Model.bytes(KEYS.get(7)));

    assertThatThrownBy(() -> Image.of(table, () -> {})).isInstanceOf(DivergedException.class);
  }

  /** Later releases must open these very bytes. */
  @Test
  void oneThatRelease050WroteOpens() throws IOException {
    for (int row = 0; row < KEYS.size(); row++) {
      var tags = new HashMap<String, String>();
      for (int tag = row == 0 ? 1500 : row % 10 == 0 ? 40 : row % 3; tag > 0; tag--) {
        tags.put("name." + tag, tag % 7 == 0 ? "text " + row : "" + 1001 * row * tag);
      }
      model.rows.put(KEYS.get(row), tags);
    }
    Table loaded = newTable();

    assertThat(new Image(stored("names"), List.of(stored("rows"))).loadInto(loaded)).isTrue();

    assertShows(loaded, model);
  }

  private static byte[] stored(String name) throws IOException {
    try (InputStream in = ImageTest.class.getResourceAsStream("/image-0.5.0/" + name)) {
      return in.readAllBytes();
    }
  }

  /** The disk's checksums come first. This is about what would get past them. */
  @ParameterizedTest(name = "rows of {0} tags")
  @ValueSource(ints = {2, 40})
  void aDamagedByteIsRefusedOrFoundByTheScrubOrAltersNoRow(int tags) {
    load(tags);
    Image sound = Image.of(table, () -> {});
    for (int round = 0; round < Integer.getInteger("rounds", 150); round++) {
      var image =
          new Image(sound.names().clone(), sound.chunks().stream().map(byte[]::clone).toList());
      byte[] bytes =
          round % 8 == 0
              ? image.names()
              : image.chunks().get(random.nextInt(image.chunks().size()));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try (var loaded = new Table(Fixtures.SETTINGS, new Fixtures.ManualClock())) {
        image.loadInto(loaded);
        if (loaded.digest().equals(model.digest())
            && KEYS.stream().mapToInt(Model::shard).distinct().allMatch(loaded::scrub)) {
          try (TableView view = loaded.newView().open()) {
            KEYS.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(model.rows.get(key)));
          }
        }
      } catch (MalformedException | DivergedException e) {
        // Refused.
      } catch (IllegalStateException e) {
        assertThat(e).as("it lacks shards").hasMessageContaining("has work left");
      }
    }
  }
}
