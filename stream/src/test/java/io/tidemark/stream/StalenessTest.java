package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Tick;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.stream.log.Batches;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StalenessTest {
  @Test
  void anIdleClusterIsNotTakenForAStaleOne() {
    var tree = new Tree(2, 4);
    tree.origins.changesPerStep = 0;
    for (int i = 0; i < 100; i++) {
      tree.sim.runFor(Duration.ofMillis(310));
      tree.running()
          .forEach(reader -> assertThat(reader.staleness()).isLessThan(Duration.ofMillis(150)));
    }
  }

  @Test
  void ticksThatWaitedInASocketThroughAPauseAreAsOldAsTheyShouldBe() {
    var tree = new Tree(1, 2);
    tree.checkStalenessAfterEachEvent();
    for (String name : List.of("sub-0", "relay-0")) {
      tree.sim.host(name).pause();
      tree.sim.runFor(seconds(1.5));
      tree.sim.host(name).resume();
      tree.awaitLive();
    }
  }

  @Test
  void pingsThatAreSlowToGoUpNeverPutTheLogsTimeAhead() {
    var tree = new Tree(1, 1);
    tree.sim
        .network()
        .delay(
            (from, _) -> Duration.ofMillis(from.name().equals("sub-1") ? 200 : 1), Duration.ZERO);
    Reader reader = tree.startReader("sub-1");
    tree.await(() -> reader.staleness() != null, seconds(20));

    for (int look = 0; look < 50; look++) {
      assertThat(millisAhead(tree, reader)).isBetween(-15L, 0L);
      tree.sim.runFor(seconds(0.1));
    }
  }

  @Test
  void ticksThatWaitedThroughAPauseDoNotPutTheLogsTimeBack() {
    var tree = new Tree(1, 1);
    Reader reader = tree.readers.get("sub-0");
    reader.host.pause();
    tree.sim.runFor(seconds(1.5));
    reader.host.resume();

    tree.sim.afterEachEvent(() -> assertThat(millisAhead(tree, reader)).isBetween(-15L, 0L));
    tree.sim.runFor(seconds(0.5));
  }

  private static long millisAhead(Tree tree, Reader reader) {
    Tick tick = reader.feed.tickAt(Long.MAX_VALUE);
    long sinceMillis = (reader.host.clock().nanos() - tick.atNanos()) / 1_000_000;
    return tick.unixMillis() + sinceMillis - tree.origins.unixMillis();
  }

  @Test
  void behindARelayThatIsAliveButCutOffStalenessGrows() {
    var tree = new Tree(1, 2);
    tree.checkStalenessAfterEachEvent();
    var below = new ArrayList<>(tree.hosts("relay"));
    below.addAll(tree.hosts("sub"));
    tree.sim.network().partition(below, tree.hosts("origin"));
    tree.sim.runFor(seconds(10));

    tree.running().forEach(reader -> assertThat(reader.staleness()).isGreaterThan(seconds(10)));
    assertThat(tree.childrenOf("relay-0")).hasSize(2);
    tree.sim.network().heal();
    tree.awaitLive();
  }

  @Test
  void aReaderWithABacklogIsGivenNoTickPastWhatItHasRead() {
    var tree = new Tree(1, 1);
    Reader reader = tree.readers.get("sub-0");
    reader.stopped = true;
    tree.sim.runFor(seconds(3));

    assertThat(reader.feed.head()).isGreaterThan(reader.position + 5000);
    assertThat(reader.staleness()).isGreaterThanOrEqualTo(reader.trueStaleness());
  }

  /** Also the test of convergence, and of links cut in mid-frame: the readers check every batch. */
  @Test
  void stalenessIsNeverBelowTheTruthUnderRandomFaultsAndWrongClocks() {
    playRandomFaults(Tree.SMALL);
  }

  @Test
  void norIsThatOfSubscribersThatAskForAShorterInterval() {
    playRandomFaults(Tree.SMALL.asking(Duration.ofMillis(2)));
  }

  private static void playRandomFaults(StreamSettings settings) {
    long first = Seed.fresh();
    for (int run = 0; run < Integer.getInteger("runs", 4); run++) {
      var tree = new Tree(first + run, 3, 5, settings);
      tree.origins.changesPerStep = 5;
      RandomGenerator random = tree.sim.random();
      for (SimHost host : tree.sim.hosts()) {
        host.clock().driftPpm(random.nextBoolean() ? 500 : -500);
        host.clock().wallOffset(Duration.ofMinutes(random.nextInt(-60, 60)));
      }
      tree.sim
          .network()
          .delay(
              Duration.ofNanos(random.nextInt(1, 3_000_000)),
              Duration.ofNanos(random.nextInt(1, 3_000_000)));
      tree.checkStalenessAfterEachEvent();
      for (int fault = 0; fault < 30; fault++) {
        injectFault(tree, random);
        tree.sim.runFor(Duration.ofMillis(random.nextInt(1200)));
      }
      heal(tree);
      tree.awaitLive();
    }
  }

  private static void injectFault(Tree tree, RandomGenerator random) {
    List<SimHost> hosts = tree.sim.hosts();
    SimHost host = hosts.get(random.nextInt(hosts.size()));
    boolean disposable = !host.name().startsWith("origin");
    switch (random.nextInt(9)) {
      case 0 -> host.pause();
      case 1 -> host.cutLinks();
      case 2 -> tree.sim.network().isolate(host);
      case 3 ->
          tree.sim.network().block(List.of(host), hosts.subList(0, random.nextInt(hosts.size())));
      case 4 -> host.disk().full(true);
      case 5, 6 -> {
        if (disposable) {
          host.powerLoss();
          host.disk().corrupt(_ -> random.nextInt(4) == 0);
          restart(tree, host);
        }
      }
      default -> heal(tree);
    }
  }

  private static void restart(Tree tree, SimHost host) {
    Reader before = tree.readers.get(host.name());
    if (before == null) {
      tree.startRelay(host.name());
    } else {
      int checkpoint =
          tree.sim.random().nextInt(1 + Batches.indexAfter(tree.origins.log, before.position - 1));
      tree.startReader(host.name()).from(tree.origins.log.get(checkpoint));
    }
  }

  private static void heal(Tree tree) {
    tree.sim.network().heal();
    for (SimHost host : tree.sim.hosts()) {
      host.resume();
      host.disk().full(false);
    }
  }
}
