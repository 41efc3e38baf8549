package io.tidemark.publish.work;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.origin.control.NotAllowedException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScratchRoomTest {
  private long free = 2000;
  private long nanos;
  private final ScratchRoom room = new ScratchRoom(() -> free, 800, () -> nanos);

  private void write(ScratchRoom.Claim claim, long bytes) {
    claim.write(bytes, () -> free -= bytes);
  }

  @Test
  void twoReadersAreNotPromisedTheSameBytes() {
    ScratchRoom.Claim first = room.open();
    ScratchRoom.Claim second = room.open();

    first.write(
        600,
        () -> assertThatThrownBy(() -> write(second, 600)).isInstanceOf(NotAllowedException.class));
    write(second, 1000);

    assertThatThrownBy(() -> write(first, 1)).isInstanceOf(NotAllowedException.class);
  }

  @Test
  void anOriginAtItsReserveStillGivesABackup() {
    free = 600;
    ScratchRoom.Claim claim = room.open();

    write(claim, 300);

    assertThatThrownBy(() -> write(claim, 1)).isInstanceOf(NotAllowedException.class);
  }

  @Test
  void whatAReaderHadCountsUntilTheReportsShowThatItIsFree() {
    try (ScratchRoom.Claim claim = room.open()) {
      write(claim, 300);
      write(claim, 200);
    }
    assertThat(room.heldBytes()).isEqualTo(500);

    nanos += Duration.ofSeconds(4).toNanos();

    assertThat(room.heldBytes()).isZero();
  }
}
