package io.tidemark.core;

import static io.tidemark.core.EpochHistory.Relation.ANCESTOR;
import static io.tidemark.core.EpochHistory.Relation.DESCENDANT;
import static io.tidemark.core.EpochHistory.Relation.FORKED;
import static io.tidemark.core.EpochHistory.Relation.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EpochHistoryTest {
  /** An entry in a tree of histories, which knows the truth by its parent. */
  private static final class Entry {
    Entry parent;
    EpochHistory history = EpochHistory.NONE;
    boolean continued;

    Entry next(Random random) {
      var next = new Entry();
      next.parent = this;
      long index = history.index() + 1;
      boolean elected = continued || parent == null || random.nextInt(4) == 0;
      continued |= !elected;
      next.history =
          (elected
                  ? history.begin(new Epoch(random.nextLong(), index, history.position()))
                  : history)
              .reaching(index, history.position() + random.nextInt(2));
      return next;
    }

    boolean comesFrom(Entry other) {
      return this == other || (parent != null && parent.comesFrom(other));
    }

    Entry lastShared(Entry other) {
      return other.comesFrom(this) ? this : parent.lastShared(other);
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void wholeHistoriesAlwaysTellTheTruthAndPartialOnesNeverLie(long seed) {
    var random = new Random(seed);
    var entries = new ArrayList<>(List.of(new Entry().next(random)));
    while (entries.size() < 120) {
      boolean goesBack = random.nextInt(8) == 0;
      Entry from = goesBack ? entries.get(random.nextInt(entries.size())) : entries.getLast();
      entries.add(from.next(random));
    }

    var seen = EnumSet.noneOf(EpochHistory.Relation.class);
    for (Entry one : entries) {
      byte[] bytes = FieldWriter.toBytes(one.history::write);
      assertThat(EpochHistory.read(FieldReader.of(bytes))).isEqualTo(one.history);
      for (Entry other : entries) {
        var truth = one.comesFrom(other) ? ANCESTOR : other.comesFrom(one) ? DESCENDANT : FORKED;
        seen.add(truth);
        EpochHistory ours = one.history;
        EpochHistory theirs = other.history;

        assertThat(ours.relate(theirs)).isEqualTo(truth);
        assertThat(ours.relate(theirs.upTo(theirs.head()))).isEqualTo(truth);
        assertThat(ours.sharedPosition(theirs)).hasValue(one.lastShared(other).history.position());
        assertThat(ours.latest(2).relate(theirs.latest(3))).isIn(truth, UNKNOWN);
        assertThat(ours.relate(theirs.head()))
            .isIn(truth, theirs.index() > ours.index() ? UNKNOWN : truth);
      }
    }
    assertThat(seen).containsExactly(ANCESTOR, DESCENDANT, FORKED);
  }

  @Test
  void theRecordIsBoundedAndWhatItForgetsIsUnknown() {
    EpochHistory first = EpochHistory.NONE.begin(new Epoch(1, 1, 0));
    EpochHistory history = first;
    for (int id = 2; id <= EpochHistory.MAX_EPOCHS; id++) {
      history = history.begin(new Epoch(id, id, 0));
    }
    assertThat(history.relate(first)).isEqualTo(ANCESTOR);

    history = history.begin(new Epoch(1000, 1000, 0));

    assertThat(history.epochs()).hasSize(EpochHistory.MAX_EPOCHS);
    assertThat(history.relate(first)).isEqualTo(UNKNOWN);
    assertThat(history.relate(first.reaching(50, 0))).isEqualTo(FORKED);
  }

  @Test
  void theStartsThatRelease030NotedArePlacedByPosition() {
    var start = new Epoch(7, 0, 0);
    EpochHistory upgraded =
        EpochHistory.ofChange(List.of(start, new Epoch(8, 0, 10)), 20).begin(new Epoch(9, 500, 20));

    assertThat(upgraded.relate(EpochHistory.ofChange(List.of(start), 10))).isEqualTo(ANCESTOR);
    assertThat(upgraded.relate(EpochHistory.ofChange(List.of(start), 11))).isEqualTo(FORKED);
    assertThat(upgraded.relate(EpochHistory.ofChange(List.of(start, new Epoch(6, 0, 10)), 12)))
        .isEqualTo(FORKED);
    assertThat(upgraded.relate(EpochHistory.ofChange(List.of(), 12))).isEqualTo(UNKNOWN);
    assertThat(upgraded.relate(Point.NONE)).isEqualTo(UNKNOWN);
  }

  @Test
  void aPointSurvivesAsText() {
    var point = new Point(-2, 1042);

    assertThat(point).hasToString("fffffffffffffffe-1042").isEqualTo(Point.parse(point.toString()));
    assertThatIllegalArgumentException().isThrownBy(() -> Point.parse("1042"));
  }
}
