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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Named tables on one origin, three relays and one host, which share their connections. */
class SharedFramesTest {
  private final Simulation sim = new Simulation(Seed.fresh());
  private final Map<String, SharedEnvs> nodes = new HashMap<>();
  private int packetsDown;
  private int packetsUp;

  private final class Table {
    final String name;
    final FakeOrigins origins = new FakeOrigins(sim, Tree.SMALL);
    final Reader reader;

    Table(String name) {
      this.name = name;
      origins.changesPerStep = 0;
      Env env = env("origin");
      env.network().belongTo(origins.logId);
      origins.start(node("origin", Role.ORIGIN), env, name);
      for (String relay : List.of("relay-0", "relay-1", "relay-2")) {
        SimHost host = sim.host(relay);
        Node node = node(relay, Role.RELAY);
        var _ =
            new Relay(
                env(relay),
                Tree.bulk(host, node),
                host.disk().folder(name),
                node,
                origins,
                Tree.SMALL);
      }
      sim.runUntil(() -> origins.reports.size() == 3, seconds(5));
      reader =
          new Reader(sim, env("host"), origins, node("host", Role.SUBSCRIBER), Tree.SMALL, name);
    }

    private Env env(String host) {
      Env own = sim.host(host).env();
      return nodes
          .computeIfAbsent(host, _ -> new SharedEnvs(counted(host, own)))
          .open(new TableName(name))
          .env(own);
    }

    /** From so far into a slot, a batch every 10 ms. */
    Table busyFrom(int millis) {
      Duration wait = Duration.ofMillis(20 + millis).minusNanos(sim.nanos() % 20_000_000);
      sim.schedule(wait, () -> sim.every(Duration.ofMillis(10), () -> origins.save(20, 8)));
      return this;
    }

    Duration worstLag() {
      return Duration.ofNanos(Math.max(reader.worstLagNanos, reader.trueStaleness().toNanos()));
    }
  }

  private Node node(String name, Role role) {
    return new Node(name, role, "z", sim.host(name).address(), "");
  }

  private Env counted(String host, Env env) {
    return TappedLink.around(
        env,
        (plane, end) ->
            plane == Plane.SHARED_STREAM
                && (host.equals("host")
                    || (!host.equals("origin") && end == TappedLink.End.ACCEPTED)),
        (packet, link) -> {
          packetsUp += host.equals("host") ? 1 : 0;
          packetsDown += host.equals("host") ? 0 : 1;
          link.send(packet);
        });
  }

  private void settle(List<Table> tables) {
    sim.runFor(seconds(12));
    tables.forEach(table -> table.reader.worstLagNanos = 0);
    packetsDown = 0;
    packetsUp = 0;
  }

  @Test
  void busyTablesWhoseBatchesComeAtDifferentTimesShareOnePacket() {
    var tables =
        List.of(new Table("a").busyFrom(1), new Table("b").busyFrom(4), new Table("c").busyFrom(8));
    settle(tables);

    sim.runFor(seconds(2));

    assertThat(packetsDown / 2).as("a second, where each table alone has 50").isBetween(50, 62);
    assertThat(tables).map(Table::worstLag).allMatch(lag -> lag.toMillis() < 20);
  }

  @Test
  void aQuietTableWaitsForNoBusyOneAndAsksNoStandbyWhileThatFlows() {
    var busy = new Table("busy").busyFrom(3);
    var quiet = new Table("quiet");
    sim.every(Duration.ofMillis(53), () -> quiet.origins.save(1, 8));
    settle(List.of(busy, quiet));

    sim.runFor(seconds(2));

    assertThat(quiet.worstLag()).isLessThan(Duration.ofMillis(3));
    assertThat(busy.worstLag()).isLessThan(Duration.ofMillis(13));
    assertThat(packetsUp / 2).as("polls and reports, and not 19 asks").isLessThan(12);
  }

  @Test
  void itsChangesGetPastAFrozenRelayAsQuicklyAsTheBusyOnes() {
    var busy = new Table("busy").busyFrom(3);
    var quiet = new Table("quiet");
    sim.every(Duration.ofMillis(53), () -> quiet.origins.save(1, 8));
    settle(List.of(busy, quiet));
    sim.runFor(Duration.ofMillis(sim.random().nextInt(100)));

    sim.host(quiet.reader.feed.upstream()).pause();
    sim.runFor(seconds(2));

    assertThat(quiet.worstLag()).isLessThan(Duration.ofMillis(36));
  }
}
