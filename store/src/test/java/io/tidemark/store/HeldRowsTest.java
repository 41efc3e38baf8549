package io.tidemark.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.ChunkPacker;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.row.HeldRow;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.row.RowChecker;
import io.tidemark.core.row.RowComparer;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import io.tidemark.core.row.TagList;
import io.tidemark.core.row.UnlikeTags;
import io.tidemark.simkit.Seed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rows that are never spelled out behave as their text does. {@code -Drounds} runs more. */
class HeldRowsTest {
  private static final int ROWS = Integer.getInteger("rounds", 600);

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final RandomRows rows = new RandomRows(random);
  private final List<NameTable> tables =
      List.of(new NameTable(1 << 12, 1 << 20), new NameTable(1 << 15, 1 << 21));

  private byte[] row(int number) {
    return RandomRows.row(("key-" + number).getBytes(ISO_8859_1), rows.tags());
  }

  /** Gives names their ids until the table is full. */
  private static byte[] pack(byte[] row, NameTable names) {
    RowPacker.Ids ids =
        (name, offset, length) -> {
          int id = names.find(name, offset, length, NameTable.hash(name, offset, length));
          if (id == 0 && length < 200 && names.size() < names.capacity() / 4) {
            id = names.size() + 1;
            names.add(id, name, offset, length);
          }
          return id;
        };
    var out = new Encoder();
    new RowPacker().pack(row, 0, row.length, ids, null, out);
    return out.toBytes();
  }

  private static HeldRow hold(byte[] packed, NameTable names) {
    return HeldRow.of(
        Arrays.copyOf(packed, packed.length + RowLayout.SLACK_BYTES), 0, packed.length, names);
  }

  private HeldRow holdAnyhow(byte[] row) {
    NameTable names = tables.get(random.nextInt(2));
    return random.nextInt(4) == 0
        ? HeldRow.of(row, 0, row.length, null)
        : hold(pack(row, names), names);
  }

  private static byte[] text(HeldRow row) {
    return row.spell(new Encoder()).toBytes();
  }

  private static void assertBehavesAs(HeldRow row, byte[] text) {
    assertThat(text(row)).isEqualTo(text);
    assertThat(row.length()).isEqualTo(text.length);
    assertThat(row.digest()).isEqualTo(Digest.ofRow(text, 0, text.length));
  }

  @Test
  void rowsFromAnyTablesMakeAChunkThatLoadsAndScansAsTheirTextDoes() {
    var held = new ArrayList<HeldRow>();
    var entries = new Encoder();
    for (int i = 0; i < ROWS; i++) {
      byte[] row = row(i);
      held.add(holdAnyhow(row));
      assertBehavesAs(held.getLast(), row);
      RowChunk.addRow(entries, row, 0, row.length);
    }
    byte[] packed = new HeldChunk(0, Shards.COUNT, held).pack();
    assertThat(RowChunk.unpack(packed).entries()).isEqualTo(entries.toBytes());
    int fromText = new RowChunk(0, Shards.COUNT, entries.toBytes()).pack().length;
    assertThat(packed.length).isLessThan(fromText + fromText / 100);
    List<HeldRow> again = HeldChunk.unpack(packed).rows();
    for (int i = 0; i < ROWS; i++) {
      assertBehavesAs(again.get(i), text(held.get(i)));
    }

    try (Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock())) {
      Stage stage = table.stage(table.version() + 1, table.position());
      stage.startReplacing(table.prepare(PackedChunk.open(packed, new Encoder(0)), new Encoder(0)));
      stage.fill(Integer.MAX_VALUE);
      stage.switchOver();
      try (Scan scan = table.scan()) {
        List<HeldRow> scanned = scan.hold(0, Shards.COUNT).rows();
        assertThat(scanned).hasSize(ROWS);
        for (HeldRow row : scanned) {
          int number = Integer.parseInt(new String(row.key(), ISO_8859_1).substring(4));
          assertBehavesAs(row, text(held.get(number)));
        }
      }
    }
  }

  @Test
  void onlyEqualRowsPackAlike() {
    int alike = 0;
    for (int i = 0; i < ROWS; i++) {
      byte[] row = row(0);
      byte[] other = random.nextBoolean() ? row : row(0);
      if (new RowComparer().packAlike(holdAnyhow(row), holdAnyhow(other), i % 2 == 0)) {
        assertThat(other).isEqualTo(row);
        alike++;
      }
    }
    assertThat(alike).isGreaterThan(ROWS / 50);
  }

  @Test
  void twoPackedRowsSpellEveryTagInWhichTheyDifferAndFewOthers() {
    var unlike = new UnlikeTags();
    long common = 0;
    long spared = 0;
    for (int i = 0; i < ROWS; i++) {
      var one = randomTags();
      var other = new TreeMap<>(one);
      var values = List.copyOf(one.values());
      other.keySet().removeIf(_ -> random.nextInt(10) == 0);
      other.replaceAll((_, value) ->
          random.nextInt(10) == 0 ? values.get(random.nextInt(values.size())) : value);
      randomTags().entrySet().stream()
          .limit(random.nextInt(3))
          .forEach(tag -> other.put(tag.getKey(), tag.getValue()));
      NameTable names = tables.get(i % 2);
      byte[] key = {1};
      var onesTags = new Encoder().bytes(key);
      var othersTags = new Encoder().bytes(key);
      byte[] first = rowOf(key, one);
      byte[] second = rowOf(key, other);
      if (unlike.spell(
          hold(pack(first, names), names),
          onesTags,
          hold(pack(second, names), names),
          othersTags)) {
        List<String> left = tagsOf(first);
        left.removeAll(tagsOf(onesTags.toBytes()));
        assertThat(tagsOf(second).containsAll(left)).isTrue();
        assertThat(tagsOf(first).stream().filter(tag -> !left.contains(tag)).toList())
            .isEqualTo(tagsOf(onesTags.toBytes()));
        assertThat(tagsOf(second).stream().filter(tag -> !left.contains(tag)).toList())
            .isEqualTo(tagsOf(othersTags.toBytes()));
        spared += left.size();
        common += tagsOf(first).stream().filter(tagsOf(second)::contains).count();
      }
    }
    assertThat(spared).isGreaterThan(common / 4);
  }

  private NavigableMap<byte[], byte[]> randomTags() {
    var tags = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    for (TagCursor tag = rows.tags().cursor(); tag.next(); ) {
      tags.put(tag.name(), tag.value());
    }
    return tags;
  }

  private static byte[] rowOf(byte[] key, NavigableMap<byte[], byte[]> tags) {
    var row = new Encoder().bytes(key);
    tags.forEach((name, value) -> row.bytes(name).bytes(value));
    return row.toBytes();
  }

  private static List<String> tagsOf(byte[] row) {
    var tags = new ArrayList<String>();
    for (var tag = new TagCursor().reset(row, 2, row.length - 2); tag.next(); ) {
      var one = new Encoder();
      tag.copyTo(one);
      tags.add(new String(one.toBytes(), ISO_8859_1));
    }
    return tags;
  }

  @Test
  void aRowFromOutsideIsRefusedOrHashesAndTravelsAsItsText() {
    NameTable names = tables.getFirst();
    List<byte[]> all = IntStream.range(0, 10 * ROWS).mapToObj(i -> pack(row(i), names)).toList();
    var checker = new RowChecker(new RowChecker.Order(names));
    int taken = 0;
    for (byte[] packed : all) {
      packed[random.nextInt(Math.min(packed.length, 60))] ^= (byte) (1 << random.nextInt(8));
      HeldRow row;
      byte[] text;
      try {
        row = hold(packed, names);
        text = row.spellChecked(new Encoder(), new TagList()).toBytes();
      } catch (MalformedException e) {
        assertThatThrownBy(() -> checker.check(hold(packed, names)))
            .isInstanceOf(MalformedException.class);
        continue;
      }
      assertThat(checker.check(hold(packed, names))).isEqualTo(Digest.ofRow(text, 0, text.length));
      taken++;
      assertBehavesAs(row, text);
      byte[] chunk = new HeldChunk(0, Shards.COUNT, List.of(row, row, row)).pack();
      assertBehavesAs(HeldChunk.unpack(chunk).rows().getLast(), text);
    }
    assertThat(taken).isPositive();
  }

  @Test
  void aPackerThatHasSeenOtherChunksListsOnlyTheNamesOfThisOne() {
    var packer = new ChunkPacker();
    for (int round = 0; round < 12; round++) {
      var chunk =
          new HeldChunk(
              0, Shards.COUNT, IntStream.range(0, ROWS / 6).mapToObj(i -> numbered(i)).toList());

      assertThat(packer.packing(chunk).pack()).isEqualTo(chunk.pack());
    }
  }

  /** Its names are long and its values short, so that compact rows always win. */
  private HeldRow numbered(int key) {
    var tags = new Tags.Builder();
    for (int i = 0; i < 20; i++) {
      String name = Long.toHexString(new SplittableRandom(random.nextInt(700)).nextLong());
      tags.put(
          name.getBytes(ISO_8859_1),
          Integer.toString(random.nextInt(1 << 24)).getBytes(ISO_8859_1));
    }
    byte[] row = new Encoder().string("key-" + key).raw(tags.build().encoded()).toBytes();
    return holdAnyhow(row);
  }
}
