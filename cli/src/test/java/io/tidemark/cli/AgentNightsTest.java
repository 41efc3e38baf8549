package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import io.tidemark.replica.Staleness;
import io.tidemark.simkit.Ports;
import io.tidemark.simkit.Seed;
import io.tidemark.store.ViewExpiredException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/**
 * Kills a real agent during changes, refreshes, rollbacks and its own start, under an attached
 * reader. Each change adds one to a counter, which so equals the position. {@code -Dkills} runs
 * more.
 */
class AgentNightsTest extends AgentStory {
  private static final int ROWS = 50_000;

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final int port = Ports.three();
  private final Map<Long, Long> savedNanos = new ConcurrentHashMap<>();

  /** For each version, the one whose build it holds. */
  private final Map<Long, Long> builds = new ConcurrentHashMap<>();

  private volatile boolean over;

  @Test
  void noReadFailsIsWrongOrUnderstatesItsAge() throws Exception {
    publish();
    Process agent = startAgent();
    try (Subscriber reader = Subscriber.attach(shared)) {
      reader.awaitReady(LIMIT);
      var writing = CompletableFuture.runAsync(this::write, task -> new Thread(task).start());
      var reading =
          CompletableFuture.runAsync(() -> read(reader), task -> new Thread(task).start());
      for (int kill = 0; kill < Integer.getInteger("kills", 8) && !reading.isDone(); kill++) {
        if (kill % 4 == 1) {
          publish();
        } else if (kill % 4 == 2) {
          rollBack();
        }
        Thread.sleep(random.nextInt(1 << random.nextInt(11)));
        agent.destroyForcibly().waitFor();
        agent = startAgent();
        if (kill % 4 == 3) {
          await().atMost(LIMIT).until(() -> Files.size(dir.resolve("agent.log")) > 0);
        } else {
          awaitCurrent(reader);
        }
      }
      awaitCurrent(reader);
      over = true;
      writing.join();
      reading.join();
      assertThat(Files.readString(dir.resolve("agent.log"))).contains("took over");
      System.out.println(Files.size(shared.resolve("default.table")) + " bytes in the end");
    } finally {
      over = true;
      agent.destroyForcibly().waitFor();
    }
  }

  private void awaitCurrent(Subscriber reader) throws Exception {
    reader.awaitPosition(origin.head(), LIMIT);
    await().atMost(LIMIT).until(() -> reader.status().health().version() == builds.size());
    await()
        .atMost(LIMIT)
        .until(
            () -> origin.run("status", "--json").json().path("version").asInt() == builds.size());
  }

  private Process startAgent() throws IOException {
    return Launcher.launch(
        List.of(
            "subscriber",
            "--origin",
            origin.url(),
            "--name",
            "agent",
            "--dir",
            dir.resolve("agent").toString(),
            "--share",
            shared.toString(),
            "--memory-cap",
            "1GB",
            "--listen",
            "127.0.0.1:" + port,
            "--http",
            "127.0.0.1:" + (port + 1)),
        dir.resolve("agent.log"));
  }

  /** A tenth of the rows name the build. */
  private void publish() throws IOException {
    long version = builds.size() + 1L;
    builds.put(version, version);
    long cut = run("cut", "--json").json().path("position").asLong();
    var rows = new StringBuilder("{\"key\": \"count\", \"tags\": {\"n\": %d}}\n".formatted(cut));
    for (int row = 0; row < ROWS; row++) {
      rows.append(
          "{\"key\": \"row-"
              + row
              + "\", \"tags\": {\"v\": "
              + (row % 10 == 0 ? version : row)
              + "}}\n");
    }
    Path build = Files.writeString(dir.resolve("build.jsonl"), rows);
    run("publish", build, "--at", cut);
  }

  private void rollBack() {
    long version = builds.size() + 1L;
    builds.put(version, builds.get(version - 2));
    run("rollback");
  }

  private void write() {
    try (Writer writer = Writer.connect(List.of(origin.url()))) {
      while (!over) {
        savedNanos.put(
            writer.write(Change.increment("count", "n", 1)).join().last(), System.nanoTime());
        LockSupport.parkNanos(2_000_000);
      }
    }
  }

  private void read(Subscriber reader) {
    long version = 0;
    long position = 0;
    for (int row = 0; !over; row = (row + 1) % ROWS) {
      long openedNanos = System.nanoTime();
      try (View view = reader.view()) {
        assertThat(view.version()).isGreaterThanOrEqualTo(version);
        assertThat(view.position()).isGreaterThanOrEqualTo(position);
        version = view.version();
        position = view.position();
        assertThat(view.get("count").tag("n")).isEqualTo("" + position);
        assertThat(view.get("row-" + row).tag("v"))
            .isEqualTo("" + (row % 10 == 0 ? builds.get(version) : row));
        long lateMillis =
            (openedNanos - savedNanos.getOrDefault(position + 1, openedNanos)) / 1_000_000;
        Staleness staleness = view.staleness();
        assertThat(!staleness.known() || staleness.millis() >= lateMillis)
            .as("%s for %d ms", staleness, lateMillis)
            .isTrue();
      } catch (ViewExpiredException e) {
        assertThat(System.nanoTime() - openedNanos).isGreaterThan(1_000_000_000);
      }
      LockSupport.parkNanos(50_000);
    }
  }
}
