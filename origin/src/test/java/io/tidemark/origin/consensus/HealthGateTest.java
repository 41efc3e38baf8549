package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.raft.RaftStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HealthGateTest {
  private static final long SECOND = 1_000_000_000;
  private static final Map<String, String> CHOKED = Map.of("a", "choked");

  private final HealthGate member = new HealthGate("a", () -> 3);

  @Test
  void onePromptTickDoesNotBringASickMemberBack() {
    assertThat(member.review(CHOKED, 0, 0)).isNull();
    assertThat(member.review(CHOKED, 0, 2 * SECOND)).isEqualTo("choked");
    assertThat(member.review(CHOKED, 3 * SECOND, 3 * SECOND)).isEqualTo("choked");
    assertThat(member.review(CHOKED, 6 * SECOND, 6 * SECOND)).isNull();
  }

  @Test
  void aHungDiskKeepsAMemberOutThoughItTicksFromMemory() {
    assertThat(member.review(Map.of("a", RaftStatus.HUNG_DISK), SECOND, SECOND))
        .isEqualTo(RaftStatus.HUNG_DISK);
  }

  @Test
  void itReturnsAtOnceWhenItIsWellOrAllAreSick() {
    for (var sick : List.of(Map.of("b", "slow"), Map.of("a", "slow", "b", "slow", "c", "slow"))) {
      assertThat(member.review(CHOKED, 0, 2 * SECOND)).isNotNull();
      assertThat(member.review(sick, 0, 2 * SECOND)).isNull();
    }
  }
}
