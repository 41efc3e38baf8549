package io.tidemark.rig.timing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.TableName;
import io.tidemark.rig.workload.JsonLines;
import io.tidemark.rig.workload.Workload;
import io.tidemark.store.Row;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times a quiet table's changes, from their scheduled send until a host's reads show them, under
 * each of several loads on a busy table. The host holds both.
 */
record Neighbours(Site site, String busy, String quiet, Duration duration) {
  private static final long PROBE_NANOS = Duration.ofMillis(20).toNanos();

  void measure(int rows) throws Exception {
    for (String table : new TreeSet<>(List.of(busy, quiet))) {
      if (!table.equals(TableName.DEFAULT.value())) {
        site.http("origin-1", "POST", "/v1/tables/" + table, "");
      }
      new Inputs(table.equals(busy) ? rows : 100, 0, 0, 0).writeTable(site.file(table));
      site.tidemark("publish %s --at 0 --table %s".formatted(table, table));
    }
    var other = new Workload(2, rows);
    JsonLines.writeTable(new Workload(1, rows), other::initialRow, site.file("rewritten"), 8);
    try (Subscriber host =
            Subscriber.builder()
                .origins(site.origins())
                .directory(site.file("host"))
                .name("host")
                .listen("127.0.0.1:0")
                .tables(Stream.of(busy, quiet).distinct().toList())
                .start();
        Writer writer = Writer.builder().origins(List.of(site.origins())).table(quiet).connect()) {
      host.table(busy).awaitReady(Duration.ofMinutes(10));
      host.table(quiet).awaitReady(Duration.ofMinutes(10));
      System.out.println(
          "| Beside | Median, ms | 99% | Worst | The busy table |\n|---|---|---|---|---|");
      var loads = new LinkedHashMap<String, Callable<String>>();
      loads.put("Warming up", () -> send("warm", 2, 100, 1000, Duration.ofMillis(100)));
      loads.put("30 MB/s of imports", () -> send("import", 12, 250, 1000, Duration.ofMillis(100)));
      loads.put("A flood of large writes", () -> send("flood", 12, 100_000, 40, Duration.ZERO));
      loads.put("A rewrite", this::rewrite);
      for (var load : loads.entrySet()) {
        var running = new FutureTask<>(load.getValue());
        Thread.ofPlatform().start(running);
        long[] micros = probe(writer, host.table(quiet), load.getKey(), running::isDone);
        System.out.printf(
            Locale.ROOT,
            "| %s | %.1f | %.1f | %.1f | %s |%n",
            load.getKey(),
            micros[micros.length / 2] / 1e3,
            micros[micros.length * 99 / 100] / 1e3,
            micros[micros.length - 1] / 1e3,
            running.get());
      }
    }
  }

  /** Returns the delays in microseconds, sorted. */
  private static long[] probe(Writer writer, Subscriber table, String key, BooleanSupplier done) {
    var delays = LongStream.builder();
    long start = System.nanoTime();
    long sent = 0;
    for (long seen = 0; seen < sent || !done.getAsBoolean(); LockSupport.parkNanos(200_000)) {
      if (!done.getAsBoolean() && System.nanoTime() - start >= sent * PROBE_NANOS) {
        sent++;
        writer.write(Change.put(key, Map.of("n", Long.toString(sent))));
      }
      try (View view = table.view()) {
        Row row = view.get(key);
        long shown = row == null ? 0 : Long.parseLong(row.tags().toMap().get("n"));
        for (; seen < shown; seen++) {
          delays.add((System.nanoTime() - start - seen * PROBE_NANOS) / 1000);
        }
      }
    }
    return delays.build().sorted().toArray();
  }

  private String rewrite() throws IOException {
    site.http("origin-1", "GET", "/v1/fleet?table=" + busy, "");
    long head = site.json().path("head").asLong();
    double millis =
        site.tidemark(
            "publish rewritten --at %d --table %s --force --one-wave --wait".formatted(head, busy));
    return "%.0f s".formatted(millis / 1000);
  }

  /** Each writer sends one write after another, and no more than one in each period. */
  private String send(String name, int writers, int changes, int valueBytes, Duration period)
      throws Exception {
    var tasks = new ArrayList<Callable<Long>>();
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < writers; i++) {
        String writer = name + i;
        var url = URI.create(site.url("origin-" + (i % 3 + 1)) + "/v1/changes?table=" + busy);
        byte[] body = changes(writer, changes, valueBytes);
        tasks.add(() -> body.length * repeat(http, url, writer, body, period));
      }
      long start = System.nanoTime();
      long bytes = 0;
      for (Future<Long> saved : threads.invokeAll(tasks)) {
        bytes += saved.get();
      }
      return "%.0f MB/s".formatted(bytes * 1e3 / (System.nanoTime() - start));
    }
  }

  private static byte[] changes(String writer, int count, int valueBytes) {
    var random = new Random(writer.hashCode());
    var list = new StringJoiner(",", "[", "]}");
    byte[] value = new byte[valueBytes * 3 / 4];
    for (int i = 0; i < count; i++) {
      random.nextBytes(value);
      list.add(
          "{\"op\":\"put\",\"key\":\""
              + writer
              + "-"
              + i
              + "\",\"tags\":{\"v\":\""
              + Base64.getEncoder().encodeToString(value)
              + "\"}}");
    }
    return list.toString().getBytes(UTF_8);
  }

  /** Returns how many writes were saved. */
  private long repeat(HttpClient http, URI url, String writer, byte[] changes, Duration period)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    long saved = 0;
    while (System.nanoTime() - start < duration.toNanos()) {
      String head = "{\"writer\":\"%s\",\"seq\":%d,\"changes\":".formatted(writer, saved + 1);
      var body =
          BodyPublishers.concat(BodyPublishers.ofString(head), BodyPublishers.ofByteArray(changes));
      var answer =
          http.send(
              HttpRequest.newBuilder(url).POST(body).build(), HttpResponse.BodyHandlers.ofString());
      switch (answer.statusCode()) {
        case 200 -> saved++;
        case 429, 503 -> Thread.sleep(Duration.ofSeconds(1));
        default -> throw new IOException(answer.body());
      }
      LockSupport.parkNanos(start + saved * period.toNanos() - System.nanoTime());
    }
    return saved;
  }
}
