package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.CUT_OFF;
import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.source.Cursors;
import io.tidemark.origin.control.Command;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent takes over a shared table, under a reader none of whose reads may fail. */
class TakeoverStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 2);
  private final SimSubscriber agent = fleet.subscribers().getLast();

  @BeforeEach
  void startFleet() {
    agent.shares = true;
    fleet.start();
    sim.afterEachEvent(agent::check);
    until(this::isReady);
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void aHealthyTakeoverLoadsNothingWritesNoCheckpointAndKeepsStalenessKnown() throws IOException {
    fleet.writing(false);
    sim.runFor(ofSeconds(1));
    byte[] checkpoint = agent.host.disk().load("checkpoint");
    sim.afterEachEvent(() -> assertThat(view().freshAsOfNanos()).isNotEqualTo(Table.UNKNOWN));
    agent.start();
    sim.runUntil(this::isReady, ofSeconds(1));
    sim.runFor(ofSeconds(20));

    assertThat(agent.reader().snapshotLoads()).isZero();
    assertThat(agent.host.disk().load("checkpoint")).isNotNull().isEqualTo(checkpoint);
  }

  @ParameterizedTest(name = "its disk is emptied: {0}, it cannot take the file over: {1}")
  @CsvSource({"false,false", "true,false", "false,true", "true,true"})
  void itLeavesAHaltedVersionOnlyForALaterOne(boolean wiped, boolean displaced) {
    takeARollingVersion();
    agent.host.kill();
    if (wiped) {
      agent.wipe();
    }
    if (displaced) {
      agent.table = new TableSettings(8L << 30, ofSeconds(10));
    }
    halt();
    agent.start();
    assertAwaitsTheNextVersion();
  }

  private void assertAwaitsTheNextVersion() {
    sim.runFor(ofSeconds(40));
    assertThat(view().version()).isEqualTo(2);
    assertThat(isReady()).isFalse();
    assertThat(agent.health().reason()).contains("its readers have");

    fleet.command(new Command.Steer(3, false));
    until(this::isReady);
    assertThat(view().version()).isEqualTo(3);
  }

  @Test
  void withNoSourceAHaltThatWasHeardOfKeepsItUnreadyAndItsReadersUnsure() {
    takeARollingVersion();
    halt();
    fleet.isolate(List.of(agent));
    agent.start();
    sim.runFor(ofSeconds(35));

    assertThat(isReady()).isFalse();
    assertThat(agent.health().reason()).contains("version 2 is halted");
    assertThat(view().freshAsOfNanos()).isEqualTo(Table.UNKNOWN);
    fleet.healNetwork();
    assertAwaitsTheNextVersion();
    assertThat(view().freshAsOfNanos()).isNotEqualTo(Table.UNKNOWN);
  }

  @Test
  void itTakesARollbackBeforeItIsReady() {
    fleet.refresh(0.1, true);
    until(() -> fleet.isSettled() && view().version() == 2);
    agent.host.kill();
    fleet.rollBack(true);
    until(() -> fleet.catalog().live() == 3);
    agent.start();
    until(this::isReady);

    assertThat(view().version()).isEqualTo(3);
  }

  @ParameterizedTest(name = "its disk is emptied: {0}")
  @ValueSource(booleans = {false, true})
  void itKeepsItsSideOfAForkedLogUntilItIsToldToAdopt(boolean wiped) {
    writeFor(1);
    DiskCopies copies = fleet.copyOrigins();
    long reached = writeFor(1);
    agent.host.kill();
    long fresh = view().freshAsOfNanos();
    if (wiped) {
      agent.wipe();
    }
    fleet.goBackTo(copies);
    assertThat(writeFor(10)).isGreaterThan(reached);
    agent.start();
    until(this::isReady);

    assertThat(agent.health().state()).isEqualTo(CUT_OFF);
    assertThat(view().position()).isEqualTo(reached);
    assertThat(view().freshAsOfNanos()).isLessThanOrEqualTo(fresh);
    fleet.adopt();
    until(() -> agent.health().state() == LIVE && view().position() == fleet.truth().head());
    agent.reader().requireExact();
  }

  @Test
  void itLoadsASnapshotIfTheLogHasBeenDroppedMeanwhile() {
    agent.host.kill();

    writeFor(20);
    fleet.cutSnapshot();
    for (int second = 0; fleet.catalog().logAfter() < fleet.truth().head(); second++) {
      assertThat(second).isLessThan(30);
      fleet.dropLog();
      sim.runFor(ofSeconds(1));
    }
    SimRelay relay = fleet.relays().getFirst();
    relay.host.kill();
    relay.wipe();
    sim.runFor(ofSeconds(3));
    fleet.origins().forEach(Member::start);
    relay.start();
    agent.start();
    until(() -> isReady() && view().position() == fleet.truth().head());

    assertThat(agent.reader().snapshotLoads()).isOne();
    agent.reader().requireExact();
  }

  @ParameterizedTest(name = "its disk is emptied: {0}")
  @ValueSource(booleans = {false, true})
  void itsCursorsAreThoseOfItsRowsThoughTheOriginsWentBack(boolean wiped) {
    DiskCopies copies = fleet.copyOrigins();
    sim.runFor(ofSeconds(3));
    Cursors before = cursors();
    agent.host.kill();
    if (wiped) {
      agent.wipe();
    }
    fleet.goBackTo(copies);
    writeFor(10);

    agent.start();
    until(this::isReady);

    assertThat(cursors()).isEqualTo(before).returns(view().position(), Cursors::position);
  }

  @Test
  void aFileThatItCannotTakeOverGivesWayToAnotherHistoryOnlyByAdoption() {
    DiskCopies copies = fleet.copyOrigins();
    long reached = writeFor(2);
    agent.host.kill();
    agent.wipe();
    fleet.goBackTo(copies);
    agent.table = new TableSettings(8L << 30, ofSeconds(10));

    agent.start();
    sim.runFor(ofSeconds(40));
    assertThat(view().position()).isEqualTo(reached);
    assertThat(agent.health().reason()).contains("tidemark adopt");

    fleet.adopt();
    until(() -> agent.health().state() == LIVE);
  }

  private Cursors cursors() {
    var captured = agent.subscription().replica().capture();
    until(captured::isDone);
    captured.join().scan().close();
    return captured.join().cursors();
  }

  private long writeFor(int seconds) {
    fleet.writing(true);
    sim.runFor(ofSeconds(seconds));
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    return fleet.truth().head();
  }

  private void takeARollingVersion() {
    fleet.refresh(0.1, true);
    until(() -> fleet.control().rollingVersion() == 2);
    fleet.command(new Command.Steer(2, true));
    until(() -> view().version() == 2 && !fleet.pipeline().isBusy());
  }

  private void halt() {
    UndoneVersionStoriesTest.haltWithNothingToReplaceIt(fleet);
  }

  private TableView view() {
    return agent.attached().view();
  }

  private boolean isReady() {
    return agent.subscription().replica().ready();
  }

  private void until(BooleanSupplier reached) {
    assertThat(sim.tryUntil(reached, ofSeconds(90))).as(() -> "" + agent.health()).isTrue();
  }
}
