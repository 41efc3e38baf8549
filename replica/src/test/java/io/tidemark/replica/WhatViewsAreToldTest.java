package io.tidemark.replica;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Point;
import io.tidemark.core.Tick;
import io.tidemark.core.codec.UnknownFields;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The time and freshness of views around a first load, a failing refresh and a takeover. */
class WhatViewsAreToldTest {
  private final Simulation sim = new Simulation(1);
  private final Versions versions = new Versions(sim.host("store"), sim.random());

  private static Observer reviewing(
      Function<TableView, CompletableFuture<Optional<String>>> review) {
    return new Observer() {
      @Override
      public CompletableFuture<Optional<String>> review(TableView staged) {
        try (staged) {
          return review.apply(staged.open());
        }
      }
    };
  }

  @Test
  void theFirstReviewHasTheLogsTime() {
    var times = new ArrayList<Long>();
    sim.afterEachEvent(() -> {
      Tick it = versions.feed.tick;
      if (it != null) {
        versions.feed.tick =
            new Tick(
                it.position(),
                it.chain(),
                it.atNanos(),
                0,
                it.catalog(),
                5_000_000,
                0,
                UnknownFields.NONE);
      }
    });
    try (var host = new Host(sim, versions)) {
      host.observer =
          reviewing(view -> {
            times.add(view.time());
            return CompletableFuture.completedFuture(Optional.empty());
          });
      host.start();
    }
    assertThat(times).containsExactly(5000L);
  }

  @Test
  void aRefreshWhoseWaysFailSlowlyInTurnAddsStaleness() {
    var failing = new ArrayList<Long>();
    try (var host = new Host(sim, versions)) {
      host.observer =
          reviewing(view -> {
            var verdict = new CompletableFuture<Optional<String>>();
            if (failing.contains(view.version())) {
              versions
                  .env
                  .loop()
                  .schedule(
                      ofSeconds(20),
                      () -> verdict.completeExceptionally(new IllegalStateException("injected")));
            } else {
              verdict.complete(Optional.empty());
            }
            return verdict;
          });
      host.start();
      long live = versions.latest().number();
      long next = versions.publish().number();
      failing.add(next);
      Catalog offered = versions.feed.catalog;
      versions.feed.catalog = rolling(offered.revision() + 1, offered.versions(), live, 1);
      long dueNanos = versions.env.clock().nanos();
      sim.runFor(ofSeconds(50));
      assertThat(host.replica.table().version()).isEqualTo(live);
      assertThat(host.replica.table().freshAsOfNanos()).isLessThanOrEqualTo(dueNanos);
    }
  }

  /** A try takes longer than a failed way is avoided for. A chain holds its base's rows too. */
  @ParameterizedTest(name = "{0} rows, with a snapshot of its own: {1}")
  @CsvSource({"120, true, false", "120, false, true", "300, false, true"})
  void aRefreshThatSlowlyMeetsTheCapAddsStalenessUnlessADrainMakesRoom(
      int rows, boolean ownSnapshot, boolean leftBehind) {
    publishBlobs(120, "a");
    Catalog.Version base = versions.cutSnapshot();
    try (var host = new Host(sim, versions)) {
      host.table = host.table.withMemoryCapBytes(13 << 20);
      host.start();
      host.pieceCost = Duration.ofMillis(300);
      Catalog.Version built = publishBlobs(rows, "b");
      var next =
          new Catalog.Version(
              built.number(),
              (ownSnapshot ? versions.cutSnapshot() : built).chain(),
              built.deltas(),
              Point.NONE,
              0);
      versions.feed.catalog =
          rolling(versions.feed.catalog.revision() + 1, List.of(base, next), base.number(), 1)
              .withFeatures(versions.features);
      var activities = new ArrayList<>(List.of(""));
      sim.runUntil(
          () -> {
            Health health = host.replica.health();
            if (!activities.getLast().equals(health.reason())) {
              activities.add(health.reason());
            }
            return health.leftBehind() || health.version() == next.number();
          },
          ofMinutes(20));
      assertThat(host.replica.health().leftBehind()).isEqualTo(leftBehind);
      assertThat(activities).containsOnlyOnce("loading the delta to version " + next.number());
    }
  }

  private Catalog.Version publishBlobs(int count, String letter) {
    return versions.publish(table -> {
      for (int i = 0; i < count; i++) {
        table.put("blob" + i, Map.of("blob", letter.repeat(60_000)));
      }
    });
  }

  private static Catalog rolling(
      long revision, List<Catalog.Version> offered, long live, double share) {
    return new Catalog(
        WholeLog.ID,
        revision,
        List.of(),
        offered,
        live,
        new Catalog.Rollout(live + 1, List.of(), share, 0),
        0,
        0);
  }

  @Test
  void aTakeoverKeepsItsStalenessWhileANewerVersionIsDue() {
    ReplicaParts parts = new WholeLog().parts(sim.host("agent"));
    try (Table table = parts.table()) {
      WholeLog.loadEmpty(table, parts.served());
      table.freshAsOf(100);
      var freshness = new Freshness(table);
      freshness.version(true, false);
      freshness.accept(new Tick(0, 0, 900));
      assertThat(table.freshAsOfNanos()).isEqualTo(100);
      freshness.version(false, false);
      assertThat(table.freshAsOfNanos()).isEqualTo(900);
      freshness.version(true, false);
      freshness.accept(new Tick(0, 0, 1000));
      assertThat(table.freshAsOfNanos()).as("a later refresh is ordinary").isEqualTo(1000);
    }
  }

  @Test
  void aTakeoverKeepsARollingVersionThatIsNotYetDueToItsName() {
    var feed = new WholeLog();
    ReplicaParts parts = feed.parts(sim.host("agent"));
    try (Table table = parts.table()) {
      WholeLog.loadEmpty(table, parts.served());
      var target = new Target.ByRollout("s");
      Admission admission = new Planner(parts, Keeper.NONE, target, () -> {}).admission();
      feed.catalog = rolling(1, List.of(versions.latest()), 0, 0);
      feed.tick = new Tick(0, feed.chain(), parts.env().clock().nanos());
      admission.update(feed.catalog, target);
      assertThat(admission.admitsTable()).isFalse();
      parts.lifecycle().opened();
      assertThat(admission.admitsTable()).isTrue();
    }
  }
}
