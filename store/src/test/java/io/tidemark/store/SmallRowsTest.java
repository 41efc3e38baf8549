package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.settle;
import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.simkit.Seed;
import io.tidemark.store.layout.Buckets;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A few shards of a map of ids, each as full as in a table of five million. */
class SmallRowsTest {
  private static final int SHARDS = 64;
  private static final int ROWS = 1220 * SHARDS;
  private static final List<String> ABSENT = Fixtures.crowdedKeys(200, 1);

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Model model = new Model();

  @AutoClose
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  private String id() {
    var id = new byte[12];
    random.nextBytes(id);
    return Base64.getEncoder().encodeToString(id);
  }

  private List<String> keys(int count, int shards) {
    return Stream.generate(() -> "u" + id())
        .filter(key -> Model.shard(key) < shards)
        .limit(count)
        .toList();
  }

  private List<String> load(int count, int shards) {
    List<String> keys = keys(count, shards);
    keys.forEach(key -> model.rows.put(key, Map.of("id", id())));
    settle(Fixtures.load(table, model));
    return keys;
  }

  private void change(Change change) {
    apply(table, change);
    model.apply(List.of(change));
    table.work(100);
  }

  private double bytesOfARow() {
    return (double) table.engine().allocator.usedBytes() / table.rows();
  }

  @Test
  void aRowOf38BytesTakesAtMost46WhenLoadedAndWhileItChanges() {
    List<String> keys = load(ROWS, SHARDS);
    assertThat(table.rowBytes()).isEqualTo(38L * ROWS);
    assertThat(bytesOfARow()).isLessThan(44);
    for (int i = 0; i < ROWS; i++) {
      change(Change.setTags(keys.get(random.nextInt(ROWS)), Map.of("id", id())));
    }
    assertThat(bytesOfARow()).isLessThan(46);
    assertThat(table.digest()).isEqualTo(model.digest());
  }

  @Test
  void soDoesOneThatOnlyChangesOrADeltaBrought() {
    List<String> keys = keys(ROWS, SHARDS);
    keys.forEach(key -> change(Change.put(key, Map.of("id", id()))));
    assertThat(bytesOfARow()).isLessThan(46);

    Model next = model.copy();
    keys.subList(0, ROWS / 5).forEach(key -> next.rows.put(key, Map.of("id", id())));
    Stage stage = table.stage(2, table.position());
    stage.overlay(next.deltaFrom(model, 0, SHARDS, random::nextBoolean));
    while (stage.work(1000)) {}
    settle(table);
    stage.switchOver();
    settle(table);
    assertThat(bytesOfARow()).isLessThan(46);
    assertThat(table.digest()).isEqualTo(next.digest());
  }

  @Test
  void aStagedSnapshotSharesTheRowsThatAreServedAlready() {
    List<String> keys = load(ROWS, SHARDS);
    Model next = model.copy();
    keys.subList(0, ROWS / 20).forEach(key -> next.rows.put(key, Map.of("id", id())));
    keys.subList(ROWS - 500, ROWS).forEach(next.rows::remove);
    keys(500, SHARDS).forEach(key -> next.rows.put(key, Map.of("id", id())));

    Stage stage = table.stage(2, table.position());
    stage.replace(next.snapshot(0, Shards.COUNT));
    stage.seal();
    assertThat(bytesOfARow()).isLessThan(55);
    for (int i = 0; i < ROWS / 5; i++) {
      Change change = Change.setTags(keys.get(random.nextInt(ROWS)), Map.of("n", "1"));
      change(change);
      next.apply(List.of(change));
    }
    assertThat(table.digest()).isEqualTo(model.digest());
    stage.switchOver();
    settle(table);

    assertThat(table.digest()).isEqualTo(next.digest());
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(table.scrub(shard)).isTrue();
    }
  }

  @Test
  void aSweepDropsTheExpiredRowsOfBuckets() {
    keys(200, 1)
        .forEach(
            key -> change(Change.put(bytes(key), Tags.of(Map.of("id", id())).withDeadline(100))));
    assertThat(table.shards()[0].slots).isLessThan(20);
    table.sweep(0, 100);
    assertThat(table.rows()).isZero();
  }

  @Test
  void aDeletedRowLeavesItsBucketWithTheNextScrub() {
    List<String> keys = load(200, 1);
    change(Change.erase(keys.getFirst()));
    assertThat(table.scrub(0)).isTrue();
    settle(table);

    var held = new ArrayList<byte[]>();
    Buckets.forEach(
        table.shards()[0].buckets(), 0, slot -> held.add(Block.key(Slot.address(slot))));
    assertThat(held).hasSize(199).doesNotContain(bytes(keys.getFirst()));
  }

  @Test
  void anyRottedByteOfABucketOrItsEntryIsRefusedAndNeverRepacked() {
    List<String> keys = load(60, 1);
    for (int round = 0; round < 500; round++) {
      long buckets = table.shards()[0].buckets();
      int number = random.nextInt(Buckets.count(buckets));
      long entry = Buckets.entry(buckets, number);
      long address =
          random.nextBoolean()
              ? Buckets.address(buckets, entry) + random.nextInt(Buckets.bytes(entry))
              : Block.body(Slot.block(buckets)) + 8L * number + random.nextInt(8);
      Block.write(address, new byte[] {(byte) (Block.u8(address) ^ random.nextInt(1, 256))}, 0, 1);

      assertThat(refusals(keys)).isPositive();
      for (String key : keys.subList(0, random.nextInt(2) * 20)) {
        change(Change.setTags(key, Map.of("id", id())));
      }
      assertThat(refusals(keys)).isPositive();
      assertThat(table.scrub(0)).isFalse();
      settle(Fixtures.load(table, model));
      assertThat(refusals(keys)).isZero();
    }
  }

  /** Every other read must be right. An empty bucket is met only by keys that have no row. */
  private int refusals(List<String> keys) {
    int refused = 0;
    try (TableView view = table.newView().open()) {
      for (String key : Stream.concat(keys.stream(), ABSENT.stream()).toList()) {
        try {
          assertThat(Model.read(view, key)).isEqualTo(model.rows.get(key));
        } catch (DivergedException e) {
          refused++;
        }
      }
    }
    return refused;
  }

  @Test
  void bucketsThatAreMovedStayReadableForViewsAndScans() {
    List<String> keys = load(2000, 1);
    Shard shard = table.shards()[0];
    TableView view = table.newView().open();
    Scan scan = table.scan();
    long before = shard.buckets();
    long extent = Buckets.address(before, Buckets.entry(before, 0)) - Block.HEADER_BYTES;
    long used = table.engine().allocator.usedBytes();

    table.engine().shards.move(shard, extent);
    table.engine().shards.move(shard, Slot.block(before));
    settle(table);

    assertThat(shard.buckets()).isNotEqualTo(before);
    assertThat(table.engine().allocator.inUse(extent)).isFalse();
    keys.forEach(key -> assertThat(Model.read(view, key)).isEqualTo(model.rows.get(key)));
    view.close();
    settle(table);
    var found = new Model();
    found.add(scan.read(0, 1));
    assertThat(found.rows).isEqualTo(model.rows);
    scan.close();
    settle(table);
    assertThat(table.engine().allocator.usedBytes()).isEqualTo(used);
    assertThat(table.scrub(0)).isTrue();
  }
}
