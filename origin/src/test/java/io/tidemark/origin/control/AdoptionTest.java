package io.tidemark.origin.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.seed.AdoptionCost;
import io.tidemark.core.Epoch;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.Point;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.fleet.Validity;
import io.tidemark.net.SystemClock;
import io.tidemark.origin.fleet.FleetWatch;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom {@code adopt} names for the backup, after the origins are lost. */
class AdoptionTest {
  private static final UUID OLDER = new UUID(0, 1);
  private static final UUID LOST = new UUID(0, 2);
  private static final UUID NEW = new UUID(0, 3);

  private static final NodeInfo NODE_INFO = NodeInfo.own(new Validity(1, 2));

  private static final Epoch FIRST = new Epoch(1, 1, 0);
  private final Map<String, Sighting> fleet = new HashMap<>();
  private Slice slice = Slice.WHOLE;

  private void heard(
      String name, UUID log, long version, long position, long staleMs, boolean outdated) {
    heard(name, log, version, EpochHistory.ofChange(List.of(FIRST), position), staleMs, outdated);
  }

  private void heard(
      String name, UUID log, long version, EpochHistory history, long staleMs, boolean outdated) {
    var health =
        new Health(
            Health.State.CUT_OFF,
            log,
            version,
            history.position(),
            staleMs,
            0,
            outdated,
            version,
            Health.NONE,
            "",
            Health.NONE,
            staleMs,
            false,
            List.of(),
            history,
            Point.NONE,
            null,
            0,
            Health.NONE);
    var node = new Node(name, Role.SUBSCRIBER, "z", "", "").holding(slice);
    fleet.put(name, new Sighting(new Report(node, 0, 1, 1, NODE_INFO, health, "", 0, false), 0));
  }

  private AdoptionCost cost(RestorePoint seed) {
    return costBeyond(Adoption.taken(seed, -1, VersionHistory.EMPTY));
  }

  private AdoptionCost costBeyond(HeldState taken) {
    return Adoption.cost(new Survey(0, Duration.ofMinutes(1), fleet, Map.of()), NEW, taken, true);
  }

  private String named() {
    AdoptionCost.Furthest furthest = cost(null).furthest();
    return furthest == null ? "nobody" : furthest.name();
  }

  @Test
  void inOneHistoryItIsTheFurthestWhoeverLagsOrHasRestarted() {
    heard("a", LOST, 2, 100, 9_000, false);
    heard("b", LOST, 2, 101, 9_400, false);
    heard("restarted", LOST, 2, 101, Health.NONE, false);
    heard("away", LOST, 1, 7, 900_000, false);
    assertThat(named()).isEqualTo("b");
  }

  @Test
  void aBuildOfAnAbandonedHistoryCountsThoughTheBackupsHasItsNumber() {
    EpochHistory lost = EpochHistory.ofChange(List.of(FIRST), 5).reaching(50, 5);
    EpochHistory kept = lost.begin(new Epoch(2, 40, 5)).reaching(60, 5);
    for (EpochHistory backup : List.of(lost, kept)) {
      for (EpochHistory host : List.of(lost, kept)) {
        heard("a", LOST, 2, host, 9_000, false);
        var seed = new RestorePoint("id", LOST, 5, 2, true, 0, 0, List.of(FIRST), false, backup);
        assertThat(cost(seed).givesUpData()).isEqualTo(!host.equals(backup));
      }
    }
  }

  @Test
  void itIsNeverTheHostOfASlice() {
    slice = new Slice(1, 4);
    heard("quarter", LOST, 2, 101, 9_000, false);
    assertThat(named()).isEqualTo("nobody");

    slice = Slice.WHOLE;
    heard("whole", LOST, 2, 100, 9_000, false);
    assertThat(named()).isEqualTo("whole");
  }

  @Test
  void theOnlyWholeHostIsNotNamedIfMostSlicesServeAnEarlierVersion() {
    heard("canary", LOST, 2, 100, 9_000, false);
    slice = new Slice(1, 4);
    heard("a", LOST, 1, 100, 9_000, false);
    heard("b", LOST, 1, 100, 9_000, false);
    assertThat(named()).isEqualTo("nobody");

    heard("b", LOST, 2, 100, 9_000, false);
    assertThat(named()).isEqualTo("canary");
  }

  @Test
  void aCountIsCompleteOnlyOnceEveryRunningHostHasLookedForTheTable() {
    var early = new Survey(0, Duration.ofSeconds(12), fleet, Map.of());
    assertThat(Adoption.cost(early, NEW, HeldState.NONE, true).completeInMs()).isPositive();
    assertThat(cost(null).completeInMs()).isZero();
  }

  @Test
  void aHigherPositionOfAnOlderLogIsNotFurther() {
    heard("good", LOST, 1, 100, 9_000, false);
    heard("away", OLDER, 1, 500, Health.NONE, false);
    assertThat(named()).isEqualTo("nobody");
    assertThat(cost(null).groups()).extracting(AdoptionCost.Group::logId).containsOnly(LOST, OLDER);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 9_000})
  void norIsOneInChangesThatTheOriginsHadLost(long staleMs) {
    heard(
        "good",
        LOST,
        1,
        EpochHistory.ofChange(List.of(FIRST, new Epoch(2, 70, 50)), 100),
        9_000,
        false);
    heard("unadopted", LOST, 1, 500, staleMs, false);
    assertThat(named()).isEqualTo("nobody");
    assertThat(cost(null).groups()).hasSize(2);
  }

  @Test
  void anOutdatedSubscriberIsPassedOverAndACanaryLeavesTheChoiceOpen() {
    heard("capped", LOST, 1, 101, 9_000, true);
    heard("a", LOST, 2, 100, 9_000, false);
    assertThat(named()).isEqualTo("a");
    heard("b", LOST, 2, 99, 9_000, false);
    heard("canary", LOST, 3, 101, 9_000, false);
    assertThat(named()).isEqualTo("nobody");
  }

  @Test
  void aBuildThatIsNewerThanTheBackupsIsCountedAsGivenUp() {
    heard("a", LOST, 2, 100, 9_000, false);
    heard("b", LOST, 2, 100, 9_000, false);
    assertThat(
            cost(new RestorePoint("id", LOST, 100, 1, true, 0, 0, List.of(FIRST))).onNewerVersion())
        .isEqualTo(2);
    assertThat(cost(new RestorePoint("id", LOST, 90, 2, true, 0, 0, List.of(FIRST))))
        .extracting(AdoptionCost::onNewerVersion, AdoptionCost::changesGivenUp)
        .containsExactly(0, 10L);
    assertThat(
            cost(new RestorePoint("follow", LOST, 90, 1, true, 0, 0, List.of(FIRST)))
                .changesGivenUp())
        .isNull();
  }

  @Test
  void changesAreCountedAcrossManyLeadersThoughLaterReportsListFew() {
    var whole =
        EpochHistory.ofChange(
            IntStream.range(0, 40).mapToObj(i -> new Epoch(i + 1, i + 1, 10L * i)).toList(), 500);
    var watch = new FleetWatch(SystemClock.INSTANCE, 10, Map::of, () -> 0);
    int sequence = 0;
    for (EpochHistory listed : List.of(whole, whole.latest(16), whole.latest(16))) {
      heard("a", LOST, 1, listed, 0, false);
      Report said = fleet.get("a").report();
      watch.hear(
          List.of(
              new Report(said.node(), 0, 1, ++sequence, NODE_INFO, said.health(), "", 0, false)));
    }
    fleet.putAll(watch.survey().sightings());
    assertThat(
            cost(new RestorePoint("id", LOST, 5, 1, true, 0, 0, List.of(FIRST))).changesGivenUp())
        .isEqualTo(495);
  }

  @Test
  void changesAreCountedFromWhereTheFleetsHistoryPartsFromTheBackups() {
    heard("a", LOST, 1, EpochHistory.ofChange(List.of(FIRST, new Epoch(2, 9, 40)), 50), 0, false);

    assertThat(
            cost(new RestorePoint("id", LOST, 90, 1, true, 0, 0, List.of(FIRST))).changesGivenUp())
        .isEqualTo(10);
    assertThat(cost(new RestorePoint("id", LOST, 90, 1, true, 0, 0, List.of())).changesGivenUp())
        .as("a backup of release 0.2.0 names no history")
        .isNull();
  }
}
