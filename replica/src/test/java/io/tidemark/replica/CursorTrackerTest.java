package io.tidemark.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Cursors;
import io.tidemark.core.Holders;
import io.tidemark.core.SourcePast;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
