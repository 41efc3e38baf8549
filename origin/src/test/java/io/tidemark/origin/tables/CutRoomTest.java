package io.tidemark.origin.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class CutRoomTest {
  @Test
  void twoSnapshotsTogetherLeaveTheJournalItsHalfOfTheReserve() throws IOException {
    SimDisk disk = new Simulation(1).host("origin").disk();
    disk.capacity(3000);
    var room = new CutRoom(disk, 2000, () -> Long.MAX_VALUE);
    var first = room.allowance();
    var second = room.allowance();

    disk.save("first", new byte[1200]);
    assertThat(first.fits(1200)).isTrue();
    disk.save("second", new byte[1200]);
    assertThat(second.fits(1200)).isFalse();
  }
}
