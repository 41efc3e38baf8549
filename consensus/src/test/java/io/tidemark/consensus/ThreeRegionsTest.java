package io.tidemark.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.consensus.Fleet.Origin;
import io.tidemark.simkit.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members far apart, on paths that lose one packet in a thousand, in simulated time. */
class ThreeRegionsTest {
  private static final boolean SOAK = Boolean.getBoolean("soak");

  private final long seed = Long.getLong("seed", 1);

  private static Fleet spread(long seed, int size, int roundTripMillis) {
    var fleet = new Fleet(seed, size).spread(ofMillis(roundTripMillis));
    fleet.snapshotBytes = 16 << 20;
    return fleet.settle();
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "3, 30", "3, 70", "3, 200", "5, 70", "5, 200"})
  void theLeaderStays(int size, int roundTripMillis) {
    Fleet fleet = spread(seed, size, roundTripMillis);
    long term = fleet.term();
    long worst = fleet.worstMillisOver(ofMinutes(SOAK ? 60 : 1));
    System.out.printf(
        "%d at %d ms: worst write %d ms, %d elections%n",
        size, roundTripMillis, worst, fleet.term() - term);
    assertThat(fleet.term()).isEqualTo(term);
    assertThat(worst).isLessThan(20 + 4L * roundTripMillis);
    assertThat(fleet.leader().status().sick()).isEmpty();
  }

  @Test
  void twentyThousandChangesASecondAndALargeWriteGetThrough() {
    Fleet fleet = spread(seed, 5, 200);
    long term = fleet.term();
    fleet.writeBytes *= 10;
    long worst = fleet.worstMillisOver(ofSeconds(30));
    fleet.leader().driver.propose(new byte[8 << 20]);
    long behindLarge = fleet.worstMillisOver(ofSeconds(15));
    System.out.printf("2 MB/s: worst write %d ms, and %d ms behind 8 MiB%n", worst, behindLarge);
    assertThat(worst).isLessThan(1000);
    assertThat(behindLarge).isLessThan(5000);
    assertThat(fleet.term()).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "3, false", "5, true", "5, false"})
  void writesGoOnWithinTwoSecondsOfLosingTheLeadersRegion(int size, boolean killed) {
    assertThat(waitsForLostRegions(size, killed, SOAK ? 100 : 3, _ -> {}).getLast())
        .isLessThan(1900);
  }

  /** With no loss the wait is 1.3 s, and each round trip that a loss costs adds 0.2. */
  @Test
  void aLostPacketSeldomHoldsAnElectionUp() {
    List<Long> waits =
        waitsForLostRegions(
            5,
            false,
            SOAK ? 100 : 7,
            fleet -> {
              fleet.writeBytes /= 10;
              fleet.sim.network().longPaths((a, b) -> fleet.region(a) != fleet.region(b), 0.02);
            });
    assertThat(waits.get(waits.size() / 2)).isLessThan(1450);
  }

  private List<Long> waitsForLostRegions(
      int size, boolean killed, int runs, Consumer<Fleet> beforehand) {
    var waits = new ArrayList<Long>();
    for (int run = 0; run < runs; run++) {
      Fleet fleet = spread(seed + run, size, 200);
      fleet.sim.runFor(ofSeconds(3));
      beforehand.accept(fleet);
      int home = fleet.region(fleet.leader().host);
      List<SimHost> lost =
          fleet.sim.hosts().stream().filter(host -> fleet.region(host) == home).toList();
      if (killed) {
        lost.forEach(SimHost::kill);
      } else {
        fleet.sim.network().isolate(lost.toArray(SimHost[]::new));
      }
      waits.add(fleet.worstMillisOver(ofSeconds(6)));
    }
    waits.sort(null);
    System.out.printf(
        "%d, killed %b: median %d ms, 95%% %d ms, worst %d ms%n",
        size,
        killed,
        waits.get(waits.size() / 2),
        waits.get(waits.size() * 95 / 100),
        waits.getLast());
    return waits;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aHandOverToAnotherRegionTakesOneTerm(int size) {
    Fleet fleet = spread(seed, size, 200);
    fleet.sim.runFor(ofSeconds(3));
    Origin first = fleet.leader();
    long term = fleet.term();
    first.driver.handOver(name -> fleet.region(fleet.sim.host(name)) != fleet.region(first.host));
    assertThat(fleet.worstMillisOver(ofSeconds(3))).isLessThan(1200);
    assertThat(fleet.region(fleet.leader().host)).isNotEqualTo(fleet.region(first.host));
    assertThat(fleet.term()).isEqualTo(term + 1);
  }
}
