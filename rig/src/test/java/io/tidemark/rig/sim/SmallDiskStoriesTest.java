package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.TablePolicy;
import io.tidemark.origin.control.Command;
import io.tidemark.simkit.SimDisk;
import io.tidemark.simkit.Simulation;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber's disk has no room for a second table. */
class SmallDiskStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 0, 1);
  private final SimSubscriber host = fleet.subscribers().getFirst();
  private final SimDisk disk = host.host.disk();

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest(name = "with {0} MiB of memory")
  @ValueSource(ints = {13, 100})
  void itTakesEachRewriteAndHasACheckpointOfIt(int capMebibytes) {
    host.table = host.table.withMemoryCapBytes(capMebibytes << 20);
    start();
    disk.capacity(disk.usedBytes() + (3 << 20));

    for (int night = 0; night < 2; night++) {
      rewrite();
      sim.runFor(ofSeconds(60));
      assertThat(host.health().problems()).isEmpty();
    }
    host.host.kill();
    host.start();
    until(() -> host.subscription().replica().ready());
    assertThat(host.subscription().replica().counts().snapshotLoads()).isZero();
  }

  @Test
  void aDiskThatOthersHaveFilledKeepsItsCheckpointUntilAnErasureIsDue() {
    fleet.retainLogFor(ofSeconds(10));
    start();
    long kept = disk.usedBytes();
    long before = fleet.truth().head();
    disk.capacity(0);
    fleet.writing(true);
    rewrite();
    until(() -> fleet.catalog().logAfter() > before);
    sim.runFor(ofSeconds(30));
    assertThat(disk.usedBytes()).isGreaterThan(kept / 2);

    fleet.command(new Command.Announce(new TablePolicy(true, 0, 0, fleet.catalog().logAfter())));
    until(() -> disk.usedBytes() < kept / 10);
  }

  private void start() {
    fleet.writing(false);
    fleet.start();
    until(fleet::isSettled);
    rewrite();
    sim.runFor(ofSeconds(30));
  }

  private void rewrite() {
    long version = fleet.control().history().next();
    var rows = new HashMap<String, Map<String, String>>();
    var value = new byte[6000];
    for (int i = 0; i < 900; i++) {
      sim.random().nextBytes(value);
      rows.put("row" + i, Map.of("noise", Base64.getEncoder().encodeToString(value)));
    }
    fleet.publish(rows);
    until(() ->
        fleet.isSettled()
            && host.health().version() == version
            && host.health().state() == Health.State.LIVE);
  }

  private void until(BooleanSupplier reached) {
    assertThat(sim.tryUntil(reached, ofMinutes(3))).as(() -> "" + host.health()).isTrue();
  }
}
