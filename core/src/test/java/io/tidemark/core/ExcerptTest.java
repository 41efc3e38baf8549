package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.source.Cursors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Random batches, read and cut by random groups. */
class ExcerptTest {
  private static final int ROUNDS = 400;

  private final Samples samples = new Samples();
  private final SplittableRandom random = samples.random;

  /** A change with all that the log says of it. */
  private record Placed(
      long position, Change change, long time, String source, long offset, String writer) {}

  private Batch.Contents contents() {
    var writes = new ArrayList<Write>();
    long time = random.nextInt(3) * 900_000_000L;
    for (int left = random.nextInt(1, 8); left > 0; left--) {
      time += random.nextInt(4) == 0 ? random.nextInt(300) : 0;
      writes.add(write().at(time).by(List.of("", "etl", "feed-0").get(random.nextInt(3))));
    }
    var source = Cursors.Source.at("feed-0", "", samples.position());
    long through = Write.count(writes);
    return new Batch.Contents(
        writes,
        random.nextBoolean()
            ? Cursors.none(through)
            : new Cursors(through, List.of(source), List.of()));
  }

  private Write write() {
    if (random.nextInt(12) == 0) {
      return Write.of(List.of(Change.sweepShards(random.nextInt(100), 100)));
    }
    List<Change> changes =
        IntStream.range(0, random.nextInt(1, 1 << random.nextInt(1, 6)))
            .mapToObj(_ -> samples.change(samples.bytes(random.nextInt(1, 4))))
            .toList();
    List<Long> offsets = changes.stream().map(_ -> samples.anyLong()).toList();
    return random.nextBoolean()
        ? Write.of(changes).exactly()
        : new Write(changes, "feed-" + random.nextInt(3), offsets, samples.anyLong());
  }

  private Selection within(Selection outer) {
    int first = random.nextInt(Groups.COUNT);
    Groups groups =
        switch (random.nextInt(4)) {
          case 0 -> new Groups(random.nextLong());
          case 1 -> Groups.ALL;
          default -> Groups.range(first, random.nextInt(first, Groups.COUNT) + 1);
        };
    groups = groups.and(outer.groups());
    return groups.size() == 0
        ? outer
        : new Selection(groups, outer.outline() && random.nextBoolean());
  }

  private static boolean isIn(Change change, Groups groups) {
    return change.op() == Change.Op.SWEEP || groups.hasShard(Shards.of(change.key()));
  }

  private static List<Placed> placed(List<Write> writes, Groups groups) {
    var all = new ArrayList<Placed>();
    for (Write write : writes) {
      for (int i = 0; i < write.changes().size(); i++) {
        long offset = write.source().isEmpty() ? -1 : write.offsets().get(i);
        Change change = write.changes().get(i);
        all.add(
            new Placed(
                all.size() + 1, change, write.time(), write.source(), offset, write.writer()));
      }
    }
    return all.stream().filter(each -> isIn(each.change, groups)).toList();
  }

  private static List<Placed> placed(BatchIndex index) {
    return IntStream.range(0, index.size())
        .mapToObj(i ->
            new Placed(
                index.position(i),
                index.change(i),
                index.change(i).time(),
                index.write(i).source(),
                index.offset(i),
                index.write(i).writer()))
        .toList();
  }

  /** As far as a table can tell: each key's changes in order, with their times and the sweeps. */
  private static List<List<String>> effect(BatchIndex index, Groups groups) {
    return IntStream.range(0, Groups.COUNT)
        .mapToObj(Groups::only)
        .filter(groups::hasAll)
        .map(group -> index.changes(group).stream().map(ExcerptTest::spelled).toList())
        .toList();
  }

  private static String spelled(Change change) {
    var out = new Encoder();
    change.encodeSaved(out);
    return change.time() + Arrays.toString(out.toBytes());
  }

  @Test
  void aWholeBatchGivesBackAllThatItWasMadeOf() {
    for (int round = 0; round < ROUNDS; round++) {
      Batch.Contents contents = contents();
      Batch batch = Batch.of(0, samples.anyLong(), 5, contents);

      assertThat(batch.contents()).isEqualTo(contents);
      assertThat(placed(BatchIndex.of(batch))).isEqualTo(placed(contents.writes(), Groups.ALL));
      assertThat(BatchIndex.of(batch).move()).isEqualTo(CursorMove.of(contents));
    }
  }

  @Test
  void anExcerptHasItsGroupsChangesAndTheChainOfTheWhole() {
    for (int round = 0; round < ROUNDS; round++) {
      Batch.Contents contents = contents();
      Batch whole = Batch.of(0, samples.anyLong(), 5, contents);
      Selection part = within(Selection.WHOLE);
      List<Placed> expected = placed(contents.writes(), part.groups());

      Batch excerpt = BatchIndex.of(whole).excerpt(part).repacked();

      assertThat(Batch.ofRaw(0, whole.count(), whole.chainBefore(), 5, excerpt.raw()).chain())
          .isEqualTo(whole.chain());
      var index = BatchIndex.of(excerpt);
      assertThat(index.selection()).isEqualTo(part).isEqualTo(excerpt.selection());
      assertThat(index.move()).isEqualTo(CursorMove.of(contents));
      assertThat(index.changes(part.groups()).stream().map(ExcerptTest::spelled))
          .containsExactlyElementsOf(expected.stream().map(each -> spelled(each.change)).toList());
      if (part.outline()) {
        assertThat(placed(index)).isEqualTo(expected);
        assertThat(index.writes()).isEqualTo(BatchIndex.of(whole).writes());
      }
    }
  }

  @Test
  void anExcerptIsTheSameBytesWhicheverWiderOneItIsCutFrom() {
    for (int round = 0; round < ROUNDS; round++) {
      var whole = BatchIndex.of(Batch.of(0, samples.anyLong(), 5, contents()));
      Selection wide = within(Selection.WHOLE);
      Selection narrow = within(wide);

      assertThat(BatchIndex.of(whole.excerpt(wide)).excerpt(narrow).raw())
          .isEqualTo(whole.excerpt(narrow).raw());
    }
  }

  @Test
  void anExcerptRefusesWhoeverAsksForMore() {
    var half = new Selection(Groups.range(0, 32), false);
    Batch excerpt = BatchIndex.of(Batch.of(0, 0, 5, contents())).excerpt(half);
    var index = BatchIndex.of(excerpt);

    excerpt.verify(half);
    List<Runnable> greedy =
        List.of(
            excerpt::verify,
            excerpt::writes,
            excerpt::changes,
            index::writes,
            () -> excerpt.verify(new Selection(half.groups(), true)),
            () -> index.changes(Groups.range(0, 33)),
            () -> index.excerpt(new Selection(Groups.only(32), false)));
    greedy.forEach(each -> assertThatThrownBy(each::run).hasMessage(Batch.LACKS_GROUPS));
  }

  @Test
  void aCutterThatDropsSwapsRepeatsOrRedatesAChangeIsCaughtWhateverProofItSends() {
    for (int round = 0; round < ROUNDS; round++) {
      Batch whole = Batch.of(0, samples.anyLong(), 5, contents());
      Selection part = within(Selection.WHOLE);
      var honest = BatchIndex.of(BatchIndex.of(whole).excerpt(part));
      var changes = new ArrayList<>(honest.changes(part.groups()));
      if (changes.isEmpty() || part.isWhole()) {
        continue;
      }
      Change victim = changes.get(random.nextInt(changes.size()));
      switch (random.nextInt(4)) {
        case 0 -> changes.remove(victim);
        case 1 -> changes.add(victim);
        case 2 -> Collections.swap(changes, 0, changes.size() - 1);
        default -> changes.set(changes.indexOf(victim), victim.at(victim.time() / 2));
      }

      assertHarmless(withChanges(honest, changes), honest);
    }
  }

  /** The excerpt with its own head and proof, and other changes. */
  private static Batch withChanges(BatchIndex excerpt, List<Change> changes) {
    long latest = excerpt.move().time();
    var own = new Encoder();
    ChangeList.encode(alone(excerpt.changes(excerpt.selection().groups())), latest, own);
    byte[] raw = excerpt.batch().raw();
    var forged = new Encoder().raw(raw, 0, raw.length - own.length());
    ChangeList.encode(alone(changes), latest, forged);
    return excerpt.batch().withPacked(Compression.asIs(forged.array(), forged.length()));
  }

  private static List<Write> alone(List<Change> changes) {
    return changes.stream().map(change -> Write.of(List.of(change))).toList();
  }

  @Test
  void noDamageToAnExcerptGivesOtherChanges() {
    for (int round = 0; round < 10 * ROUNDS; round++) {
      Batch excerpt = BatchIndex.of(Batch.of(0, 0, 5, contents())).excerpt(within(Selection.WHOLE));
      byte[] raw = excerpt.raw();
      int at = random.nextInt(random.nextBoolean() ? raw.length : Math.min(raw.length, 60));
      raw[at] ^= (byte) (1 << random.nextInt(8));
      int length = random.nextInt(8) == 0 ? at : raw.length;

      assertHarmless(excerpt.withPacked(Compression.asIs(raw, length)), BatchIndex.of(excerpt));
    }
  }

  private static void assertHarmless(Batch suspect, BatchIndex honest) {
    Selection part = honest.selection();
    try {
      suspect.verify(part);
      var index = BatchIndex.of(suspect);
      assertThat(effect(index, part.groups())).isEqualTo(effect(honest, part.groups()));
      assertThat(index.move()).isEqualTo(honest.move());
      if (part.outline() && index.selection().equals(part)) {
        assertThat(placed(index)).isEqualTo(placed(honest));
      }
    } catch (MalformedException caught) {
      assertThat(suspect.raw()).isNotEqualTo(honest.batch().raw());
    }
  }

  @Test
  void aBatchOfAnEarlierReleaseIsReadByGroupAndStaysWhole() {
    for (int round = 0; round < ROUNDS; round++) {
      Batch.Contents signed = contents();
      List<Write> writes = signed.writes().stream().map(write -> write.by("")).toList();
      Batch plain = PlainLayout.batch(0, 7, 5, new Batch.Contents(writes, signed.stated()));
      Selection part = within(Selection.WHOLE);

      var index = BatchIndex.of(plain);

      assertThat(placed(index)).isEqualTo(placed(writes, Groups.ALL));
      assertThat(index.changes(part.groups()))
          .isEqualTo(placed(writes, part.groups()).stream().map(Placed::change).toList());
      assertThat(index.excerpt(part)).isSameAs(plain);
    }
  }

  @Test
  void aHostIsNotSentTheWritersName() {
    var write = Write.of(List.of(Change.put("k", Map.of("tag", "value"))));
    Selection tenth = Selection.of(Slice.holding("k", 10));

    Batch named =
        BatchIndex.of(Batch.of(0, 0, 5, List.of(write.by("w".repeat(200))))).excerpt(tenth);

    assertThat(named.rawLength())
        .isEqualTo(BatchIndex.of(Batch.of(0, 0, 5, List.of(write))).excerpt(tenth).rawLength());
  }
}
