package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.simkit.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One name has table after table, under the busy and the idle {@link AttachedReader} of a host. */
class DroppedTableStoriesTest {
  private static final TableName ADS = new TableName("ads");

  private Simulation sim;
  private Fleet cluster;
  private TableOperator tables;
  private Fleet ads;

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Boolean.getBoolean("soak") ? 20 : 2);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void readersShowOnlyTheTableThatHasTheName(int seed) {
    sim = new Simulation(seed);
    cluster = new Fleet(sim, 1, 1, 2);
    tables = new TableOperator(cluster, _ -> {});
    cluster.haveTablesOf(tables);
    cluster.subscribers().getFirst().shares = true;
    cluster.writing(false);
    cluster.start();
    sim.afterEachEvent(
        () -> tables.fleets().forEach(each -> each.subscribers().getFirst().check()));
    ads = tables.create(ADS);
    writeUntilLevel();

    Runnable replaceOrigins = this::replaceOrigins;
    var acts =
        new ArrayList<Runnable>(
            List.of(
                this::recreate,
                this::recreateDuringACut,
                this::recreateWithTheAgentDown,
                replaceOrigins,
                this::restore,
                this::restoreDuringACut));
    Collections.shuffle(acts, sim.random());
    // Only the founders can form a new cluster.
    acts.add(sim.random().nextInt(acts.indexOf(replaceOrigins) + 1), this::loseTheOrigins);
    for (Runnable act : acts) {
      act.run();
      writeUntilLevel();
    }
  }

  @AfterEach
  void freeMemory() {
    tables.freeMemory();
    cluster.freeMemory();
  }

  private void recreate() {
    tables.drop(ads);
    sim.runUntil(() -> tables.fleets().isEmpty(), ofSeconds(60));
    ads = tables.create(ADS);
  }

  private void recreateDuringACut() {
    cluster.isolate(List.of(cluster.anyOrigin(), cluster.subscribers().getFirst()));
    recreate();
    sim.runFor(ofSeconds(8));
    cluster.healNetwork();
  }

  private void recreateWithTheAgentDown() {
    cluster.subscribers().getFirst().host.kill();
    recreate();
    sim.runFor(ofSeconds(3));
    cluster.subscribers().getFirst().start();
  }

  private void replaceOrigins() {
    var members = new MemberOperator(cluster, _ -> {});
    List<OriginHost> before = List.copyOf(cluster.origins());
    while (cluster.origins().containsAll(before) || cluster.origins().size() < 3) {
      members.beginAny();
      sim.runUntil(members::isIdle, ofMinutes(2));
    }
    recreate();
  }

  private void loseTheOrigins() {
    long reached = ads.truth().head();
    cluster.recreateLog();
    ads.origins().forEach(Member::freeMemory);
    tables.createAgain(ads);
    cluster.adopt();
    adoptAfterAWaitAt(reached);
  }

  private void restore() {
    restore(() -> {});
  }

  private void restoreDuringACut() {
    restore(() -> cluster.isolate(List.of(cluster.subscribers().getFirst())));
    sim.runFor(ofSeconds(8));
    cluster.healNetwork();
  }

  private void restore(Runnable justBefore) {
    ads.writing(false);
    DiskCopies copies = cluster.copyOrigins();
    DiskCopies adsCopies = ads.copyOrigins();
    writeUntilLevel();
    long reached = ads.truth().head();
    justBefore.run();
    ads.continueFrom(adsCopies);
    cluster.goBackTo(copies);
    adoptAfterAWaitAt(reached);
  }

  private void adoptAfterAWaitAt(long reached) {
    sim.runFor(ofSeconds(25));
    assertThat(agent().attached().view().position()).isEqualTo(reached);
    ads.adopt();
  }

  private void writeUntilLevel() {
    sim.runUntil(() -> agent().health().state() == Health.State.LIVE, ofSeconds(90));
    ads.writing(true);
    sim.runFor(ofSeconds(sim.random().nextInt(1, 4)));
    ads.writing(false);
    sim.runUntil(ads::isIdle, ofSeconds(60));
    sim.runFor(ofSeconds(3));
    assertThat(agent().attached().view().position()).isEqualTo(ads.truth().head());
    try (var woken = agent().attached().idleView()) {
      assertThat(woken.position()).isEqualTo(ads.truth().head());
    }
    agent().reader().requireExact();
  }

  private SimSubscriber agent() {
    return ads.subscribers().getFirst();
  }
}
