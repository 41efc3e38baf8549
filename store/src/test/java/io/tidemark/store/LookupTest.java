package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LookupTest {
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());

  @AfterEach
  void close() {
    table.close();
  }

  private long slotOf(byte[] key) {
    return table.shards()[Shards.of(key)].find(Shards.hash(key, 0, key.length), key);
  }

  @Test
  void aKeyOfAnyLengthIsToldFromOneThatDiffersInAnyByte() {
    IntStream.concat(IntStream.rangeClosed(1, 130), IntStream.of(Limits.KEY_BYTES))
        .forEach(length -> {
          String key = "k".repeat(length);
          apply(table, put(key, 1));
          long block = Slot.address(slotOf(bytes(key)));
          byte[] framed = bytes("(" + key + ")");
          assertThat(Block.isImageOf(block, framed, 1, length)).isTrue();
          assertThat(Block.isImageOf(block, framed, 1, length - 1)).isFalse();
          for (int at = 1; at <= length; at++) {
            framed[at] ^= 1;
            assertThat(Block.isImageOf(block, framed, 1, length)).isFalse();
            framed[at] ^= 1;
          }
        });
  }

  @Test
  void keysThatShareAShardAndTheHashBitsOfASlotKeepTheirOwnRows() {
    List<String> pair = collidingKeys();
    apply(table, Change.put(pair.getFirst(), Map.of("is", "first")));
    TableView view = table.newView().open();
    assertThat(Model.read(view, pair.getLast())).isNull();

    apply(table, Change.put(pair.getLast(), Map.of("is", "last")));
    assertThat(Model.read(view.open(), pair.getFirst())).isEqualTo(Map.of("is", "first"));
    assertThat(Model.read(view, pair.getLast())).isEqualTo(Map.of("is", "last"));
  }

  private static List<String> collidingKeys() {
    var seen = new HashMap<Long, String>();
    for (int i = 0; ; i++) {
      String key = "user-" + i;
      long hash = Shards.hash(bytes(key), 0, key.length());
      String other = seen.put(Slot.ofHash(hash) | Shards.of(hash), key);
      if (other != null) {
        return List.of(other, key);
      }
    }
  }

  @Test
  void aFlippedBitAnywhereInAHeaderRefusesTheRead() {
    apply(table, put("the-key-of-a-row", 10));
    byte[] key = bytes("the-key-of-a-row");
    long block = Slot.address(slotOf(key));
    TableView view = table.newView().open();
    for (int bit = 0; bit < Block.HEADER_BYTES * Byte.SIZE; bit++) {
      flip(block, bit);
      assertThatThrownBy(() -> view.get(key)).isInstanceOf(DivergedException.class);
      flip(block, bit);
    }
    assertThat(view.get(key)).isNotNull();
  }

  private static void flip(long block, int bit) {
    var value = new byte[1];
    Block.read(block + bit / Byte.SIZE, value, 0, 1);
    value[0] ^= (byte) (1 << bit % Byte.SIZE);
    Block.write(block + bit / Byte.SIZE, value, 0, 1);
  }

  @Test
  void aBatchSaysOfEachKeyWhetherItHasARowAndIsRefusedIfOneHasRotted() {
    apply(table, put("a", 1), put("b", 2));
    byte[][] keys = {bytes("b"), bytes("none"), bytes("a"), bytes("b"), null};
    Row[] rows = {new Row(), new Row(), new Row(), new Row()};
    TableView view = table.newView().open();
    assertThat(view.getAll(keys, 4, rows)).isEqualTo(3);
    assertThat(rows)
        .extracting(row -> row.exists() ? row.tag("v") : null)
        .containsExactly("xx", null, "x", "xx");

    table.flipByte(bytes("a"));
    assertThatThrownBy(() -> view.getAll(keys, 4, rows)).isInstanceOf(DivergedException.class);
  }

  @Test
  void aReusedRowShowsOnlyWhatItsLastLookupFound() {
    apply(table, put("k", 1));
    TableView older = table.newView().open();
    apply(table, put("k", 2));
    TableView newer = table.newView().open();
    var row = new Row();
    assertThat(older.get(bytes("k"), 0, 1, row)).isTrue();
    assertThat(newer.get(bytes("k"), 0, 1, row)).isTrue();
    older.close();
    assertThat(row.tag("v")).isEqualTo("xx");

    assertThat(newer.get(bytes("?"), 0, 1, row)).isFalse();
    assertThatThrownBy(row::tags).isInstanceOf(ViewExpiredException.class);

    assertThat(newer.get(bytes("k"), 0, 1, row)).isTrue();
    assertThatThrownBy(() -> older.get(bytes("k"), 0, 1, row))
        .isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(row::tags).isInstanceOf(ViewExpiredException.class);
  }
}
