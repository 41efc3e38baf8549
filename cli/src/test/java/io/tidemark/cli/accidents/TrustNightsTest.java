package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.cli.AgentStory.InMemory;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.simkit.Residue;
import io.tidemark.simkit.Seed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** What is erased or dropped leaves every place, and {@code check} is OK only while all is well. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class TrustNightsTest {
  private static final String KEY = "qzKeyOfAnnWvx";
  private static final String VALUE = "qzValueOfAnnWvx";
  private static final List<String> HERS = List.of(KEY, VALUE);

  private enum State {
    HELD_ROLLOUT,
    QUEUED_BUILD,
    DAMAGED_JOURNAL,
    ORIGIN_AWAY,
    RELAY_AWAY,
    AGENT_AWAY,
    SIDECAR_FROZEN
  }

  private enum Fault {
    AGENT_STOPPED,
    AGENT_KILLED,
    SIDECAR_FROZEN,
    RELAY_STOPPED,
    TABLE_MISSING
  }

  @TempDir Path dir;

  @TempDir(factory = InMemory.class)
  Path share;

  private final Random random = new Random(Seed.fresh());
  private final boolean hasPromtool = Files.exists(ShippedAlerts.PROMTOOL);
  private ProcessCluster cluster;
  private NodeProcess relay;
  private NodeProcess agent;
  private NodeProcess sidecar;

  @BeforeEach
  void start() throws Exception {
    cluster = new ProcessCluster(dir, 3);
    cluster.origins.forEach(origin -> origin.args.addAll(List.of("--log-retention", "8s")));
    cluster.start();
    soon().until(() -> cluster.attempt("table", "create", "ids").code() == 0);
    publish("default", "one");
    publish("ids", "one");
    relay = cluster.relay("relay").start().awaitReady();
    agent = cluster.subscriber("agent", "agent");
    agent.args.addAll(List.of("--share", share.toString(), "--memory-cap", "200MB"));
    sidecar = cluster.subscriber("sidecar", "sidecar");
    for (NodeProcess host : List.of(agent, sidecar)) {
      host.args.addAll(List.of("--table", "default,ids"));
      host.start().awaitReady();
    }
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private void publish(String table, String night, String... flags) throws Exception {
    String row = "{\"key\": \"%s\", \"tags\": {\"t\": \"%s\"}}";
    String filling = "x".repeat(random.nextBoolean() ? 10 : 200);
    Stream<String> others =
        IntStream.range(0, 50_000).mapToObj(i -> row.formatted("user-" + i, filling));
    Path file = dir.resolve("build.jsonl");
    Files.write(file, Stream.concat(Stream.of(row.formatted(KEY, VALUE + night)), others).toList());
    long head = cluster.origins.getFirst().get("/v1/status?table=" + table).get("head").asLong();
    Stream<Object> args = Stream.of("publish", file, "--table", table, "--at", head, "--force");
    cluster.run(Stream.concat(args, Stream.of(flags)).toArray());
  }

  private static ConditionFactory inTime() {
    return soon().atMost(Duration.ofMinutes(4)).pollInterval(Duration.ofSeconds(1));
  }

  @Test
  void anErasedRowAndADroppedTableLeaveEveryPlaceInAnyState() throws Exception {
    assertThat(Traces.of(share, HERS)).hasSize(2);
    for (NodeProcess node : nodes()) {
      soon().alias("the row in " + node.dir).until(() -> !Traces.of(node.dir, HERS).isEmpty());
    }
    List<State> states = Stream.of(State.values()).filter(_ -> random.nextBoolean()).toList();
    var ends = new ArrayList<AutoCloseable>();
    for (State state : states) {
      ends.add(enter(state));
    }

    try (var writer = Writer.connect(List.of(cluster.origins.getFirst().url()))) {
      writer.write(Change.put(KEY, Map.of("t", VALUE))).join();
      writer.write(Change.erase(KEY)).join();
    }
    cluster.run("table", "drop", "ids", "--yes");
    for (AutoCloseable end : ends) {
      end.close();
    }

    inTime().untilAsserted(() -> assertThat(traces()).as("after %s", states).isEmpty());
    for (NodeProcess origin : cluster.origins) {
      assertThat(origin.log()).doesNotContain("cannot be written to disk");
    }
  }

  /** Gives what brings a node back. A rollout stays as it is. */
  private AutoCloseable enter(State state) throws Exception {
    return switch (state) {
      case HELD_ROLLOUT, QUEUED_BUILD -> {
        publish("default", state.name(), "--hold");
        yield () -> {};
      }
      case DAMAGED_JOURNAL -> {
        Files.writeString(cluster.origins.get(1).dir.resolve("journal/damaged-log-0"), VALUE);
        yield () -> {};
      }
      case ORIGIN_AWAY -> kill(cluster.origins.getLast());
      case RELAY_AWAY -> kill(relay);
      case AGENT_AWAY -> kill(agent);
      case SIDECAR_FROZEN -> freeze(sidecar);
    };
  }

  private static AutoCloseable kill(NodeProcess node) {
    node.close();
    return node::start;
  }

  private static AutoCloseable terminate(NodeProcess node) {
    node.stop();
    return node::start;
  }

  private static AutoCloseable freeze(NodeProcess node) throws Exception {
    node.signal("STOP");
    return () -> node.signal("CONT");
  }

  private List<NodeProcess> nodes() {
    return Stream.concat(cluster.origins.stream(), Stream.of(relay, agent, sidecar)).toList();
  }

  private List<String> traces() throws IOException {
    var found = new ArrayList<>(Traces.of(share, HERS));
    for (NodeProcess node : nodes()) {
      found.addAll(Traces.of(node.dir, HERS));
      for (Path link : node.deletedFiles()) {
        if (Residue.holds(Files.readAllBytes(link), HERS)) {
          found.add(Files.readSymbolicLink(link).toString());
        }
      }
    }
    return found;
  }

  @Test
  void checkAndTheAlertsVerdictTellOfEachLastingFaultAndAreQuietOnceItHeals() throws Exception {
    var faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, random);
    awaitVerdict(true, "OK");
    for (Fault fault : faults) {
      AutoCloseable healing =
          switch (fault) {
            case AGENT_STOPPED -> terminate(agent);
            case AGENT_KILLED -> kill(agent);
            case SIDECAR_FROZEN -> freeze(sidecar);
            case RELAY_STOPPED -> terminate(relay);
            case TABLE_MISSING -> {
              NodeProcess astray = cluster.subscriber("astray", "astray");
              astray.args.addAll(List.of("--table", "idz"));
              yield astray.start();
            }
          };
      awaitVerdict(
          false,
          switch (fault) {
            case AGENT_STOPPED, AGENT_KILLED -> "silent: agent";
            case SIDECAR_FROZEN -> "silent: sidecar";
            case RELAY_STOPPED -> "silent: relay";
            case TABLE_MISSING -> "no table idz, which nodes such as astray";
          });
      healing.close();
      awaitVerdict(true, "OK");
    }
    assumeTrue(hasPromtool, "the rules were not judged: .ci/check-monitoring fetches promtool");
  }

  private void awaitVerdict(boolean ok, String words) {
    inTime()
        .untilAsserted(() -> {
          var check = cluster.attempt("check");
          assertThat(check.out()).contains(words);
          assertThat(check.code() == 0).isEqualTo(ok);
          for (NodeProcess origin : cluster.origins) {
            List<String> verdicts =
                origin.lines("/metrics").stream()
                    .filter(line -> line.startsWith("tidemark_fleet_verdict"))
                    .toList();
            assertThat(verdicts).hasSize(2);
            assertThat(verdicts.stream().allMatch(line -> line.endsWith(" 0.0"))).isEqualTo(ok);
          }
          if (hasPromtool) {
            List<String> firing = ShippedAlerts.firing(cluster.origins, dir);
            assertThat(firing.isEmpty()).as("%s", firing).isEqualTo(ok);
          }
        });
  }
}
