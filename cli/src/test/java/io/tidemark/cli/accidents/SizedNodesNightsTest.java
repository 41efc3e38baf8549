package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.TableName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nodes with the heaps that the manual's sizes give them carry as many tables as there can be. They
 * take the largest writes and rows, and are killed after each kind. {@code -Dloaded} says how many
 * tables get those. It needs four idle cores.
 */
@EnabledIfSystemProperty(named = "soak", matches = "true")
@Timeout(3600)
class SizedNodesNightsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final List<String> TABLES =
      IntStream.range(0, TableName.MAX_TABLES).mapToObj(i -> i == 0 ? "default" : "t" + i).toList();
  private static final List<String> LOADED = TABLES.subList(0, Integer.getInteger("loaded", 16));

  @TempDir Path dir;
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Long> heads = new ConcurrentHashMap<>();
  private final List<NodeProcess> nodes = new ArrayList<>();

  @Test
  void theyOutliveTheLargestInputAndARestartAfterEachKind() throws Exception {
    try (var cluster = new ProcessCluster(dir, 1)) {
      start(cluster.origins.getFirst(), 4096 / 4).awaitReady();
      cluster.publish(1, "first");
      TABLES.stream().skip(1).forEach(name -> cluster.run("table", "create", name, "--no-builds"));
      assertThat(nodes.getFirst().log()).doesNotContain("too little room");
      start(cluster.relay("relay"), 1000 / 2);
      startSidecar(cluster, "host");

      survive(TABLES, List.of(Change.put("k", Map.of("t", "small"))));
      survive(LOADED, puts(100_000, 100, 140));
      survive(LOADED, puts(4, 1, 4_190_000));
      survive(LOADED, List.of(rowOfManyTags()));
      survive(
          LOADED,
          IntStream.range(0, 100_000).mapToObj(i -> Change.increment("k0", "n" + i, 1)).toList());

      nodes.removeLast().close();
      startSidecar(cluster, "newcomer");
      awaitHeads();
    }
  }

  private NodeProcess start(NodeProcess node, int heapMegabytes) throws IOException {
    node.jvmFlags.addAll(
        List.of("-Xmx" + heapMegabytes + "m", "-XX:TieredStopAtLevel=4", "-XX:CICompilerCount=2"));
    nodes.add(node);
    return node.start();
  }

  private void startSidecar(ProcessCluster cluster, String name) throws IOException {
    NodeProcess sidecar = cluster.subscriber(name, name);
    TABLES.forEach(table -> sidecar.args.addAll(List.of("--table", table)));
    start(sidecar, 192 + (TABLES.size() - 1) * 3 / 4); // Half of what bin/tidemark adds.
  }

  private List<Change> puts(int count, int keys, int valueBytes) {
    return IntStream.range(0, count)
        .mapToObj(i -> Change.put("k" + i % keys, Map.of("t", noise(valueBytes))))
        .toList();
  }

  private String noise(int length) {
    var bytes = new byte[length / 4 * 3];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static Change rowOfManyTags() {
    var tags = new HashMap<String, String>();
    IntStream.range(0, 400_000).forEach(i -> tags.put("n" + i, "1"));
    return Change.put("k0", tags);
  }

  private void survive(List<String> tables, List<Change> write) throws Exception {
    var senders = Executors.newFixedThreadPool(8);
    try {
      var sent = tables.stream().map(table -> senders.submit(() -> save(table, write))).toList();
      until(() -> sent.stream().allMatch(Future::isDone));
      for (Future<?> each : sent) {
        each.get();
      }
    } finally {
      senders.shutdownNow();
    }
    awaitHeads();
    nodes.forEach(NodeProcess::close);
    for (NodeProcess node : nodes) {
      node.start();
    }
    awaitHeads();
  }

  private void save(String table, List<Change> write) {
    List<String> origins = List.of(nodes.getFirst().url());
    try (var writer = Writer.builder().origins(origins).table(table).timeout(PATIENCE).connect()) {
      heads.put(table, writer.write(write).join().last());
    }
  }

  /** Until the sidecar has every table's last write, and the origin's digest agrees. */
  private void awaitHeads() {
    until(() -> {
      var tables = nodes.getLast().get("/v1/status").path("tables");
      return TABLES.stream()
          .allMatch(name ->
              tables.path(name).path("state").asString("").equals("live")
                  && tables.path(name).path("verified_position").asLong(-1) == heads.get(name));
    });
  }

  private void until(Callable<Boolean> condition) {
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> {
          for (NodeProcess node : nodes) {
            assertThat(node.log().lines().filter(line -> line.contains("OutOfMemoryError")))
                .as("%s", node.dir)
                .isEmpty();
            assertThat(node.isAlive()).as("%s runs", node.dir).isTrue();
          }
          return condition.call();
        });
  }
}
