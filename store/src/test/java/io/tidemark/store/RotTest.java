package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Model.bytes;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.simkit.Seed;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.layout.Index;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import io.tidemark.store.memory.Space;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RotTest {
  private static final List<String> KEYS = Fixtures.crowdedKeys(60, 2);
  private static final TagMatcher MATCHER = TagMatcher.of("n", "name", "m7");

  private static Model model() {
    var model = new Model();
    KEYS.forEach(key -> model.rows.put(key, Map.of("n", "1", "name", key)));
    for (String key : KEYS.subList(50, 54)) {
      var wide = new HashMap<>(model.rows.get(key));
      for (int i = 0; i < 90; i++) {
        wide.put("m" + i, "w".repeat(200));
      }
      model.rows.put(key, wide);
    }
    return model;
  }

  private static Table table() {
    return Fixtures.load(new Table(Fixtures.SETTINGS, new Fixtures.ManualClock()), model());
  }

  private static void repair(Table table, Model truth, int shard) {
    Stage stage = table.stage(table.version(), table.position());
    stage.replace(truth.snapshot(shard, shard + 1));
    stage.switchOver();
    Fixtures.settle(table);
  }

  @Test
  void theScrubFindsAFlippedByteAndOnlyThatShardIsRefusedUntilRepaired() {
    try (Table table = table()) {
      String key = KEYS.getFirst();
      int shard = Model.shard(key);
      table.flipByte(bytes(key));
      assertThatThrownBy(table.scan()::next).isInstanceOf(DivergedException.class);
      assertThat(table.scrub(1 - shard)).isTrue();
      assertThat(table.scrub(shard)).isFalse();
      assertThat(table.damagedShards().stream()).containsExactly(shard);
      TableView view = table.newView().open();
      assertThatThrownBy(() -> view.get(bytes(key))).isInstanceOf(DivergedException.class);
      assertThat(view.get(bytes("in another shard"))).isNull();

      repair(table, model(), shard);
      assertThat(table.scrub(shard)).isTrue();
      assertThat(Model.read(view.open(), key)).isEqualTo(model().rows.get(key));
    }
  }

  @Test
  void aReadThatMeetsRotIsRefusedAndHasItsShardScrubbedAtOnce() {
    try (Table table = table()) {
      byte[] key = bytes(KEYS.getFirst());
      table.flipByte(key);
      assertThatThrownBy(() -> table.newView().open().get(key))
          .isInstanceOf(DivergedException.class);
      table.work(1);
      assertThat(table.damagedShards().stream()).containsExactly(Shards.of(key));
    }
  }

  @Test
  void rotBetweenTheCheckOfAShardAndItsReadingIsNotHandedToAWatch() {
    try (Table table = table()) {
      byte[] key = bytes(KEYS.getFirst());
      int shard = Shards.of(key);
      long sound = table.localScan().readImages(shard, LongStream::count);
      assertThat(sound).isEqualTo(KEYS.stream().filter(k -> Model.shard(k) == shard).count());

      assertThatThrownBy(() ->
              table
                  .localScan()
                  .readImages(
                      shard,
                      images -> {
                        table.flipByte(key);
                        return images.count();
                      }))
          .isInstanceOf(DivergedException.class);
    }
  }

  @Test
  void twoTagsThatChangePlacesAreFoundThoughTheRowsHashIsTheSame() {
    try (Table table = table()) {
      byte[] key = bytes(KEYS.getFirst());
      apply(table, Change.put(KEYS.getFirst(), Map.of("first-name", "1", "other-name", "1")));
      int shard = Shards.of(key);
      long image = Slot.address(table.shards()[shard].find(Shards.hash(key, 0, key.length), key));
      var body = Space.MEMORY.asSlice(Block.body(image), Block.end(image) - Block.body(image));
      String text = new String(body.toArray(JAVA_BYTE), ISO_8859_1);
      assertThat(text).contains("first-name", "other-name");
      Block.write(Block.body(image) + text.indexOf("first-name"), bytes("other"), 0, 5);
      Block.write(Block.body(image) + text.indexOf("other-name"), bytes("first"), 0, 5);

      assertThatThrownBy(() -> table.newView().open().get(key))
          .isInstanceOf(DivergedException.class);
      assertThat(table.scrub(shard)).isFalse();
    }
  }

  @Test
  void aZeroedSlotHidesNoRow() {
    try (Table table = table()) {
      long index = table.shards()[0].index();
      var zeros = new byte[Long.BYTES * Index.capacity(index)];
      Block.write(Block.body(Index.block(index)), zeros, 0, zeros.length);
      readEverything(table, model());
    }
  }

  @Test
  void aSlotThatRotsIntoTheAddressOfAnOlderImageIsRefused() {
    try (Table table = table();
        TableView _ = table.newView().open()) {
      byte[] key = bytes(KEYS.getFirst());
      Shard shard = table.shards()[Shards.of(key)];
      long hash = Shards.hash(key, 0, key.length);
      long older = shard.find(hash, key);
      apply(table, Change.increment(KEYS.getFirst(), "n", 1));
      long newest = shard.find(hash, key);
      int position = Index.positionOf(shard.index(), newest, Slot.address(newest));
      long at = Block.body(Index.block(shard.index())) + 8L * position;
      Space.MEMORY.set(JAVA_LONG, at, Block.word(at) ^ newest ^ older);
      assertThat(
              new ShardReader(table.engine().dictionary)
                  .isIntact(shard.content(), shard.rows, _ -> true))
          .isFalse();
      assertThatThrownBy(() -> table.newView().open().get(key))
          .isInstanceOf(DivergedException.class);
    }
  }

  @Test
  void changingARottedRowDoesNotLaunderIt() {
    try (Table table = table()) {
      Change change = Change.increment(KEYS.getFirst(), "n", 1);
      table.flipByte(change.key());
      apply(table, change);
      assertThat(table.scrub(Shards.of(change.key()))).isFalse();
      assertThatThrownBy(table.scan()::next).isInstanceOf(DivergedException.class);

      // A change that takes the rotted tag out shows in the digest instead.
      Change put = Change.put(KEYS.get(1), Map.of());
      repair(table, model(), Shards.of(change.key()));
      table.flipByte(put.key());
      apply(table, put);
      assertThat(table.digest()).isNotEqualTo(model().apply(List.of(put)).digest());
    }
  }

  @Test
  void distrustLastsAcrossASwitchUntilItIsCleared() {
    try (Table table = table()) {
      byte[] key = bytes(KEYS.getFirst());
      var shards = new BitSet();
      shards.set(Shards.of(key));
      table.distrust(shards);
      repair(table, model(), Shards.of(key));
      TableView view = table.newView().open();
      assertThatThrownBy(() -> view.get(key)).isInstanceOf(DivergedException.class);
      table.distrust(new BitSet());
      assertThat(view.get(key)).isNotNull();
    }
  }

  @Test
  void anyRottedByteOfARowHeaderOrIndexIsFoundAndRepairedWithoutACrash() {
    var random = new SplittableRandom(Seed.fresh());
    try (Table table = table()) {
      Model truth = model();
      for (int outsideBuckets = 0; outsideBuckets < Integer.getInteger("rounds", 1500); ) {
        int shard = random.nextInt(2);
        if (!maybeRotBucket(table.shards()[shard], random)) {
          rot(table.shards()[shard].index(), random);
          outsideBuckets++;
        }
        readEverything(table, truth);
        var changes = new ArrayList<Change>();
        for (int i = random.nextInt(3) * 20; i > 0; i--) {
          String key = KEYS.get(random.nextInt(KEYS.size()));
          Change renewing = i == 36 ? Change.put(key, model().rows.get(key)) : Change.delete(key);
          changes.add(i % 9 == 0 ? renewing : Change.increment(key, "n", 1));
        }
        table.apply(changes, table.position() + changes.size());
        truth.apply(changes);
        Fixtures.settle(table);
        readEverything(table, truth);
        if (!table.scrub(shard) || !table.digest().equals(truth.digest())) {
          repair(table, truth, shard);
        }
        assertThat(table.scrub(0) && table.scrub(1)).isTrue();
        try (TableView view = table.newView().open()) {
          KEYS.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(truth.rows.get(key)));
        }
      }
    }
  }

  @Test
  void checksumsAloneFindAnyRotThatHashingFinds() {
    var random = new SplittableRandom(Seed.fresh());
    var truth = new Model();
    KEYS.forEach(key -> truth.rows.put(key, Map.of("name", key.repeat(random.nextInt(1, 30)))));
    try (Table table =
        Fixtures.load(new Table(Fixtures.SETTINGS, new Fixtures.ManualClock()), truth)) {
      int found = 0;
      for (int round = 0; round < 1000; round++) {
        int shard = random.nextInt(2);
        if (!maybeRotBucket(table.shards()[shard], random)) {
          rot(table.shards()[shard].index(), random);
        }
        if (table.scrubChecksums(shard)) {
          assertThat(table.scrub(shard)).isTrue();
        } else {
          found++;
          repair(table, truth, shard);
        }
      }
      assertThat(found).isGreaterThan(500);
    }
  }

  private static boolean maybeRotBucket(Shard shard, SplittableRandom random) {
    long buckets = shard.buckets();
    if (buckets != Buckets.NONE && (shard.index() == Index.EMPTY || random.nextInt(4) == 0)) {
      long entry = Buckets.entry(buckets, random.nextInt(Buckets.count(buckets)));
      rotByte(Buckets.address(buckets, entry) + random.nextInt(Buckets.bytes(entry)), random);
      return true;
    }
    return false;
  }

  private static void rot(long index, SplittableRandom random) {
    int position = random.nextInt(Index.capacity(index));
    long block = Slot.address(Index.get(index, position));
    if (block != 0
        && Block.sound(block, Block.shard(block))
        && Pages.paged(block)
        && random.nextBoolean()) {
      block = Pages.page(Pages.list(Block.tags(block)), random.nextInt(4));
    }
    long address =
        block == 0 || random.nextBoolean()
            ? Block.body(Index.block(index)) + 8L * position + random.nextInt(8)
            : block + random.nextInt(Block.HEADER_BYTES + Block.length(block));
    rotByte(address, random);
  }

  private static void rotByte(long address, SplittableRandom random) {
    var value = new byte[1];
    Block.read(address, value, 0, 1);
    value[0] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt(1, 256));
    Block.write(address, value, 0, 1);
  }

  /** A read may be right or refused; nothing else may happen. */
  private static void readEverything(Table table, Model truth) {
    try (TableView view = table.newView().open()) {
      for (String key : KEYS) {
        try {
          Row row = view.get(bytes(key));
          if (row != null) {
            row.match(MATCHER);
            row.tag("name");
            row.forEach(TagCursor::value);
            row.tags();
          }
          assertThat(Model.read(view, key)).isEqualTo(truth.rows.get(key));
        } catch (DivergedException e) {
          assertThat(e).hasMessageContaining("awaits repair");
        }
      }
    }
  }
}
