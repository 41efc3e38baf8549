package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.Command;
import io.tidemark.replica.Observer;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.TableView;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a host starts on, when the version on its disk has been halted or rolled back. */
class UndoneVersionStoriesTest {
  private final Simulation sim = new Simulation(5);
  private final Fleet fleet = new Fleet(sim, 1, 1, 2);
  private final SimSubscriber host = fleet.subscribers().getLast();
  private final Set<Long> bad = new HashSet<>();

  /** By its latest process. */
  private final List<Long> served = new ArrayList<>();

  @BeforeEach
  void startFleet() {
    host.observer =
        new Observer() {
          @Override
          public void onSwitched(long version, long position) {
            served.add(version);
          }

          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (var view = staged.open()) {
              return CompletableFuture.completedFuture(
                  Optional.of("it is bad").filter(_ -> bad.contains(view.version())));
            }
          }
        };
    fleet.start();
    sim.afterEachEvent(() -> Optional.ofNullable(host.reader()).ifPresent(Reader::check));
    until(() -> host.health().state() == LIVE);
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest(name = "its checkpoint is of the halted version: {0}")
  @ValueSource(booleans = {false, true})
  void downDuringAHaltItStartsOnTheLiveVersion(boolean checkpointed) {
    takeARollingVersion(checkpointed);
    host.host.kill();
    haltWithNothingToReplaceIt(fleet);
    restart();
    sim.runFor(ofSeconds(10));
    assertThat(served).containsExactly(1L);
    assertThat(host.health().state()).isEqualTo(LIVE);

    restartCutOff();
    assertThat(served).containsExactly(1L);
    fleet.healNetwork();
    fleet.command(new Command.Steer(3, false));
    until(() -> served.contains(3L));
  }

  @ParameterizedTest(name = "its checkpoint is of the halted version: {0}")
  @ValueSource(booleans = {false, true})
  void aHaltThatItHeardOfOutlastsAnOlderCatalog(boolean checkpointed) throws IOException {
    takeARollingVersion(checkpointed);
    byte[] older = host.host.disk().load("log/catalog");
    assertThat(older).as("%s", host.host.disk().paths()).isNotNull();
    haltWithNothingToReplaceIt(fleet);
    assertThat(host.health().version()).as("a running host keeps what it serves").isEqualTo(2);
    assertThat(host.subscription().replica().ready()).isTrue();
    host.host.kill();
    host.host.disk().save("log/catalog", older);
    restartCutOff();
    assertThat(served).isEqualTo(checkpointed ? List.of() : List.of(1L));
    if (checkpointed) {
      assertThat(host.health().reason()).contains("version 2 is halted");
    }

    fleet.healNetwork();
    until(() -> host.health().state() == LIVE);
    assertThat(served).containsExactly(1L);
  }

  @Test
  void itDoesNotGoBackToALiveVersionThatItVetoed() {
    bad.add(2L);
    fleet.isolate(List.of(host));
    fleet.refresh(0.1);
    until(fleet::isSettled);
    fleet.healNetwork();
    until(() -> host.health().rejected() == 2);
    bad.clear();
    takeARollingVersion(true);
    host.host.kill();
    haltWithNothingToReplaceIt(fleet);
    restart();
    sim.runFor(ofSeconds(10));
    fleet.command(new Command.Steer(4, false));
    until(() -> served.contains(4L));
    assertThat(served).containsExactly(4L);
  }

  @Test
  void withNoSourceItRebuildsARollbackThroughTheVersionThatWasUndone() {
    fleet.refresh(0.1, true);
    until(fleet::isSettled);
    fleet.rollBack(true);
    until(() -> served.contains(3L));
    restartCutOff();
    assertThat(served).containsExactly(3L);
    assertThat(host.subscription().replica().counts().snapshotLoads()).isZero();
  }

  @Test
  void withNoSourceItRebuildsARollbackThatWentAroundTheHaltedVersion() {
    takeARollingVersion(false);
    host.host.kill();
    fleet.rollBack(true);
    until(() -> fleet.catalog().live() == 3);
    restart();
    until(() -> served.contains(3L));
    restartCutOff();
    assertThat(served).as("%s", host.health()).containsExactly(3L);
  }

  @ParameterizedTest(name = "its checkpoint is of the undone version: {0}")
  @ValueSource(booleans = {false, true})
  void withEveryOriginDownItTakesTheRollbackFromARelay(boolean checkpointed) {
    takeARollingVersion(checkpointed);
    host.host.kill();
    fleet.rollBack(true);
    until(() -> fleet.catalog().live() == 3);
    loseEveryOrigin();
    restart();
    until(() -> !served.isEmpty());
    assertThat(served).doesNotContain(2L);
  }

  @Test
  void withEveryOriginDownItTakesTheLiveVersionFromARelay() {
    takeARollingVersion(true);
    sim.runFor(ofSeconds(3));
    host.host.kill();
    haltWithNothingToReplaceIt(fleet);
    loseEveryOrigin();
    restart();
    until(() -> !served.isEmpty());
    assertThat(served).containsExactly(1L);
  }

  @Test
  void aHaltThatItHeardOfWhileStartingOutlastsAnotherRestart() {
    takeARollingVersion(true);
    host.host.kill();
    haltWithNothingToReplaceIt(fleet);
    loseEveryOrigin();
    bad.add(1L);
    restart();
    until(() -> host.health().reason().contains("version 2 is halted"));
    sim.runFor(ofMillis(100));
    restartCutOff();
    assertThat(served).isEmpty();
  }

  @Test
  void rowsThatItDroppedLeaveItsDiskWhileItWaitsForTheNextBuild() {
    missARollbackWithRoomForOneTable();
    String undone = fleet.control().history().get(3).orElseThrow().snapshot().manifest().toString();
    assertThat(host.host.disk().paths()).anyMatch(path -> path.contains(undone));
    bad.add(4L);
    restart();
    until(() -> host.health().rejected() == 4);
    long head = fleet.truth().head();
    fleet.retainLogFor(ofSeconds(10));
    fleet.origins().forEach(Member::start);
    fleet.writing(true);
    until(() -> fleet.truth().head() > head);
    fleet.writing(false);
    for (int hours = 0; hours < 24; hours += 7) {
      var skipped = Duration.ofHours(hours);
      fleet.members().forEach(node -> node.host.clock().wallOffset(skipped));
      sim.runFor(ofSeconds(25));
    }
    assertThat(fleet.catalog().logAfter()).isGreaterThan(head);
    assertThat(host.host.disk().paths()).noneMatch(path -> path.contains(undone));

    restartCutOff();
    assertThat(served).isEmpty();
  }

  @Test
  void withRoomForOneTableItStartsOnTheRollback() {
    missARollbackWithRoomForOneTable();
    restart();
    until(() -> !served.isEmpty());
    assertThat(served).containsExactly(4L);
    host.reader().requireExact();
  }

  @Test
  void ifItVetoesThatRollbackItWaitsForTheNextBuild() {
    missARollbackWithRoomForOneTable();
    bad.add(4L);
    restart();
    sim.runFor(ofSeconds(60));
    assertThat(served).isEmpty();
    assertThat(host.health().reason()).contains("version 4 was vetoed");

    fleet.publish(blobs("next"));
    until(() -> !served.isEmpty());
    assertThat(served).containsExactly(5L);
  }

  private void missARollbackWithRoomForOneTable() {
    fleet.writing(false);
    for (String build : List.of("good", "bad")) {
      fleet.publish(blobs(build));
      until(fleet::isSettled);
    }
    sim.runFor(ofSeconds(30));
    restart();
    until(() -> !served.isEmpty());
    long taken = host.subscription().replica().counts().memoryBytes();
    host.table = host.table.withMemoryCapBytes(taken + (6 << 20));
    host.host.kill();
    fleet.rollBack(true);
    until(() -> fleet.catalog().live() == 4);
  }

  private static Map<String, Map<String, String>> blobs(String name) {
    return IntStream.range(0, 200)
        .boxed()
        .collect(toMap(i -> name + i, _ -> Map.of("blob", "x".repeat(60_000))));
  }

  private void takeARollingVersion(boolean checkpointed) {
    long version = fleet.control().history().next();
    fleet.refresh(0.1, true);
    until(() -> fleet.control().rollingVersion() == version);
    fleet.command(new Command.Steer(version, true));
    until(() -> served.contains(version) && !fleet.pipeline().isBusy());
    sim.runFor(ofSeconds(checkpointed ? 20 : 0));
  }

  /** A queued build goes out in its place, and is paused before it reaches the host. */
  static void haltWithNothingToReplaceIt(Fleet fleet) {
    Simulation sim = fleet.sim();
    long version = fleet.control().rollingVersion();
    fleet.refresh(0.1);
    sim.runUntil(() -> !fleet.control().releases().queued().isEmpty(), ofSeconds(90));
    fleet.command(new Command.Draft(version, List.of(fleet.subscribers().getFirst().node.name())));
    sim.runFor(ofMillis(100));
    fleet.command(new Command.Halt(version, "another host vetoed it", false));
    sim.runUntil(() -> fleet.control().rollingVersion() > version, ofSeconds(90));
    fleet.command(new Command.Steer(version + 1, true));
    sim.runFor(ofMillis(500));
  }

  private void loseEveryOrigin() {
    sim.runFor(ofMillis(3400));
    fleet.origins().forEach(origin -> origin.host.kill());
    sim.runFor(ofSeconds(10));
  }

  private void restart() {
    served.clear();
    host.start();
  }

  private void restartCutOff() {
    fleet.isolate(List.of(host));
    restart();
    sim.runFor(ofSeconds(40));
  }

  private void until(BooleanSupplier reached) {
    assertThat(sim.tryUntil(reached, ofSeconds(90))).as(() -> "" + host.health()).isTrue();
  }
}
