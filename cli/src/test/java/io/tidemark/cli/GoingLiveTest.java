package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.tables.TableServerNode;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds go live among increments, in a table at the origin and in one on table servers. */
class GoingLiveTest extends TableStory {
  private static final String ROW = "{'key': 'k', 'tags': {'text': 'n/a', 'n': '100'}}";

  private final Deque<AutoCloseable> servers = new ArrayDeque<>();

  @AfterEach
  void stopServers() {
    Failures.closeAll(servers);
  }

  private void createCaps(boolean placed) throws IOException {
    if (!placed) {
      run("table", "create", "caps");
      return;
    }
    for (String name : List.of("s1", "s2", "s3")) {
      var options = NodeOptions.loopback(dir.resolve(name), name, List.of(origin.url()));
      servers.push(new TableServerNode(options, BulkSettings.defaults()));
    }
    run("table", "create", "caps", "--placed");
  }

  private void increment(String tag) {
    write("caps", List.of(Change.increment("k", tag, 1)));
  }

  private String tag(String name) {
    return run("get", "k", "--table", "caps", "--json").json().at("/tags/" + name).asString();
  }

  /** Publishes the first version, and saves an increment just before its commit. */
  private Outcome publishBehind(String incremented, String row) throws IOException {
    try (var way = new Gate()) {
      way.open();
      way.interpose("/commit", () -> increment(incremented));
      return Outcome.at(
          way.before(origin.url()),
          "publish",
          lines(row).toString(),
          "--at",
          "0",
          "--table",
          "caps");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstBuildIsRefusedIfAChangeSinceItWasBuiltDoesNotFit(boolean placed) throws IOException {
    createCaps(placed);
    await().atMost(LIMIT).ignoreExceptions().untilAsserted(() -> increment("other"));

    Outcome refused = publishBehind("text", ROW);
    assertThat(refused.code()).as(refused.out()).isOne();
    assertThat(refused.err()).contains("does not fit");

    done(publishBehind("n", ROW.replace("n/a", "7")));
    assertThat(List.of(tag("text"), tag("n"))).containsExactly("8", "101");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void buildsGoLiveUnderSteadyIncrements(boolean placed) throws IOException {
    createCaps(placed);
    await().atMost(LIMIT).ignoreExceptions().untilAsserted(() -> increment("other"));
    var stop = new AtomicBoolean();
    CompletableFuture<Integer> counted =
        CompletableFuture.supplyAsync(
            () -> {
              int count = 0;
              for (; !stop.get(); count++) {
                increment("n");
              }
              return count;
            },
            Thread::startVirtualThread);
    try {
      for (String night : List.of("mon", "tue", "wed")) {
        run(
            "publish",
            lines(ROW.replace("n/a", night)),
            "--at",
            0,
            "--table",
            "caps",
            "--force",
            "--wait");
      }
    } finally {
      stop.set(true);
    }

    String sum = Integer.toString(100 + counted.join());
    assertThat(List.of(tag("text"), tag("n"))).containsExactly("wed", sum);
  }
}
