package io.tidemark.cli.accidents;

import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Selection;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.Transport;
import io.tidemark.stream.Report;
import io.tidemark.stream.tree.Up;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/** Passes a real origin the reports of more subscribers than one machine could run. */
final class PretendRelay implements AutoCloseable {
  /** Those that report, twice a second. */
  final Set<String> running = ConcurrentHashMap.newKeySet();

  private final Set<String> leaving = ConcurrentHashMap.newKeySet();
  private final Transport transport = new Transport(null, null, Throwable::printStackTrace);
  private final Health health;
  private long sequence;

  PretendRelay(NodeProcess origin) throws IOException, InterruptedException {
    var status = origin.get("/v1/status");
    var log = UUID.fromString(status.get("log_id").asString());
    long version = status.get("version").asLong();
    long head = status.get("head").asLong();
    health = new Health(Health.State.LIVE, log, version, head, 1, head, false, version, -1, "", -1);
    Env env = transport.streamEnv();
    env.network().belongTo(log);
    env.loop()
        .execute(() -> {
          Link link = env.network().connect("127.0.0.1:" + origin.port, Plane.STREAM, new Deaf());
          link.send(
              new Up.Hello(new Node("pretend", Role.RELAY, "z1", "", ""), 20, Selection.WHOLE)
                  .toBytes());
          env.every(Duration.ofMillis(500), () -> report(link));
        });
  }

  /** It says so once. */
  void leave(String name) {
    running.remove(name);
    leaving.add(name);
  }

  private void report(Link link) {
    Set<String> gone = Set.copyOf(leaving);
    leaving.removeAll(gone);
    sequence++;
    link.send(new Up.Ping(sequence).toBytes());
    for (var group : Map.of(false, running, true, gone).entrySet()) {
      group.getValue().stream()
          .filter(name -> group.getKey() || !gone.contains(name))
          .map(name -> new Node(name, Role.SUBSCRIBER, "z1", "", ""))
          .map(node ->
              new Report(node, 0, 1, sequence, NodeInfo.own(null), health, "", 0, group.getKey()))
          .gather(Gatherers.windowFixed(500))
          .forEach(reports -> link.send(new Up.Reports(reports).toBytes()));
    }
  }

  @Override
  public void close() {
    transport.close();
  }

  private static final class Deaf implements Link.Receiver {
    @Override
    public void onFrame(byte[] frame) {}

    @Override
    public void onClose(String reason) {
      System.out.println("the pretend relay's link closed: " + reason);
    }
  }
}
