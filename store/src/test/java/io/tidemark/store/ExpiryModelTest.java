package io.tidemark.store;

import static io.tidemark.store.Model.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.simkit.Seed;
import io.tidemark.store.ExpiryModel.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random histories of tags with deadlines, beside a plain map. {@code -Dhistories} runs more. */
class ExpiryModelTest {
  private static final int SHARDS = 2;
  private static final List<String> KEYS = Fixtures.crowdedKeys(36, SHARDS);

  @Test
  void readsFollowTheModelWhateverIsSweptAndHoweverLateTheLogIsReplayed() {
    long seed = Seed.fresh();
    for (int i = 0; i < Integer.getInteger("histories", 60); i++) {
      try {
        new History(seed + i).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("replay with -Dhistories=1 -Dseed=" + (seed + i), e);
      }
    }
  }

  private static final class History {
    private final SplittableRandom random;
    private final Table table = Fixtures.emptyTable(Fixtures.SETTINGS, new Fixtures.ManualClock());
    private final ExpiryModel model = new ExpiryModel();
    private final List<Change> sinceSnapshot = new ArrayList<>();
    private final List<Change> withSweeps = new ArrayList<>();
    private final long[] horizons = new long[SHARDS];
    private final String[] names;
    private final TagMatcher matcher;
    private final int kinds;
    private final int longestText;
    private long now;

    History(long seed) {
      random = new SplittableRandom(seed);
      names =
          IntStream.range(0, 1 << random.nextInt(8))
              .mapToObj(i -> "segment." + i)
              .toArray(String[]::new);
      matcher = TagMatcher.of(names);
      kinds = random.nextInt(1, 8);
      longestText = random.nextBoolean() ? 20 : 9000;
      now = random.nextInt(4) == 0 ? Deadlines.LATEST - 1000 : 1_799_000_000;
    }

    void run() {
      try (table) {
        for (int round = 0; round < 3; round++) {
          byte[] snapshot = snapshot();
          long position = table.position();
          sinceSnapshot.clear();
          withSweeps.clear();
          for (int step = 0; step < 25; step++) {
            step();
          }
          replayLate(snapshot, position);
        }
        IntStream.range(0, SHARDS).forEach(shard -> table.sweep(shard, now));
        assertThat(table.digest()).isEqualTo(digest(model.at(now)));
        assertThat(table.rows()).isEqualTo(model.at(now).rows.size());
      }
    }

    private byte[] snapshot() {
      try (Scan scan = table.scan()) {
        return random.nextBoolean()
            ? scan.read(0, Shards.COUNT).pack()
            : scan.hold(0, Shards.COUNT).pack();
      }
    }

    /** Knows only how far each shard is swept by now, and not when the sweeps came. */
    private void replayLate(byte[] snapshot, long position) {
      Stage stage = table.stage(table.version() + 1, position);
      stage.startReplacing(
          table.prepare(PackedChunk.open(snapshot, new Encoder(0)), new Encoder(0)));
      while (stage.fill(100)) {}
      if (random.nextBoolean()) {
        new Pass(stage, withSweeps, table.position(), random).finish(() -> {});
      } else {
        stage.replay(sinceSnapshot, table.position());
        IntStream.range(0, SHARDS).forEach(shard -> stage.sweep(shard, horizons[shard]));
      }
      assertThat(stage.digest()).isEqualTo(table.digest());
      step();
      assertThat(stage.digest()).isEqualTo(table.digest());
      stage.switchOver();
    }

    private void step() {
      now += random.nextInt(4);
      var changes = new ArrayList<Change>();
      for (int i = random.nextInt(50); i > 0; i--) {
        now += random.nextInt(25) == 0 ? 1 : 0;
        changes.add(change(bytes(KEYS.get(random.nextInt(KEYS.size())))).at(now));
      }
      table.apply(changes, table.position() + changes.size());
      changes.forEach(model::apply);
      sinceSnapshot.addAll(changes);
      withSweeps.addAll(changes);
      int shard = random.nextInt(SHARDS);
      if (random.nextInt(5) == 0) {
        horizons[shard] = Math.max(horizons[shard], now - random.nextInt(10));
        table.sweep(shard, horizons[shard]);
        withSweeps.add(Change.sweepShards(shard, shard + 1).at(horizons[shard]));
      }
      Fixtures.settle(table);
      assertThat(table.scrub(shard)).isTrue();
      long time = now + random.nextInt(1 << random.nextInt(7));
      ExpiryModel expected = model.at(time);
      try (TableView view = table.newView().openAt(time)) {
        KEYS.forEach(key -> check(view.get(bytes(key)), expected.rows.get(key)));
      }
    }

    private void check(Row row, Map<String, Tag> expected) {
      assertThat(row == null ? null : ExpiryModel.of(row.tags())).isEqualTo(expected);
      if (row == null) {
        return;
      }
      assertThat(row.tagsLength()).isEqualTo(ExpiryModel.tags(expected).encoded().length);
      assertThat(row.match(matcher)).isEqualTo(expected.size());
      for (int i = 0; i < 3; i++) {
        int index = random.nextInt(names.length);
        Tag tag = expected.getOrDefault(names[index], new Tag(null, Row.ABSENT));
        assertThat(new Tag(row.tag(names[index]), row.deadline(names[index]))).isEqualTo(tag);
        assertThat(matcher.deadline(index)).isEqualTo(tag.deadline());
        boolean whole = tag.value() != null && tag.value().matches("-?\\d+");
        assertThat(matcher.number(index, -77)).isEqualTo(whole ? Long.parseLong(tag.value()) : -77);
      }
    }

    private static Digest digest(ExpiryModel model) {
      Digest sum = Digest.ZERO;
      for (var row : model.rows.entrySet()) {
        byte[] encoded = RandomRows.row(bytes(row.getKey()), ExpiryModel.tags(row.getValue()));
        sum = sum.plus(Digest.ofRow(encoded, 0, encoded.length));
      }
      return sum;
    }

    private Change change(byte[] key) {
      return switch (random.nextInt(20)) {
        case 0, 1 -> Change.put(key, tags(2 * names.length));
        case 2 -> random.nextBoolean() ? Change.delete(key) : Change.unerase(key);
        case 3, 4, 5, 6 -> Change.removeTags(key, List.of(bytes(name()), bytes(name())));
        case 7, 8, 9, 10, 11, 12 -> Change.setTags(key, tags(4));
        default ->
            new Change(
                Change.Op.INCREMENT,
                key,
                ExpiryModel.tags(Map.of(name(), new Tag("", deadline()))),
                random.nextInt(-1, 9));
      };
    }

    private Tags tags(int bound) {
      var tags = new TreeMap<String, Tag>();
      for (int i = random.nextInt(bound); i > 0; i--) {
        tags.put(name(), new Tag(value(), deadline()));
      }
      return ExpiryModel.tags(tags);
    }

    private String value() {
      return switch (random.nextInt(kinds)) {
        case 0 -> "" + random.nextInt(20);
        case 1 -> "";
        case 2 -> "0." + random.nextInt(1000);
        case 3 -> "v".repeat(random.nextInt(longestText));
        case 4 -> "" + ((1 << 18) + random.nextInt(-9, 3));
        case 5 -> "" + (random.nextLong() >> random.nextInt(2, 64));
        default -> random.nextInt(100) + ":" + random.nextInt(100);
      };
    }

    private long deadline() {
      return random.nextInt(6) == 0 ? Deadlines.NEVER : now + random.nextInt(-1, 40);
    }

    private String name() {
      return names[random.nextInt(names.length)];
    }
  }
}
