package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Outcome;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Catalog;
import io.tidemark.core.version.VersionChain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two days of hourly builds, on real processes, against a model of plain maps. */
class SmallBuildsNightsTest {
  private static final int ROWS = 10_000;
  private static final int BUILDS = 48;

  @TempDir Path dir;
  private final long seed = Long.getLong("seed", 1);
  private final SplittableRandom random = new SplittableRandom(seed);
  private ProcessCluster cluster;
  private int writes;

  /** Each row's counter, in the live version and in the one before. */
  private Map<Integer, Long> live = new TreeMap<>();

  private Map<Integer, Long> previous = new TreeMap<>();
  private final Set<Integer> erased = new TreeSet<>();

  @Test
  void everyTableIsRightAndNothingGrows() throws Exception {
    System.out.println("seed " + seed);
    try (var own = new ProcessCluster(dir, 3).start()) {
      cluster = own;
      NodeProcess relay = cluster.relay("relay").start();
      NodeProcess bidder = cluster.subscriber("bidder", "bidder").start();
      IntStream.range(0, ROWS).forEach(key -> live.put(key, value()));
      run("publish", Files.write(dir.resolve("first.jsonl"), lines(live)), "--at", 0, "--wait");
      long tableBytes = chain().bytes();
      long memoryBytes = 0;
      for (int build = 1; build <= BUILDS; build++) {
        NodeProcess victim = build % 12 == 5 ? cluster.origins.get(build / 12 % 3) : null;
        if (victim != null) {
          victim.close();
        }
        build(build);
        if (build % 7 == 0) {
          write("erase", random.nextInt(ROWS));
          run("rollback", "--wait", "--one-wave");
          live = new TreeMap<>(previous);
        }
        requireRight(bidder);
        if (victim != null) {
          victim.start().awaitReady();
        }
        if (build % 15 == 0) {
          NodeProcess newcomer = cluster.subscriber("new-" + build, "new-" + build).start();
          requireRight(newcomer.awaitReady());
          newcomer.stop();
        } else if (build == 26) {
          cluster.origins.forEach(NodeProcess::close);
          cluster.start();
        } else if (build == 44) {
          NodeProcess learner = cluster.join("origin-4");
          cluster.run("origins", "add", "origin-4=127.0.0.1:" + learner.port);
          String at = run("cut", "--quiet").out().strip();
          assertThat(new TreeSet<>(learner.awaitReady().lines("/v1/export?at=" + at)))
              .isEqualTo(lines(live));
          run("cut", "release", at);
        }
        memoryBytes =
            build <= BUILDS / 4 ? Math.max(memoryBytes, memoryBytes(bidder)) : memoryBytes;
      }
      assertThat(bidder.get("/v1/status").path("snapshot_loads").asLong()).isOne();
      assertThat(memoryBytes(bidder)).isPositive().isLessThan(memoryBytes * 3 / 2);
      assertThat(relay.get("/v1/status").path("bulk_bytes_received").asLong())
          .isBetween(tableBytes, 12 * tableBytes);
      requireChunksUnder(5 * tableBytes, List.of(relay, bidder));
      // The origins also keep the past, which may take three snapshots until it expires.
      requireChunksUnder((5 + 3) * tableBytes, cluster.origins);
      for (NodeProcess origin : cluster.origins) {
        origin.close();
        origin.args.addAll(List.of("--log-retention", "8s"));
      }
      cluster.start();
      requireChunksUnder(5 * tableBytes, cluster.origins);
      requireRight(bidder);
    }
  }

  private static void requireChunksUnder(long bytes, List<NodeProcess> nodes) {
    for (NodeProcess node : nodes) {
      soon()
          .ignoreExceptions()
          .untilAsserted(() ->
              assertThat(bytesIn(node.dir.resolve("chunks"))).as("%s", node.dir).isLessThan(bytes));
    }
  }

  private void build(int number) throws Exception {
    Path stamp = dir.resolve("cut-" + number);
    run("cut", "--stamp", stamp);
    assertThat(new TreeSet<>(run("export", "--stamp", stamp).out().lines().toList()))
        .isEqualTo(lines(live));
    var built = new TreeMap<>(live);
    var changed = new TreeMap<Integer, Long>();
    Stream.concat(random.ints(20, 0, ROWS + 100).boxed(), erased.stream())
        .forEach(key -> changed.put(key, value()));
    int gone = random.nextInt(ROWS);
    changed.remove(gone);
    built.putAll(changed);
    built.remove(gone);
    Set<String> lines = lines(number % 2 == 0 ? built : changed);
    var args =
        new ArrayList<Object>(
            List.of(
                "publish", dir.resolve("night.jsonl"), "--stamp", stamp, "--wait", "--one-wave"));
    if (number % 2 == 1) {
      lines.add("{\"key\": \"u%d\", \"deleted\": true}".formatted(gone));
      args.add("--changed-only");
    }
    Files.write(dir.resolve("night.jsonl"), lines);
    erased.forEach(key -> built.compute(key, (_, _) -> live.get(key)));
    previous = live;
    live = built;
    for (int key : List.of(changed.firstKey(), gone, random.nextInt(ROWS))) {
      write("increment", key);
    }
    if (number % 5 == 0) {
      write("erase", changed.lastKey());
    }
    run(args.toArray());
    run("cut", "release", "--stamp", stamp);
  }

  private void write(String op, int key) throws Exception {
    String change =
        "{\"op\": \"%s\", \"key\": \"u%d\"%s}\n"
            .formatted(op, key, op.equals("erase") ? "" : ", \"name\": \"n\", \"by\": 1");
    try (var origins = new Origins(urls(), null)) {
      String body =
          "{\"writer\": \"w\", \"seq\": %d, \"changes\": [%s]}".formatted(++writes, change);
      origins.call(
          Call.post("/v1/changes").json(body.getBytes(UTF_8)).retryFor(Duration.ofMinutes(1)));
    }
    for (Map<Integer, Long> table : List.of(live, previous)) {
      table.compute(key, (_, n) -> op.equals("erase") ? null : Long.valueOf(n == null ? 1 : n + 1));
    }
    if (op.equals("erase")) {
      erased.add(key);
    }
  }

  private void requireRight(NodeProcess subscriber) {
    Set<String> expected = lines(live);
    soon()
        .untilAsserted(() ->
            assertThat(
                    subscriber.lines("/v1/dump").stream()
                        .filter(line -> line.startsWith("{\"key\""))
                        .collect(Collectors.toSet())
                        .equals(expected))
                .isTrue());
  }

  private long value() {
    return random.nextLong(1L << 50);
  }

  private static Set<String> lines(Map<Integer, Long> rows) {
    var lines = new TreeSet<String>();
    rows.forEach(
        (key, n) -> lines.add("{\"key\":\"u" + key + "\",\"tags\":{\"n\":\"" + n + "\"}}"));
    return lines;
  }

  private List<String> urls() {
    return cluster.origins.stream().filter(NodeProcess::isAlive).map(NodeProcess::url).toList();
  }

  private Outcome run(Object... args) {
    Outcome outcome =
        Outcome.at(
            String.join(",", urls()), Stream.of(args).map(Object::toString).toArray(String[]::new));
    assertThat(outcome.code()).as("%s%s", outcome.out(), outcome.err()).isZero();
    return outcome;
  }

  private VersionChain chain() {
    try (var origins = new Origins(urls(), null)) {
      return soon()
          .until(
              () -> Catalog.fromBytes(origins.call(Call.get("/v1/catalog"))).versions(),
              all -> !all.isEmpty())
          .getLast()
          .chain();
    }
  }

  /** What the tables of the first origins and a subscriber take together. */
  private long memoryBytes(NodeProcess subscriber) throws Exception {
    double bytes = 0;
    for (NodeProcess node :
        Stream.concat(cluster.origins.stream().limit(3), Stream.of(subscriber)).toList()) {
      bytes +=
          node.lines("/metrics").stream()
              .filter(line ->
                  line.matches("tidemark_(origin_table|subscriber|table)_memory_bytes\\b.*"))
              .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
              .reduce(Double::sum)
              .orElseThrow();
    }
    return (long) bytes;
  }

  private static long bytesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
