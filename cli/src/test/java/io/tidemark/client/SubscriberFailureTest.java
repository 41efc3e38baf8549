package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.store.Scan;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever is thrown on a subscriber's threads, reads stay right and it recovers by itself. */
class SubscriberFailureTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final List<String> KEYS = List.of("a", "b", "c");

  @TempDir static Path shared;
  @TempDir Path dir;
  private static OneOrigin origin;
  private static Writer writer;

  private final List<String> heard = new CopyOnWriteArrayList<>();

  @BeforeAll
  static void start() throws IOException {
    origin = new OneOrigin(shared);
    var rows =
        IntStream.range(0, 8000)
            .mapToObj(i ->
                "{\"key\": \"row%d\", \"tags\": {\"v\": \"%s\"}}".formatted(i, "x".repeat(1000)));
    origin.run("publish", Files.write(shared.resolve("table.jsonl"), rows.toList()), "--at", 0);
    writer = Writer.connect(origin.url());
    addOneToEach();
  }

  @AfterAll
  static void stop() {
    writer.close();
    origin.close();
  }

  static Stream<Named<Consumer<Incarnation>>> faults() {
    return Stream.of(
        Named.of("between two rows", life -> midway(life, 2, SubscriberFailureTest::noHeap)),
        Named.of("before listeners hear", life -> midway(life, 4, SubscriberFailureTest::noHeap)),
        Named.of("a bug between two rows", life -> midway(life, 2, () -> Integer.parseInt("x"))),
        Named.of(
            "on the bulk loop",
            life -> life.transport.bulkEnv().loop().execute(SubscriberFailureTest::noHeap)),
        Named.of(
            "on a worker",
            life -> life.transport.bulkEnv().workers().execute(SubscriberFailureTest::noHeap)),
        Named.of(
            "in work for a future", life -> life.transport.streamEnv().offload(() -> noHeap())));
  }

  @ParameterizedTest
  @MethodSource("faults")
  void itReloadsAndTellsItsListenerAndNoReadIsWrong(Consumer<Incarnation> fault) throws Exception {
    try (var subscriber = ready(builder());
        View kept = subscriber.view()) {
      for (int round = 0; round < 2; round++) {
        heard.clear();
        Incarnation failing = subscriber.supervisor().shown();
        fault.accept(failing);
        long head = addOneToEach();
        await()
            .atMost(LIMIT)
            .pollInSameThread()
            .pollInterval(Duration.ofMillis(1))
            .until(() -> {
              long before = kept.position();
              assertRight(kept.reopen());
              assertThat(kept.position()).isGreaterThanOrEqualTo(before);
              assertThat(subscriber.isReady()).isTrue();
              return !subscriber.supervisor().shown().equals(failing) && kept.position() == head;
            });
        await().atMost(LIMIT).until(() -> heard.contains("gap"));
        long next = addOneToEach();
        await().atMost(LIMIT).until(() -> heard.contains("at " + next));
        assertThat(heard).anyMatch(event -> event.startsWith("reloading after java.lang."));
        assertThat(subscriber.status().repairs()).isZero();
      }
    }
  }

  @Test
  void untilNothingOfTheFailedLifeTouchesTheDiskItServesItsLastStateAndNamesTheCause()
      throws Exception {
    try (var subscriber = ready(builder());
        Scan scan = subscriber.scan()) {
      Incarnation failing = subscriber.supervisor().shown();
      long last = subscriber.status().health().position();
      var busy = new CompletableFuture<Void>();
      var slowDisk = new CompletableFuture<Void>();
      failing
          .transport
          .bulkEnv()
          .workers()
          .execute(() -> {
            busy.complete(null);
            slowDisk.join();
          });
      busy.join();
      midway(failing, 2, SubscriberFailureTest::noHeap);
      long head = addOneToEach();

      await().atMost(LIMIT).until(() -> heard.contains("gap"));
      assertThat(subscriber.status().health().reason())
          .startsWith("reloading after java.lang.OutOfMemoryError: injected");
      try (Scan stopped = subscriber.scan()) {
        assertThat(stopped.position()).isEqualTo(last);
        assertThat(stopped.shardDigests()).isEqualTo(scan.shardDigests());
      }
      try (View view = subscriber.view()) {
        assertThat(view.position()).isEqualTo(last);
        assertRight(view);
      }

      slowDisk.complete(null);
      subscriber.awaitPosition(head, LIMIT);
      assertThat(scan.next()).as("a scan outlives its table's life").isNotNull();
      scan.close();
      await().atMost(LIMIT).until(() -> failing.table.memoryBytes() == 0);
    }
  }

  @Test
  void withNoRoomForTwoTablesTheOldOneGivesWay() throws Exception {
    long oneTable;
    try (var measured = ready(builder())) {
      oneTable = measured.status().memoryBytes();
    }
    try (var subscriber = ready(builder().memoryCapBytes(oneTable * 18 / 10));
        View held = subscriber.view()) {
      midway(subscriber.supervisor().shown(), 2, SubscriberFailureTest::noHeap);
      subscriber.awaitPosition(addOneToEach(), LIMIT);
      assertThatThrownBy(() -> held.get("a")).isInstanceOf(ViewExpiredException.class);
      assertRight(held.reopen());
    }
  }

  @Test
  void closingAfterAFailureFreesTheTableAndTheFolder() throws Exception {
    var subscriber = ready(builder());
    Incarnation failing = subscriber.supervisor().shown();
    failing.fuse.blow(new OutOfMemoryError("injected"));
    subscriber.close();
    assertThat(failing.table.memoryBytes()).isZero();
    assertThat(subscriber.status().health().reason()).isEqualTo("closed");
    ready(builder()).close();
  }

  private static Void noHeap() {
    throw new OutOfMemoryError("injected");
  }

  /** Fails at this point of the next write: before one of its three rows, or after them. */
  private static void midway(Incarnation life, int point, Runnable fault) {
    var passed = new AtomicInteger();
    Runnable once =
        () -> {
          if (passed.incrementAndGet() == point) {
            fault.run();
          }
        };
    CompletableFuture.runAsync(() -> life.table.runMidway(once), life.transport.streamEnv().loop())
        .join();
  }

  private static long addOneToEach() {
    return writer
        .write(KEYS.stream().map(key -> Change.increment(key, "n", 1)).toList())
        .join()
        .last();
  }

  private static void assertRight(View view) {
    for (String key : KEYS) {
      assertThat(view.get(key).tag("n")).isEqualTo(Long.toString(view.position() / KEYS.size()));
    }
  }

  private SubscriberBuilder builder() {
    return Subscriber.builder()
        .origins(origin.url())
        .directory(dir)
        .viewLifetime(Duration.ofHours(1))
        .listener(
            new Listener() {
              @Override
              public void onChanges(long version, long position, List<Change> changes) {
                heard.add("at " + position);
              }

              @Override
              public void onSwitch(long version, long position) {
                heard.add("at " + position);
              }

              @Override
              public void onHealth(Health health) {
                heard.add(health.reason());
              }

              @Override
              public void onGap() {
                heard.add("gap");
              }
            });
  }

  private static FleetSubscriber ready(SubscriberBuilder builder) throws Exception {
    var subscriber = (FleetSubscriber) builder.start();
    subscriber.awaitPosition(addOneToEach(), LIMIT);
    return subscriber;
  }
}
