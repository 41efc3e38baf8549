package io.tidemark.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A backlog that is too large for one write. */
class StretchTest {
  private static final long BACKLOG = 250_005;
  private static final Change CHANGE = Change.increment("k", "n", 1);

  /** The positions at which the pieces end. */
  private static List<Long> cut(LongFunction<LoggedChange> log) {
    var ends = new ArrayList<Long>(List.of(0L));
    var stretch =
        new FollowedRange(piece -> {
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

  @Test
  void isCutWhereABatchEndsUnlessThatIsTooLarge() {
    assertThat(cut(at -> inBatches(at, 30_000)))
        .allMatch(end -> end % 30_000 == 0 || end == BACKLOG);
    assertThat(cut(at -> inBatches(at, 120_000)))
        .allMatch(end -> end % 5 == 0)
        .contains(120_000L, 240_000L);
  }

  private static LoggedChange inBatches(long at, int size) {
    boolean ends = at % 5 == 0;
    return new LoggedChange(
        CHANGE,
        at,
        "",
        "",
        0,
        ends,
        false,
        false,
        null,
        ends ? "c" : null,
        at % size == 0 ? List.of() : null,
        List.of());
  }

  @Test
  void isCutOnlyWhereAWriteEnds() {
    assertThat(
            cut(at ->
                new LoggedChange(
                    CHANGE, at, "", "", 0, at % 7 == 0, false, false, null, null, null, List.of())))
        .allMatch(end -> end % 7 == 0);
  }
}
