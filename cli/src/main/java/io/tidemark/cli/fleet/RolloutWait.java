package io.tidemark.cli.fleet;

import io.tidemark.api.status.RolloutStatus;
import io.tidemark.api.status.VersionList;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** What {@code --wait} waits for. */
public final class RolloutWait {
  private static final Duration FIRST_POLL = Duration.ofMillis(50);
  private static final Duration PROGRESS = Duration.ofSeconds(2);

  /** Longer than relays take to restart, or an origin to hear a fleet again after an outage. */
  private static final Duration FLEET_AWAY = Duration.ofSeconds(30);

  private RolloutWait() {}

  /**
   * Returns once every subscriber that is in touch serves the version, or its canaries do if it is
   * held. Rides out an outage of the origins.
   *
   * @param id under which the version was published
   * @throws Failure if the rollout is halted or lost, the whole fleet stays away, or the time runs
   *     out
   */
  public static void await(
      Origins origins, long version, String id, Duration timeout, Consumer<String> progress)
      throws InterruptedException {
    long started = System.nanoTime();
    Duration toldAt = Duration.ZERO;
    String told = "";
    long fleetSeenAt = started;
    while (true) {
      String line;
      try {
        RolloutStatus rollout =
            Replies.as(
                RolloutStatus.class,
                Replies.tree(origins.call(Call.get("/v1/rollout").query("version", version))));
        requireOwn(origins, version, id);
        if (!rollout.note().isEmpty()) {
          throw new Failure("version %d was stopped: %s".formatted(version, rollout.note()));
        }
        line = FleetText.rollout(rollout);
        if (rollout.done()) {
          progress.accept(line);
          return;
        }
        if (rollout.subscribers() > 0 || rollout.away() == 0) {
          fleetSeenAt = System.nanoTime();
        } else if (System.nanoTime() - fleetSeenAt > FLEET_AWAY.toNanos()) {
          throw new Failure(
              "version %d is published, but no subscriber is seen to serve it: all %d are silent or cut off. It goes out when they return; see 'tidemark status'"
                  .formatted(version, rollout.away()));
        }
        line +=
            rollout.waitingFor().isEmpty() ? "" : "; waiting for " + FleetText.laggards(rollout);
      } catch (UnavailableException e) {
        line = Failures.describe(e);
        fleetSeenAt = System.nanoTime();
      }
      Duration waited = Duration.ofNanos(System.nanoTime() - started);
      if (waited.compareTo(timeout) > 0) {
        throw new Failure(
            "version %d is published, but the wait for it timed out: %s".formatted(version, line));
      }
      if (!line.equals(told) && waited.minus(toldAt).compareTo(PROGRESS) > 0) {
        progress.accept(line);
        told = line;
        toldAt = waited;
      }
      Thread.sleep(Collections.min(List.of(FIRST_POLL.plus(waited.dividedBy(100)), PROGRESS)));
    }
  }

  private static void requireOwn(Origins origins, long version, String id) {
    var list = Replies.as(VersionList.class, Replies.tree(origins.call(Call.get("/v1/versions"))));
    if (list.versions().stream()
        .anyMatch(each -> each.version() == version && !each.id().equals(id))) {
      throw new Failure(
          "the origins have lost version %d, and another has taken its number. Publish it again"
              .formatted(version));
    }
  }
}
