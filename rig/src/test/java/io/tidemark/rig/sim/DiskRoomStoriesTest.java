package io.tidemark.rig.sim;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class DiskRoomStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 1);

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private Catalog.Transfer snapshot() {
    return fleet.control().history().live().orElseThrow().snapshot();
  }

  private void publishSixMegabytes() {
    var rows = new HashMap<String, Map<String, String>>();
    var value = new byte[6000];
    for (int i = 0; i < 1000; i++) {
      sim.random().nextBytes(value);
      rows.put("row" + i, Map.of("noise", Base64.getEncoder().encodeToString(value)));
    }
    fleet.publish(rows);
    sim.runUntil(() -> fleet.isSettled() && snapshot().bytes() > 5 << 20, ofSeconds(60));
  }

  private void cutAtTheFirstOrigin() {
    long live = fleet.control().history().live().orElseThrow().number();
    fleet.origins().getFirst().ask(origin -> origin.cutter().cut(live));
  }

  /** At the other two. */
  private void leaveFree(long bytes) {
    for (OriginHost origin : fleet.origins().subList(1, 3)) {
      SimDisk disk = origin.host.disk();
      disk.capacity(disk.usedBytes() + bytes);
    }
  }

  @Test
  void aSnapshotIsNotSentToAMajorityThatIsBelowItsReserve() throws Exception {
    fleet.start();
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    publishSixMegabytes();
    leaveFree(900 << 10);
    sim.runFor(ofSeconds(2));

    SimDisk disk = fleet.origins().getLast().host.disk();
    var leastFree = new AtomicLong(Long.MAX_VALUE);
    long capacity = disk.usedBytes() + disk.freeBytes();
    sim.afterEachEvent(() -> leastFree.accumulateAndGet(capacity - disk.usedBytes(), Math::min));

    cutAtTheFirstOrigin();
    sim.runFor(ofSeconds(5));

    assertThat(leastFree.get()).as("what is left for the journal").isGreaterThan(400 << 10);
  }

  @Test
  void aLeaderWithoutRoomForASnapshotMakesWayForOneThatCutsIt() {
    fleet.retainLogFor(ofSeconds(20));
    fleet.start();
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    publishSixMegabytes();
    Catalog.Transfer before = snapshot();
    OriginHost leader =
        fleet.origins().stream()
            .filter(origin -> origin.life().origin().consensus().isLeader())
            .findFirst()
            .orElseThrow();
    SimDisk disk = leader.host.disk();
    disk.capacity(disk.usedBytes() + (5 << 20));

    sim.runUntil(() -> snapshot().position() > before.position(), ofSeconds(40));
  }

  @Test
  void aSnapshotThatWouldFillAMajoritysDisksIsCutOnlyOnceThereIsRoom() {
    fleet.start();
    sim.runUntil(fleet::isSettled, ofSeconds(60));
    publishSixMegabytes();
    Catalog.Transfer before = snapshot();
    leaveFree(3 << 20);
    sim.runFor(ofSeconds(2));

    cutAtTheFirstOrigin();
    for (int second = 0; second < 5; second++) {
      long head = fleet.truth().head();
      sim.runFor(ofSeconds(1));
      assertThat(fleet.truth().head()).as("writes go on").isGreaterThan(head);
    }
    assertThat(snapshot()).isEqualTo(before);

    leaveFree(30 << 20);
    sim.runFor(ofSeconds(2));
    cutAtTheFirstOrigin();
    sim.runUntil(() -> snapshot().position() > before.position(), ofSeconds(30));
  }
}
