package io.tidemark.origin.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.source.Unusable;
import java.util.List;
import org.junit.jupiter.api.Test;

class SetAsideTest {
  private static Unusable gap(long offset, long last, long records) {
    return new Unusable(offset, last, records, Unusable.EXPIRED, Unusable.COMPACTED, null, null);
  }

  @Test
  void theGapsOfACompactedTopicTakeOneEntryAndLeaveRoomForCopies() {
    var setAside = new SetAside();
    List<SetAside.Kept> kept = List.of();
    for (long at = 0; at <= 3L * SetAside.MAX_RECORDS; at += 3) {
      kept = setAside.with(kept, List.of(gap(at, at + 1, 2)));
    }
    var junk = new Unusable(40_000, 40_000, 1, "bad_change", "junk", null, new byte[] {1});

    assertThat(setAside.with(kept, List.of(junk)))
        .map(SetAside.Kept::record)
        .containsExactly(gap(0, 30_001, 20_002), junk);
  }
}
