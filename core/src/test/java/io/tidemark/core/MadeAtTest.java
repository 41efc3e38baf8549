package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MadeAtTest {
  private static final Instant MADE = Instant.parse("2040-01-01T00:00:00Z");
  private static final Duration TTL = Duration.ofHours(24);

  static List<Change> changes() {
    return List.of(
        Change.put("k", Map.of("a", "1")),
        Change.setTags("k", Map.of("a", "1")),
        Change.increment("k", "n", 1));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aTtlCountsFromMadeInEitherOrder(Change change) {
    Change madeFirst = change.madeAt(MADE).withTtl(TTL);

    assertThat(madeFirst).isEqualTo(change.withTtl(TTL).madeAt(MADE));
    assertThat(madeFirst.earliestDeadline()).isEqualTo(MADE.plus(TTL).getEpochSecond());
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aSecondTimeIsRefusedAsTheDeadlineWouldNotFollowIt(Change change) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> change.withTtl(TTL).madeAt(MADE).madeAt(MADE.plusSeconds(1)));
  }
}
