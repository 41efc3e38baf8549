package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.CursorMove;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.core.source.Span;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorTrackerTest {
  private static Cursors at(long position, Cursors.Source source) {
    return new Cursors(position, List.of(source), List.of());
  }

  @Test
  void aRollbackRightAfterAnUpgradeTellsWhatItsTableLacksAndMovesNoSource() {
    var tracker = new CursorTracker(null);
    Cursors.Source known = Cursors.Source.at("t", "", 100);
    tracker.loaded(at(1, known), false, 1);
    var past = new SourcePast(0, List.of(), 99, Holders.from(SourcePast.LACKING), 99, null);

    tracker.loaded(at(2, Cursors.Source.at("t", "", 101).with(past)), true, 1);

    assertThat(tracker.cursors().sources()).containsExactly(known.with(past));
  }

  private static Cursors.Source source(long offset, long floor, long built, Span replayed) {
    return Cursors.Source.at("t", "", offset)
        .with(new SourcePast(0, List.of(), floor, Holders.ALL, built, replayed));
  }

  private static void state(CursorTracker tracker, long position, Cursors.Source source) {
    var contents =
        new Batch.Contents(List.of(Write.of(List.of(Change.delete("k")))), at(position, source));
    tracker.applied(Batch.of(position - 1, 0, 0, contents), CursorMove.of(contents));
  }

  @ParameterizedTest(name = "it had the version before: {0}")
  @ValueSource(booleans = {true, false})
  void aBatchFromBetweenAManifestAndItsCommitUndoesNothingOfTheCommit(boolean switches) {
    var tracker = new CursorTracker(null);
    Cursors manifest = at(1, source(9, 3, 9, new Span(5, 5)));
    tracker.loaded(switches ? at(1, source(9, -1, 2, null)) : manifest, false, 1);
    state(tracker, 2, source(12, -1, 2, new Span(11, 11)));
    if (switches) {
      tracker.loaded(manifest, true, 2);
    }

    assertThat(tracker.cursors().position()).isEqualTo(2);
    assertThat(tracker.cursors().sources()).containsExactly(source(12, 3, 9, new Span(5, 11)));
  }

  @Test
  void aTableThatHoldsMoreOfASourceThanTheLogHasToldHasNoCursorsAtItsPositionYet() {
    var tracker = new CursorTracker(null);
    tracker.loaded(at(1, source(4, -1, -1, null)), false, 1);
    tracker.loaded(at(2, source(12, -1, 9, null)), true, 1);

    assertThat(tracker.cursors().position()).isEqualTo(2);
  }
}
