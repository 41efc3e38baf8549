package io.tidemark.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.rig.roles.Waits;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Chooses whom one zone's leaves on this machine follow, as Sentinel does not manage replicas of
 * replicas. They prefer their own relay, then the primary's idle successors, then other relays.
 * They leave a parent that refuses a ping or is silent, and return once it has settled.
 */
final class ValkeyParent {
  private static final Duration PING_INTERVAL = Duration.ofMillis(20);

  /** A leaf that is ahead of its new parent would need a full copy. */
  private static final Duration SETTLED = Duration.ofSeconds(2);

  private final Duration timeout;
  private final List<Place> choices = new ArrayList<>();
  private final Map<Place, Instant> inStepSince = new HashMap<>();
  private Place parent;
  private boolean watching;

  ValkeyParent(Setup setup, int zone) {
    timeout = setup.relayTimeout;
    parent = setup.relays().get(zone);
    choices.add(parent);
    Stream.of(1, 2, 3).forEach(on -> choices.add(setup.origins().get((zone + on) % Place.ZONES)));
    Stream.of(1, 2).forEach(on -> choices.add(setup.relays().get((zone + on) % Place.ZONES)));
  }

  /** Starts the pings, once. */
  synchronized void watch() {
    if (!watching) {
      watching = true;
      choices.forEach(choice -> Tasks.start(() -> ping(choice)));
    }
  }

  private void ping(Place choice) {
    while (true) {
      boolean answers = false;
      try (Jedis server = ValkeyServers.connect(choice.address(), timeout)) {
        while (true) {
          List<Object> role = server.roleBinary();
          answers = true;
          answered(
              choice,
              role.size() > 3 && new String((byte[]) role.get(3), UTF_8).equals("connected"));
          Waits.sleep(PING_INTERVAL);
        }
      } catch (JedisException e) {
        // Sentinel closes the connections of a server that it moves, so a closed one is tried
        // again.
        if (!answers || e.getCause() instanceof SocketTimeoutException) {
          silent(choice);
          Waits.sleep(PING_INTERVAL);
        }
      }
    }
  }

  /** A server is in step while it is a replica with a link to the primary. */
  private synchronized void answered(Place choice, boolean inStep) {
    if (!inStep) {
      inStepSince.remove(choice);
      return;
    }
    Instant since = inStepSince.computeIfAbsent(choice, _ -> Instant.now());
    if (choices.indexOf(choice) < choices.indexOf(parent)
        && since.plus(SETTLED).isBefore(Instant.now())) {
      move(choice);
    }
  }

  private synchronized void silent(Place choice) {
    inStepSince.remove(choice);
    if (choice.equals(parent)) {
      choices.stream().filter(inStepSince::containsKey).findFirst().ifPresent(this::move);
    }
  }

  private void move(Place next) {
    System.err.println(Instant.now() + " leaves move from " + parent.name() + " to " + next.name());
    parent = next;
    notifyAll();
  }

  synchronized Place current() {
    return parent;
  }

  /** Waits until the parent is another than this one. */
  synchronized Place awaitOther(Place known) throws InterruptedException {
    while (parent.equals(known)) {
      wait();
    }
    return parent;
  }
}
