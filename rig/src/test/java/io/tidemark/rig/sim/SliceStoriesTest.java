package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.LIVE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.replica.Observer;
import io.tidemark.replica.Replica;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A host for each quarter of a table and a second for the first, under steady writes. */
class SliceStoriesTest {
  private final Simulation sim = new Simulation(Long.getLong("seed", 1));
  private final Fleet fleet = new Fleet(sim, 1, 1, 1, 5);
  private final SimSubscriber host = fleet.subscribers().getFirst();
  private final String ownKey =
      IntStream.range(0, Traffic.KEYS)
          .mapToObj(Traffic::key)
          .filter(key -> Slice.holding(key, 4).index() == 0)
          .toList()
          .getLast();

  @BeforeEach
  void serveQuarters() {
    for (int i = 0; i < 5; i++) {
      fleet.subscribers().get(i).slice = new Slice(i % 4, 4);
    }
    fleet.pipeline().chains = true;
    fleet.start();
    untilAllServe(1);
  }

  @AfterEach
  void allAreExact() {
    try {
      fleet.writing(false);
      sim.runFor(ofSeconds(3));
      for (SimSubscriber each : fleet.subscribers()) {
        each.reader().requireExact();
        assertThat(each.health().verifiedPosition()).isEqualTo(fleet.truth().head());
      }
    } finally {
      fleet.freeMemory();
    }
  }

  private void untilAllServe(long version) {
    sim.runUntil(
        () ->
            fleet.subscribers().stream()
                    .map(SimSubscriber::health)
                    .allMatch(health ->
                        health.state() == LIVE
                            && health.version() == version
                            && fleet.truth().isNamed(health.logId()))
                && fleet.isSettled(),
        ofSeconds(90));
  }

  private Replica replica() {
    return host.subscription().replica();
  }

  /** About 16 MB, or half of that on the wire. */
  private void publishLarge() {
    var rows = new TreeMap<String, Map<String, String>>();
    for (int i = 0; i < 4000; i++) {
      rows.put(
          "large-" + i,
          Map.of(
              "v",
              sim.random().longs(250).mapToObj(Long::toHexString).collect(Collectors.joining())));
    }
    fleet.pipeline().chains = false;
    fleet.publish(rows);
    untilAllServe(2);
  }

  @Test
  void aWrongRowIsFoundByItsGroupsDigestAndRepairedFromAChain() {
    fleet.refresh(0.1, true);
    untilAllServe(2);
    Table table = replica().table();

    table.apply(List.of(Change.setTags(ownKey, Map.of("wrong", "1"))), table.position());

    sim.runUntil(() -> replica().counts().repairs() == 1, ofSeconds(30));
    assertThat(replica().counts().snapshotLoads()).isOne();
  }

  @Test
  void aRollbackIsASwitchAndBringsNoErasedRowBack() {
    fleet.writing(false);
    sim.runUntil(fleet::isIdle, ofSeconds(10));
    fleet.write(List.of(Change.put(ownKey, Map.of("secret", "1"))));
    fleet.refresh(1, true);
    untilAllServe(2);
    fleet.write(List.of(Change.erase(ownKey)));
    sim.runUntil(fleet::isIdle, ofSeconds(10));

    fleet.rollBack(true);

    untilAllServe(3);
    assertThat(replica().counts().snapshotLoads()).isOne();
    try (var view = replica().table().newView().open()) {
      assertThat(view.get(ownKey.getBytes(UTF_8))).isNull();
    }
  }

  @Test
  void aQuarterFitsACapThatTheTableExceedsAndComesFromAHostOfTheSameSlice() {
    publishLarge();
    host.host.kill();
    host.wipe();
    host.table = host.table.withMemoryCapBytes(9 << 20);

    host.start();

    untilAllServe(2);
    assertThat(host.subscription().bulk().bytesReceived()).isBetween(1_500_000L, 3_500_000L);
    assertThat(host.subscription().bulk().bytesReceived(Role.SUBSCRIBER)).isGreaterThan(400_000);
  }

  @Test
  void aWiderSliceKeepsWhatOverlapsThoughTheOriginsHaveANewerSnapshot() {
    publishLarge();
    fleet.publish(fleet.truth().rows(2));
    sim.runUntil(() -> host.health().version() == 3, ofSeconds(60));
    host.host.kill(); // Its checkpoint is still of the version before.
    sim.runUntil(fleet::isSettled, ofSeconds(90));
    var before = fleet.catalog().version(3).orElseThrow().chain();
    fleet.cutSnapshot();
    sim.runUntil(
        () -> !fleet.catalog().version(3).orElseThrow().chain().equals(before), ofSeconds(60));

    host.slice = new Slice(0, 3);
    host.start();

    untilAllServe(3);
    assertThat(replica().counts().snapshotLoads()).isZero();
    assertThat(replica().counts().repairs()).as("no row was corrupt").isZero();
    assertThat(host.subscription().bulk().bytesReceived()).isLessThan(before.bytes() / 4);
  }

  @Test
  void besideNewOriginsAHostNeverServesASliceThatItsDiskLacksAndLoadsItOnceAdopted() {
    sim.runFor(ofSeconds(5));
    fleet.recreateLog();
    sim.runFor(ofSeconds(30)); // Until the relay has left the old log, it could supply the rest.
    host.slice = new Slice(0, 2);
    host.start();
    sim.runFor(ofSeconds(60));
    assertThat(replica().ready()).as("%s", host.health()).isFalse();

    host.slice = new Slice(0, 4);
    host.start();
    sim.runUntil(() -> replica().ready(), ofSeconds(60));
    assertThat(fleet.truth().isNamed(host.health().logId())).isFalse();

    host.slice = new Slice(0, 2);
    host.start();
    fleet.adopt();
    untilAllServe(1);
  }

  @Test
  void aDeltaThatWasTakenUnderANarrowerSliceIsReviewedAgain() {
    sim.runFor(ofSeconds(5));
    host.slice = new Slice(0, 8);
    host.start();
    untilAllServe(1);
    fleet.refresh(0.05, true);
    sim.runUntil(() -> host.health().version() == 2, ofSeconds(60));
    assertThat(replica().counts().snapshotLoads()).isZero();

    var reviewed = new ArrayList<Long>();
    host.observer =
        new Observer() {
          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (TableView view = staged.open()) {
              reviewed.add(view.version());
            }
            return CompletableFuture.completedFuture(Optional.empty());
          }
        };
    host.slice = new Slice(0, 4);
    host.start();
    untilAllServe(2);
    assertThat(reviewed).containsExactly(2L);
  }

  @Test
  void aHostThatIsKilledAsSoonAsItServesAWiderSliceRebuildsItWithNoSource() {
    sim.runFor(ofSeconds(5));
    host.slice = new Slice(0, 2);
    host.start();
    untilAllServe(1);

    fleet.isolate(List.of(host));
    host.start();
    sim.runUntil(() -> replica().ready(), ofSeconds(60));
    fleet.healNetwork();
    untilAllServe(1);
  }
}
