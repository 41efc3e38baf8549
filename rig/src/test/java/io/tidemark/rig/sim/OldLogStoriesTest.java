package io.tidemark.rig.sim;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.origin.member.Origin;
import io.tidemark.simkit.Simulation;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The origins' disks are replaced in turn. Their log is long, and their links are slow. */
class OldLogStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 3, 1, 1);
  private final List<OriginHost> origins = fleet.origins();
  private final SimSubscriber host = fleet.subscribers().getFirst();

  @BeforeEach
  void writeALongLog() {
    fleet.writing(false);
    fleet.start();
    awaitLevel();
    for (int write = 0; write < 1200; write++) {
      fleet.write(IntStream.range(0, 25).mapToObj(this::change).toList());
      sim.runUntil(fleet::isIdle, ofSeconds(10));
    }
    sim.runFor(ofSeconds(2));
    fleet.cutSnapshot();
    sim.runFor(ofSeconds(10));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  private Change change(int row) {
    var value = new byte[400];
    sim.random().nextBytes(value);
    return Change.put("row-" + row % 20, Map.of("v", Base64.getEncoder().encodeToString(value)));
  }

  private void awaitLevel() {
    sim.runUntil(
        () ->
            host.health().state() == Health.State.LIVE
                && host.health().position() == fleet.truth().head(),
        ofSeconds(60));
  }

  private static Origin running(OriginHost origin) {
    return origin.life().origin();
  }

  private static boolean isCopying(OriginHost origin) {
    return running(origin).member().standing().copying();
  }

  private void replaceDisk(OriginHost origin) {
    origin.host.kill();
    origin.wipe();
    origin.host.linkRate(100_000_000, 8_000_000);
    origin.start();
    sim.runUntil(
        () -> origin.life() != null && running(origin).consensus().caughtUp(), ofSeconds(60));
  }

  @Test
  void anOriginIsReadyBeforeItHasTheOldLogOnlyWhileAMajorityHasThat() {
    OriginHost first = origins.get(0);
    OriginHost second = origins.get(1);
    replaceDisk(first);
    sim.runUntil(first::serves, ofSeconds(20));
    assertThat(running(first).member().problem()).contains("still copying the log");

    replaceDisk(second);
    assertThat(Stream.of(first, second)).allMatch(OldLogStoriesTest::isCopying);
    sim.runUntil(
        () -> {
          assertThat(second.serves() && isCopying(first) && isCopying(second)).isFalse();
          return second.serves();
        },
        ofMinutes(5));

    replaceDisk(origins.get(2));
    sim.runUntil(() -> origins.stream().noneMatch(OldLogStoriesTest::isCopying), ofMinutes(5));
    fleet.write(List.of(change(0)));
    sim.runUntil(fleet::isIdle, ofSeconds(30));
    awaitLevel();
    host.reader().requireExact();
    sim.runUntil(
        () -> origins.stream().allMatch(origin -> running(origin).member().problem().isEmpty()),
        ofSeconds(60));
    assertThat(origins).allSatisfy(origin -> assertThat(running(origin).feed().after()).isZero());
  }
}
