package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Review;
import io.tidemark.client.Subscriber;
import io.tidemark.client.SubscriberBuilder;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldRow;
import io.tidemark.net.FileTrees;
import io.tidemark.store.NotHeldException;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Scan;
import io.tidemark.store.ViewExpiredException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

class AttachTest extends AgentStory {
  private Subscriber reader;

  @BeforeEach
  void attach() {
    reader = Subscriber.attach(shared);
  }

  @AfterEach
  void detach() {
    reader.close();
  }

  private SubscriberBuilder agent(String... tables) {
    return holding(tables).share(shared).memoryCapBytes(1L << 30);
  }

  private void awaitValue(String table, String value) {
    await()
        .atMost(LIMIT)
        .ignoreException(NotReadyException.class)
        .until(() -> value.equals(value(reader.table(table))));
  }

  @Test
  void readersOutliveAnAgentAndItsSuccessorLoadsNothingEvenWithAnEmptyDisk() throws Exception {
    create("spend");
    run("publish", build("monday"), "--at", 0);
    assertThatThrownBy(reader::view).isInstanceOf(NotReadyException.class);
    try (Subscriber _ = ready(agent("default", "spend"))) {
      reader.awaitReady(LIMIT);
      reader.table("spend").awaitPosition(put("spend", "5"), LIMIT);
    }
    long stoppedNanos = System.nanoTime();
    long later = put("default", "tuesday");
    assertThat(reader.tables()).containsExactly("default", "spend");
    assertThat(value(reader)).isEqualTo("monday");
    assertThat(
            run("get", "k", "--attach", shared, "--table", "spend", "--json")
                .json()
                .at("/tags/v")
                .asString())
        .isEqualTo("5");
    long downMillis = Duration.ofNanos(System.nanoTime() - stoppedNanos).toMillis();
    assertThat(reader.status().health().stalenessMillis()).isGreaterThanOrEqualTo(downMillis);

    try (Subscriber next = ready(agent("default").directory(dir.resolve("empty")))) {
      reader.awaitPosition(later, LIMIT);
      assertThat(value(reader)).isEqualTo("tuesday");
      assertThat(next.status().snapshotLoads()).isZero();
      await().atMost(LIMIT).until(() -> reader.tables().equals(List.of("default")));
      assertThatThrownBy(reader.table("spend")::view).isInstanceOf(NotReadyException.class);
    }
  }

  @Test
  void aWaitForAWriteToATablesSuccessorDoesNotEndOnTheDroppedOne() throws Exception {
    create("spend");
    try (Subscriber host = ready(agent("spend"))) {
      for (int turn = 0; turn < 6; turn++) {
        long position = put("spend", "turn " + turn);
        for (Subscriber each : List.of(host.table("spend"), reader.table("spend"))) {
          await()
              .atMost(LIMIT)
              .pollDelay(Duration.ZERO)
              .ignoreException(NotHeldException.class)
              .until(() -> {
                each.awaitPosition(position, LIMIT);
                return true;
              });
          assertThat(value(each)).isEqualTo("turn " + turn);
        }
        run("table", "drop", "spend", "--yes");
        create("spend");
      }
    }
  }

  @Test
  void aViewIsNeverBehindAnEarlierScanOfANewFile() throws Exception {
    run("publish", build("monday"), "--at", 0);
    try (Subscriber _ = ready(agent("default"))) {
      reader.awaitReady(LIMIT);
    }
    Files.delete(shared.resolve("default.table"));
    long later = put("default", "tuesday");
    assertThat(value(reader)).isEqualTo("monday");
    try (Subscriber next = ready(agent("default"))) {
      next.awaitPosition(later, LIMIT);
      await()
          .atMost(LIMIT)
          .ignoreException(NotReadyException.class)
          .until(reader::scan, _ -> true)
          .close();
      assertThat(value(reader)).isEqualTo("tuesday");
    }
  }

  @Test
  void aCaptureHidesWhatHadExpiredAtItsPosition() throws Exception {
    run("publish", build("monday"), "--at", 0);
    try (Subscriber host = ready(agent("default"));
        var writer = Writer.connect(origin.url())) {
      Instant past = Instant.now().minusSeconds(5);
      host.awaitPosition(
          writer.write(Change.put("gone", Map.of("v", "1")).withDeadline(past)).join().last(),
          LIMIT);
      try (Scan scan = host.capture().scan()) {
        assertThat(values(scan)).containsKey("k").doesNotContainKey("gone");
        assertThat(scan.time()).isGreaterThan(past.getEpochSecond());
      }
    }
  }

  @Test
  void anUnfinishedLoadGoesWithATableThatIsNoLongerListed() throws Exception {
    create("spend");
    run("publish", build("monday"), "--at", 0);
    ready(agent("default", "spend")).close();
    Path draft = Files.move(shared.resolve("spend.table"), shared.resolve("spend.table.new"));
    try (Subscriber _ = ready(agent("default"))) {
      await().atMost(LIMIT).until(() -> Files.notExists(draft));
    }
  }

  private static Map<String, String> values(Scan scan) {
    var values = new TreeMap<String, String>();
    for (RowChunk chunk; (chunk = scan.next()) != null; ) {
      byte[] entries = chunk.entries();
      for (RowChunk.Cursor row = chunk.cursor(); row.next(); ) {
        byte[] tags =
            Arrays.copyOfRange(entries, row.tagsOffset(), row.tagsOffset() + row.tagsLength());
        values.put(
            new String(entries, row.keyOffset(), row.keyLength(), UTF_8),
            Tags.fromEncoded(tags).toMap().get("v"));
      }
    }
    return values;
  }

  private long putAll(Set<String> keys, String value) {
    return write("ids", keys.stream().map(key -> Change.put(key, Map.of("v", value))).toList());
  }

  @Test
  void aScanShowsOneStateLongAfterItsViewsHaveExpired() throws Exception {
    create("ids");
    var old = new TreeMap<>(Map.of("k", "old"));
    IntStream.range(0, 5000).forEach(number -> old.put("k" + number, "old"));
    Subscriber ids = reader.table("ids");
    try (Subscriber agent = ready(agent("ids").viewLifetime(Duration.ofSeconds(1)))) {
      long position = putAll(old.keySet(), "old");
      ids.awaitPosition(position, LIMIT);
      try (View view = ids.view();
          Scan scan = ids.scan();
          Scan own = agent.table("ids").scan()) {
        ids.awaitPosition(putAll(old.keySet(), "new"), LIMIT);
        await().atMost(LIMIT).until(() -> catchThrowable(() -> view.get("k")) != null);

        assertThat(scan.position()).isEqualTo(position);
        assertThat(scan.rows()).isEqualTo(old.size());
        assertThat(scan.digest()).isEqualTo(own.digest());
        List<byte[]> keys = List.of("k".getBytes(UTF_8), "absent".getBytes(UTF_8));
        assertThat(scan.find(keys))
            .map(HeldRow::digest)
            .containsExactly(own.find(keys).getFirst().digest());
        assertThat(values(scan)).isEqualTo(old);
        assertThatThrownBy(() -> scan.read(0, 1)).hasMessageContaining("scanned twice");
      }
      try (Scan scan = ids.scan()) {
        assertThat(
                scan.hold(0, Shards.COUNT).rows().stream()
                    .map(HeldRow::digest)
                    .reduce(Digest::plus))
            .contains(scan.digest());
      }
    }
  }

  @Test
  void aScanEndsWithItsAgentWhichHoldsOnlySoMany() throws Exception {
    create("ids");
    Subscriber ids = reader.table("ids");
    var scans = new ArrayList<Scan>();
    try (Subscriber _ = ready(agent("ids"))) {
      awaitValue("ids", "ids");
      assertThatThrownBy(reader.table("other")::scan).isInstanceOf(NotReadyException.class);
      IntStream.range(0, 64).forEach(_ -> scans.add(ids.scan()));
      assertThatThrownBy(ids::scan).hasMessageContaining("64 scans open");
      scans.removeLast().close();
      await()
          .atMost(LIMIT)
          .ignoreException(NotReadyException.class)
          .until(() -> scans.add(ids.scan()));
    }
    assertThatThrownBy(scans.getFirst()::next).isInstanceOf(ViewExpiredException.class);
    assertThatThrownBy(ids::scan)
        .isInstanceOf(NotReadyException.class)
        .hasMessageContaining("needs the agent");
    scans.forEach(Scan::close);

    try (Subscriber _ = ready(agent("ids"));
        Scan scan = ids.scan()) {
      assertThat(values(scan)).isEqualTo(Map.of("k", "ids"));
    }
  }

  @Test
  void aSuccessorThatHasMissedSeveralVersionsTakesOnlyTheirDeltas() throws Exception {
    var random = new SplittableRandom(1);
    String others =
        IntStream.range(0, 5000)
            .mapToObj(
                key -> "{'key': 'k%d', 'tags': {'v': '%x'}}\n".formatted(key, random.nextLong()))
            .collect(Collectors.joining());
    String build = others + "{'key': 'k', 'tags': {'v': '%s'}}";
    run("publish", lines(build.formatted("first")), "--at", 0);
    var verdict = new CompletableFuture<Optional<String>>();
    Review holdsTheRollback = view -> view.version() == 3 ? verdict.join() : Optional.empty();
    try (Subscriber _ = ready(agent("default").review(holdsTheRollback))) {
      run("publish", lines(build.formatted("bad")), "--at", 0, "--wait");
      awaitValue("default", "bad");
      run("rollback");
      // Past the rollback's delta, no manifest can vouch for that version.
      long position = write("default", List.of(Change.increment("count", "n", 1)));
      await().atMost(LIMIT).until(() -> reader.status().health().position() == position);
    } finally {
      verdict.complete(Optional.empty());
    }
    run("publish", lines(build.formatted("second")), "--at", 0, "--wait");
    run("publish", lines(build.formatted("third")), "--at", 0, "--wait");

    try (Subscriber next = ready(agent("default"))) {
      awaitValue("default", "third");
      assertThat(next.status().snapshotLoads()).isZero();
    }
  }

  @Test
  void aSuccessorLeavesAVersionThatWasRolledBackMeanwhile() throws Exception {
    run("publish", build("good"), "--at", 0);
    try (Subscriber _ = ready(agent("default"))) {
      run("publish", build("bad"), "--at", 0, "--wait", "--force");
      awaitValue("default", "bad");
    }
    run("rollback");
    try (Subscriber _ = ready(agent("default"))) {
      await().atMost(LIMIT).until(() -> value(reader).equals("good"));
      assertThat(reader.status().health().version()).isEqualTo(3);
    }
  }

  @Test
  void aSuccessorKeepsATableOfAnotherHistoryAndCallsItStaleUntilItIsAdopted() throws Exception {
    run("publish", build("only copy"), "--at", 0);
    ready(agent("default")).close();
    long stoppedNanos = System.nanoTime();
    origin.close();
    origin = origin.replacedBy(dir.resolve("other"));
    run("publish", build("other"), "--at", 0);
    try (Subscriber next = agent("default").start()) {
      await()
          .atMost(LIMIT)
          .until(() -> run("adopt", "--dry-run", "--json").json().path("subscribers").asInt() == 1);
      assertThat(next.status().health().state()).isEqualTo(Health.State.CUT_OFF);
      assertThat(value(reader)).isEqualTo("only copy");
      long downMillis = Duration.ofNanos(System.nanoTime() - stoppedNanos).toMillis();
      assertThat(reader.status().health().stalenessMillis()).isGreaterThanOrEqualTo(downMillis);
      await().atMost(LIMIT).until(() -> reader.status().health().state() == Health.State.BEHIND);

      run("adopt", "--give-up");
      await().atMost(LIMIT).until(() -> value(reader).equals("other"));
    }
  }

  @Test
  void aDroppedTableLeavesTheFolderAndItsNameCanBeUsedAgain() throws Exception {
    create("ids");
    try (Subscriber _ = ready(agent("ids"))) {
      awaitValue("ids", "ids");
      run("table", "drop", "ids", "--yes");
      await().atMost(LIMIT).until(() -> reader.tables().isEmpty());
      assertThatThrownBy(reader.table("ids")::view).isInstanceOf(NotReadyException.class);

      run("table", "create", "ids", "--no-builds");
      put("ids", "new");
      awaitValue("ids", "new");
    }
  }

  @Test
  void aSecondAgentOrAFolderThatIsNotInMemoryIsRefused() throws Exception {
    create("ids");
    try (Subscriber _ = ready(agent("ids"))) {
      SubscriberBuilder second = agent("ids").directory(dir.resolve("second")).name("second");
      assertThatThrownBy(second::start).hasMessageContaining("another process is writing");
      assertThatThrownBy(second.share(Path.of("/proc/tables"))::start)
          .hasMessageContaining("only on a tmpfs");
      assertThat(origin.run("get", "k", "--attach", shared).err())
          .contains("no table has been shared");
      reader.table("ids").awaitPosition(put("ids", "unharmed"), LIMIT);
    }
  }

  @Test
  void anAgentWhoseFolderIsDeletedSharesItsTableAfresh() throws Exception {
    create("ids");
    try (Subscriber _ = ready(agent("ids"))) {
      awaitValue("ids", "ids");
      FileTrees.delete(Files.move(shared, shared.resolveSibling(shared.getFileName() + "-gone")));
      await().atMost(LIMIT).until(() -> reader.tables().equals(List.of("ids")));
      put("ids", "afresh");
      awaitValue("ids", "afresh");

      var rows = new ArrayList<String>();
      reader.table("ids").forEachRow((key, row) -> rows.add(new String(key, UTF_8) + row.tag("v")));
      assertThat(rows).containsExactly("kafresh");
      await()
          .atMost(LIMIT)
          .ignoreException(NotReadyException.class)
          .untilAsserted(() -> reader.table("ids").scan().close());
    }
  }

  @RepeatedTest(3)
  void soDoesOneWhoseFolderIsDeletedAsItStarts() throws Exception {
    create("ids");
    Path folder = shared.resolve("new");
    var deleter =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              while (!folder.toFile().renameTo(shared.resolve("gone").toFile())) {
                Thread.onSpinWait();
              }
            });
    try (Subscriber _ = ready(agent("ids").share(folder));
        Subscriber attached = Subscriber.attach(folder)) {
      deleter.join();
      await()
          .atMost(LIMIT)
          .ignoreException(NotReadyException.class)
          .until(() -> "ids".equals(value(attached.table("ids"))));
    }
  }

  @Test
  void aSuccessorZeroesARowThatWasErasedMeanwhileInBothVersions() throws Exception {
    run("publish", build("private monday"), "--at", 0);
    try (Subscriber _ = ready(agent("default"))) {
      run("publish", build("private tuesday"), "--at", 0, "--wait", "--force");
      awaitValue("default", "private tuesday");
    }
    Path file = shared.resolve("default.table");
    assertThat(Files.readString(file, ISO_8859_1).contains("private monday")).isTrue();
    write("default", List.of(Change.erase("k")));

    try (Subscriber _ = ready(agent("default").viewLifetime(Duration.ofSeconds(1)))) {
      await().atMost(LIMIT).until(() -> !Files.readString(file, ISO_8859_1).contains("private"));
    }
    assertThat(value(reader)).isNull();
  }
}
