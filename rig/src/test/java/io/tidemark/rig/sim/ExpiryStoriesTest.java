package io.tidemark.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.Command;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ways in which other systems' replicas have diverged over expiry, and wrong clocks. */
class ExpiryStoriesTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private final Simulation sim = new Simulation(1);
  private Fleet fleet;
  private SimSubscriber host;

  private void start(int origins) {
    fleet = new Fleet(sim, 1, origins, 1, 2);
    host = fleet.subscribers().getFirst();
    fleet.expire();
    fleet.writing(false);
    fleet.start();
    level();
  }

  @AfterEach
  void free() {
    fleet.freeMemory();
  }

  /** Until every host has the head and the origins' digest, and reads as the model does. */
  private void level() {
    sim.runUntil(
        () ->
            fleet.isIdle()
                && fleet.subscribers().stream()
                    .map(SimSubscriber::health)
                    .allMatch(it ->
                        it != null
                            && it.state() == Health.State.LIVE
                            && it.verifiedPosition() == fleet.truth().head()),
        ofSeconds(90));
    fleet.subscribers().forEach(each -> each.reader().requireExact());
  }

  private void write(Change change) {
    fleet.write(List.of(change));
    sim.runUntil(fleet::isIdle, ofSeconds(30));
  }

  private void count(int ttlSeconds) {
    write(Change.increment("u", "cap", 1).withTtl(ofSeconds(ttlSeconds)));
  }

  private Table table() {
    return host.reader().table();
  }

  private Tags row() {
    try (TableView view = table().newView().open()) {
      var row = view.get("u".getBytes(UTF_8));
      return row == null ? null : row.tags();
    }
  }

  /** github.com/valkey-io/valkey/pull/3060 */
  @Test
  void anIncrementThatIsReplayedAfterItsWindowKeepsThatWindow() {
    start(3);
    count(10);
    level();
    fleet.isolate(List.of(host));
    count(1000);
    write(Change.increment("u", "cap", 1));
    sim.runFor(ofSeconds(8));
    assertThat(row().toMap()).containsEntry("cap", "1");
    sim.runFor(ofSeconds(4));
    assertThat(row()).as("it expires at a host that is cut off").isNull();
    fleet.healNetwork();
    level();
    assertThat(row()).isNull();
    count(1000);
    level();
    assertThat(row().toMap()).containsEntry("cap", "1");
  }

  @Test
  void aRestartWithNoSourceRevivesNothing() {
    start(3);
    count(60);
    level();
    sim.runFor(ofSeconds(30));
    fleet.isolate(List.of(host));
    host.host.kill();
    sim.runFor(ofSeconds(40));
    host.start();
    sim.runUntil(() -> host.health() != null && host.health().position() == 1, ofSeconds(60));
    assertThat(row()).isNull();
  }

  @Test
  void noOneClockThatJumpsAheadExpiresAnything() {
    start(3);
    count(1000);
    for (OriginHost origin : fleet.origins()) {
      origin.host.clock().wallOffset(YEAR);
      sim.runFor(ofSeconds(5));
      count(1000);
      origin.host.clock().wallOffset(Duration.ZERO);
      sim.runFor(ofSeconds(15));
    }
    host.host.kill();
    host.host.clock().wallOffset(YEAR);
    host.start();
    sim.afterEachEvent(() -> Optional.ofNullable(host.reader()).ifPresent(Reader::check));
    level();
    assertThat(row().toMap()).containsEntry("cap", "4");
  }

  @Test
  void aLoneOriginCountsItsDowntime() {
    start(1);
    count(1000);
    OriginHost origin = fleet.origins().getFirst();
    origin.host.kill();
    origin.host.clock().wallOffset(Duration.ofHours(1));
    origin.start();
    count(1000);
    level();
    assertThat(row().toMap()).containsEntry("cap", "1");
  }

  @Test
  void manyTagsThatExpireAtOnceCostOneRoundOfSweeps() {
    start(3);
    long rows = table().rows();
    fleet.writeOnce(
        IntStream.range(0, 5_000)
            .mapToObj(i -> Change.put("k" + i, Map.of("a", "")).withTtl(ofSeconds(3)))
            .toList());
    level();
    assertThat(table().rows()).isEqualTo(rows + 5_000);
    sim.runUntil(() -> table().rows() == rows, ofSeconds(60));
    long head = fleet.truth().head();
    assertThat(head).isLessThan(5_020);
    sim.runFor(ofSeconds(20));
    assertThat(fleet.truth().head()).isEqualTo(head);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefreshEndsThoughItsDeltaCannotShowWhetherARowIsEmptyOrAbsent(boolean originsRestart) {
    start(3);
    fleet.pipeline().chains = true;
    String key =
        IntStream.range(0, 9)
            .mapToObj(Traffic::key)
            .filter(Build::isEdited)
            .findFirst()
            .orElseThrow();
    write(Change.put(key, Map.of("shared", "1", "dropped", "1")));
    level();
    host.host.kill();
    var rows = fleet.truth().rows(1);
    rows.put(key, Map.of("shared", "1"));
    fleet.pipeline().holding = originsRestart;
    fleet.publish(rows);
    sim.runUntil(() -> !fleet.pipeline().isBusy(), ofSeconds(30));

    write(Change.increment(key, "cap", 1).withTtl(ofSeconds(1)));
    sim.runFor(ofSeconds(3));
    write(Change.removeTags(key, "shared"));
    if (originsRestart) {
      // All three then stage the delta anew, and must not agree on a guess.
      fleet.origins().forEach(origin -> origin.host.kill());
      fleet.origins().forEach(Member::start);
      sim.every(ofSeconds(1), () -> fleet.command(new Command.Steer(2, false)));
    }
    host.start();

    sim.runUntil(() -> host.health().version() == 2, ofSeconds(60));
    level();
    assertThat(fleet.truth().rows(2).get(key)).isEmpty();
  }

  private long timeAfterAStartWithNoSource(Duration clockAhead) {
    start(3);
    count(1000);
    level();
    sim.runFor(ofSeconds(30));
    fleet.isolate(List.of(host));
    host.host.kill();
    host.host.clock().wallOffset(clockAhead);
    host.start();
    sim.runUntil(host.subscription().replica()::ready, ofSeconds(60));
    long guessed = time();
    fleet.healNetwork();
    level();
    return guessed;
  }

  private long time() {
    try (TableView view = table().newView().open()) {
      return view.time();
    }
  }

  @Test
  void aViewsTimeWaitsForTheLogsRatherThanFall() {
    long guessed = timeAfterAStartWithNoSource(ofSeconds(55));
    assertThat(time()).isEqualTo(guessed);
    sim.runFor(ofSeconds(60));
    assertThat(time()).isGreaterThan(guessed);
  }

  @Test
  void butAClockThatProvesWrongHidesNothingOnceTheLogIsHeard() {
    timeAfterAStartWithNoSource(YEAR);
    assertThat(row().toMap()).containsEntry("cap", "1");
  }

  /** github.com/redis/redis/issues/14218 */
  @Test
  void anIncrementKeepsTheDeadlineAtAHostThatRestarts() {
    start(3);
    count(1000);
    level();
    Map<String, Long> deadlines = row().deadlines();
    write(Change.increment("u", "cap", 1));
    host.host.kill();
    host.start();
    level();

    assertThat(row().toMap()).containsEntry("cap", "2");
    assertThat(row().deadlines()).isEqualTo(deadlines).hasSize(1);
  }

  /** github.com/valkey-io/valkey/issues/4699 */
  @Test
  void aRowThatDiffersOnlyInADeadlineIsNoticedAndRepaired() {
    start(1);
    count(1000);
    level();
    Tags right = row();
    Tags wrong = right.withDeadline(right.deadlines().get("cap") + 1);
    table().apply(List.of(Change.put("u".getBytes(UTF_8), wrong)), table().position());
    write(Change.delete("other"));

    sim.runUntil(() -> host.subscription().replica().counts().repairs() == 1, ofSeconds(30));
    assertThat(row()).isEqualTo(right);
  }

  @Test
  void anErasureEndsAWindowAndNoRollbackBringsItBack() {
    start(1);
    count(10_000);
    fleet.refresh(0.1, true);
    sim.runUntil(() -> host.health().version() == 2 && fleet.isSettled(), ofSeconds(60));
    write(Change.erase("u"));
    count(1000);
    fleet.rollBack(true);
    sim.runUntil(() -> host.health().version() == 3, ofSeconds(60));
    level();

    assertThat(row().toMap()).containsEntry("cap", "1");
    assertThat(row().deadlines().get("cap")).isLessThan(time() + 1002);
  }

  @Test
  void sweepsKeepATableUnderACapThatAllItsRowsWouldPass() {
    start(1);
    host.host.kill();
    host.table = host.table.withMemoryCapBytes(12 << 20);
    host.start();
    level();
    long rows = table().rows();
    for (int round = 0; round < 5; round++) {
      fleet.writeOnce(
          IntStream.range(1000 * round, 1000 * round + 1000)
              .mapToObj(i ->
                  Change.put("k" + i, Map.of("v", (i + "x").repeat(800))).withTtl(ofSeconds(5)))
              .toList());
      level();
      assertThat(table().rows()).isEqualTo(rows + 1000);
      sim.runUntil(() -> table().rows() == rows, ofSeconds(60));
    }
    assertThat(host.reader().snapshotLoads()).isZero();
  }

  @Test
  void aSliceWidensWhileItsRowsAreSwept() {
    start(1);
    long rows = table().rows();
    host.host.kill();
    host.wipe();
    host.slice = new Slice(0, 4);
    host.start();
    fleet.writeOnce(
        IntStream.range(0, 2000)
            .mapToObj(i ->
                Change.put("k" + i, Map.of("v", sim.random().longs(8).boxed().toList().toString()))
                    .withTtl(ofSeconds(10 + i % 10)))
            .toList());
    level();
    fleet.cutSnapshot();
    long written = fleet.truth().head();
    sim.runUntil(() -> fleet.truth().head() > written + 4, ofSeconds(30));
    assertThat(fleet.catalog().version(1).orElseThrow().chain().snapshot().position())
        .isEqualTo(written);
    long swept = fleet.truth().head();

    host.host.kill();
    host.slice = Slice.WHOLE;
    host.start();
    host.host.linkRate(150_000);
    sim.runUntil(host.subscription().replica()::ready, ofSeconds(60));

    assertThat(fleet.truth().head()).as("sweeps meanwhile").isGreaterThan(swept + 2);
    assertThat(host.reader().snapshotLoads()).isZero();
    host.reader().requireExact();
    sim.runUntil(() -> table().rows() == rows, ofSeconds(60));
    level();
  }

  @Test
  void anAdoptedLogBringsItsOwnTime() {
    start(1);
    OriginHost origin = fleet.origins().getFirst();
    origin.host.clock().wallOffset(Duration.ofHours(2));
    origin.start();
    count(10);
    level();
    sim.runFor(ofSeconds(5));
    assertThat(row()).isNotNull();

    origin.host.clock().wallOffset(Duration.ZERO);
    fleet.recreateLog();
    sim.runFor(ofSeconds(30));
    fleet.adopt();
    count(3600);
    sim.runUntil(() -> fleet.truth().isNamed(host.health().logId()), ofSeconds(90));
    level();
    assertThat(row()).isNotNull();
  }
}
