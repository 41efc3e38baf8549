package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.origin.control.Command;
import io.tidemark.simkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All origins go back to copies of their disks. */
class OldCopiesStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 1);
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @BeforeEach
  void startFleet() {
    fleet.writing(false);
    fleet.start();
    sim.runUntil(() -> host.health().state() == LIVE, ofSeconds(60));
    writeSome();
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void copiesThatLackNoChangeAndNoVersionNeedNoAdoption() {
    DiskCopies copies = fleet.copyOrigins();
    restartOrigins();

    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10));
    writeSome();

    assertLevel();
    assertThat(host.reader().snapshotLoads()).isEqualTo(1);
  }

  @Test
  void anAdoptionInTheCopiesIsVoidForAHostThatWentOnAfterIt() {
    adoptOnce();
    DiskCopies copies = fleet.copyOrigins();
    long reached = writeSome();

    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(4));
    host.start();
    sim.runUntil(() -> fleet.catalog().adoptShare() == 1, ofSeconds(60));
    sim.runUntil(() -> fleet.catalog().adoptShare() == 0, ofSeconds(60));
    sim.runUntil(host.subscription().replica()::ready, ofSeconds(30));

    assertThat(host.health()).returns(CUT_OFF, Health::state).returns(reached, Health::position);
    adoptOnce();
    assertLevel();
  }

  @Test
  void anAdoptionOutlastsANewLeaderForAHostThatItWasMeantFor() {
    DiskCopies copies = fleet.copyOrigins();
    writeSome();
    host.host.kill();
    fleet.goBackTo(copies);
    sim.runFor(ofSeconds(10));
    adoptOnce();

    fleet.origins().forEach(Member::start);
    sim.runUntil(() -> fleet.catalog().history().epochs().size() == 3, ofSeconds(10));
    sim.runFor(ofSeconds(1));
    host.start();

    assertLevel();
  }

  @Test
  void aRelayThatIsKilledJustAfterItLeftTheLostLogDoesNotComeBackWithIt() {
    SimRelay relay = fleet.relays().getFirst();
    DiskCopies copies = fleet.copyOrigins();
    long reached = writeSome();
    fleet.goBackTo(copies);
    sim.runUntil(() -> relay.position() < reached, ofSeconds(30));
    sim.runFor(ofMillis(100));

    relay.start();
    sim.afterEachEvent(() -> assertThat(relay.position()).isLessThan(reached));

    adoptOnce();
    assertLevel();
  }

  private long writeSome() {
    fleet.writing(true);
    sim.runFor(ofSeconds(1));
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    return fleet.truth().head();
  }

  private void restartOrigins() {
    fleet.origins().forEach(Member::start);
    sim.runFor(ofSeconds(10));
  }

  private void adoptOnce() {
    fleet.command(new Command.OpenAdoption(List.of(), List.of()));
    sim.runUntil(() -> fleet.catalog().adoptShare() > 0, ofSeconds(10));
  }

  private void assertLevel() {
    sim.runUntil(
        () -> host.health().state() == LIVE && host.health().position() == fleet.truth().head(),
        ofSeconds(60));
    host.reader().requireExact();
  }
}
