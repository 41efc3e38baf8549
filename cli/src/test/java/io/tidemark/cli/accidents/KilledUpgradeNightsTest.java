package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Node;
import io.tidemark.net.Address;
import io.tidemark.net.FileTrees;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.sidecar.SidecarNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real processes open the folders of release 0.3.0. Then nodes start on those folders as they were
 * after single steps of that: the first nine of each kind, or with {@code -Dsoak} every one.
 */
@EnabledIfSystemProperty(named = "long", matches = "true")
class KilledUpgradeNightsTest extends ReleaseThreeSite {
  private static final int OF_EACH_KIND = Boolean.getBoolean("soak") ? Integer.MAX_VALUE : 9;

  @TempDir Path work;

  /** It has no peer that could make up for a loss. */
  @Test
  void aLoneOriginOpensWhole() throws Exception {
    killAtEachStep(dir.resolve("standby"), "standby", 1, List.of());
  }

  @Test
  void threeOriginsAndTheirSubscribersOpenWhole() throws Exception {
    killAtEachStep(dir, "primary", 3, BIDDERS.reversed());
  }

  private void killAtEachStep(Path old, String name, int members, List<String> bidders)
      throws Exception {
    Path site = work.resolve("site");
    try (var cluster = origins(site, members)) {
      List<NodeProcess> subscribers =
          bidders.stream().map(each -> cluster.subscriber(each, each)).toList();
      List<NodeProcess> nodes =
          Stream.concat(cluster.origins.stream(), subscribers.stream()).toList();
      copyFolders(old, nodes);
      List<Path> traces = upgrade(nodes);

      var seen = new HashMap<String, Integer>();
      try (var steps = new DiskSteps(traces, site, old)) {
        for (String step; (step = steps.next()) != null; ) {
          if (seen.merge(step.replaceAll("\\p{XDigit}{4,}|\\d", ""), 1, Integer::sum)
              <= OF_EACH_KIND) {
            System.out.println("killed after: " + step);
            copyFolders(old, nodes);
            reopen(cluster, name, step.contains("bidder") ? subscribers : List.of());
          }
        }
      }
      assertThat(seen.keySet()).anyMatch(kind -> kind.contains("journal/"));
    }
  }

  /** Returns the traces. */
  private static List<Path> upgrade(List<NodeProcess> nodes) throws Exception {
    var traces = new ArrayList<Path>();
    for (NodeProcess node : nodes) {
      traces.add(Path.of(node.dir + ".trace"));
      node.main = TracedMain.class;
      node.jvmFlags.add("-D" + TracedMain.FILE_PROPERTY + "=" + traces.getLast());
      node.start();
    }
    nodes.forEach(NodeProcess::awaitReady);
    nodes.reversed().forEach(NodeProcess::close);
    return traces;
  }

  /** A node that was closed in this process may be ending a write, so its folder is moved first. */
  private void copyFolders(Path from, List<NodeProcess> nodes) throws Exception {
    for (NodeProcess node : nodes) {
      if (Files.exists(node.dir)) {
        FileTrees.delete(Files.move(node.dir, work.resolve("former")));
      }
      var copy =
          new ProcessBuilder(
              "cp", "-a", from.resolve(nameOf(node)).toString(), node.dir.toString());
      assertThat(copy.start().waitFor()).isZero();
    }
  }

  /** In this process, which starts them several times as fast. */
  private void reopen(ProcessCluster cluster, String name, List<NodeProcess> subscribers)
      throws Exception {
    var peers = new LinkedHashMap<String, String>();
    cluster.origins.forEach(origin -> peers.put(nameOf(origin), "127.0.0.1:" + origin.port));
    var settings =
        OriginOptions.of(peers.size() == 1 ? Map.of() : peers)
            .withTimes(Duration.ofDays(36_500), Duration.ZERO);
    List<String> urls = cluster.origins.stream().map(NodeProcess::url).toList();
    var running = new ArrayList<RunningNode>();
    try {
      for (NodeProcess origin : cluster.origins) {
        running.add(OriginNode.start(options(origin, List.of()), settings));
      }
      cluster.origins.forEach(NodeProcess::awaitReady);
      requireWhole(cluster, name);
      for (NodeProcess subscriber : subscribers) {
        running.add(SidecarNode.start(options(subscriber, urls)));
      }
      for (NodeProcess subscriber : subscribers) {
        requireWhole(subscriber.awaitReady(), nameOf(subscriber));
        assertThat(subscriber.get("/v1/status").required("snapshot_loads").asInt()).isZero();
      }
    } finally {
      running.reversed().forEach(RunningNode::close);
    }
  }

  private static String nameOf(NodeProcess node) {
    return node.dir.getFileName().toString();
  }

  private static NodeOptions options(NodeProcess node, List<String> origins) {
    Address loopback = Address.ANY_LOOPBACK_PORT;
    return new NodeOptions(
        node.dir,
        nameOf(node),
        Node.DEFAULT_REGION,
        "default",
        loopback.withPort(node.port),
        loopback.withPort(node.port + 2),
        null,
        origins,
        null,
        false);
  }
}
