package io.tidemark.origin.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ControlLinksTest {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Gossip.Reports REPORTS =
      new Gossip.Reports(
          List.of(
              new Report(
                  new Node("sub", Role.SUBSCRIBER, "z1", "", ""),
                  0,
                  1,
                  1,
                  NodeInfo.own(null),
                  new Health(Health.State.LIVE, null, 1, 5, 20, 5, false, 1, -1, "", -1),
                  "",
                  0,
                  false)));

  private final Simulation sim = new Simulation(7);
  private final List<Node> nodes = new ArrayList<>();
  private final Origin a = new Origin("a");
  private final Origin b = new Origin("b");
  private final Origin c = new Origin("c");

  private final class Origin implements Network {
    final SimHost host;
    final ControlLinks links;
    final List<Gossip.Body> got = new ArrayList<>();
    int dialled;

    /** So many of its first links lose all that is sent, and stay open. */
    int dead;

    Origin(String name) {
      host = sim.host(name);
      nodes.add(new Node(name, Role.ORIGIN, "z1", host.address(), ""));
      Env real = host.env();
      var env = new Env(real.clock(), real.loop(), real.workers(), this, real.random());
      links = new ControlLinks(env, name, () -> nodes, (gossip, _) -> got.add(gossip.body()));
      env.loop().execute(links::start);
    }

    void share() {
      host.env().loop().execute(() -> links.broadcast(REPORTS));
      sim.runFor(SECOND);
    }

    @Override
    public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {
      host.env().network().listen(plane, acceptor);
    }

    @Override
    public Link connect(String address, Plane plane, Link.Receiver receiver) {
      Link link = host.env().network().connect(address, plane, receiver);
      int number = dialled++;
      return new Link() {
        @Override
        public void send(byte[] frame) {
          if (number >= dead) {
            link.send(frame);
          }
        }

        @Override
        public long queuedBytes() {
          return 0;
        }

        @Override
        public boolean peerMayBe(Role role) {
          return true;
        }

        @Override
        public boolean peerMayBeNamed(String name) {
          return true;
        }

        @Override
        public void close() {
          link.close();
        }
      };
    }
  }

  @Test
  void soundLinksAreKeptAndCarryEachReportOnce() {
    sim.runFor(Duration.ofMinutes(1));
    a.share();
    assertThat(List.of(a.dialled, b.dialled, c.dialled)).containsOnly(2);
    assertThat(b.got).containsExactly(REPORTS);
    assertThat(c.got).containsExactly(REPORTS);
  }

  @Test
  void linksThatDieUnseenAreDialledAgain() {
    sim.runFor(Duration.ofMinutes(1));
    a.dead = a.dialled;
    sim.runFor(Duration.ofSeconds(4));
    a.share();
    assertThat(b.got).containsExactly(REPORTS);
    assertThat(c.got).containsExactly(REPORTS);
  }

  @Test
  void reportsGoRoundACutBetweenTwoOrigins() {
    sim.runFor(Duration.ofMinutes(1));
    sim.network().partition(List.of(a.host), List.of(b.host));
    sim.runFor(Duration.ofSeconds(3));
    a.share();
    assertThat(a.got).isEmpty();
    assertThat(b.got).containsExactly(REPORTS);
    assertThat(c.got).containsExactly(REPORTS);
  }
}
