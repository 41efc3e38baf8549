package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AncestryTest {
  @Test
  void anEntryFromBeforeTheOldestRememberedLeaderIsNotTakenForOneOfThisHistory() {
    var full =
        new TermHistory(
            LongStream.rangeClosed(1, TermHistory.MAX_LEADERS)
                .mapToObj(AncestryTest::first)
                .toList());
    TermHistory later = full.with(first(TermHistory.MAX_LEADERS + 1));

    assertThat(later.includes(new EntryId(1, 777, 15))).isFalse();
    assertThat(later.includes(first(2))).isTrue();
    assertThat(later.includes(EntryId.NONE)).isTrue();
  }

  private static EntryId first(long term) {
    return new EntryId(term, term, 10 * term);
  }
}
