package io.tidemark.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowHasher;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.core.row.TagList;
import io.tidemark.simkit.Seed;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Properties of the compact encoding, in chunks and in memory. {@code -Drounds} runs more. */
class CompactRowTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 2250);
  private static final byte[] KEY = {'k'};

  /** A chunk up to this size is compressed both ways. A larger one is judged by a sample. */
  private static final int UNSAMPLED_BYTES = 192 << 10;

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final RandomRows rows = new RandomRows(random).withDeadlines();
  private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());
  private final RowPacker packer = new RowPacker();

  @AfterEach
  void close() {
    table.close();
  }

  private byte[] pack(byte[] row, RowPacker.Ids ids, TagList earlier) {
    var out = new Encoder(0);
    packer.pack(row, 0, row.length, ids, earlier, out);
    return out.toBytes();
  }

  private byte[] unpack(byte[] packed, TagList parts) {
    var out = new Encoder(0);
    byte[] padded = Arrays.copyOf(packed, packed.length + 64);
    new RowUnpacker().unpack(padded, 0, packed.length, table.dictionary().names(), out, parts);
    return out.toBytes();
  }

  private Digest hash(byte[] packed) {
    byte[] padded = Arrays.copyOf(packed, packed.length + 64);
    int tags = RowLayout.tagsOffset(packed, 0, packed.length);
    return new RowHasher().ofTags(padded, tags, packed.length, table.dictionary().names());
  }

  private static Digest hashOfTags(byte[] row) {
    return Digest.ofTags(row, RowLayout.tagsOffset(row, 0, row.length), row.length);
  }

  /** Gives most names an id at once, and the others never. */
  private int id(byte[] name, int offset, int length) {
    if (Shards.hash(name, offset, length) % 5 == 0 || length > 200) {
      return 0;
    }
    table.dictionary().allowFor(1L << 40);
    table.dictionary().idFor(name, offset, length, 1);
    return table.dictionary().idFor(name, offset, length, 2);
  }

  @Test
  void anyRowComesBackExactlyAndGrowsByAtMostAByte() {
    for (int round = 0; round < ROUNDS; round++) {
      byte[] row = RandomRows.row(rows.bytes(random.nextInt(200)), rows.tags());
      byte[] packed = pack(row, this::id, null);
      assertThat(packed.length).isLessThanOrEqualTo(row.length + 1);
      var parts = new TagList();
      assertThat(unpack(packed, parts)).isEqualTo(row);
      assertThat(hash(packed)).isEqualTo(hashOfTags(row));

      var editor = new RowEditor().load(row, 0, row.length);
      editor.apply(Change.removeTags(KEY, List.of(rows.name(), rows.name())));
      editor.apply(Change.setTags(KEY, random.nextBoolean() ? rows.tags() : Tags.EMPTY));
      byte[] changed = Arrays.copyOf(editor.array(), editor.length());
      assertThat(pack(changed, this::id, parts)).isEqualTo(pack(changed, this::id, null));
    }
  }

  @Test
  void aRowOfAnyBytesIsRefusedOrUnpacked() {
    int refused = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] packed = pack(RandomRows.row(KEY, rows.tags()), this::id, null);
      for (int i = 0; i < 20; i++) {
        try {
          unpack(mutate(packed), new TagList());
        } catch (MalformedException e) {
          refused++;
        }
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void damageThatLeavesARowsHashAloneLeavesItsTagsAlone() {
    int unharmed = 0;
    for (int round = 0; round < ROUNDS; round++) {
      byte[] row = RandomRows.row(KEY, rows.tags());
      byte[] packed = pack(row, this::id, null);
      Digest expected = hashOfTags(row);
      for (int i = 0; i < 20; i++) {
        byte[] damaged = mutate(packed);
        if (damaged[0] == 1 && damaged.length > 1 && hashesTo(expected, damaged)) {
          damaged[1] = KEY[0];
          assertThat(inNameOrder(unpack(damaged, null))).isEqualTo(row);
          unharmed++;
        }
      }
    }
    assertThat(unharmed).isPositive();
  }

  /** A hash is a sum, so it cannot see order. The row's checksum does: see {@link RotTest}. */
  private static byte[] inNameOrder(byte[] row) {
    var in = new Decoder(row, 0, row.length);
    var out = new Encoder();
    out.bytes(in.bytes());
    var tags = new ArrayList<byte[][]>();
    for (var tag = new TagCursor().reset(row, in.offset(), in.remaining()); tag.next(); ) {
      var whole = new Encoder();
      tag.copyTo(whole);
      tags.add(new byte[][] {tag.name(), whole.toBytes()});
    }
    tags.sort((a, b) -> Arrays.compareUnsigned(a[0], b[0]));
    tags.forEach(tag -> out.raw(tag[1]));
    assertThat(out.toBytes()).hasSameSizeAs(row);
    return out.toBytes();
  }

  private boolean hashesTo(Digest expected, byte[] packed) {
    try {
      return hash(packed).equals(expected);
    } catch (MalformedException e) {
      return false;
    }
  }

  private byte[] mutate(byte[] bytes) {
    byte[] copy =
        Arrays.copyOf(
            bytes, random.nextInt(9) == 0 ? random.nextInt(1, bytes.length + 9) : bytes.length);
    for (int i = random.nextInt(3); i >= 0; i--) {
      int at = random.nextInt(random.nextBoolean() ? copy.length : Math.min(copy.length, 24));
      copy[at] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
    }
    return copy;
  }

  private static RowChunk chunk(RandomRows rows, int count, Map<byte[], Tags> content) {
    var entries = new Encoder();
    for (int i = 0; i < count; i++) {
      byte[] key = ("key-" + i).getBytes(ISO_8859_1);
      Tags tags = rows.tags();
      content.put(key, tags);
      byte[] row = RandomRows.row(key, tags);
      RowChunk.addRow(entries, row, 0, row.length);
    }
    return new RowChunk(0, Shards.COUNT, entries.toBytes());
  }

  private Stage stage(byte[] packed) {
    Stage stage = table.stage(table.version() + 1, table.position());
    try {
      stage.startReplacing(table.prepare(PackedChunk.open(packed, new Encoder(0)), new Encoder(0)));
      stage.fill(Integer.MAX_VALUE);
      return stage;
    } catch (MalformedException e) {
      stage.abandon();
      throw e;
    }
  }

  /** The chunk as release 0.1 packed it. */
  private static byte[] packAsBefore(RowChunk chunk) {
    var out = new Encoder().u8(1).varint(chunk.firstShard()).varint(chunk.endShard());
    Compression.pack(chunk.entries(), chunk.length(), out);
    return out.toBytes();
  }

  /** The rows are given, as some can always be drawn whose sample is unlike the rest. */
  @Test
  void chunksAreNoLargerThanWithCanonicalRows() {
    var given = new RandomRows(new SplittableRandom(1));
    int sampled = 0;
    for (int round = 0; round < 100; round++) {
      RowChunk chunk = chunk(given, 300, new TreeMap<>(Arrays::compare));
      assertThat(chunk.pack().length).isLessThan(packAsBefore(chunk).length + 8);
      sampled += chunk.length() > UNSAMPLED_BYTES ? 1 : 0;
    }
    assertThat(sampled).isGreaterThan(5);
  }

  @Test
  @ExpectedToFail("a large chunk is judged by its start")
  void aChunkWhoseStartIsUnlikeTheRestIsNoLargerEither() {
    var given = new RandomRows(new SplittableRandom(2432));
    for (int round = 0; round < 5; round++) {
      RowChunk chunk = chunk(given, 300, new TreeMap<>(Arrays::compare));
      assertThat(chunk.pack().length).isLessThan(packAsBefore(chunk).length + 8);
    }
  }

  @Test
  void everyWayOfReadingAChunksRowsGivesTheirTags() {
    for (int round = 0; round < ROUNDS / 300; round++) {
      var content = new TreeMap<byte[], Tags>(Arrays::compare);
      RowChunk chunk = chunk(rows, 300, content);
      byte[] packed = chunk.pack();
      assertThat(RowChunk.unpack(packed).entries()).isEqualTo(chunk.entries());
      int before = packAsBefore(chunk).length;
      assertThat(packed.length)
          .isLessThan(before + (chunk.length() <= UNSAMPLED_BYTES ? 8 : before / 10));
      stage(packed).switchOver();
      Digest sum = Digest.ZERO;
      for (var at = chunk.cursor(); at.next(); ) {
        sum = sum.plus(Digest.ofRow(chunk.entries(), at.rowOffset(), at.rowLength()));
      }
      assertThat(table.digest()).isEqualTo(sum);
      assertThat(table.rowBytes())
          .isEqualTo(
              content.entrySet().stream()
                  .mapToLong(it -> RandomRows.row(it.getKey(), it.getValue()).length)
                  .sum());
      try (TableView view = table.newView().open()) {
        content.forEach((key, tags) -> check(view.get(key), tags));
      }
    }
  }

  private void check(Row row, Tags tags) {
    assertThat(row.tags()).isEqualTo(tags);
    var expected = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    IntStream.range(0, 5).forEach(_ -> expected.put(rows.name(), null));
    int oneIn = random.nextBoolean() ? 1 : 1 + tags.encoded().length / 2000;
    var all = new TreeMap<byte[], byte[]>(Arrays::compareUnsigned);
    for (TagCursor tag = tags.cursor(); tag.next(); ) {
      all.put(tag.name(), tag.value());
      if (expected.containsKey(tag.name()) || random.nextInt(oneIn * oneIn) == 0) {
        expected.put(tag.name(), tag.value());
      }
    }
    var names = expected.keySet().stream().map(TagName::of).toList();
    var matcher = TagMatcher.of(names);
    assertThat(row.match(matcher))
        .isEqualTo(expected.keySet().stream().filter(all::containsKey).count());
    for (int i = 0; i < matcher.count(); i++) {
      assertThat(all.containsKey(names.get(matcher.found(i)).bytes)).isTrue();
    }
    for (int i = 0; i < names.size(); i++) {
      TagName name = names.get(i);
      byte[] value = expected.get(name.bytes);
      String text = value == null ? "" : new String(value, ISO_8859_1);
      double decimal =
          text.matches("[-+]?\\d+(\\.\\d+)?([eE][-+]?\\d+)?") ? Double.parseDouble(text) : -77;
      double error =
          text.length() <= 15 && !text.matches(".*[eE][-+]?\\d\\d+")
              ? 0
              : Math.abs(decimal) * 1e-15;
      boolean right =
          Arrays.equals(row.tag(name.bytes), value)
              && row.tag(name, new byte[4]) == (value == null ? Row.ABSENT : value.length)
              && row.has(name) == (value != null)
              && matcher.has(i) == (value != null)
              && row.number(name, -77) == whole(text)
              && matcher.number(i, -77) == whole(text)
              && (row.decimal(name, -77) == decimal
                  || Math.abs(row.decimal(name, -77) - decimal) <= error)
              && matcher.decimal(i, -77) == row.decimal(name, -77);
      assertThat(right).as("reads of the value %s", text).isTrue();
    }
  }

  private static long whole(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      return -77;
    }
  }

  /** Chunks this small are not compressed, so that the damage reaches the rows and the names. */
  @Test
  void aDamagedChunkIsRefusedOrMissesItsDigestOrHoldsTheSameRows() {
    var model = new Model();
    var entries = new Encoder();
    for (int i = 0; i < 8; i++) {
      var tags =
          Map.of("a.common.name", "" + i, "a.common.time", "1:" + i, "word", "w", "x", "0.5");
      model.rows.put("k" + i, tags);
      byte[] row = Model.encode("k" + i, tags);
      RowChunk.addRow(entries, row, 0, row.length);
    }
    byte[] packed = new RowChunk(0, Shards.COUNT, entries.toBytes()).pack();
    assertThat(packed.length).isLessThan(entries.length());
    int loaded = 0;
    for (int round = 0; round < ROUNDS; round++) {
      try {
        Stage stage = stage(mutate(packed));
        loaded++;
        for (int i = 0; i < 8; i++) {
          assertThat(stage.scrub(Model.shard("k" + i))).isTrue();
        }
        stage.seal();
        if (stage.whole() && stage.loadedAs(model.digest(), Groups.ALL)) {
          try (TableView view = stage.newView().open()) {
            model.rows.forEach((key, tags) -> assertThat(Model.read(view, key)).isEqualTo(tags));
          }
        }
        stage.abandon();
      } catch (MalformedException e) {
        assertThat(e).hasMessageNotContaining("null");
      }
      Fixtures.settle(table);
    }
    assertThat(loaded).isBetween(1, ROUNDS - 1);
  }

  @Test
  void aSnapshotOfTheFirstReleaseMeetsItsDigestThoughRowsAreHashedAnew() {
    var model = new Model();
    model.rows.put("large", Map.of("a", "x".repeat(20_000), "b", "1"));
    model.rows.put("small", Map.of("seen", "17"));
    // What a24d765 made of these rows.
    String chunk =
        "01008020c39c013728b52ffd60434d6d0100440200af9c01056c617267650161a09c01"
            + "7801620131000e05736d616c6c047365656e0231370100389c1d2c01";
    var stated = new Digest(0xdce88a8278e7d8c2L, 0x2931f8e700f5f372L);
    Stage stage = stage(HexFormat.of().parseHex(chunk));
    assertThat(stage.digest()).isEqualTo(model.digest()).isNotEqualTo(stated);
    assertThat(stage.loadedAs(stated, Groups.ALL)).isTrue();
    assertThat(stage.loadedAs(stated.plus(new Digest(0, 1)), Groups.ALL)).isFalse();
  }

  @Test
  void aChunkForetellsItsSizeInMemoryWhetherOrNotNamesRepeat() {
    for (int names : List.of(500, Integer.MAX_VALUE)) {
      var model = new Model();
      for (int row = 0; row < 1000; row++) {
        var tags = new TreeMap<String, String>();
        random.ints(40, 0, names).forEach(name -> tags.put("a.segment." + name, "" + name % 999));
        model.rows.put("user-" + row, tags);
      }
      RowChunk chunk = model.snapshot(0, Shards.COUNT);
      assertThat(chunk.describe(chunk.pack()).rawBytes())
          .isEqualTo(chunk.compactBytes())
          .isCloseTo(table.prepare(chunk).rows.length(), withinPercentage(20));
    }
  }

  @Test
  void patchedRowsStayRightAndAreStillSharedWithAnEqualSnapshot() {
    var model = new Model();
    for (int round = 0; round < 10 * ROUNDS; round++) {
      String key = "user-" + random.nextInt(8);
      var tags = new TreeMap<String, String>();
      for (int i = random.nextInt(1, 4); i > 0; i--) {
        int name = random.nextInt(60);
        tags.put(
            "segment." + name,
            switch (random.nextInt(40) == 0 ? random.nextInt(4) : name % 3) {
              case 0 -> "" + random.nextInt(-5, 500);
              case 1 -> "" + (1_799_000_000 + random.nextInt(100_000));
              case 2 -> "0." + random.nextInt(100, 1000);
              default -> "word";
            });
      }
      Change change =
          switch (random.nextInt(4)) {
            case 0 -> Change.removeTags(key, tags.keySet().toArray(String[]::new));
            case 1 -> Change.increment(key, "segment." + 3 * random.nextInt(20), 1);
            default -> Change.setTags(key, tags);
          };
      Fixtures.apply(table, change);
      try (TableView view = table.newView().open()) {
        assertThat(Model.read(view, key)).isEqualTo(model.apply(List.of(change)).rows.get(key));
      }
    }
    assertThat(table.digest()).isEqualTo(model.digest());
    List<Long> slots = slots(model);
    assertThat(slots)
        .anyMatch(slot -> (Block.word(Block.tags(Slot.address(slot))) & RowLayout.PATCHED) != 0);
    byte[] checkpoint = table.scan().hold(0, Shards.COUNT).pack();
    Fixtures.load(table, model);
    assertThat(slots(model)).isEqualTo(slots);

    // They stay so through a checkpoint, whichever of the two is loaded first.
    Fixtures.load(Fixtures.load(table, new Model()), model);
    slots = slots(model);
    load(checkpoint);
    assertThat(slots(model)).isEqualTo(slots);
    Fixtures.load(table, new Model());
    load(checkpoint);
    slots = slots(model);
    Fixtures.load(table, model);
    assertThat(slots(model)).isEqualTo(slots);
  }

  private void load(byte[] chunk) {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.startReplacing(table.prepare(PackedChunk.open(chunk, new Encoder(0)), new Encoder(0)));
    while (stage.fill(Integer.MAX_VALUE)) {}
    stage.switchOver();
  }

  private List<Long> slots(Model model) {
    return model.rows.keySet().stream()
        .map(Model::bytes)
        .map(key -> table.shards()[Shards.of(key)].find(Shards.hash(key, 0, key.length), key))
        .toList();
  }

  @Test
  void matchingAndNumbersAllocateNothing() {
    var changes = new ArrayList<Change>();
    for (String key : List.of("a", "b", "k")) {
      changes.add(
          Change.put(
              key,
              Map.of("seen", "17", "score", "0.25", "only-" + key, "007", "packed", "abcdefgh")));
    }
    table.apply(changes, 3);
    TagName seen = TagName.of("seen");
    var matcher = TagMatcher.of("score", "only-k", "missing");
    TagName packed = TagName.of("packed");
    var floats = new float[2];
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    TableView view = table.newView();
    var row = new Row();
    double sum = 0;
    long before = 0;
    for (int i = -1000; i < 100_000; i++) {
      before = i == 0 ? threads.getCurrentThreadAllocatedBytes() : before;
      view.open().get(KEY, 0, 1, row);
      sum +=
          row.number(seen, 0) + row.match(matcher) + matcher.decimal(0, 0) + matcher.number(1, 0);
      sum += row.floats(packed, floats) - 2;
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
    assertThat(sum).isEqualTo(101_000 * 26.25);
    assertThatThrownBy(() -> TagMatcher.of("a", "a")).hasMessageContaining("given twice");
  }
}
