package io.tidemark.stream;

import static io.tidemark.stream.Tree.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.SharedEnvs;
import io.tidemark.simkit.Seed;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.simkit.TappedLink;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Hosts of eight tables lose their relay, and ask more of two origins than one thread can send. */
class CrowdedOriginsTest {
  private static final int HOSTS = 300;
  private static final int TABLES = 8;
  private static final List<String> ORIGINS = List.of("origin-0", "origin-1");

  private final Simulation sim = new Simulation(Seed.fresh());
  private final Map<String, SharedEnvs> nodes = new HashMap<>();
  private final Map<String, StreamSettings> settings = new HashMap<>();
  private final List<FakeOrigins> tables = new ArrayList<>();
  private final List<Reader> readers = new ArrayList<>();

  /** The connections on which an origin has sent anything. */
  private final Set<Object> connections = new HashSet<>();

  CrowdedOriginsTest() {
    for (int i = 0; i < TABLES; i++) {
      startTable("table-" + i, i < 2 ? 2 : 0);
    }
    sim.every(seconds(1), () -> tables.forEach(table -> table.save(1, 8)));
    sim.runFor(seconds(1));
    sim.host("relay").kill();
  }

  @Test
  void originsFeedAThousandLinksOfAllTablesAndFewerWhileRaftIsLate() {
    sim.runFor(seconds(4));

    assertThat(readers).allMatch(reader -> reader.worstLagNanos < seconds(3).toNanos());
    assertThat(worstStaleness()).isLessThan(seconds(1));
    assertThat(ORIGINS).allSatisfy(origin -> assertThat(fedBy(origin)).isBetween(500, 1000));
    assertThat(connections).as("few have a second origin").hasSizeLessThan(HOSTS * 11 / 10);

    runWithRaftLate(40);
    int messages = messagesSent();
    runWithRaftLate(10);

    assertThat(ORIGINS).allSatisfy(origin -> assertThat(fedBy(origin)).isLessThan(TABLES * 20));
    assertThat(messagesSent() - messages).isLessThan(3 * HOSTS * TABLES);
    assertThat(worstStaleness()).isLessThan(seconds(5));

    sim.runFor(seconds(8));
    assertThat(worstStaleness()).isLessThan(seconds(1));
  }

  /** Their own frames are not. */
  private void runWithRaftLate(int tenthsOfASecond) {
    for (int i = 0; i < tenthsOfASecond; i++) {
      tables.getFirst().feeds.values().forEach(feed -> feed.raftDelay(Duration.ofMillis(90)));
      sim.runFor(seconds(0.1));
    }
  }

  private Duration worstStaleness() {
    return readers.stream().map(Reader::staleness).max(Duration::compareTo).orElseThrow();
  }

  private int fedBy(String origin) {
    return tables.stream().mapToInt(table -> table.feeds.get(origin).children()).sum();
  }

  private int messagesSent() {
    return tables.stream().mapToInt(table -> table.messagesSent).sum();
  }

  private void startTable(String name, int changesPerStep) {
    var origins = new FakeOrigins(sim, Tree.SMALL);
    origins.changesPerStep = changesPerStep;
    tables.add(origins);
    for (String origin : ORIGINS) {
      Env env = env(origin, name);
      env.network().belongTo(origins.logId);
      StreamSettings shared =
          settings.computeIfAbsent(origin, _ -> Tree.SMALL.sharedBy(() -> TABLES, 1L << 32));
      origins.start(node(origin, Role.ORIGIN), env, name, shared);
    }
    SimHost relay = sim.host("relay");
    Node node = node("relay", Role.RELAY);
    var _ =
        new Relay(
            env("relay", name),
            Tree.bulk(relay, node),
            relay.disk().folder(name),
            node,
            origins,
            Tree.SMALL);
    sim.runUntil(() -> origins.reports.size() == 1, seconds(5));
    sim.runFor(Duration.ofMillis(1));
    for (int i = 0; i < HOSTS; i++) {
      Node host = node("host-" + i, Role.SUBSCRIBER);
      readers.add(new Reader(sim, env(host.name(), name), origins, host, Tree.SMALL, name));
    }
  }

  private Node node(String name, Role role) {
    return new Node(name, role, "z", sim.host(name).address(), "");
  }

  private Env env(String host, String table) {
    Env own = sim.host(host).env();
    Env counted =
        TappedLink.around(
            own,
            (plane, _) -> plane == Plane.SHARED_STREAM && ORIGINS.contains(host),
            (packet, link) -> {
              connections.add(link);
              link.send(packet);
            });
    return nodes
        .computeIfAbsent(host, _ -> new SharedEnvs(counted))
        .open(new TableName(table))
        .env(own);
  }
}
