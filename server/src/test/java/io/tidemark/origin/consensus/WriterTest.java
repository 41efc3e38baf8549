package io.tidemark.origin.consensus;

import static io.tidemark.origin.consensus.TestCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.tidemark.api.write.LineMessage;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Saved;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.Carrier;
import io.tidemark.client.write.Pipeline;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.core.Limits;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.LineService;
import io.tidemark.node.http.Response;
import io.tidemark.origin.ledger.Proposal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WriterTest {
  @TempDir Path root;

  @Test
  @Execution(CONCURRENT)
  void oneCallersRefusedWriteFailsNobodyElses() throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var writer = cluster.writer()) {
      var futures = new ArrayList<CompletableFuture<Saved>>();
      for (int i = 0; i < 3000; i++) {
        String key = "k" + i;
        futures.add(
            i % 3 == 1
                ? writer.write(Change.put(key, Map.of("n", "x")), Change.increment(key, "n", 1))
                : writer.write(Change.delete(key)));
      }

      var keys = new ArrayList<String>();
      for (int i = 0; i < futures.size(); i++) {
        if (i % 3 == 1) {
          assertThatThrownBy(futures.get(i)::join)
              .cause()
              .isInstanceOf(RefusedException.class)
              .hasMessageContaining("changes[1]");
        } else {
          keys.add("k" + i);
          assertThat(futures.get(i).join()).isEqualTo(new Saved(keys.size(), keys.size()));
        }
      }
      cluster.awaitLog(keys);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void theLargestWriteIsSavedAndALargerOneThrows() throws Exception {
    Change row = Change.put("k", Map.of("t", "v".repeat(Limits.ROW_BYTES - 20)));
    try (var cluster = TestCluster.started(root, 3);
        var writer = Writer.connect(cluster.node(cluster.followers().getFirst()).http())) {
      assertThat(writer.write(row, row, row, row).join()).isEqualTo(new Saved(1, 4));
      assertThatThrownBy(() -> writer.write(row, row, row, row, row))
          .isInstanceOf(IllegalArgumentException.class);
      cluster.awaitLog(List.of("k", "k", "k", "k"));
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aSilentOriginIsLeftAndClosingWaitsForEveryAnswer() throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      var writer =
          Writer.connect("http://127.0.0.1:" + silent.getLocalPort(), cluster.urls().getFirst());
      var futures =
          IntStream.range(0, 100).mapToObj(i -> writer.write(Change.delete("k" + i))).toList();
      writer.close();

      assertThat(futures).allSatisfy(future -> assertThat(future).isCompleted());
      assertThatThrownBy(() -> writer.write(Change.delete("late")))
          .isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  @Execution(CONCURRENT)
  void aWriteWhoseAnswerIsLostIsStillConfirmedHoweverManyFollowIt() throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var origins = new Origins(cluster.urls(), null)) {
      HttpServer proxy = losingTheFirstReceipt(origins);
      try (var writer = Writer.connect(proxy.url())) {
        var keys = new ArrayList<>(List.of("first"));
        var first = writer.write(Change.delete("first"));
        soon().until(() -> cluster.member("a").consensus.head() == 1);
        while (!first.isDone()) {
          keys.add("k" + keys.size());
          writer.write(Change.delete(keys.getLast())).join();
        }

        assertThat(first.join()).isEqualTo(new Saved(1, 1));
        cluster.awaitLog(keys);
      } finally {
        proxy.close();
      }
    }
  }

  @Test
  @Execution(CONCURRENT)
  void waitingForATableDoesNotCountAgainstTheTimeout() throws Exception {
    var timeout = Duration.ofSeconds(6);
    try (var cluster = TestCluster.started(root, 1);
        var real = new Origins(cluster.urls(), null);
        var proxy = loadingFor(timeout.plusSeconds(2), real);
        var origins = new Origins(List.of(proxy.url()), null)) {
      var pipeline = new Pipeline(WriteSender.loyal(origins, Duration.ofMinutes(1)), 1, timeout);

      var first = pipeline.submit(List.of(Change.increment("first", "n", 1)), 1);
      var blocked = pipeline.submit(List.of(Change.delete("blocked")), 1);
      pipeline.close();

      assertThat(first).isCompletedWithValue(new Saved(1, 1));
      assertThat(blocked).isCompletedWithValue(new Saved(2, 2));
    }
  }

  private static HttpServer loadingFor(Duration time, Origins origins) throws IOException {
    var loaded = new CompletableFuture<Void>();
    return proxy((head, body) -> {
      if (head.path().equals("/v1/changes")
          && !loaded.completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS).isDone()) {
        throw new ApiException(429, "table_behind", "loading");
      }
      return forward(origins, head, body);
    });
  }

  /** It owns up once more requests have passed than the ledger remembers, or they stop coming. */
  private static HttpServer losingTheFirstReceipt(Origins origins) throws IOException {
    var receipts = new AtomicInteger();
    var forgotten = new CompletableFuture<Void>();
    return proxy((head, body) -> {
      Response answer = forward(origins, head, body);
      int number = head.path().equals("/v1/changes") ? receipts.incrementAndGet() : 0;
      if (number == 1) {
        forgotten.completeOnTimeout(null, 3, TimeUnit.SECONDS).join();
        return answer.withStatus(503);
      } else if (number == 70) {
        forgotten.complete(null);
      }
      return answer;
    });
  }

  private static Response forward(Origins origins, LineMessage.Head head, byte[] body) {
    try {
      Call call = Call.post(head.path()).body(Submission.CONTENT_TYPE, body);
      return Response.of(Response.BINARY, origins.call(call));
    } catch (RefusedException refusal) {
      return Response.of(Response.JSON, refusal.body()).withStatus(refusal.status());
    }
  }

  private static HttpServer proxy(BiFunction<LineMessage.Head, byte[], Response> pass)
      throws IOException {
    var proxy = new HttpServer();
    var standing = new LineMessage.Standing(UUID.randomUUID(), 1, true);
    proxy.lines(
        Permission.WRITE,
        new LineService() {
          @Override
          public LineMessage.Standing standing() {
            return standing;
          }

          @Override
          public CompletableFuture<Response> answer(
              LineMessage.Head head, byte[] body, LongConsumer hold) {
            return CompletableFuture.supplyAsync(
                () -> pass.apply(head, body), Thread::startVirtualThread);
          }
        });
    proxy.start();
    return proxy;
  }

  @Test
  @Execution(CONCURRENT)
  void everyFutureCompletesWhileTheOriginsAreDownAndWritingThenResumes() throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var writer =
            Writer.builder()
                .origins(cluster.urls())
                .timeout(Duration.ofMillis(300))
                .queueBytes(500)
                .connect()) {
      soon()
          .until(() ->
              writer.write(Change.delete("before")).handle((saved, _) -> saved != null).join());
      cluster.stop("a");

      var futures =
          IntStream.range(0, 12).mapToObj(_ -> writer.write(Change.delete("lost"))).toList();
      for (var future : futures) {
        assertThatThrownBy(future::join)
            .cause()
            .isInstanceOfAny(UnavailableException.class, RefusedException.class);
      }
      cluster.startAll();
      soon()
          .until(() ->
              writer.write(Change.delete("after")).handle((saved, _) -> saved != null).join());
      assertThat(cluster.member("a").keys()).containsOnly("before", "after");
    }
  }

  @Test
  @Execution(CONCURRENT)
  void anAddressThatHasPassedToAnotherClusterIsNeverWrittenTo() throws Exception {
    long snapshotBytes = ConsensusOptions.DEFAULT_SNAPSHOT_BYTES;
    try (var own = TestCluster.started(root.resolve("own"), 1);
        var other = new TestCluster(root.resolve("other"), 1, snapshotBytes);
        var writer =
            Writer.builder()
                .origins(List.of(other.urls().getFirst(), own.urls().getFirst()))
                .timeout(Duration.ofSeconds(1))
                .connect()) {
      soon().until(() -> isSaved(writer, "before"));
      other.startAll();
      own.stop("a");

      assertThat(isSaved(writer, "astray")).isFalse();
      assertThatThrownBy(writer.write(Change.delete("astray"))::join)
          .hasMessageContaining("belongs to another cluster");
      own.startAll();
      soon().until(() -> isSaved(writer, "after"));
      assertThat(own.member("a").keys()).containsOnly("before", "after");
      assertThat(other.member("a").keys()).isEmpty();
    }
  }

  private static boolean isSaved(Writer writer, String key) {
    return writer.write(Change.delete(key)).handle((saved, _) -> saved != null).join();
  }

  @Test
  @Execution(CONCURRENT)
  void anotherClusterAtItsOnlyAddressIsNeverWrittenTo() throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var writer =
            Writer.builder().origins(cluster.urls()).timeout(Duration.ofSeconds(1)).connect()) {
      soon().until(() -> isSaved(writer, "old"));
      UUID old = logId(cluster);
      createAnew(cluster);

      soon()
          .untilAsserted(() ->
              assertThatThrownBy(writer.write(Change.delete("astray"))::join)
                  .hasMessageContaining("belongs to another cluster"));
      try (var origins = new Origins(cluster.urls(), null)) {
        Call write =
            Call.post("/v1/changes")
                .json(TestCluster.deletes("w", 1, "plain").replace('\'', '"').getBytes(UTF_8));
        assertThatThrownBy(() -> origins.onlyLog(old).call(write.retryFor(Duration.ZERO)))
            .hasMessageContaining("belongs to another cluster");
        assertThat(cluster.member("a").keys()).isEmpty();
        origins.onlyLog(logId(cluster)).call(write);
      }
      cluster.awaitLog(List.of("plain"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Execution(CONCURRENT)
  void aRestoredLogIsWrittenToInOrderAndALossIsToldOnce(boolean whole) throws Exception {
    try (var cluster = TestCluster.started(root, 1);
        var writer = cluster.writer()) {
      writer.write(Change.delete("old"), Change.delete("older")).join();
      UUID old = logId(cluster);
      createAnew(cluster);
      Consensus restored = cluster.member("a").consensus;
      var keys = IntStream.range(0, 500).mapToObj(i -> "k" + i).toList();
      var futures = keys.stream().map(key -> writer.write(Change.delete(key))).toList();
      restored
          .submit(
              new Proposal.StartRestore("seed", old, Cursors.none(whole ? 2 : 1)),
              Duration.ofMinutes(1))
          .join();
      restored.submit(new Proposal.FinishRestore("seed"), Duration.ofMinutes(1)).join();

      futures.forEach(CompletableFuture::join);
      cluster.awaitLog(keys);
      if (!whole) {
        assertLossIsTold(writer);
      }
      writer.write(Change.delete("after")).join();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Execution(CONCURRENT)
  void originsThatWentBackAreToldOnceThoughTheirLogHasGrownSince(boolean knowsId) throws Exception {
    try (var cluster = TestCluster.started(root.resolve("cluster"), 1);
        var writer = cluster.writer()) {
      cluster.write("a", "other", 1, "kept").positions();
      if (knowsId) {
        writer.write(Change.delete("kept")).join();
      }
      cluster.stop("a");
      TestCluster.copy(cluster.folder("a"), root.resolve("copy"));
      cluster.startAll();
      writer.write(Change.delete("lost")).join();
      cluster.stop("a");
      cluster.wipe("a");
      TestCluster.copy(root.resolve("copy"), cluster.folder("a"));
      cluster.startAll();
      cluster.write("a", "other", 2, "x", "y", "z").positions();

      var _ = isSaved(writer, "first");
      assertLossIsTold(writer);
      writer.write(Change.delete("after")).join();
    }
  }

  /**
   * The origins answer for an id only while they list it, and a writer leaves one that timed out.
   */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  @Execution(CONCURRENT)
  void aLossShowsWithoutTheOldId(boolean goesBack, boolean expires) throws Exception {
    try (var cluster = TestCluster.started(root.resolve("cluster"), 1);
        var origins = new Origins(cluster.urls(), null)) {
      var writeSender = new WriteSender(origins);
      var mishap = new AtomicReference<@Nullable RuntimeException>();
      Carrier carrier =
          (call, deadline, onDoubt) -> {
            RuntimeException failure = mishap.getAndSet(null);
            return failure == null
                ? writeSender.send(call, deadline, onDoubt)
                : CompletableFuture.failedFuture(failure);
          };
      var pipeline = new Pipeline(carrier, 1 << 20, Duration.ofMinutes(1));
      Runnable write =
          () -> pipeline.submit(List.of(Change.delete("k")), 1).handle((_, _) -> 0).join();
      write.run();
      cluster.stop("a");
      TestCluster.copy(cluster.folder("a"), root.resolve("copy"));
      cluster.startAll();
      write.run();
      cluster.stop("a");
      if (goesBack) {
        cluster.wipe("a");
        TestCluster.copy(root.resolve("copy"), cluster.folder("a"));
      }
      cluster.startAll();
      cluster.write("a", "other", 1, "x", "y", "z").positions();

      mishap.set(
          expires
              ? RefusedException.of(409, "{\"error\": \"writer_expired\"}".getBytes(UTF_8))
              : Carrier.noAnswer());
      write.run();
      if (!expires) {
        write.run();
      }
      if (goesBack) {
        assertThatThrownBy(pipeline::close).hasMessageContaining("up to position 2");
      } else {
        pipeline.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true, ''", "true, true, writes_lost", "false, false, writes_unverified"})
  @Execution(CONCURRENT)
  void afterMoreRestartsThanTheLogListsOnlyARealLossIsCalledOne(
      boolean goesBack, boolean knowsId, String told) throws Exception {
    try (var cluster = TestCluster.started(root.resolve("cluster"), 1);
        var origins = new Origins(cluster.urls(), null)) {
      var writeSender = new WriteSender(origins);
      var mishaps = new ConcurrentLinkedQueue<RuntimeException>();
      Carrier carrier =
          (call, deadline, onDoubt) -> {
            RuntimeException failure = call.target().equals("/v1/changes") ? mishaps.poll() : null;
            return failure == null
                ? writeSender.send(call, deadline, onDoubt)
                : CompletableFuture.failedFuture(failure);
          };
      var pipeline = new Pipeline(carrier, 1 << 20, Duration.ofMinutes(1));
      Supplier<String> write =
          () ->
              pipeline
                  .submit(List.of(Change.delete("k")), 1)
                  .handle((_, failure) -> failure instanceof RefusedException e ? e.code() : "")
                  .join();
      restartInTheLog(cluster, 1);
      assertThat(write.get()).isEmpty();
      cluster.stop("a");
      TestCluster.copy(cluster.folder("a"), root.resolve("copy"));
      cluster.startAll();
      assertThat(write.get()).isEmpty();
      if (goesBack) {
        cluster.stop("a");
        cluster.wipe("a");
        TestCluster.copy(root.resolve("copy"), cluster.folder("a"));
        cluster.startAll();
      }
      for (int seq = 2; seq < 262; seq++) {
        restartInTheLog(cluster, seq);
      }

      mishaps.add(Carrier.noAnswer());
      if (!knowsId) {
        mishaps.add(RefusedException.of(409, "{\"error\": \"writer_expired\"}".getBytes(UTF_8)));
      }
      assertThat(Stream.generate(write).limit(4).collect(joining())).isEqualTo(told);
      pipeline.close();
    }
  }

  /** Saves a change in this epoch, and begins another. */
  private static void restartInTheLog(TestCluster cluster, int seq) throws Exception {
    cluster.write("a", "other", seq, "x").positions();
    cluster.stop("a");
    cluster.startAll();
  }

  @Test
  @Execution(CONCURRENT)
  void anIdThatExpiresAsTheIdlestIsNoLoss() throws Exception {
    try (var cluster = TestCluster.started(root.resolve("cluster"), 1);
        var origins = new Origins(cluster.urls(), null);
        var writer = cluster.writer()) {
      Supplier<String> newId =
          () ->
              Json.mapper()
                  .readTree(origins.call(Call.post("/v1/writers")))
                  .path("writer")
                  .asString();
      List<String> older = Stream.generate(newId).limit(10).toList();
      writer.write(Change.delete("first")).join();
      for (String id : older) {
        cluster.write("a", id, 1, "k").positions();
      }
      try (var callers = Executors.newFixedThreadPool(50)) {
        IntStream.range(0, 19_992)
            .forEach(_ -> callers.execute(() -> origins.call(Call.post("/v1/writers"))));
      }

      for (int i = 0; i < 3; i++) {
        writer.write(Change.delete("later")).join();
      }
    }
  }

  @Test
  @Execution(CONCURRENT)
  void originsThatWentBackGiveNoIdTwice() throws Exception {
    try (var cluster = TestCluster.started(root.resolve("cluster"), 1)) {
      cluster.stop("a");
      TestCluster.copy(cluster.folder("a"), root.resolve("copy"));
      byte[] first = newId(cluster.startAll());
      cluster.stop("a");
      cluster.wipe("a");
      TestCluster.copy(root.resolve("copy"), cluster.folder("a"));

      assertThat(newId(cluster.startAll())).isNotEqualTo(first);
    }
  }

  private static byte[] newId(TestCluster cluster) {
    try (var origins = new Origins(cluster.urls(), null)) {
      return origins.call(Call.post("/v1/writers"));
    }
  }

  private static void assertLossIsTold(Writer writer) {
    assertThatThrownBy(writer.write(Change.delete("refused"))::join)
        .cause()
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.code()).isEqualTo("writes_lost"));
  }

  private static UUID logId(TestCluster cluster) {
    return Objects.requireNonNull(cluster.member("a").consensus.logId());
  }

  private static void createAnew(TestCluster cluster) throws IOException {
    cluster.stop("a");
    cluster.wipe("a");
    cluster.startAll();
  }
}
