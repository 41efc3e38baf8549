package io.tidemark.rig.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.origin.control.Command;
import io.tidemark.replica.Observer;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.TableView;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A host starts on a disk of any age, beside origins that froze at any point of a rollout. */
class StartWithoutOriginsTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Boolean.getBoolean("soak") ? 120 : 6);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itDoesNotWaitForThem(int seed) {
    var sim = new Simulation(seed);
    var random = new SplittableRandom(seed);
    var fleet = new Fleet(sim, 2, 2, 2);
    try {
      SimSubscriber host = fleet.subscribers().get(random.nextInt(2));
      fleet.start();
      sim.runUntil(() -> host.subscription().replica().ready(), ofSeconds(30));
      if (random.nextBoolean()) {
        fleet.origins().forEach(origin -> origin.host.pause());
        fleet.relays().get(random.nextInt(2)).start();
        sim.runFor(ofSeconds(8));
        fleet.origins().forEach(origin -> origin.host.resume());
      }
      sim.runFor(ofSeconds(12));
      fleet.refresh(0.1);
      sim.runFor(ofMillis(random.nextInt(15_000)));
      Map<String, byte[]> oldDisk = host.host.disk().copy();
      sim.runUntil(fleet::isSettled, ofSeconds(30));
      fleet.refresh(0.1);
      sim.runFor(ofMillis(random.nextInt(5000)));
      fleet.origins().forEach(origin -> origin.host.pause());
      sim.runFor(ofMillis(random.nextInt(3000)));
      host.host.kill();
      int disk = random.nextInt(4);
      if (disk > 0) {
        host.host.disk().restore(disk == 1 ? Map.of() : oldDisk);
      }
      fleet.nameRelay(fleet.relays().getFirst());
      host.start();

      sim.runFor(ofSeconds(20));
      assertThat(host.subscription().replica().ready())
          .as("seed %d, disk %d: %s", seed, disk, host.health())
          .isTrue();
    } finally {
      fleet.freeMemory();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anEmptyHostThatVetoesItsWavesVersionTakesTheLiveOne(int seed) {
    var sim = new Simulation(seed);
    var random = new SplittableRandom(seed);
    var fleet = new Fleet(sim, 2, 2, 2);
    try {
      SimSubscriber host = fleet.subscribers().get(random.nextInt(2));
      fleet.pipeline().chains = random.nextBoolean();
      fleet.start();
      sim.runUntil(() -> host.subscription().replica().ready(), ofSeconds(30));
      sim.runFor(ofSeconds(5));
      fleet.refresh(0.1, true);
      sim.runUntil(() -> fleet.control().rollingVersion() == 2, ofSeconds(60));
      fleet.command(new Command.Steer(2, true));
      sim.runUntil(() -> host.health().version() == 2, ofSeconds(60));
      sim.runFor(ofMillis(random.nextInt(20_000)));
      fleet.origins().forEach(origin -> origin.host.pause());
      sim.runFor(ofMillis(random.nextInt(8000)));

      host.host.kill();
      host.wipe();
      host.observer =
          new Observer() {
            @Override
            public CompletableFuture<Optional<String>> review(TableView staged) {
              try (TableView view = staged.open()) {
                return CompletableFuture.completedFuture(
                    Optional.of("bad").filter(_ -> view.version() == 2));
              }
            }
          };
      fleet.nameRelay(fleet.relays().getFirst());
      host.start();
      sim.runFor(ofSeconds(25));
      assertThat(host.subscription().replica().ready()).as("%s", host.health()).isTrue();
      assertThat(host.health().version()).isOne();
    } finally {
      fleet.freeMemory();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aHostThatMissedAVersionServesItWhateverTheOtherRelayHasBeenThrough(int seed) {
    var sim = new Simulation(seed);
    var random = new SplittableRandom(seed);
    var fleet = new Fleet(sim, 2, 3, 2);
    try {
      SimSubscriber host = fleet.subscribers().get(random.nextInt(2));
      SimRelay other = fleet.relays().get(1 + random.nextInt(2));
      fleet.start();
      sim.runUntil(() -> host.subscription().replica().ready(), ofSeconds(30));
      sim.runFor(ofSeconds(3));
      host.host.kill();
      fleet.refresh(0.1, true);
      sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() == 2, ofMinutes(2));
      sim.runFor(ofSeconds(5));

      int fault = seed % 4;
      if (fault == 0) {
        fleet.isolate(List.of(other));
      } else if (fault == 1) {
        other.host.pause();
      } else if (fault == 2) {
        other.start();
      }
      sim.runFor(ofMillis(random.nextInt(2000)));
      fleet.origins().forEach(origin -> origin.host.pause());
      fleet.healNetwork();
      if (fault == 3) {
        other.start();
      }
      sim.runFor(ofMillis(random.nextInt(5000)));

      fleet.nameRelay(fleet.relays().getFirst());
      host.start();
      sim.runFor(ofSeconds(20));
      assertThat(host.subscription().replica().ready()).as("%s", host.health()).isTrue();
      assertThat(host.health().version()).isEqualTo(2);
    } finally {
      fleet.freeMemory();
    }
  }

  @Test
  void aHostThatStartedOnTheVersionBeforeTakesTheMissedOneFromARelay() {
    var sim = new Simulation(1);
    var fleet = new Fleet(sim, 2, 2, 2);
    try {
      SimSubscriber host = missAVersionAndFreezeTheOrigins(sim, fleet);
      fleet.isolate(List.of(host));
      host.start();
      sim.runFor(ofSeconds(35));
      assertThat(host.subscription().replica().ready()).isTrue();
      assertThat(host.health().version()).isOne();

      fleet.healNetwork();
      sim.runFor(ofSeconds(30));
      assertThat(host.health().version()).isEqualTo(2);
      host.reader().check();
    } finally {
      fleet.freeMemory();
    }
  }

  private static SimSubscriber missAVersionAndFreezeTheOrigins(Simulation sim, Fleet fleet) {
    SimSubscriber host = fleet.subscribers().getFirst();
    fleet.start();
    sim.runUntil(() -> host.subscription().replica().ready(), ofSeconds(30));
    sim.runFor(ofSeconds(3));
    host.host.kill();
    fleet.refresh(0.1, true);
    sim.runUntil(() -> fleet.isSettled() && fleet.catalog().live() == 2, ofMinutes(2));
    sim.runFor(ofMillis(5500));
    fleet.origins().forEach(origin -> origin.host.pause());
    sim.runFor(ofSeconds(3));
    fleet.nameRelay(fleet.relays().getFirst());
    return host;
  }

  /** Frozen sources can slow its download past the 30 s after which it starts on what it has. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soDoesOneThatFindsMostRelaysFrozenToo(int seed) {
    var sim = new Simulation(seed);
    var fleet = new Fleet(sim, 2, 5, 12, 2);
    try {
      SimSubscriber host = missAVersionAndFreezeTheOrigins(sim, fleet);
      fleet.relays().stream().skip(1).forEach(relay -> relay.host.pause());
      host.start();
      sim.runFor(ofSeconds(1));
      sim.runUntil(() -> host.health().version() == 2, ofMinutes(3));
    } finally {
      fleet.freeMemory();
    }
  }
}
