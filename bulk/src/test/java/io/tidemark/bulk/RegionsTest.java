package io.tidemark.bulk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Fleet.Load;
import io.tidemark.bulk.Fleet.Member;
import io.tidemark.bulk.Fleet.Table;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A second region, 100 ms away and losing a packet in a thousand. Its zones are named as home's.
 */
class RegionsTest {
  private static final String FAR = "far";

  /** Opening connections, the join, the ask and a first block take ten round trips. */
  private static final double START_SECONDS = 2;

  private final Set<SimHost> farHosts = new HashSet<>();
  private Fleet fleet;
  private List<Member> origins;

  RegionsTest() {
    startHome(Seed.fresh());
  }

  private void startHome(long seed) {
    farHosts.clear();
    fleet = new Fleet(seed);
    origins = fleet.add(Role.ORIGIN, 3, 3);
    fleet.add(Role.RELAY, 1, 1);
    BiPredicate<SimHost, SimHost> apart = (a, b) -> farHosts.contains(a) != farHosts.contains(b);
    fleet.sim.network().longPaths(apart, 0.001);
    fleet
        .sim
        .network()
        .delay((a, b) -> Duration.ofMillis(apart.test(a, b) ? 100 : 0), Duration.ofMillis(1));
  }

  /**
   * The last block is as late as the lane that lost the most packets, and random loss has no worst
   * case. So a tight limit on time holds only for given seeds.
   */
  static LongStream givenLosses() {
    return LongStream.rangeClosed(1, 10);
  }

  @Test
  void oneCopyCrossesForAllZones() {
    assertUsuallyWithinLimit(() -> {
      Timed load = loadThreeZones();
      return load.seconds / (START_SECONDS + 1.3 * load.table.wireSeconds());
    });
  }

  /** On five fresh seeds, the median keeps the limit and none takes twice as long. */
  private void assertUsuallyWithinLimit(DoubleSupplier shareOfLimit) {
    long first = Seed.fresh();
    double[] shares = new double[5];
    for (int i = 0; i < shares.length; i++) {
      startHome(first + i);
      shares[i] = shareOfLimit.getAsDouble();
    }
    Arrays.sort(shares);
    assertThat(shares[2]).isLessThan(1);
    assertThat(shares[4]).isLessThan(2);
  }

  /** This seed has missed the limit with other sizes of message. The next test shows the cause. */
  @Test
  void anUnluckyLaneDoesNotHoldUpSubscribers() {
    whatCrossesFillsTheSubscribersLinks(3003);
  }

  @Test
  @ExpectedToFail("the last block waits for a lane that lost packets")
  void anUnluckyLaneDoesNotHoldUpAnOrigin() {
    anOriginInTheRegionSoonHasTheTable(600);
  }

  @Test
  void aSeedThatWasUnluckyWithOtherSizesOfMessageKeepsTheLimit() {
    anOriginInTheRegionSoonHasTheTable(1161);
  }

  @ParameterizedTest
  @MethodSource("givenLosses")
  void whatCrossesFillsTheSubscribersLinks(long seed) {
    startHome(seed);

    Timed load = loadThreeZones();

    assertThat(load.seconds).isLessThan(START_SECONDS + 1.3 * load.table.wireSeconds());
  }

  private record Timed(Table table, double seconds) {}

  private Timed loadThreeZones() {
    far(Role.RELAY, 6, 3);
    List<Member> subscribers = far(Role.SUBSCRIBER, 3, 3);
    Table table = fleet.publish(150, 330_000);

    double seconds = fleet.finish(fleet.load(subscribers, table));

    assertThat(copiesAcross(table)).isBetween(1.0, 1.2);
    return new Timed(table, seconds);
  }

  @Test
  void aThinLinkCarriesNoChunkTwiceThoughEachIsLongOnItsWay() {
    origins.forEach(origin -> origin.host.linkRate(8_000_000));
    far(Role.RELAY, 2, 1);
    List<Member> subscribers = far(Role.SUBSCRIBER, 1, 1);
    Table table = fleet.publish(400, 30_000);

    fleet.finish(fleet.load(subscribers, table));

    assertThat(copiesAcross(table)).isLessThan(1.05);
  }

  /** As after a cut, when their dials are repeated at different times. */
  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1})
  void aGatewayThatComesLateTakesWhatHasCrossedFromOneThatIsBusy(double share) {
    startHome(1);
    List<Member> relays = far(Role.RELAY, 2, 1);
    Member first = relays.getFirst();
    Member late = relays.getLast();
    Table table = fleet.publish(60, 330_000);
    late.host.pause();
    Load load = first.load(table);
    fleet.sim.runUntil(
        () -> share < 1 ? copiesAcross(table) > share : load.isDone(), Duration.ofSeconds(30));
    fleet.sim.runFor(Duration.ofMillis(share < 1 ? 0 : 500));

    first.host.pause();
    late.host.resume();
    fleet.sim.schedule(Duration.ofSeconds(2), first.host::resume);
    fleet.finish(List.of(load, late.load(table)));

    assertThat(copiesAcross(table)).isLessThan(1.2);
  }

  @Test
  void aKilledGatewayCostsOnlyWhatItHadUnderWay() {
    assertThat(copiesAcrossWhenAGateway(SimHost::kill)).isLessThan(1.5);
  }

  @Test
  void aFrozenGatewayCostsOnlyWhatItHadUnderWay() {
    assertThat(copiesAcrossWhenAGateway(SimHost::pause)).isLessThan(1.5);
  }

  private double copiesAcrossWhenAGateway(Consumer<SimHost> fault) {
    List<Member> relays = far(Role.RELAY, 4, 2);
    List<Member> subscribers = far(Role.SUBSCRIBER, 2, 2);
    Table table = fleet.publish(600, 30_000);
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.getFirst(), 0.1);

    fault.accept(ranked(relays, table).getFirst().host);

    assertThat(fleet.finish(loads)).isLessThan(15);
    assertThat(subscribersServedFromHome()).isZero();
    return copiesAcross(table);
  }

  @Test
  void theLastRelayAliveFetchesForItsRegion() {
    List<Member> relays = far(Role.RELAY, 6, 3);
    List<Member> subscribers = far(Role.SUBSCRIBER, 6, 3);
    Table table = fleet.publish(40, 330_000);
    ranked(relays, table).subList(0, 5).forEach(relay -> relay.host.kill());

    assertThat(fleet.finish(fleet.load(subscribers, table))).isLessThan(15);
    assertThat(subscribersServedFromHome()).isZero();
    assertThat(copiesAcross(table)).isLessThan(1.2);
  }

  @Test
  void withNoRelayAliveSubscribersFetchFromAfarAndReturnWhenOneIsBack() {
    Member relay = far(Role.RELAY, 1, 1).getFirst();
    List<Member> subscribers = far(Role.SUBSCRIBER, 3, 1);
    Table table = fleet.publish(600, 30_000);
    relay.host.kill();
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.getFirst(), 0.05);

    relay.restart();

    fleet.finish(loads);
    assertThat((double) subscribersServedFromHome() / table.bytes()).isBetween(0.05, 0.4);
  }

  @Test
  void aRegionWithoutRelaysIsServed() {
    List<Member> subscribers = far(Role.SUBSCRIBER, 6, 2);
    Table table = fleet.publish(40, 330_000);

    assertThat(fleet.finish(fleet.load(subscribers, table))).isLessThan(30);
  }

  @Test
  void aRegionThatIsCutOffGoesOnFromWhatItHad() {
    far(Role.RELAY, 3, 1);
    List<Member> subscribers = far(Role.SUBSCRIBER, 3, 1);
    Table table = fleet.publish(600, 30_000);
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.getFirst(), 0.2);

    fleet.sim.network().isolate(farHosts.toArray(SimHost[]::new));
    fleet.sim.runFor(Duration.ofMinutes(10));
    assertThat(loads).noneMatch(Load::isDone);
    fleet.sim.network().heal();

    assertThat(fleet.finish(loads)).isLessThan(600 + 20);
    assertThat(copiesAcross(table)).isLessThan(1.8);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void afterALongCutTheGatewaysAgainDrawOneCopy(long seed) {
    startHome(seed);
    far(Role.RELAY, 3, 1);
    Table table = fleet.publish(600, 30_000);
    List<Load> loads = cutOffPartWay(table);

    fleet.sim.network().heal();

    assertThat(fleet.finish(loads)).isLessThan(120 + 20);
    assertThat(copiesAcross(table)).isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void afterALongCutAnotherRelayFetchesIfTheGatewaysStayCutOff(long seed) {
    startHome(seed);
    List<Member> relays = far(Role.RELAY, 3, 1);
    Table table = fleet.publish(600, 30_000);
    List<Load> loads = cutOffPartWay(table);

    fleet.sim.network().heal();
    Member third = ranked(relays, table).getLast();
    List<SimHost> hosts = fleet.members.stream().map(member -> member.host).toList();
    fleet
        .sim
        .network()
        .partition(
            farHosts.stream().filter(host -> !host.equals(third.host)).toList(),
            hosts.stream().filter(host -> !farHosts.contains(host)).toList());

    assertThat(fleet.finish(loads)).isLessThan(120 + 20);
  }

  private List<Load> cutOffPartWay(Table table) {
    List<Member> subscribers = far(Role.SUBSCRIBER, 3, 1);
    fleet.announce(table);
    List<Load> loads = fleet.load(subscribers, table);
    fleet.runUntilShare(loads.getFirst(), 0.2);
    fleet.sim.network().isolate(farHosts.toArray(SimHost[]::new));
    fleet.sim.runFor(Duration.ofMinutes(2));
    assertThat(loads).noneMatch(Load::isDone);
    return loads;
  }

  @Test
  void anOriginInTheRegionIsItsOnlyWayAcross() {
    assertUsuallyWithinLimit(() -> secondsForAnOriginThatServesItsRegion() / (START_SECONDS + 2));
  }

  @ParameterizedTest
  @MethodSource("givenLosses")
  void twoOriginsInTheRegionDrawOneCopy(long seed) {
    startHome(seed);
    List<Member> pair = far(Role.ORIGIN, 2, 2);
    Table table = fleet.table(100, 330_000);
    origins.forEach(origin -> origin.write(table));
    fleet.announce(table);

    assertThat(fleet.finish(fleet.load(pair, table))).isLessThan(START_SECONDS + 4);
    assertThat(copiesAcross(table)).isLessThan(1.2);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theSecondOriginInTheRegionWaitsForAFirstThatIsSlow(long seed) {
    startHome(seed);
    List<Member> pair = far(Role.ORIGIN, 2, 2);
    Table table = fleet.table(20, 330_000);
    origins.forEach(origin -> origin.write(table));
    fleet.announce(table);
    var loads = fleet.load(pair, table);
    fleet.sim.runUntil(() -> copiesAcross(table) > 0.1, Duration.ofSeconds(10));
    pair.getFirst().host.pause();
    fleet.sim.runFor(Duration.ofSeconds(4));
    pair.getFirst().host.resume();

    fleet.finish(loads);
    assertThat(copiesAcross(table)).isLessThan(1.3);
  }

  @Test
  void theSecondOriginInTheRegionFetchesIfTheFirstDoesNot() {
    Member second = far(Role.ORIGIN, 2, 2).getLast();
    Table table = fleet.table(60, 330_000);
    origins.forEach(origin -> origin.write(table));
    fleet.announce(table);

    assertThat(fleet.finish(second.load(table))).isLessThan(15);
  }

  @ParameterizedTest
  @MethodSource("givenLosses")
  void anOriginInTheRegionSoonHasTheTable(long seed) {
    startHome(seed);

    assertThat(secondsForAnOriginThatServesItsRegion()).isLessThan(START_SECONDS + 2);
  }

  private double secondsForAnOriginThatServesItsRegion() {
    far(Role.ORIGIN, 1, 1);
    far(Role.RELAY, 2, 2);
    List<Member> subscribers = far(Role.SUBSCRIBER, 2, 2);
    Table table = fleet.table(60, 330_000);
    origins.forEach(origin -> origin.write(table));
    fleet.announce(table);
    Load origin = fleet.all(Role.ORIGIN).getLast().load(table);

    double seconds = fleet.finish(origin);
    fleet.finish(fleet.load(subscribers, table));
    assertThat(copiesAcross(table)).isLessThan(1.2);
    return seconds;
  }

  private List<Member> far(Role role, int count, int zones) {
    List<Member> members = fleet.add(role, count, FAR, zones);
    members.forEach(member -> farHosts.add(member.host));
    return members;
  }

  private double copiesAcross(Table table) {
    return (double) fleet.sim.network().longPathBytes() / table.bytes();
  }

  private long subscribersServedFromHome() {
    return fleet.members.stream()
        .filter(member -> !farHosts.contains(member.host))
        .mapToLong(member -> member.bulk.bytesSent(Role.SUBSCRIBER))
        .sum();
  }

  /** The first two are the region's gateways. */
  private static List<Member> ranked(List<Member> relays, Table table) {
    List<Node> nodes = relays.stream().map(relay -> relay.node).toList();
    return Rendezvous.rank(table.id().toString(), nodes).stream()
        .map(node -> relays.get(nodes.indexOf(node)))
        .toList();
  }
}
