package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.store.ExpiryModel.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * A table with every kind of row, each of which any process can work out from a version and a
 * position alone. Names come and go, so its dictionary is renewed.
 */
final class Timeline {
  static final int SHARDS = 8;

  /** In shard order. The first half of the shards have small rows. */
  static final List<String> KEYS =
      Fixtures.crowdedKeys(1200, SHARDS).stream()
          .sorted(Comparator.comparingInt(Model::shard))
          .toList();

  /** Each position puts one row in this many anew. */
  private static final int TURN = 50;

  private static final long START_SECONDS = 1_799_000_000;
  private static final TagName AT = TagName.of("at");

  private Timeline() {}

  /** Such rows differ between versions, and take no changes. */
  private static boolean isBuilt(int key) {
    return key % 13 == 0;
  }

  /** Such rows are in pages, and count the positions. */
  private static boolean isCounter(int key) {
    return key % 400 == 1;
  }

  private static Map<String, Tag> row(int key, long version, long position) {
    var row = new TreeMap<String, Tag>();
    if (isCounter(key)) {
      for (int tag = 0; tag < 100; tag++) {
        row.put("wide." + tag, new Tag("w".repeat(200), Deadlines.NEVER));
      }
      row.put("wide.50n", new Tag("" + position, Deadlines.NEVER));
      return row;
    }
    long putAt = isBuilt(key) ? version : position - Math.floorMod(position - key, TURN);
    var random = new SplittableRandom(putAt * KEYS.size() + key);
    int kind = key < KEYS.size() / 2 ? random.nextInt(-8, 1) : random.nextInt(40);
    if (kind == 0) {
      return null;
    }
    row.put("at", new Tag("" + putAt, Deadlines.NEVER));
    for (int tag = kind < 0 ? 0 : kind == 1 ? 150 : random.nextInt(30); tag > 0; tag--) {
      String name = "topic." + putAt / TURN + "." + random.nextInt(300);
      String value =
          kind < 10 ? "text".repeat(random.nextInt(kind == 1 ? 100 : 5)) : "" + random.nextInt(20);
      row.put(
          name,
          new Tag(
              value,
              kind % 3 == 0 ? START_SECONDS + putAt + random.nextInt(1, TURN) : Deadlines.NEVER));
    }
    if (kind % 6 == 0 && row.size() > 1) {
      row.remove("at");
    }
    return row;
  }

  private static RowChunk chunk(long version, long position, IntPredicate wanted, boolean delta) {
    var out = new Encoder();
    for (int key = 0; key < KEYS.size(); key++) {
      Map<String, Tag> row = wanted.test(key) ? row(key, version, position) : null;
      if (row != null) {
        byte[] encoded = RandomRows.row(bytes(KEYS.get(key)), ExpiryModel.tags(row));
        RowChunk.addRow(out, encoded, 0, encoded.length);
      } else if (delta && wanted.test(key)) {
        RowChunk.addTombstone(out, bytes(KEYS.get(key)));
      }
    }
    return new RowChunk(0, Shards.COUNT, out.toBytes());
  }

  /** Sets the log's clock so far back that changes alone give views their time, in any process. */
  static void ignoreClocks(Table table) {
    table.setTime(-START_SECONDS * 1000, 0);
  }

  static void applyNext(Table table) {
    long position = table.position() + 1;
    var changes = new ArrayList<Change>();
    for (int key = 0; key < KEYS.size(); key++) {
      if (isCounter(key)) {
        changes.add(Change.increment(KEYS.get(key), "wide.50n", 1));
      } else if (!isBuilt(key) && (position - key) % TURN == 0) {
        Map<String, Tag> row = row(key, 0, position);
        changes.add(
            row == null
                ? Change.delete(KEYS.get(key))
                : Change.put(bytes(KEYS.get(key)), ExpiryModel.tags(row)));
      }
    }
    changes.replaceAll(change -> change.at(START_SECONDS + position));
    table.apply(changes, position);
  }

  static void refreshBySnapshot(Table table) {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.replace(chunk(stage.version(), stage.position(), _ -> true, false));
    stage.switchOver();
    table.showToReaders();
  }

  static void refreshByDelta(Table table) {
    Stage stage = table.stage(table.version() + 1, table.position());
    stage.overlay(chunk(stage.version(), stage.position(), Timeline::isBuilt, true));
    stage.seal();
    applyNext(table);
    table.work(1000);
    stage.switchOver();
  }

  /** One thing of those that a writer does. */
  static void carryOn(Table table, SplittableRandom random) {
    switch (random.nextInt(200)) {
      case 0 -> refreshBySnapshot(table);
      case 1, 2 -> refreshByDelta(table);
      case 3, 4 -> assertThat(table.scrub(random.nextInt(SHARDS))).isTrue();
      default -> applyNext(table);
    }
    table.work(1000);
  }

  static void checkWhole(Table table) {
    RowChunk all = chunk(table.version(), table.position(), _ -> true, false);
    Digest sum = Digest.ZERO;
    for (var at = all.cursor(); at.next(); ) {
      sum = sum.plus(Digest.ofRow(all.entries(), at.rowOffset(), at.rowLength()));
    }
    assertThat(table.digest()).isEqualTo(sum);
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(table.scrub(shard)).isTrue();
    }
  }

  static void checkAll(TableView view) {
    List<Row> rows = view.getAll(KEYS.stream().map(Model::bytes).toList());
    for (int key = 0; key < KEYS.size(); key++) {
      check(view, key, rows.get(key));
    }
  }

  private static Map<String, Tag> visible(int key, long version, long position, long time) {
    var model = new ExpiryModel();
    Map<String, Tag> stored = row(key, version, position);
    if (stored != null) {
      model.rows.put("", stored);
    }
    return model.at(time).rows.get("");
  }

  /**
   * Checks a read by another process, unless that refuses it, and returns its status.
   *
   * @param view its answer to {@code open}
   * @param read {@code get}, {@code batch}, {@code match} for the name "at", or {@code scan} with
   *     all keys
   */
  static String check(ReaderProcess reader, ReaderProcess.Answer view, String read, int[] keys) {
    var answer = reader.ask(read, Arrays.stream(keys).mapToObj(KEYS::get).toArray(String[]::new));
    if (!answer.status().equals("ok")) {
      return answer.status();
    }
    boolean scan = read.equals("scan");
    long version = view.number(0);
    long position = view.number(1);
    long time = view.number(2);
    var expected = new ArrayList<String>();
    for (int key : keys) {
      Map<String, Tag> row = visible(key, version, position, time);
      String prefix = scan ? ReaderProcess.HEX.formatHex(bytes(KEYS.get(key))) + ":" : "";
      if (row != null && read.equals("match")) {
        row = row.containsKey("at") ? Map.of("at", row.get("at")) : Map.of();
        prefix = row.isEmpty() ? "" : "0#";
      }
      if (row != null || !scan) {
        expected.add(prefix + ReaderProcess.show(row == null ? null : ExpiryModel.tags(row)));
      }
    }
    var actual = new ArrayList<>(answer.words());
    if (scan) {
      actual.sort(null);
      expected.sort(null);
    }
    assertThat(actual).as("%s in %s", read, view).isEqualTo(expected);
    return answer.status();
  }

  /** Reads a row whole, and by its names. */
  static void check(TableView view, int key) {
    byte[] name = bytes(KEYS.get(key));
    check(view, key, key % 2 == 0 ? view.get(name) : view.getAll(List.of(name)).getFirst());
  }

  private static void check(TableView view, int key, Row row) {
    assertThat(view.position() == 0 || view.time() >= START_SECONDS + view.position()).isTrue();
    Map<String, Tag> expected = visible(key, view.version(), view.position(), view.time());

    assertThat(row == null ? null : ExpiryModel.of(row.tags()))
        .as("%s at %d of version %d", KEYS.get(key), view.position(), view.version())
        .isEqualTo(expected);
    if (row != null) {
      String name =
          expected.keySet().stream().skip(key % expected.size()).findFirst().orElseThrow();
      assertThat(row.tag(name)).isEqualTo(expected.get(name).value());
      assertThat(row.has(AT)).isEqualTo(expected.containsKey("at"));
      assertThat(row.match(TagMatcher.of(name, "no such name"))).isEqualTo(1);
    }
  }
}
