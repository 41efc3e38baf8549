package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadClaimTest {
  private final LeadClaim claim = new LeadClaim();

  private int secondsUntilItAsks() {
    int ticks = 1;
    while (!claim.isDue(false, true)) {
      ticks++;
    }
    return ticks / 10;
  }

  private void pass(int seconds, boolean leads, boolean fit) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      assertThat(claim.isDue(leads, fit)).isFalse();
    }
  }

  @Test
  void itAsksOnlyOnceItHasBeenFitWithoutABreak() {
    pass(9, false, true);
    pass(60, false, false);
    assertThat(secondsUntilItAsks()).isEqualTo(10);
  }

  @Test
  void oneThatKeepsLosingTheLeadAsksEverMoreSeldomUntilItHasKeptIt() {
    for (int wait : new int[] {10, 20, 40, 80, 160, 320, 600, 600}) {
      assertThat(secondsUntilItAsks()).isEqualTo(wait);
      pass(3, true, true);
    }
    pass(600, true, true);
    assertThat(secondsUntilItAsks()).isEqualTo(10);
  }
}
