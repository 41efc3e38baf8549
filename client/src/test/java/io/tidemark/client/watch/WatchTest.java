package io.tidemark.client.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.FakeSubscriber;
import io.tidemark.client.watch.WatchEvent.Changed;
import io.tidemark.core.Change;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.store.NotHeldException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final WatchOptions ALL = WatchOptions.prefix("").memoryBytes(64 << 20);

  /** Too little for a copy of {@link #rows}. */
  private static final WatchOptions TIGHT = ALL.memoryBytes(200_000);

  private final WatchedTable host = new WatchedTable();

  @AfterEach
  void close() {
    host.close();
  }

  private static Tags tags(String value) {
    return Tags.of(Map.of("bid", value));
  }

  private static Map<String, Tags> rows(String value) {
    var rows = new HashMap<String, Tags>();
    IntStream.range(0, 2000).forEach(i -> rows.put("k" + i, tags(value)));
    return rows;
  }

  private static List<Change> set(int key, String value) {
    return List.of(Change.setTags("k" + key, Map.of("bid", value)));
  }

  private static List<Changed> changes(Watch watch) {
    return Stream.generate(watch::poll)
        .takeWhile(Objects::nonNull)
        .filter(Changed.class::isInstance)
        .map(Changed.class::cast)
        .toList();
  }

  @Test
  void aBiddersOwnTestsCanWatchAFake() {
    byte[] key = "campaign:1".getBytes(UTF_8);
    try (var table = new FakeSubscriber();
        Watch watch = table.watch("campaign:")) {
      assertThat(watch.poll()).isNull();
      table.publish(Map.of("campaign:1", Map.of("bid", "1"), "user:1", Map.of()));
      assertThat(watch.poll()).isInstanceOf(WatchEvent.Reset.class);
      assertThat(changes(watch)).containsExactly(new Changed(key, null, tags("1")));

      table.apply(Change.increment("campaign:1", "bid", 1), Change.delete("user:1"));
      assertThat(changes(watch)).containsExactly(new Changed(key, tags("1"), tags("2")));

      table.apply(Change.put("campaign:1", Map.of("bid", "2")).withTtl(Duration.ofHours(1)));
      Tags timed = changes(watch).getFirst().after();
      table.advance(Duration.ofMinutes(59));
      assertThat(changes(watch)).isEmpty();
      table.advance(Duration.ofMinutes(1));
      assertThat(changes(watch)).containsExactly(new Changed(key, timed, null));

      table.drop();
      assertThatThrownBy(watch::poll).isInstanceOf(NotHeldException.class);
    }
  }

  @Test
  void aSlowWatcherStartsOverAndItsNeighbourMissesNothing() {
    host.publish(rows("0"));
    Watcher slow = new Watcher(host, TIGHT).drain();
    Watcher quick = new Watcher(host, TIGHT).drain();
    for (int i = 0; i < 2000; i++) {
      host.apply(set(i, "1"));
      quick.drain();
    }
    assertThat(quick.resets).hasSize(1);
    assertThat(quick.changes).isEqualTo(4000);
    assertThat(slow.drain().resets).hasSize(2).endsWith("the watcher was too slow");
    assertThat(slow.rows).isEqualTo(quick.rows).isEqualTo(rows("1"));
  }

  @Test
  void aWatcherThatStopsInItsFirstRowsLetsGoOfThemAfterAMinute() {
    host.publish(rows("0"));
    Watcher stopped = new Watcher(host, ALL).take(10);
    host.work();
    assertThat(host.table.isScanned()).isTrue();
    host.pass(Duration.ofSeconds(61));
    host.work();
    assertThat(host.table.isScanned()).isFalse();
    assertThat(stopped.drain().resets).hasSize(2);
    assertThat(stopped.rows).isEqualTo(rows("0"));
  }

  @Test
  void aWatcherThatTakesMinutesOverOneWriteButNeverPausesGoesOn() {
    host.publish(rows("0"));
    Watcher steady = new Watcher(host, ALL).drain();
    host.apply(IntStream.range(0, 2000).mapToObj(i -> set(i, "1").getFirst()).toList());
    steady.take(1);
    host.apply(set(0, "2"));
    for (int second = 0; second < 200; second++) {
      steady.take(1);
      host.pass(Duration.ofSeconds(1));
      host.work();
    }
    assertThat(steady.drain().resets).hasSize(1);
  }

  @Test
  void changesDuringALongFirstStateDoNotMakeItStartOver() {
    host.publish(rows("0"));
    var watcher = new Watcher(host, TIGHT);
    for (int i = 0; i < 2000; i++) {
      watcher.take(1);
      host.apply(set(i, "1"));
    }
    assertThat(watcher.drain().rows).isEqualTo(rows("1"));
    assertThat(watcher.resets).hasSize(1);
  }

  @Test
  void aWriteOrABuildThatIsLargerThanItsMemoryIsToldRowByRow() {
    host.publish(rows("0"));
    Watcher watcher = new Watcher(host, TIGHT).drain();
    host.apply(IntStream.range(0, 2000).mapToObj(i -> set(i, "1").getFirst()).toList());
    assertThat(watcher.drain().rows).isEqualTo(rows("1"));
    host.publish(rows("2"));
    assertThat(watcher.drain().rows).isEqualTo(rows("2"));
    assertThat(watcher.resets).hasSize(1);
    assertThat(host.table.isScanned()).isFalse();
  }

  @Test
  void moreDeadlinesThanItCanKeepAreAllToldOnTime() {
    var rows = new HashMap<String, Tags>();
    IntStream.range(0, 2000)
        .forEach(i -> rows.put("k" + i, tags("0").withDeadline(WatchedTable.START + 1 + i % 10)));
    host.publish(rows);
    Watcher watcher = new Watcher(host, TIGHT).drain();
    for (int second = 1; second <= 10; second++) {
      host.pass(Duration.ofSeconds(1));
      assertThat(watcher.drain().drain().rows).hasSize(2000 - 200 * second);
    }
    assertThat(watcher.resets).hasSize(1);
  }

  @Test
  void rowsThatAWrongWallClockHidComeBackWithTheLogsTime() {
    host.publish(Map.of("k", tags("0").withDeadline(WatchedTable.START - 10)));
    Watcher watcher = new Watcher(host, ALL).drain();
    assertThat(watcher.rows).isEmpty();
    host.table.setTime((WatchedTable.START - 3600) * 1000, host.nanos());
    assertThat(watcher.drain().drain().rows).containsOnlyKeys("k");
  }

  @Test
  void itPausesWhileTheTableAwaitsRepairAndThenTellsWhatItMissed() {
    host.publish(rows("0"));
    Watcher withCopy = new Watcher(host, ALL).drain();
    Watcher without = new Watcher(host, TIGHT).drain();
    host.table.flipByte("k1".getBytes(UTF_8));
    host.apply(set(1, "7"));
    host.pass(Duration.ofSeconds(2));
    assertThat(withCopy.drain().pauses).isEqualTo(1);
    assertThat(withCopy.synced.position()).isZero();

    var repaired = rows("0");
    repaired.put("k1", tags("7"));
    host.stage(1, repaired).switchOver();
    host.work();
    without.drain();
    host.work();
    assertThat(withCopy.drain().rows).isEqualTo(without.drain().rows).isEqualTo(repaired);
    assertThat(withCopy.changes).isEqualTo(2001);
    assertThat(without.resets).hasSize(2);
  }

  @Test
  void aReloadIsToldAsTheRowsThatDiffer() {
    host.publish(rows("0"));
    Watcher watcher = new Watcher(host, ALL).drain();
    var later = rows("0");
    later.remove("k5");
    host.reload(later);
    assertThat(watcher.drain().rows).isEqualTo(later);
    assertThat(watcher.changes).isEqualTo(2001);
  }

  @Test
  void theStalenessOfWhatItWasToldGrowsWhileTheWatcherDawdles() {
    host.publish(rows("0"));
    host.table.freshAsOf(0);
    Watcher watcher = new Watcher(host, ALL).drain();
    host.apply(set(1, "1"));
    host.pass(Duration.ofSeconds(9));
    host.apply(set(1, "2"));
    host.table.freshAsOf(host.nanos());
    assertThat(watcher.synced.staleness().millis()).isBetween(9000L, 9100L);
    assertThat(watcher.take(2).synced.staleness().millis()).isBetween(9000L, 9100L);
    watcher.drain();
    assertThat(watcher.synced.staleness().millis()).isZero();
  }

  @Test
  void changesOnlyLeavesOutTheFirstRowsButKnowsThem() {
    host.publish(rows("0"));
    try (var watch = new Watch(host, TIGHT.changesOnly())) {
      assertThat(changes(watch)).isEmpty();
      host.apply(set(1, "1"));
      assertThat(changes(watch))
          .containsExactly(new Changed("k1".getBytes(UTF_8), tags("0"), tags("1")));
    }
  }

  @Test
  void aStoppedWatcherNeverKeepsAChangeFromFitting() {
    try (var tight = new WatchedTable(Slice.WHOLE, 40 << 20)) {
      tight.publish(rows("a".repeat(12_000)));
      Watcher stopped = new Watcher(tight, ALL).take(2);
      for (int i = 0; i < 2000; i++) {
        tight.apply(set(i, "b".repeat(12_000)));
      }
      stopped.drain();
      assertThat(stopped.resets).hasSize(2);
      assertThat(stopped.rows).isEqualTo(rows("b".repeat(12_000)));
    }
  }

  @Test
  void closingEndsAWaitOnAnotherThread() {
    host.publish(rows("0"));
    Watch watch = new Watcher(host, ALL).drain().watch;
    var waiting = new FutureTask<>(watch::take);
    Thread.startVirtualThread(waiting);
    watch.close();
    assertThatThrownBy(waiting::get).hasRootCauseMessage("the watch is closed");
  }

  @Test
  void theRowsOfOneStepAreSpelledOutAsTheyAreRead() {
    host.publish(rows("0"));
    var reader = new TapReader(host, ALL, () -> {});
    while (reader.advance()) {}
    reader.events.clear();
    host.apply(IntStream.range(0, 2000).mapToObj(i -> set(i, "1").getFirst()).toList());

    long told = 0;
    while (reader.advance()) {
      assertThat(reader.events).hasSizeLessThan(2);
      told += reader.events.poll() instanceof Changed ? 1 : 0;
    }
    assertThat(told).isEqualTo(2000);
  }
}
