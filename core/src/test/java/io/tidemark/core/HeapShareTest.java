package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeapShareTest {
  @ParameterizedTest
  @EnumSource
  void theSharesOfAProcessFitItsHeap(HeapShare.Owner owner) {
    assertThat(Stream.of(HeapShare.values()).mapToDouble(share -> share.percent(owner)).sum())
        .isLessThanOrEqualTo(100);
  }
}
