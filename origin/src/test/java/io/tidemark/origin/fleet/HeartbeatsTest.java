package io.tidemark.origin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.MemoryUse;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.Heartbeat;
import io.tidemark.stream.Report;
import io.tidemark.stream.Shortener;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An origin that is sent heartbeats knows just what one does that is sent every report whole. */
class HeartbeatsTest implements Clock {
  private static final UUID LOG = new UUID(1, 2);

  private final FleetWatch whole = newWatch();
  private final FleetWatch brief = newWatch();
  private final Shortener relay = new Shortener(this);
  private Map<String, Node> roster = Map.of();
  private long rolling;
  private long millis = 1_000_000;
  private long incarnations;
  private int heartbeats;

  private final class Host {
    Node node;
    long place;
    long incarnation = ++incarnations;
    long sequence;
    long lag;
    long rejected = Health.NONE;
    long loadingAt = Health.NONE;
    long drainRequest;
    Health.State state = Health.State.LIVE;
    boolean leaving;
    boolean frozen;

    Host(String name, Role role) {
      node = new Node(name, role, "z1", "", "");
    }

    Report report(Random random) {
      var health =
          new Health(
              state,
              LOG,
              1,
              millis - lag,
              random.nextLong(-1, 900),
              random.nextLong(-1, 900),
              false,
              1,
              rejected,
              "",
              loadingAt,
              random.nextLong(-1, 5200),
              false,
              List.of(),
              new EpochHistory(List.of(new Epoch(1, 1, 0)), true, random.nextLong(9), millis),
              Point.NONE,
              new MemoryUse(random.nextLong(), random.nextLong(), millis, random.nextLong(9)),
              drainRequest,
              Health.NONE);
      NodeInfo info = NodeInfo.own(null);
      return new Report(node, place, incarnation, ++sequence, info, health, "r", 0, leaving)
          .dated(millis);
    }
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  private FleetWatch newWatch() {
    return new FleetWatch(this, 1000, () -> roster, () -> rolling);
  }

  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughTwinsRestartsVetoesAndSilence(int seed) {
    var random = new Random(seed);
    var hosts = new ArrayList<Host>();
    IntStream.range(0, 6).forEach(i -> hosts.add(new Host("host-" + i, Role.SUBSCRIBER)));
    for (int step = 0; step < 1500; step++) {
      millis += 250;
      List.of(whole, brief).forEach(watch -> watch.tick(new Tick(millis, 0, nanos())));
      if (random.nextInt(6) == 0) {
        disturb(hosts, random);
      }
      for (Host host : hosts) {
        if (!host.frozen && (step + host.incarnation) % 4 == 0) {
          pass(host.report(random));
        }
      }
      assertThat(known(brief)).as("step %d", step).isEqualTo(known(whole));
      if (random.nextInt(8) == 0) {
        requireThatNothingNotableIsLeftOut();
      }
    }
    assertThat(heartbeats).isGreaterThan(500);
  }

  @Test
  void aHostAtRestIsNotLookedAtAndItsHeartbeatsMakeNoReport() {
    var host = new Host("host", Role.SUBSCRIBER);
    roster = Map.of("host", host.node);
    var random = new Random(1);
    Report first = host.report(random);
    pass(first);
    Report second = host.report(random);
    pass(second);
    assertThat(brief.survey().notable().get()).isEmpty();
    assertThat(brief.survey().sightings().get("host").outline()).isSameAs(first);
    assertThat(brief.survey().heard("host")).isEqualTo(second);
  }

  private void disturb(List<Host> hosts, Random random) {
    Host host = hosts.get(random.nextInt(hosts.size()));
    switch (random.nextInt(15)) {
      case 0 -> host.frozen = random.nextInt(3) == 0;
      case 1 -> host.incarnation = ++incarnations;
      case 2 -> {
        var twin =
            new Host(host.node.name(), random.nextInt(5) == 0 ? Role.RELAY : Role.SUBSCRIBER);
        twin.place = random.nextInt(2);
        hosts.add(twin);
      }
      case 3, 4 -> hosts.subList(6, hosts.size()).clear();
      case 5 -> host.rejected = random.nextBoolean() ? Health.NONE : 2;
      case 6 -> host.leaving = random.nextInt(4) == 0;
      case 7 -> host.loadingAt = random.nextInt(3) == 0 ? 7 : Health.NONE;
      case 8 -> host.drainRequest = random.nextInt(3) / 2;
      case 9 -> host.state = random.nextInt(3) == 0 ? Health.State.LOADING : Health.State.LIVE;
      case 10 -> host.lag = random.nextInt(7000);
      case 11 -> rolling = random.nextInt(3);
      case 12 -> host.node = new Node(host.node.name(), host.node.role(), "z" + rolling, "", "");
      default -> {
        var next = new HashMap<String, Node>();
        for (String name : whole.survey().sightings().keySet()) {
          Node node = whole.survey().counted(name);
          if (node != null && random.nextInt(8) > 0) {
            next.put(name, node);
          }
        }
        next.put("unheard", new Host("unheard", Role.SUBSCRIBER).node);
        roster = next;
        // As the sample of freshness does, within two seconds.
        assertThat(brief.survey().notable().get()).contains("unheard");
      }
    }
  }

  private void pass(Report report) {
    whole.hear(List.of(report));
    Heartbeat beat = relay.shorten(report);
    if (beat == null) {
      brief.hear(List.of(report));
    } else {
      var wire = new Encoder();
      Heartbeat.encode(List.of(beat, beat), wire);
      assertThat(brief.hearHeartbeats(Heartbeat.decode(new Decoder(wire.toBytes())).subList(1, 2)))
          .isTrue();
      heartbeats++;
    }
  }

  private static Map<String, String> known(FleetWatch watch) {
    Survey survey = watch.survey();
    var known = new TreeMap<String, String>();
    survey
        .sightings()
        .forEach((name, last) ->
            known.put(
                name,
                List.of(
                        last.report(),
                        last.glance(),
                        last.firstHeardNanos(),
                        String.valueOf(last.restarts()),
                        survey.answeredIn().getOrDefault(name, -1L),
                        watch.nameClash(name))
                    .toString()));
    return known;
  }

  private Set<String> allNames() {
    var names = new HashSet<>(roster.keySet());
    names.addAll(whole.survey().sightings().keySet());
    return names;
  }

  private void requireThatNothingNotableIsLeftOut() {
    Set<String> steady = allNames();
    steady.removeAll(brief.survey().notable().get());
    for (String name : steady) {
      Report report = whole.survey().sightings().get(name).report();
      assertThat(report.node()).isEqualTo(roster.get(name));
      assertThat(report.node().role()).isEqualTo(Role.SUBSCRIBER);
      assertThat(report.leaving()).isFalse();
      assertThat(report.health().loadingAt()).isEqualTo(Health.NONE);
      assertThat(report.health().drainRequest()).isZero();
    }
  }
}
