package io.tidemark.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backlog that is too large for one write. */
class StretchTest {
  private static final long BACKLOG = 250_005;
  private static final Change CHANGE = Change.increment("k", "n", 1);

  /** The positions at which the pieces end. */
  private static List<Long> cut(
      LongFunction<LoggedChange> log, LongPredicate heads, boolean split) {
    var ends = new ArrayList<Long>(List.of(0L));
    var stretch =
        new Stretch(
            heads,
            split,
            piece -> {
              assertThat(piece.size()).isBetween(1, Limits.WRITE_CHANGES);
              assertThat(piece.getFirst().position()).isEqualTo(ends.getLast() + 1);
              ends.add(piece.getLast().position());
            });
    for (long position = 1; position <= BACKLOG; position++) {
      stretch.add(log.apply(position));
    }
    stretch.finish();
    assertThat(ends).endsWith(BACKLOG);
    return ends;
  }

  private static LoggedChange unmarked(long position) {
    return new LoggedChange(CHANGE, position, "", 0, false, false, false, null, null);
  }

  @Test
  void isCutWhereABatchEndsUnlessThatIsTooLarge() {
    assertThat(cut(at -> inBatches(at, 30_000), _ -> false, false))
        .allMatch(end -> end % 30_000 == 0 || end == BACKLOG);
    assertThat(cut(at -> inBatches(at, 120_000), _ -> false, false))
        .allMatch(end -> end % 5 == 0)
        .contains(120_000L, 240_000L);
  }

  private static LoggedChange inBatches(long at, int size) {
    boolean ends = at % 5 == 0;
    return new LoggedChange(
        CHANGE,
        at,
        "",
        0,
        ends,
        false,
        false,
        ends ? "c" : null,
        at % size == 0 ? List.of() : null);
  }

  @Test
  void isCutOnlyWhereAWriteIsKnownToEnd() {
    assertThat(
            cut(
                at -> new LoggedChange(CHANGE, at, "", 0, at % 7 == 0, false, false, null, null),
                _ -> false,
                false))
        .allMatch(end -> end % 7 == 0);
    assertThat(cut(StretchTest::unmarked, at -> at % 83_335 == 0, false))
        .containsExactly(0L, 83_335L, 166_670L, BACKLOG);
    assertThat(
            cut(
                at ->
                    new LoggedChange(
                        CHANGE, at, "s" + (at - 1) / 7, at, false, false, false, null, null),
                _ -> false,
                false))
        .allMatch(end -> end % 7 == 0);
  }

  @Test
  @ExpectedToFail("behind release 0.1, --split-writes cuts a backlog inside a write")
  void unmarkedWritesOfSevenChangesStayWholeThoughSplittingIsAllowed() {
    assertThat(cut(StretchTest::unmarked, _ -> false, true)).allMatch(end -> end % 7 == 0);
  }

  @Test
  void withNoKnownEndIsRefusedOrElseCutBetweenRecords() {
    assertThatThrownBy(() -> cut(StretchTest::unmarked, _ -> false, false))
        .hasMessageContaining("--split-writes");
    assertThat(
            cut(
                at ->
                    new LoggedChange(
                        CHANGE, at, "s", (at - 1) / 7, false, false, false, null, null),
                _ -> false,
                true))
        .allMatch(end -> end % 7 == 0);
  }
}
