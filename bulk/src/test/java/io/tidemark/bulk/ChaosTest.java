package io.tidemark.bulk;

import static io.tidemark.core.Role.ORIGIN;
import static io.tidemark.core.Role.RELAY;
import static io.tidemark.core.Role.SUBSCRIBER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Load;
import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Any mix of faults, then calm: every download finishes, and then the network falls silent. */
class ChaosTest {
  @Test
  void everyDownloadFinishesOnceTheFaultsEnd() {
    long first = Long.getLong("seed", 0);
    for (long seed = first; seed < first + Long.getLong("seeds", 30); seed++) {
      run(seed);
    }
  }

  @Test
  void aSeedRepeatsExactly() {
    assertThat(run(1)).isEqualTo(run(1));
  }

  private static long run(long seed) {
    var fleet = new Fleet(seed);
    RandomGenerator random = fleet.sim.random();
    int zones = 1 + random.nextInt(3);
    Member keeper = fleet.add(ORIGIN, 3, zones).get(random.nextInt(3));
    fleet.add(RELAY, random.nextInt(8), zones);
    fleet.add(SUBSCRIBER, 1 + random.nextInt(20), zones);
    fleet.members.forEach(member -> member.host.linkRate(random.nextLong(1_000_000, 20_000_000)));
    Table table = random.nextInt(4) == 0 ? fleet.table(4, 300_000) : fleet.table(100, 5_000);
    keeper.write(table);
    fleet.announce(table);
    var loads = new LinkedHashMap<Member, Load>();
    fleet.members.forEach(member -> loads.put(member, member.load(table)));
    for (int i = 0; i < 30; i++) {
      Member member = fleet.members.get(random.nextInt(fleet.members.size()));
      if (strike(fleet, member, !member.equals(keeper))) {
        loads.put(member, member.restart().load(table));
      }
      fleet.sim.runFor(Duration.ofMillis(random.nextInt(random.nextInt(8) == 0 ? 12_000 : 100)));
    }

    fleet.sim.network().heal();
    for (Member member : fleet.members) {
      member.host.resume();
      member.host.disk().broken(false);
      member.host.disk().full(false);
    }
    long calmAt = fleet.sim.nanos();
    fleet.finish(List.copyOf(loads.values()));
    for (Load load : loads.values()) {
      fleet.sim.runUntil(() -> load.member.bulk.problem() == null, Fleet.LIMIT);
      fleet.sim.await(load.download.stored(), Fleet.LIMIT);
    }
    assertThat(Duration.ofNanos(fleet.sim.nanos() - calmAt))
        .as("%s", fleet.sim)
        .isLessThan(Duration.ofSeconds(60));
    fleet.sim.runFor(Duration.ofSeconds(30));
    long sent = sent(fleet);
    fleet.sim.runFor(Duration.ofSeconds(30));
    assertThat(sent(fleet)).as("%s", fleet.sim).isEqualTo(sent);
    return fleet.sim.events();
  }

  /** Does one bad thing, and says whether the member must start again. */
  private static boolean strike(Fleet fleet, Member member, boolean mayLoseData) {
    RandomGenerator random = fleet.sim.random();
    switch (random.nextInt(mayLoseData ? 11 : 9)) {
      case 0 -> member.host.kill();
      case 1 -> member.host.powerLoss();
      case 2 -> member.host.pause();
      case 3 -> member.host.cutLinks();
      case 4 -> fleet.sim.network().isolate(member.host);
      case 5 -> fleet.sim.network().block(List.of(member.host), fleet.sim.hosts());
      case 6 -> member.host.disk().full(true);
      case 7 -> member.host.disk().broken(true);
      case 8 -> {
        fleet.sim.network().heal();
        fleet.members.forEach(any -> any.host.resume());
      }
      case 9 -> member.host.disk().corrupt(_ -> random.nextBoolean());
      default -> {
        member.host.kill();
        member.host.disk().wipe();
      }
    }
    return !member.host.isUp();
  }

  private static long sent(Fleet fleet) {
    return fleet.members.stream().mapToLong(member -> member.host.bytesSent()).sum();
  }
}
