package io.tidemark.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.AgentStory.InMemory;
import io.tidemark.cli.TableStory;
import io.tidemark.client.http.Call;
import io.tidemark.core.Health;
import io.tidemark.net.FileTrees;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AgentReadsTest extends TableStory {
  @TempDir(factory = InMemory.class)
  Path share;

  @Test
  void anAgentAnswersItsOwnViewsThroughoutAReload() throws Exception {
    create("spend");
    try (Subscriber agent = ready(holding("spend").share(share))) {
      var table = (HeldTable) agent.table("spend");
      Incarnation first = table.supervisor().shown();
      first.fuse.blow(new OutOfMemoryError("injected"));
      long end = System.nanoTime() + LIMIT.toNanos();
      while (first.equals(table.supervisor().shown())) {
        assertThat(System.nanoTime()).isLessThan(end);
        assertThat(table.status().ready()).isTrue();
        assertThat(value(table)).isEqualTo("spend");
        LockSupport.parkNanos(100_000);
      }
      table.awaitPosition(put("spend", "later"), LIMIT);
      assertThat(value(table)).isEqualTo("later");
    }
  }

  @Test
  void aFeedThatLagsLeavesAnAttachedReaderLive() throws Exception {
    create("spend");
    byte[] proof = "{\"feed\": \"tags\", \"ends\": {\"tags-0\": -1}}".getBytes(UTF_8);
    origin.call(Call.post("/v1/feeds/proof").query("table", "spend").json(proof));
    try (Subscriber _ = ready(holding("spend").share(share));
        Subscriber reader = Subscriber.attach(share)) {
      Subscriber table = reader.table("spend");
      table.awaitPosition(put("spend", "later"), LIMIT);
      await().atMost(LIMIT).until(() -> table.status().health().state() == Health.State.LIVE);
      assertThat(table.status().health().stalenessMillis()).isEqualTo(Health.NONE);
    }
  }

  private int hostsOf(String table) {
    return origin.call(Call.get("/v1/fleet").query("table", table)).path("subscribers").size();
  }

  @Test
  void anAgentLeavesTheCountOfATableWhoseFileItDeletes() throws Exception {
    create("spend", "users");
    try (Subscriber _ = ready(holding("spend", "users").share(share))) {
      await().during(Duration.ofSeconds(2)).atMost(LIMIT).until(() -> hostsOf("users") == 1);
    }
    // An origin that has heard it stop would not list it for a minute.
    stopOrigin();
    startOrigin();
    try (Subscriber _ = ready(holding("spend").share(share))) {
      await().atMost(LIMIT).until(() -> hostsOf("users") == 0 && hostsOf("spend") == 1);
    }
  }

  @Test
  void aReaderLosesATableThatWasDroppedBeforeAFreshStart() throws Exception {
    create("spend", "users");
    ready(holding("spend", "users").share(share)).close();
    try (Subscriber reader = Subscriber.attach(share)) {
      assertThat(value(reader.table("users"))).isEqualTo("users");
      run("table", "drop", "users", "--yes");
      FileTrees.delete(share);
      try (Subscriber _ = holding("spend", "users").share(share).start()) {
        await().atMost(LIMIT).until(() -> !reader.table("users").isReady());
      }
    }
  }
}
