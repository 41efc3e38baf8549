package io.tidemark.cli.local;

import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;

/** Waits for nodes that have been launched, and gives up at once on one that has died. */
record LaunchWatch(Origins caller) {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  void awaitAnswer(LocalNode node, String path) throws IOException {
    await(node, () -> caller.callAt(URI.create(node.http()), once(path)).length > 0);
  }

  /** Until the origins count a subscriber, {@code publish --wait} would not wait for it. */
  void awaitFleet(List<LocalNode> nodes) throws IOException {
    var listed = new HashSet<String>();
    for (LocalNode node : nodes) {
      if (!node.is(Role.ORIGIN) && !listed.contains(node.name())) {
        await(
            node,
            () -> {
              JsonNode fleet = Replies.tree(caller.call(once("/v1/fleet")));
              for (String list : List.of("relays", "subscribers")) {
                fleet.path(list).forEach(entry -> listed.add(entry.path("name").asString()));
              }
              return listed.contains(node.name());
            });
      }
    }
  }

  private static Call once(String path) {
    return Call.get(path).retryFor(Duration.ZERO);
  }

  private static void await(LocalNode node, BooleanSupplier ready) throws IOException {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    String problem = "the origins have not heard of it";
    while (node.alive() && System.nanoTime() < deadline) {
      try {
        if (ready.getAsBoolean()) {
          return;
        }
      } catch (UnavailableException e) {
        problem = String.valueOf(e.getMessage());
      }
      LockSupport.parkNanos(50_000_000);
    }
    String what = node.alive() ? " is not ready: " + problem : " stopped: " + node.lastWords();
    throw new Failure(node.name() + what + ". See " + node.log());
  }
}
