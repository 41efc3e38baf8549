package io.tidemark.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HungDiskTest {
  private long nanos;
  private boolean hangs;
  private final HungDisk disk = new HungDisk(() -> hangs, () -> nanos);

  private boolean after(boolean hanging) {
    hangs = hanging;
    nanos += HungDisk.PATIENCE.toNanos() * 2 / 3;
    return disk.hasLasted();
  }

  @Test
  void onlyAHangWithNoBreakEndsABuild() {
    assertThat(new boolean[] {after(true), after(false), after(true), after(true)})
        .containsExactly(false, false, false, true);
  }
}
