package io.tidemark.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.local.LocalNode;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.JsonNode;

/** Asks the demonstration's subscribers what they show. */
record Fleet(Origins caller, List<LocalNode> subscribers) {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final byte[] ONE_KEY = Json.bytes(Map.of("keys", List.of(DemoTable.key(0))));

  JsonNode status(LocalNode node) {
    return Replies.tree(caller.callAt(URI.create(node.http()), Call.get("/v1/status")));
  }

  /** The sum of a field of the subscribers' status. */
  long total(String field) {
    return subscribers.stream().mapToLong(node -> status(node).path(field).asLong()).sum();
  }

  /**
   * Waits until every subscriber's reads show this position, and returns the milliseconds taken.
   */
  long awaitVisible(long position) {
    long start = System.nanoTime();
    Call read = Call.post("/v1/read").json(ONE_KEY).retryFor(LIMIT);
    for (LocalNode node : subscribers) {
      while (Replies.tree(caller.callAt(URI.create(node.http()), read)).path("position").asLong()
          < position) {
        if (System.nanoTime() - start > LIMIT.toNanos()) {
          throw new Failure(
              node.name() + " has not reached position " + position + ": " + status(node));
        }
        LockSupport.parkNanos(2_000_000);
      }
    }
    return (System.nanoTime() - start) / 1_000_000;
  }

  /** For a table whose every change has added one to this counter. */
  void checkCounter(String key, String name, long expected) {
    awaitVisible(expected);
    Call read = Call.post("/v1/read").json(Json.bytes(Map.of("keys", List.of(key))));
    for (LocalNode node : subscribers) {
      JsonNode row =
          Replies.tree(caller.callAt(URI.create(node.http()), read)).path("rows").path(0);
      if (!row.path(name).asString("").equals(Long.toString(expected))) {
        throw new Failure(node.name() + " has " + row + " for " + key + ", not " + expected);
      }
    }
  }

  /** Compares every row of a subscriber with the model. */
  void check(LocalNode node, DemoTable model, int version, long position) throws IOException {
    var unseen = new HashMap<String, Integer>();
    for (int user = 0; user < model.seen().length; user++) {
      unseen.put(DemoTable.key(user), user);
    }
    try (var dump = caller.openAt(URI.create(node.http()), Call.get("/v1/dump"))) {
      var lines = new BufferedReader(new InputStreamReader(dump.body(), UTF_8));
      JsonNode head = Json.mapper().readTree(lines.readLine());
      if (head.path("version").asLong() != version || head.path("position").asLong() != position) {
        throw new Failure(
            node.name() + " is at " + head + ", not version " + version + " at " + position);
      }
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        JsonNode row = Json.mapper().readTree(line);
        Integer user = unseen.remove(row.path("key").asString());
        if (user == null
            || !Json.mapper().valueToTree(model.tags(user, version)).equals(row.path("tags"))) {
          throw new Failure(node.name() + " has a wrong row: " + line);
        }
      }
    }
    if (!unseen.isEmpty()) {
      throw new Failure(node.name() + " lacks " + unseen.size() + " rows");
    }
  }
}
