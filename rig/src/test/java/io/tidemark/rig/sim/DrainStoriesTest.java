package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.origin.control.Command;
import io.tidemark.replica.Replica;
import io.tidemark.simkit.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Hosts with no room for two versions take a rewrite under permits. After every event, no zone has
 * more than one host away for that, and none has refused a read before its notice was over.
 */
class DrainStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 5));
  private final Fleet fleet = new Fleet(sim, 2, 2, 6);
  private final List<SimSubscriber> hosts = fleet.subscribers();

  /** From the start of its notice until one of its processes is ready. */
  private final Set<SimSubscriber> away = new HashSet<>();

  private final Map<Replica, Long> lastReadyNanos = new HashMap<>();
  private final Set<SimSubscriber> everDrained = new HashSet<>();

  enum Step {
    DOWNLOADING,
    ASKING,
    PERMITTED,
    GIVING_NOTICE,
    EMPTIED,
    CATCHING_UP,
    GIVING_BACK
  }

  private static final List<List<Step>> STEPS_BY_REWRITE =
      List.of(
          List.of(Step.DOWNLOADING, Step.ASKING),
          List.of(Step.PERMITTED),
          List.of(Step.GIVING_NOTICE),
          List.of(Step.EMPTIED),
          List.of(Step.CATCHING_UP, Step.GIVING_BACK));

  enum Fault {
    HOST_KILLED,
    HOST_STOPPED,
    HOST_PAUSED,
    HOST_CUT_OFF,
    LEADER_KILLED,
    LEADER_PAUSED,
    LEADER_CUT_OFF
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @ParameterizedTest
  @EnumSource
  void noFaultAtAnyStepTakesMoreHostsAwayThanAllowed(Fault fault) {
    startWithRoomForOne(hosts);
    for (List<Step> steps : STEPS_BY_REWRITE) {
      long version = rewrite();
      for (Step step : steps) {
        until(() -> leader() != null && hosts.stream().anyMatch(host -> isAt(step, host)));
        strike(fault, hosts.stream().filter(host -> isAt(step, host)).findFirst().orElseThrow());
      }
      untilAllServe(version);
    }
    assertThat(everDrained).containsAll(hosts);
    fleet.writing(false);
    until(() -> hosts.stream().allMatch(host -> host.health().position() == fleet.truth().head()));
    hosts.forEach(host -> host.reader().requireExact());
  }

  @Test
  void aHostWithRoomForTwoIsTheCanaryAndNeverDrainsAndNoneThatWaitsIsLeftBehind() {
    SimSubscriber roomy = hosts.get(3);
    startWithRoomForOne(hosts.stream().filter(host -> !host.equals(roomy)).toList());
    sim.afterEachEvent(() ->
        assertThat(hosts)
            .noneMatch(host -> host.health().leftBehind() || !host.health().problems().isEmpty()));

    long version = rewrite();
    until(() -> hosts.stream().anyMatch(host -> host.health().version() == version));
    assertThat(fleet.catalog().rollout().canaries()).containsExactly(roomy.node.name());
    untilAllServe(version);
    assertThat(everDrained).hasSize(5).doesNotContain(roomy);
  }

  @ParameterizedTest(name = "--behind-after {0}s")
  @ValueSource(ints = {5, 120})
  void aHostThatLosesTheOriginsInItsNoticeIsReadyAgainWithItsRows(int behindAfter) {
    hosts.forEach(host -> host.behindAfter = ofSeconds(behindAfter));
    hosts.forEach(host -> host.drainNotice = ofSeconds(10));
    startWithRoomForOne(hosts);
    long version = rewrite();
    until(() -> !away.isEmpty());
    SimSubscriber canary = away.iterator().next();
    fleet.isolate(fleet.origins());

    assertThat(sim.tryUntil(() -> !replica(canary).ready(), ofSeconds(30))).isFalse();
    assertThat(away).isEmpty();
    fleet.healNetwork();
    untilAllServe(version);
  }

  @Test
  void aHostThatIsCutOffAsItDropsItsRowsForARollbackHasAllThatItNeeds() {
    SimSubscriber host = hosts.get(2);
    startWithRoomForOne(hosts.subList(0, 3));
    sim.runFor(ofSeconds(20));
    long version = rewrite();
    untilAllServe(version);
    // It then has none of the log that came before the rewrite.
    host.host.kill();
    host.host.disk().wipe();
    host.start();
    untilAllServe(version);

    fleet.rollBack(true);
    until(() -> isAt(Step.EMPTIED, host));
    fleet.isolate(List.of(host));
    sim.runUntil(() -> replica(host).ready(), ofSeconds(10));
    assertThat(host.health().version()).isEqualTo(version + 1);
  }

  @Test
  void anAgentThatRestartsInARollbackStillAsksForAPermitAndGivesNotice() {
    SimSubscriber agent = hosts.getFirst();
    agent.drainNotice = ofSeconds(10);
    startWithRoomForOne(List.of(agent));
    long version = rewrite();
    untilAllServe(version);
    fleet.rollBack(true);
    until(() -> agent.health().drainRequest() != 0);
    agent.host.kill();
    agent.start();

    until(() -> replica(agent).table().rows() == 0 || replica(agent).draining());
    assertThat(fleet.catalog().permits()).contains(agent.health().drainRequest());
    sim.runFor(ofSeconds(9));
    assertThat(replica(agent).table().rows()).isPositive();
    untilAllServe(version + 1);
  }

  @Test
  void aCanaryWhoseVersionIsHaltedWhileItLoadsGoesBackToItsCheckpoint() {
    startWithRoomForOne(hosts);
    long version = rewrite();
    until(() -> hosts.stream().anyMatch(host -> isAt(Step.EMPTIED, host)));
    SimSubscriber canary = away.iterator().next();
    long received = canary.subscription().bulk().bytesReceived();
    canary.host.pause();
    fleet.command(new Command.Halt(version, "an operator's doubt"));
    until(() -> fleet.control().rollingVersion() != version);
    canary.host.resume();

    untilAllServe(version + 1);
    assertThat(everDrained).containsExactly(canary);
    assertThat(canary.subscription().bulk().bytesReceived() - received).isLessThan(10_000);
  }

  @Test
  void aHostThatWaitsOutAPauseDoesNotHoldTheOriginsLog() {
    startWithRoomForOne(hosts);
    long version = rewrite();
    until(() -> hosts.stream().filter(host -> isAt(Step.ASKING, host)).count() > 1);
    fleet.command(new Command.Steer(version, true));
    until(() -> fleet.control().releases().wave().paused() && fleet.catalog().permits().isEmpty());
    SimSubscriber waiting =
        hosts.stream().filter(host -> isAt(Step.ASKING, host)).findFirst().orElseThrow();
    sim.runFor(ofSeconds(2));
    assertThat(waiting.health().loadingAt()).isEqualTo(Health.NONE);

    fleet.command(new Command.Steer(version, false));
    untilAllServe(version);
  }

  /** It loads too slowly for its liveness probe, until that is mended. */
  @Test
  void aHostThatKeepsRestartingKeepsItsPlace() {
    startWithRoomForOne(hosts);
    long version = rewrite();
    until(() -> hosts.stream().anyMatch(this::keepsAnotherWaiting));
    SimSubscriber sick = hosts.stream().filter(this::keepsAnotherWaiting).findFirst().orElseThrow();
    sick.host.workerDelay(ofSeconds(2));
    for (int restarts = 0; restarts < 6; restarts++) {
      sick.host.kill();
      sick.start();
      sim.runFor(ofSeconds(5));
      assertThat(away).contains(sick);
    }
    assertThat(fleet.control().roster().permits().held())
        .anyMatch(permit -> permit.host().equals(sick.node.name()) && permit.restarts() >= 3);

    sick.host.workerDelay(Duration.ofMillis(1));
    sick.host.kill();
    sick.start();
    untilAllServe(version);
  }

  private boolean keepsAnotherWaiting(SimSubscriber host) {
    return isAt(Step.EMPTIED, host)
        && hosts.stream()
            .anyMatch(
                other -> other.node.zone().equals(host.node.zone()) && isAt(Step.ASKING, other));
  }

  private void strike(Fault fault, SimSubscriber host) {
    Member victim = fault.name().startsWith("HOST") ? host : leader();
    switch (fault) {
      case HOST_KILLED, LEADER_KILLED -> victim.host.kill();
      case HOST_STOPPED -> {
        until(host.subscription().announceLeaving()::isDone);
        victim.host.kill();
      }
      case HOST_PAUSED, LEADER_PAUSED -> victim.host.pause();
      case HOST_CUT_OFF, LEADER_CUT_OFF -> fleet.isolate(List.of(victim));
    }
    sim.runFor(Duration.ofMillis(sim.random().nextLong(500, 12_000)));
    switch (fault) {
      case HOST_KILLED, HOST_STOPPED, LEADER_KILLED -> victim.start();
      case HOST_PAUSED, LEADER_PAUSED -> victim.host.resume();
      case HOST_CUT_OFF, LEADER_CUT_OFF -> fleet.healNetwork();
    }
  }

  private OriginHost leader() {
    return fleet.origins().stream()
        .filter(origin -> origin.life() != null && origin.life().origin().consensus().isLeader())
        .findFirst()
        .orElse(null);
  }

  private boolean isAt(Step step, SimSubscriber host) {
    Replica replica = replica(host);
    long request = host.health().drainRequest();
    boolean permitted = fleet.catalog().permits().contains(request);
    boolean outdated = host.health().outdated();
    return switch (step) {
      case DOWNLOADING -> request == 0 && outdated && !replica.draining();
      case ASKING -> request != 0 && !permitted;
      case PERMITTED -> permitted && !replica.draining();
      case GIVING_NOTICE -> replica.draining() && replica.ready() && outdated;
      case EMPTIED -> replica.draining() && !replica.ready();
      case CATCHING_UP -> replica.draining() && replica.ready() && !outdated;
      case GIVING_BACK ->
          request == 0 && fleet.control().roster().permits().isHeldBy(host.node.name());
    };
  }

  private void check() {
    for (SimSubscriber host : hosts) {
      host.check();
      Replica replica = replica(host);
      if (!host.host.isUp()) {
        continue;
      } else if (replica.draining()) {
        away.add(host);
        everDrained.add(host);
      } else if (replica.ready()) {
        away.remove(host);
        lastReadyNanos.put(replica, sim.nanos());
      }
      if (!replica.ready() && lastReadyNanos.containsKey(replica)) {
        assertThat(replica.draining()).as("%s refuses reads unannounced", host.host).isTrue();
        // Its clock may run a little fast.
        assertThat(Duration.ofNanos(sim.nanos() - lastReadyNanos.get(replica)))
            .isGreaterThan(host.drainNotice.minusMillis(5));
      }
    }
    if (away.stream().map(host -> host.node.zone()).distinct().count() < away.size()) {
      throw new AssertionError("FEW_AWAY: two of a zone are drained: " + describe());
    }
  }

  /** Every other one is an agent. */
  private void startWithRoomForOne(List<SimSubscriber> cramped) {
    for (int i = 0; i < cramped.size(); i++) {
      cramped.get(i).table = cramped.get(i).table.withMemoryCapBytes(13 << 20);
      cramped.get(i).shares = i % 4 < 2;
    }
    fleet.start();
    until(fleet::isSettled);
    untilAllServe(rewrite());
    hosts.stream()
        .filter(host -> host.shares)
        .forEach(agent -> agent.attached().mayBeUnready = true);
    sim.afterEachEvent(this::check);
  }

  private long rewrite() {
    long version = fleet.control().history().next();
    var rows = new HashMap<>(fleet.traffic().rebuild(Map.of(), 1));
    for (int i = 0; i < 120; i++) {
      rows.put("blob" + i, Map.of("blob", (version % 10 + "").repeat(60_000)));
    }
    until(() -> {
      if (fleet.control().history().next() == version) {
        fleet.publish(rows);
      }
      return fleet.control().history().next() > version;
    });
    return version;
  }

  private void untilAllServe(long version) {
    until(() ->
        fleet.isSettled()
            && fleet.catalog().permits().isEmpty()
            && hosts.stream()
                .map(SimSubscriber::health)
                .allMatch(is -> is.version() == version && is.state() == Health.State.LIVE));
  }

  private static Replica replica(SimSubscriber host) {
    return host.subscription().replica();
  }

  private void until(BooleanSupplier reached) {
    assertThat(sim.tryUntil(reached, ofMinutes(3))).as(this::describe).isTrue();
  }

  private String describe() {
    return hosts.stream()
        .map(host -> host.host + ": " + host.health())
        .collect(Collectors.joining("\n", fleet.describeOrigins() + "\n", ""));
  }
}
