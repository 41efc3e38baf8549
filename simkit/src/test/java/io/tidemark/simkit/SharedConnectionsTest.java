package io.tidemark.simkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Network;
import io.tidemark.core.io.Plane;
import io.tidemark.core.io.SharedEnvs;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class SharedConnectionsTest implements Link.Receiver {
  private final Simulation sim = new Simulation(1);
  private final SimHost server = sim.host("server");
  private final SharedEnvs serverTables = new SharedEnvs(server.env());
  private final Env caller = counting(sim.host("caller").env());
  private final SharedEnvs callerTables = new SharedEnvs(caller);
  private int dialled;

  private Env counting(Env env) {
    var network =
        new Network() {
          @Override
          public Link connect(String address, Plane plane, Link.Receiver receiver) {
            dialled++;
            return env.network().connect(address, plane, receiver);
          }

          @Override
          public void listen(Plane plane, Function<Link, Link.Receiver> acceptor) {}
        };
    return new Env(env.clock(), env.loop(), env.workers(), network, env.random());
  }

  @Override
  public void onFrame(byte[] frame) {}

  @Override
  public void onClose(String reason) {}

  private void open(String table, int links) {
    var name = new TableName(table);
    serverTables.open(name).env(server.env()).network().listen(Plane.BULK, _ -> this);
    Env env = callerTables.open(name).env(caller);
    for (int i = 0; i < links; i++) {
      env.network().connect(server.address(), Plane.BULK, this);
    }
    sim.runFor(Duration.ofSeconds(2));
  }

  /** A load over a long path opens several links because one connection cannot fill it. */
  @Test
  void tablesOpenOnlyAsManyConnectionsAsOneOfThemHasLinks() {
    for (int table = 0; table < 100; table++) {
      open("t" + table, table % 3 + 1);
    }
    assertThat(dialled).isEqualTo(3);
  }

  @Test
  void noLinkJoinsOthersOnAConnectionThatHasStoppedAnswering() {
    open("first", 1);
    sim.network().isolate(server);
    open("second", 1);
    assertThat(dialled).isEqualTo(1);
    open("third", 1);
    assertThat(dialled).isEqualTo(2);
  }
}
