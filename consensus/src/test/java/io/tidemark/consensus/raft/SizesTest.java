package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SizesTest {
  @Test
  void theBacklogShrinksWithASmallHeapOnly() {
    var usual = Sizes.around(Settings.SNAPSHOT_BYTES);
    assertThat(usual.fittedToHeap(2L << 30)).isEqualTo(usual);
    assertThat(usual.fittedToHeap(256 << 20).backlogBytes()).isEqualTo(32 << 20);
  }
}
