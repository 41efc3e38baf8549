package io.tidemark.origin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bulk.Lack;
import io.tidemark.consensus.raft.Members;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Report;
import io.tidemark.stream.Shortener;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeersTest {
  private static final NodeInfo NODE_INFO = NodeInfo.own(new Validity(1, 2));
  private static final long SEED = 7;
  private static final Duration SOON = Duration.ofSeconds(15);
  private static final ChunkId TABLE = new ChunkId(1, 2, 3, 4);
  private static final StateDigest RIGHT = new StateDigest(1, 50, new Digest(1, 1));
  private static final StateDigest WRONG = new StateDigest(1, 50, new Digest(1, 2));

  private final Simulation sim = new Simulation(SEED);
  private final List<Node> nodes = new ArrayList<>();
  private final Origin a = new Origin("a");
  private final Origin b = new Origin("b");
  private final Origin c = new Origin("c");

  private final class Origin implements Peers.Local {
    final SimHost host;
    final FleetWatch watch;
    final Peers peers;
    Set<ChunkId> stored = Set.of();
    List<StateDigest> digests = List.of();
    Continuity continuity = Continuity.NONE;

    Origin(String name) {
      host = sim.host(name);
      nodes.add(new Node(name, Role.ORIGIN, "z1", host.address(), ""));
      Env env = host.env();
      watch = new FleetWatch(env.clock(), 10, Map::of, () -> 0);
      peers =
          new Peers(
              env, name, () -> Members.founders(Map.of("a", "", "b", "", "c", "")), watch, this);
      peers.start();
    }

    @Override
    public boolean takesHeartbeats() {
      return true;
    }

    @Override
    public List<Node> origins() {
      return nodes;
    }

    @Override
    public OriginHealth standing() {
      return new OriginHealth(
          NODE_INFO,
          equals(c),
          true,
          50,
          0,
          "",
          Map.of(),
          stored,
          Map.of(),
          equals(c) ? 1 : equals(a) ? 300 : 20,
          0);
    }

    @Override
    public List<StateDigest> digestsAt(long position) {
      return digests;
    }

    @Override
    public Continuity continuity() {
      return continuity;
    }
  }

  private static Continuity since(long epoch, long index) {
    return new Continuity(epoch, index, 2 * index, 3 * index);
  }

  private static Report report(String name) {
    var health =
        new Health(Health.State.LIVE, null, 1, 50, 20, 50, false, 1, Health.NONE, "", Health.NONE);
    return new Report(
        new Node(name, Role.SUBSCRIBER, "z1", "", ""), 0, 1, 1, NODE_INFO, health, "", 0, false);
  }

  @Test
  void aReportToOneOriginReachesAllAndAFloodOfNamesIsBounded() {
    sim.runFor(Duration.ofSeconds(2));
    a.peers.onReports(IntStream.range(0, 1_200).mapToObj(i -> report("sub-" + i)).toList());
    sim.runFor(Duration.ofSeconds(1));
    for (Origin origin : List.of(a, b, c)) {
      assertThat(origin.watch.survey().heard("sub-0")).isEqualTo(report("sub-0"));
      assertThat(origin.watch.survey().sightings()).hasSize(10);
    }
  }

  @Test
  void originsThatLackTheBasisOfAHeartbeatAskForWholeReports() {
    sim.runFor(Duration.ofSeconds(2));
    var relay = new Shortener(a.host.env().clock());
    assertThat(relay.shorten(reportTo("relay", 1))).isNull();
    a.watch.hear(List.of(reportTo("relay", 1)));
    a.peers.onHeartbeats(List.of(relay.shorten(reportTo("relay", 2))));
    sim.runFor(Duration.ofMillis(200));
    assertThat(a.watch.survey().heard("sub")).isEqualTo(reportTo("relay", 2));
    assertThat(b.watch.survey().heard("sub")).isNull();
    assertThat(a.peers.basesMissed()).isPositive();
  }

  @Test
  void anOriginShortensTheReportsOfItsOwnHostsAndMakesUpForOneThatWasLost() {
    a.peers.onReports(List.of(reportTo("a", 1)));
    b.host.env().loop().execute(() -> b.watch.hear(List.of(reportTo("other", 2))));
    for (int sequence = 3; sequence < 8; sequence++) {
      sim.runFor(Duration.ofSeconds(1));
      a.peers.onReports(List.of(reportTo("a", sequence)));
    }
    sim.runFor(Duration.ofSeconds(1));
    for (Origin origin : List.of(a, b, c)) {
      assertThat(origin.watch.survey().heard("sub")).isEqualTo(reportTo("a", 7));
    }
    assertThat(a.peers.basesMissed()).isEqualTo(1);
  }

  private static Report reportTo(String upstream, long sequence) {
    Report any = report("sub");
    Health health = any.health().aged(sequence);
    return new Report(any.node(), 0, 1, sequence, NODE_INFO, health, upstream, 0, false);
  }

  @Test
  void anOriginVouchesForWhatTheOthersOfItsEpochDoOnceItHasCaughtUp() {
    a.continuity = since(1, 10);
    c.continuity = since(3, 30);
    sim.runFor(Duration.ofSeconds(3));
    assertThat(b.peers.continuity()).isEqualTo(Continuity.NONE);

    a.continuity = since(2, 20);
    b.continuity = since(2, 20);
    sim.runFor(Duration.ofSeconds(3));
    assertThat(b.peers.continuity()).isEqualTo(since(2, 10));
    assertThat(c.peers.continuity()).as("on another history").isEqualTo(since(3, 30));

    b.continuity = since(3, 30);
    sim.runFor(Duration.ofSeconds(3));
    assertThat(c.peers.continuity()).isEqualTo(since(3, 10));
  }

  @Test
  void theRoomThatCountsIsWhatAMajorityHas() {
    sim.runFor(Duration.ofSeconds(2));
    assertThat(c.peers.spareBytes()).isEqualTo(20);
  }

  @Test
  void chunksAreDurableOnlyWhileAMajorityThatIsHeardHasThem() {
    a.stored = Set.of(TABLE);
    sim.runFor(SOON);
    assertThat(a.peers.durable(List.of(TABLE))).isFalse();
    b.stored = Set.of(TABLE);
    sim.runFor(Duration.ofSeconds(1));
    assertThat(a.peers.durable(List.of(TABLE))).isTrue();

    b.host.pause();
    sim.runFor(SOON);
    assertThat(a.peers.durable(List.of(TABLE))).isFalse();
    b.host.resume();
    sim.runFor(SOON);
    assertThat(a.peers.durable(List.of(TABLE))).isTrue();
  }

  @Test
  void theLastCopyCountsOnlyIfAMajorityIsHeardAndNoneDiffers() {
    sim.runFor(Duration.ofSeconds(2));
    assertThat(isUnopposed()).isTrue();
    b.digests = List.of(WRONG);
    assertThat(isUnopposed()).isFalse();
    c.digests = List.of(RIGHT);
    assertThat(isUnopposed()).isTrue();
    b.host.pause();
    c.host.pause();
    sim.runFor(SOON);
    assertThat(isUnopposed()).isFalse();
  }

  private boolean isUnopposed() {
    return sim.await(a.peers.confirm(RIGHT, Peers.Quorum.UNOPPOSED, Duration.ofSeconds(3)), SOON);
  }

  @Test
  void aDigestThatOnlyOneOriginHasIsNotConfirmed() {
    a.digests = List.of(WRONG);
    b.digests = List.of(RIGHT);
    sim.runFor(Duration.ofSeconds(2));
    sim.schedule(Duration.ofSeconds(1), () -> c.digests = List.of(RIGHT));
    CompletableFuture<Boolean> wrong =
        a.peers.confirm(WRONG, Peers.Quorum.MAJORITY, Duration.ofSeconds(3));
    CompletableFuture<Boolean> right =
        b.peers.confirm(RIGHT, Peers.Quorum.MAJORITY, Duration.ofSeconds(3));
    sim.runFor(SOON);
    assertThat(wrong).isCompletedWithValue(false);
    assertThat(right).isCompletedWithValue(true);
  }

  @Test
  void anOriginBehindACutCountsTowardsAMajorityThoughItIsMissed() {
    sim.runFor(Duration.ofSeconds(2));
    sim.network().partition(List.of(a.host), List.of(b.host));
    for (Origin origin : List.of(a, b)) {
      origin.digests = List.of(RIGHT);
      origin.stored = Set.of(TABLE);
    }
    sim.runFor(SOON);
    var answer = a.peers.confirm(RIGHT, Peers.Quorum.MAJORITY, Duration.ofSeconds(3));
    sim.runFor(SOON);
    assertThat(answer).isCompletedWithValue(true);
    assertThat(a.peers.durable(List.of(TABLE))).isTrue();
    assertThat(a.peers.standing("b")).isNull();
  }

  @Test
  void aMajorityWithoutTheLeaderDoesNotStandForIt() {
    a.digests = List.of(RIGHT);
    b.digests = List.of(RIGHT);
    sim.runFor(Duration.ofSeconds(2));
    var answer = a.peers.confirm(RIGHT, Peers.Quorum.LEADER, Duration.ofSeconds(3));
    sim.runFor(Duration.ofSeconds(1));
    assertThat(answer).isNotDone();
    c.digests = List.of(RIGHT);
    sim.runFor(SOON);
    assertThat(answer).isCompletedWithValue(true);
  }

  @Test
  void damagedFramesAreRefusedOrDecodeToSomethingWhole() {
    System.out.println("seed " + SEED);
    var random = new Random(SEED);
    List<Gossip.Body> samples =
        List.of(
            new Gossip.Reports(List.of(report("x"), report("y"))),
            new Gossip.Stands(
                new OriginHealth(
                    NODE_INFO,
                    true,
                    true,
                    5,
                    2,
                    "why",
                    Map.of("b", "slow"),
                    Set.of(TABLE),
                    Map.of(TABLE, new Lack(BitSet.valueOf(new byte[] {5}))),
                    7,
                    9)),
            new Gossip.Vouches(since(-7, 20)),
            new Gossip.AskDigest(1, 50),
            new Gossip.PassedOn(new Gossip("b", new Gossip.Digested(RIGHT))),
            new Gossip.Digested(RIGHT));
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] frame = new Gossip("a", samples.get(round % samples.size())).toBytes();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      Gossip decoded;
      try {
        decoded = Gossip.fromBytes(Arrays.copyOf(frame, frame.length - random.nextInt(8) / 7));
      } catch (MalformedException e) {
        refused++;
        continue;
      }
      if (decoded != null) { // Or it has become a kind that only a later release knows.
        assertThat(Gossip.fromBytes(decoded.toBytes())).isEqualTo(decoded);
      }
    }
    assertThat(refused).isPositive();
  }
}
