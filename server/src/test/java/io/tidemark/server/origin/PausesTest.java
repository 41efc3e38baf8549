package io.tidemark.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PausesTest {
  private long nanos;
  private final ProcessPauses pauses = new ProcessPauses(() -> nanos);

  private void run(int ticks) {
    for (int i = 0; i < ticks; i++) {
      nanos += ProcessPauses.TICK.toNanos();
      pauses.tick();
    }
  }

  @Test
  void aPauseIsKnownBeforeTheNextTickAndForAWhileAfter() {
    run(100);
    assertThat(pauses.hasJustWoken()).isFalse();
    nanos += 30 * ProcessPauses.TICK.toNanos();
    assertThat(pauses.hasJustWoken()).isTrue();
    run(10);
    assertThat(pauses.hasJustWoken()).isTrue();
    run(30);
    assertThat(pauses.hasJustWoken()).isFalse();
  }
}
