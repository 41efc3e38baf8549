package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replica.Staleness;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.DivergedException;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that a subscriber fails to notice before it answers. */
class BlindSpotStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 2, 2);
  private final SimSubscriber canary = fleet.subscribers().getFirst();

  @BeforeEach
  void startFleet() {
    fleet.start();
    sim.runUntil(() -> canary.health().state() == LIVE, ofSeconds(60));
    sim.runFor(ofSeconds(8));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void aNewVersionInheritsNoRot() {
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    var rows = fleet.truth().rows(1);
    String key =
        rows.keySet().stream().filter(it -> rows.get(it).size() > 1).findFirst().orElseThrow();
    var edited = new TreeMap<>(rows.get(key));
    edited.put("added", "1");
    rows.put(key, edited);
    fleet.publish(rows);
    canary.reader().rot(key);
    sim.runUntil(() -> canary.health().version() == 2, ofSeconds(60));

    try (TableView view = open()) {
      assertThat(view.get(key.getBytes(UTF_8)).tags().toMap()).isEqualTo(edited);
    } catch (DivergedException _) {
      // A refusal is no wrong answer.
    }
  }

  @Test
  void aRottedRowIsNeverServed() {
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    var rows = fleet.truth().rows(1);
    String key =
        rows.keySet().stream().filter(it -> rows.get(it).size() > 1).findFirst().orElseThrow();
    canary.reader().rot(key);

    try (TableView view = open()) {
      assertThat(view.get(key.getBytes(UTF_8)).tags().toMap()).isEqualTo(rows.get(key));
    } catch (DivergedException _) {
      // A refusal is no wrong answer.
    }
  }

  @Test
  void stalenessCoversAPauseThatStoppedTheClock() {
    pauseWithItsClock(Duration.ZERO);
    assertStalenessIsNoLessThanTheTruth();
    sim.runFor(ofSeconds(10));
    assertThat(canary.health().stalenessMillis()).isBetween(0L, 1000L);
  }

  @Test
  void soItDoesWhileTheHostStaysCutOff() {
    fleet.isolate(List.of(canary));
    for (int pauses = 0; pauses < 2; pauses++) {
      pauseWithItsClock(Duration.ZERO);
      sim.runFor(ofSeconds(10));
      assertStalenessIsNoLessThanTheTruth();
    }
  }

  @Test
  @ExpectedToFail("until a clock is set or a message comes, nothing shows that time has passed")
  void stalenessCoversAPauseThatStoppedBothClocks() {
    pauseWithItsClock(ofSeconds(-20));
    assertStalenessIsNoLessThanTheTruth();
  }

  @Test
  void aWallClockThatIsSetForwardCostsFreshnessOnlyUntilTheNextTicks() {
    canary.host.clock().wallOffset(Duration.ofHours(1));
    sim.runFor(ofSeconds(1));
    assertThat(canary.health().stalenessMillis()).isBetween(0L, 1000L);
  }

  private void pauseWithItsClock(Duration wallError) {
    canary.host.pause();
    canary.host.clock().driftPpm(-1_000_000);
    sim.runFor(ofSeconds(20));
    canary.host.clock().driftPpm(0);
    canary.host.clock().wallOffset(wallError);
    canary.host.resume();
  }

  private void assertStalenessIsNoLessThanTheTruth() {
    try (TableView view = open()) {
      assertThat(Staleness.of(view.surelyFreshAsOfNanos(), canary.host.clock()).nanos())
          .isGreaterThanOrEqualTo(fleet.truth().stalenessNanos(view.position(), sim.nanos()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void awayWhileTheOriginsWentBackAndDroppedTheirLogItAwaitsAdoption(boolean level) {
    fleet.writing(!level);
    if (level) {
      sim.runFor(ofSeconds(1));
    }
    canary.host.pause();
    long position = canary.health().position();
    long lostHead = level ? position : fleet.truth().head();
    fleet.restoreFirstDay();
    fleet.writing(true);
    sim.runUntil(() -> fleet.isSettled() && fleet.truth().head() > 2 * position, ofSeconds(100));
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    fleet.cutSnapshot();
    for (int second = 0; fleet.catalog().logAfter() <= position; second++) {
      assertThat(second).isLessThan(30);
      fleet.dropLog();
      sim.runFor(ofSeconds(1));
    }
    // Whoever still held that stretch, on disk or in memory, would let it compare chains.
    for (SimRelay relay : fleet.relays()) {
      relay.host.kill();
      relay.wipe();
    }
    sim.runFor(ofSeconds(3));
    fleet.origins().forEach(Member::start);
    fleet.relays().forEach(Member::start);
    sim.runFor(ofSeconds(10));
    canary.host.resume();
    sim.runFor(ofSeconds(60));

    // Unless it was level, a batch of the lost history may have been on its way at the pause.
    assertThat(canary.health().position()).as("%s", canary.health()).isBetween(position, lostHead);
    assertThat(canary.health().reason()).contains("tidemark adopt");
    fleet.adopt();
    sim.runUntil(() -> canary.health().position() == fleet.truth().head(), ofSeconds(100));
  }

  private TableView open() {
    return canary.subscription().replica().table().newView().open();
  }
}
