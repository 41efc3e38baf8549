package io.tidemark.rig.sim;

import static io.tidemark.core.Health.State.DIVERGED;
import static io.tidemark.core.Health.State.LIVE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Health;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.origin.control.Command;
import io.tidemark.replica.Observer;
import io.tidemark.simkit.Simulation;
import io.tidemark.store.Scan;
import io.tidemark.store.TableView;
import io.tidemark.store.ViewExpiredException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which versions a host comes to serve, when it has been away, objects, or changes logs. */
class AdmissionStoriesTest {
  private Simulation sim = new Simulation(5);
  private Fleet fleet = new Fleet(sim, 1, 2, 2);
  private final Set<Long> bad = new TreeSet<>();
  private final List<Long> reviewed = new ArrayList<>();
  private final List<Long> switches = new ArrayList<>();
  private boolean checking = true;
  private boolean hasReview = true;

  private void start() {
    host().observer =
        new Observer() {
          @Override
          public boolean reviews() {
            return hasReview;
          }

          @Override
          public void onSwitched(long version, long position) {
            assertThat(ready()).as("views open when it hears of a switch").isTrue();
            switches.add(version);
          }

          @Override
          public CompletableFuture<Optional<String>> review(TableView staged) {
            try (var view = staged.open()) {
              reviewed.add(view.version());
              return CompletableFuture.completedFuture(
                  Optional.of("it is bad").filter(_ -> bad.contains(view.version())));
            }
          }
        };
    fleet.start();
    sim.afterEachEvent(() ->
        fleet.subscribers().stream()
            .map(SimSubscriber::reader)
            .filter(reader -> checking && reader != null)
            .forEach(Reader::check));
    until(() -> host().health().state() == LIVE);
    sim.runFor(ofSeconds(2));
  }

  @AfterEach
  void freeMemory() {
    fleet.freeMemory();
  }

  @Test
  void aRestartTakesTheSnapshotRoundALinkThatItVetoes() {
    start();
    bad.add(2L);
    restartAfterTwoNights();
    until(() -> ready() && host().health().version() == 3);
    assertThat(reviewed).containsExactly(1L, 2L, 3L);
    assertThat(switches).containsExactly(1L, 3L);
  }

  @Test
  void aRestartChecksEachLinkAtItsOwnPositionAndNeedsNoSnapshot() {
    start();
    restartAfterTwoNights();
    until(() -> ready() && host().health().version() == 3);
    assertThat(reviewed).containsExactly(1L, 2L, 3L);
    assertThat(host().subscription().replica().counts().snapshotLoads()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aHostThatIsLeftOnARetiredVersionRepairsRotFromItsCheckpoint(int kept) {
    start();
    if (kept == 2) {
      refresh();
      sim.runFor(ofSeconds(30));
    }
    fleet.isolate(List.of(host()));
    bad.add(kept + 1L);
    refresh();
    fleet.healNetwork();
    until(() -> host().health().reason().contains("vetoed"));
    sim.runFor(ofSeconds(30));
    assertThat(fleet.catalog().version(kept).map(Catalog.Version::snapshot)).isEmpty();

    var rotted = new TreeSet<String>(); // The reader rots no key twice.
    for (int repairs = 1; repairs <= 2; repairs++) {
      var rows = fleet.truth().rows(kept);
      var keys = rows.keySet().stream().filter(key -> rows.get(key).size() > 1).toList();
      String key = keys.stream().filter(each -> !rotted.contains(each)).toList().getLast();
      rotted.add(key);
      host().reader().rot(key);
      until(() -> host().health().state() == DIVERGED);
      until(() -> host().health().state() == LIVE);
      assertThat(host().subscription().replica().counts().repairs()).isEqualTo(repairs);
      sim.runFor(ofSeconds(30));
    }
    assertThat(host().health().version()).isEqualTo(kept);
  }

  @Test
  void onARetiredVersionARestartMendsRotFromAnOlderCheckpointAndTheDeltaSince() {
    stayOnARetiredVersionWithAFullDisk();
    rotARowOfVersionTwo();

    host().host.disk().full(false);
    host().start();
    until(() -> ready() && host().health().state() == LIVE);
    assertThat(host().health().version()).isEqualTo(2);
  }

  @Test
  void rotThatComesAfterSuchARestartIsRepairedToo() {
    stayOnARetiredVersionWithAFullDisk();
    host().host.disk().full(false);
    host().start();
    until(() -> ready() && host().health().state() == LIVE);
    host().host.disk().full(true);
    assertRepairsRot();
  }

  @Test
  @ExpectedToFail(
      value = "no snapshot of that version is left, and an older checkpoint is not used",
      withExceptions = AssertionError.class)
  void soIsRotOnAVersionWhoseSnapshotTheOriginsHaveDropped() {
    // Or the origins would keep that snapshot for a day, to read the past.
    fleet.retainLogFor(ofSeconds(20));
    stayOnARetiredVersionWithAFullDisk();
    // Or the room of the log that it lets go would be enough for a checkpoint.
    host().host.disk().capacity(0);
    for (long version = 4; version <= 7; version++) {
      fleet.isolate(List.of(host()));
      bad.add(version);
      refresh();
      fleet.healNetwork();
      sim.runFor(ofSeconds(10));
    }
    assertRepairsRot();
  }

  private void assertRepairsRot() {
    rotARowOfVersionTwo();
    sim.runFor(ofSeconds(60));
    assertThat(host().health().state()).isNotEqualTo(DIVERGED);
    assertThat(host().health().version()).isEqualTo(2);
    host().reader().requireExact();
  }

  private void stayOnARetiredVersionWithAFullDisk() {
    start();
    fleet.refresh(0.3, true);
    until(fleet::isSettled);
    host().host.disk().full(true);
    fleet.isolate(List.of(host()));
    bad.add(3L);
    refresh();
    fleet.healNetwork();
    until(() -> host().health().reason().contains("vetoed"));
    until(() -> host().health().reason().contains("could not write a checkpoint"));
  }

  private void rotARowOfVersionTwo() {
    var rows = fleet.truth().rows(2);
    var keys = rows.keySet().stream().filter(key -> rows.get(key).size() > 1).toList();
    host().reader().rot(keys.getLast());
    until(() -> host().health().state() == DIVERGED);
  }

  /** With so little log between them that the deltas are the cheaper way. */
  private void restartAfterTwoNights() {
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    host().host.kill();
    for (int night = 0; night < 2; night++) {
      fleet.write(List.of(Change.increment(Traffic.key(0), "nights", 1)));
      until(fleet::isIdle);
      refresh();
    }
    fleet.writing(true);
    sim.runFor(ofSeconds(2));
    host().start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLinkOverAWrongTableIsNeverServed(boolean writing) {
    start();
    checking = false;
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    fleet.isolate(List.of(host()));
    refresh();
    refresh();
    sim.runFor(ofSeconds(10));
    fleet.writing(writing);
    sim.runFor(ofSeconds(1));
    var table = host().subscription().replica().table();
    table.apply(List.of(Change.increment("never-written", "seen", 1)), table.position());
    fleet.healNetwork();
    until(() -> host().health().state() == LIVE && host().health().version() == 3);
    assertThat(switches).containsExactly(1L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itGoesStraightToARollbackThatIsStillRolling(boolean oneWave) {
    start();
    fleet.isolate(List.of(host()));
    refresh();
    fleet.subscribers().getLast().host.pause();
    fleet.rollBack(oneWave);
    until(() -> fleet.catalog().rollout() != null);
    fleet.command(new Command.Steer(3, true));
    sim.runFor(ofSeconds(1));
    fleet.healNetwork();
    until(() -> host().health().version() == 3);
    assertThat(fleet.catalog().live()).isEqualTo(2);
    assertThat(switches).containsExactly(1L, 3L);
  }

  @Test
  void aFirstLoadIsReviewedAndWaitsForAVersionThatItAccepts() {
    start();
    host().host.kill();
    host().wipe();
    bad.add(2L);
    refresh();
    // Until its parent has heard, a host may rightly start on version 1.
    until(() -> fleet.relays().stream().allMatch(relay -> relay.catalog().live() == 2));
    host().start();
    sim.runFor(ofSeconds(5));
    assertThat(ready()).isFalse();
    assertThat(host().health().reason()).contains("version 2 was vetoed");
    refresh();
    until(this::ready);
    assertThat(reviewed).containsExactly(1L, 2L, 3L);
  }

  @Test
  void aHostWithAReviewKeepsItsTableForASmallVersionThatFitsOnlyInItsPlace() {
    start();
    fleet.writing(false);
    fleet.publish(blobs("large", 800));
    until(() -> fleet.isSettled() && host().health().version() == 2);
    long taken = host().subscription().replica().counts().memoryBytes();
    sim.runFor(ofSeconds(30));
    host().table = host().table.withMemoryCapBytes(taken + (6 << 20));
    host().start();
    until(this::ready);
    bad.add(3L);
    fleet.publish(blobs("small", 190));
    until(() -> host().health().reason().contains("memory"));
    sim.afterEachEvent(() -> assertThat(ready()).isTrue());
    sim.runFor(ofSeconds(40));
  }

  @Test
  void aLinkThatDoesNotFitNeverDisplacesTheSlowSnapshotThatDoes() {
    start();
    fleet.writing(false);
    var usual = new HashMap<String, Map<String, String>>();
    for (int row = 0; row < 200; row++) {
      var noise = new byte[10_000];
      sim.random().nextBytes(noise);
      usual.put("usual" + row, Map.of("noise", HexFormat.of().formatHex(noise)));
    }
    publish(usual);
    restartWithRoomFor(16 << 20);
    fleet.isolate(List.of(host()));
    // These rows pack so well that the two deltas are far smaller than a snapshot.
    var swollen = new HashMap<>(usual);
    swollen.putAll(blobs("extra", 600));
    publish(swollen);
    publish(usual);
    sim.runFor(ofSeconds(10));
    host().host.linkRate(500_000);
    fleet.healNetwork();
    until(() -> host().health().reason().contains("could not load the delta to version 3"));
    long refusedAtNanos = sim.nanos();
    sim.afterEachEvent(
        () -> assertThat(host().health().reason()).doesNotContain("loading the delta"));
    until(() -> host().health().version() == 4);
    assertThat(sim.nanos() - refusedAtNanos)
        .as("the snapshot outlasts the wait before a step is tried again")
        .isGreaterThan(ofSeconds(20).toNanos());
  }

  @Test
  @ExpectedToFail("the two tables do not fit together, so it refuses reads while it loads")
  void aHostAtItsCapAnswersReadsWhileItRecovers() {
    fillTheCap();
    var refused = new AtomicBoolean();
    sim.afterEachEvent(() -> refused.compareAndSet(false, !ready()));
    publish(blobs("other", 300));
    until(() -> ready() && host().health().version() == 3);
    assertThat(refused).as("it refused reads").isFalse();
  }

  @Test
  void aHostAtItsCapKeepsAnsweringIfTheNextTableFitsBySharingItsRows() {
    start();
    fleet.writing(false);
    publish(blobs("large", 400));
    restartWithRoomFor(6 << 20);
    fleet.write(
        blobs("more", 150).entrySet().stream()
            .map(row -> Change.put(row.getKey(), row.getValue()))
            .toList());
    until(() -> host().health().reason().contains("memory cap"));
    sim.afterEachEvent(() -> assertThat(ready()).isTrue());
    publish(blobs("large", 350));
    until(() -> host().health().version() == 3 && host().health().state() == LIVE);
  }

  @Test
  void aForgottenScanDoesNotKeepAHostThatDroppedItsRowsFromLoadingOthers() {
    fillTheCap();
    fleet.publish(blobs("other", 300));
    Scan forgotten = host().subscription().replica().table().scan();
    until(() -> ready() && host().health().version() == 3);
    assertThatThrownBy(forgotten::next).isInstanceOf(ViewExpiredException.class);
  }

  @Test
  void aHostThatIsStuckAtItsCapKeepsToItsFoldersAllowanceAndLaterCatchesUp() {
    fillTheCap();
    sim.runFor(ofSeconds(30));
    long stuckAt = host().health().position();
    long before = logBytes();
    long allowed = host().subscription().replica().counts().rowBytes() * 15 / 100;
    var random = new SplittableRandom(1);
    var noise = new byte[100_000];
    for (long written = 0; written < 2 * allowed; written += noise.length) {
      random.nextBytes(noise);
      fleet.write(List.of(Change.put("noise", Map.of("v", HexFormat.of().formatHex(noise)))));
      until(fleet::isIdle);
    }
    sim.runFor(ofSeconds(2));
    assertThat(host().health().position()).isEqualTo(stuckAt);
    assertThat(logBytes()).isLessThan(before + allowed);

    host().table = host().table.withMemoryCapBytes(1L << 30);
    host().start();
    until(() -> ready() && host().health().position() == fleet.truth().head());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableWhoseLogIsGoneGivesWayToASnapshotThatFitsOnlyInItsPlace(boolean restarted) {
    loseTheLogWhileRowsChange(200);
    if (restarted) {
      host().start();
    }
    until(() -> ready() && host().health().position() == fleet.truth().head());
  }

  @Test
  void aHostThatVetoesAVersionThatFitsOnlyInPlaceEndsOnItsOwn() {
    missAVersionThatFitsOnlyInPlace();
    loseTheLog();
    bad.add(3L);
    until(() -> host().health().reason().contains("vetoed"));
    until(this::ready);
    assertThat(host().health().version()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHostWhoseDiskCannotKeepItsTableDropsItForNoUnseenVersion(boolean hasCheckpoint) {
    startWithRoomFor(200, 6 << 20);
    if (!hasCheckpoint) {
      host().host.disk().full(true);
      publish(blobs("large", 201));
    }
    long own = host().health().version();
    host().host.disk().broken(hasCheckpoint);
    fleet.isolate(List.of(host()));
    write(Change.increment("missed", "n", 1));
    bad.add(own + 1);
    publish(blobs("other", 200));
    loseTheLog();
    sim.afterEachEvent(() -> assertThat(ready()).as("%s", host().health()).isTrue());
    until(() -> host().health().reason().contains("its disk cannot keep"));
    sim.runFor(ofSeconds(60));
    assertThat(host().health().version()).isEqualTo(own);
  }

  @Test
  void aHostWithNoCheckpointOfItsVersionWritesOneBeforeItGivesWay() {
    startWithRoomFor(200, 6 << 20);
    host().host.disk().full(true);
    publish(blobs("large", 201));
    fleet.isolate(List.of(host()));
    write(Change.increment("missed", "n", 1));
    bad.add(4L);
    publish(blobs("other", 200));
    loseTheLog();
    until(() -> host().health().reason().contains("memory cap"));
    host().host.disk().full(false);
    endsOnItsOwnTable(3);

    fleet.publish(blobs("third", 200));
    until(() -> host().health().version() == 5 && host().health().state() == LIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void aHostThatHasFilledItsCapEndsOnItsOwnTableAfterAVeto(int secondsAtTheCap) {
    fillTheCap();
    sim.runFor(ofSeconds(secondsAtTheCap));
    bad.add(3L);
    fleet.isolate(List.of(host()));
    publish(blobs("other", 300));
    fleet.healNetwork();
    endsOnItsOwnTable(2);
  }

  @Test
  void aDamagedWayBackKeepsNoHostFromTheNextGoodBuild() {
    missAVersionThatFitsOnlyInPlace();
    loseTheLog();
    vetoOnARottenDisk();
    sim.runFor(ofSeconds(30));
    assertThat(ready()).as("its own table is gone").isFalse();

    fleet.publish(blobs("third", 100));
    until(() -> ready() && host().health().version() == 4 && host().health().state() == LIVE);
  }

  @Test
  void aDamagedWayBackInARolloutIsMadeUpForByTheOrigins() {
    fillTheCap();
    fleet.isolate(fleet.subscribers().stream().filter(other -> !other.equals(host())).toList());
    fleet.publish(blobs("other", 300));
    vetoOnARottenDisk();
    assertThat(fleet.catalog().live()).isEqualTo(2);
    until(this::ready);
    assertThat(switches).doesNotContain(3L);
  }

  private void vetoOnARottenDisk() {
    bad.add(3L);
    until(() -> !ready());
    assertThat(host().host.disk().corrupt(path -> path.endsWith(".chunks"))).isPositive();
    until(() -> reviewed.contains(3L));
  }

  private void endsOnItsOwnTable(long version) {
    long position = host().health().position();
    until(() -> host().health().reason().contains("vetoed"));
    until(this::ready);
    staysReadyFor(ofSeconds(60));
    assertThat(host().health().version()).isEqualTo(version);
    assertThat(host().health().position()).isGreaterThanOrEqualTo(position);
  }

  private void staysReadyFor(Duration time) {
    sim.tryUntil(() -> !ready(), time);
    assertThat(ready()).as("%s", host().health()).isTrue();
  }

  private void startWithRoomFor(int largeRows, long bytes) {
    start();
    fleet.writing(false);
    publish(blobs("large", largeRows));
    restartWithRoomFor(bytes);
  }

  /** The host is cut off on version 2, a little past its checkpoint. */
  private void missAVersionThatFitsOnlyInPlace() {
    start();
    fleet.writing(false);
    publish(blobs("large", 200));
    restartWithRoomFor(6 << 20);
    write(Change.increment("seen", "n", 1));
    until(() -> host().health().position() == fleet.truth().head());
    fleet.isolate(List.of(host()));
    write(Change.increment("missed", "n", 1));
    publish(blobs("other", 200));
  }

  private void write(Change change) {
    fleet.write(List.of(change));
    until(fleet::isIdle);
  }

  @Test
  void aTableWhoseLogIsGoneGivesWayToASnapshotThatNearlyFillsTheCap() {
    loseTheLogNearTheCap();
    until(() -> ready() && host().health().position() == fleet.truth().head());
  }

  @Test
  void aRestartTakesASnapshotThatNearlyFillsTheCap() {
    loseTheLogNearTheCap();
    host().start();
    until(() -> ready() && host().health().position() == fleet.truth().head());
  }

  @Test
  void aSnapshotThatJustFailsToFitCostsOneTryAndNotTheTable() {
    startWithRoomFor(200, 1 << 20);
    write(Change.increment("seen", "n", 1));
    until(() -> host().health().position() == fleet.truth().head());
    long position = host().health().position();
    fleet.isolate(List.of(host()));
    int rows = (int) (host().table.memoryCapBytes() / 60_200);
    for (int row = 200; row < rows; row++) {
      write(Change.put("large" + row, Map.of("blob", "y".repeat(60_000))));
    }
    loseTheLog();
    until(() -> !ready());
    until(this::ready);
    assertThat(host().health().position()).isEqualTo(position);
    write(Change.increment("seen", "n", 1));
    fleet.cutSnapshot();
    staysReadyFor(ofSeconds(60));

    fleet.publish(blobs("other", 200));
    until(() -> host().health().version() == 3 && host().health().state() == LIVE);
  }

  private void loseTheLogNearTheCap() {
    start();
    fleet.writing(false);
    publish(blobs("large", 600));
    restartWithRoomFor(1 << 20);
    fleet.isolate(List.of(host()));
    for (int row = 0; row < 200; row++) {
      write(Change.put("large" + row, Map.of("blob", "y".repeat(60_000))));
    }
    loseTheLog();
  }

  @Test
  void aTableWhoseLogIsGoneIsKeptIfNoSnapshotFitsInItsPlace() {
    loseTheLogWhileRowsChange(400);
    sim.afterEachEvent(() -> assertThat(ready()).isTrue());
    until(() -> host().health().reason().contains("memory cap"));
    sim.runFor(ofSeconds(40));
  }

  @Test
  void aTableWhoseLogIsGoneIsKeptIfLessTextTakesTooMuchMemory() {
    start();
    fleet.writing(false);
    publish(blobs("large", 20));
    restartWithRoomFor(512 << 10);
    fleet.isolate(List.of(host()));
    List<Change> small =
        IntStream.range(0, 24_000)
            .mapToObj(i -> Change.put("k" + i, Map.of("a", "b".repeat(38))))
            .toList();
    fleet.write(blobs("large", 20).keySet().stream().map(Change::delete).toList());
    until(fleet::isIdle);
    fleet.write(small);
    until(fleet::isIdle);
    loseTheLog();
    sim.afterEachEvent(() -> assertThat(ready()).isTrue());
    until(() -> host().health().reason().contains("memory cap"));
    sim.runFor(ofSeconds(30));
  }

  @Test
  void aTableOfAFormerLogIsKeptIfTheAdoptedOneHasOutgrownTheCap() {
    UUID former = recreateTheLogWithOtherRows();
    blobs("more", 200)
        .forEach((key, tags) -> {
          fleet.write(List.of(Change.put(key, tags)));
          until(fleet::isIdle);
        });
    fleet.adopt();
    sim.afterEachEvent(() -> assertThat(ready()).isTrue());
    until(() -> host().health().reason().contains("memory cap"));
    sim.runFor(ofSeconds(40));
    assertThat(host().health().logId()).isEqualTo(former);
  }

  /** The host has 200 large rows, and room for 100 more. So many are written while it is away. */
  private void loseTheLogWhileRowsChange(int rows) {
    start();
    fleet.writing(false);
    publish(blobs("large", 200));
    restartWithRoomFor(6 << 20);
    fleet.isolate(List.of(host()));
    for (int row = 0; row < rows; row++) {
      fleet.write(List.of(Change.put("large" + row, Map.of("blob", "y".repeat(60_000)))));
      until(fleet::isIdle);
    }
    loseTheLog();
  }

  private void loseTheLog() {
    for (int second = 0; fleet.catalog().logAfter() < fleet.truth().head(); second++) {
      assertThat(second).isLessThan(30);
      fleet.cutSnapshot();
      fleet.dropLog();
      sim.runFor(ofSeconds(1));
    }
    for (Member member : fleet.members()) {
      if (!member.equals(host())) {
        member.host.kill();
        if (member instanceof SimRelay || member instanceof SimSubscriber) {
          member.wipe();
        }
        member.start();
      }
    }
    fleet.healNetwork();
  }

  @Test
  @ExpectedToFail("only loading it shows whether the adopted table still fits at the log's head")
  void aTableOfAFormerLogGivesWayToAnAdoptedOneThatFitsOnlyInItsPlace() {
    UUID former = recreateTheLogWithOtherRows();
    fleet.adopt();
    until(() -> ready() && !former.equals(host().health().logId()));
    until(() -> host().health().state() == LIVE);
  }

  @Test
  @ExpectedToFail("it never gives way to the adopted table, so its review is never asked")
  void aTableOfAFormerLogGivesWayToTheNextBuildOnceTheAdoptedOneIsVetoed() {
    UUID former = recreateTheLogWithOtherRows();
    fleet.adopt();
    bad.add(2L);
    until(() -> host().health().reason().contains("vetoed"));
    until(this::ready);
    assertThat(host().health().logId()).isEqualTo(former);
    fleet.publish(blobs("third", 200));
    until(() -> ready() && !former.equals(host().health().logId()));
    until(() -> host().health().state() == LIVE);
  }

  @Test
  void aTableOfAFormerLogIsNeverLostToAnAdoptedOneThatItWouldVeto() {
    UUID former = recreateTheLogWithOtherRows();
    bad.add(2L);
    fleet.adopt();
    staysReadyFor(ofSeconds(60));
    assertThat(host().health().logId()).isEqualTo(former);
  }

  @Test
  void aHostCloseToItsCapStartsAgainAndRepairsRot() {
    start();
    fleet.writing(false);
    publish(blobs("large", 1000));
    restartWithRoomFor(1 << 20);
    until(() -> host().health().state() == LIVE);
    host().reader().rot("large7");
    until(() -> host().subscription().replica().counts().repairs() == 1);
  }

  @Test
  void aRepairNeedsRoomOnlyForItsOwnShards() {
    checking = false; // Its views would keep replaced rows until they filled the cap.
    start();
    fleet.writing(false);
    List<String> oneChunk =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "row" + i)
            .filter(key -> Shards.of(key.getBytes(UTF_8)) < 16)
            .limit(1000)
            .toList();
    publish(oneChunk.stream().collect(toMap(key -> key, _ -> Map.of("blob", "x".repeat(1000)))));
    // The first restart sheds the memory that the refresh left free.
    restartWithRoomFor(4 << 20);
    restartWithRoomFor(512 << 10);
    for (int first = 0; first < oneChunk.size(); first += 50) {
      fleet.write(
          oneChunk.subList(first, first + 50).stream()
              .map(key -> Change.put(key, Map.of("blob", "y".repeat(1000))))
              .toList());
      sim.runFor(ofSeconds(1));
    }
    host().reader().rot(oneChunk.getFirst());
    until(() -> host().subscription().replica().counts().repairs() == 1);
    assertThat(host().health().state()).isEqualTo(LIVE);
  }

  @Test
  void aHostThatHasFilledItsCapRepairsRot() {
    fillTheCap();
    host().reader().rot("large7");
    until(() -> host().subscription().replica().counts().repairs() == 1);
  }

  @Test
  void aHostWithNoRoomForARepairTakesTheNextTableThatFits() {
    fillTheCap();
    host().reader().rot("large7");
    until(() -> host().health().reason().contains("could not load a repair"));
    fleet.publish(blobs("other", 300));
    until(() -> ready() && host().health().version() == 3 && host().health().state() == LIVE);
  }

  @Test
  void aHostWhoseWholeTableHasRottedNeedsNoRoomForTwo() {
    checking = false;
    start();
    fleet.writing(false);
    var byShard = new HashMap<Integer, byte[]>();
    var rows = new HashMap<String, Map<String, String>>();
    for (int i = 0; byShard.size() < Shards.COUNT; i++) {
      byte[] key = ("row" + i).getBytes(UTF_8);
      if (byShard.putIfAbsent(Shards.of(Shards.hash(key, 0, key.length)), key) == null) {
        rows.put("row" + i, Map.of("blob", "x".repeat((24 << 20) / Shards.COUNT)));
      }
    }
    publish(rows);
    restartWithRoomFor(12 << 20);
    var table = host().subscription().replica().table();
    byShard.values().forEach(table::flipByte);
    byShard.keySet().forEach(table::scrub);
    until(() -> host().health().state() == DIVERGED);
    until(() -> ready() && host().health().state() == LIVE);
  }

  private long logBytes() {
    var disk = host().host.disk();
    return disk.paths().stream().filter(path -> path.endsWith(".log")).mapToLong(disk::size).sum();
  }

  @Test
  void aHostOnARetiredVersionRepairsRotThoughItsDiskKeptNothing() {
    start();
    host().host.disk().broken(true);
    refresh();
    fleet.isolate(List.of(host()));
    bad.add(3L);
    refresh();
    fleet.healNetwork();
    until(() -> host().health().reason().contains("vetoed"));
    sim.runFor(ofSeconds(30));
    var rows = fleet.truth().rows(2);
    host()
        .reader()
        .rot(
            rows.keySet().stream()
                .filter(key -> rows.get(key).size() > 1)
                .findFirst()
                .orElseThrow());
    until(() -> host().health().state() == DIVERGED);
    sim.runFor(ofSeconds(60));
    assertThat(host().health().state()).isNotEqualTo(DIVERGED);
    assertThat(host().health().version()).isEqualTo(2);
    host().reader().requireExact();
  }

  /** Returns the former log. The host has room for half of the other rows beside its own. */
  private UUID recreateTheLogWithOtherRows() {
    start();
    fleet.writing(false);
    publish(blobs("large", 200));
    restartWithRoomFor(6 << 20);
    UUID former = host().health().logId();
    fleet.isolate(List.copyOf(fleet.subscribers()));
    fleet.recreateLog();
    until(fleet::isSettled);
    publish(blobs("other", 200));
    fleet.healNetwork();
    return former;
  }

  private void fillTheCap() {
    start();
    fleet.writing(false);
    publish(blobs("large", 400));
    restartWithRoomFor(6 << 20);
    blobs("more", 200)
        .forEach((key, tags) -> {
          fleet.write(List.of(Change.put(key, tags)));
          until(fleet::isIdle);
        });
    until(() -> host().health().reason().contains("memory cap"));
  }

  private void publish(Map<String, Map<String, String>> rows) {
    fleet.publish(rows);
    until(fleet::isSettled);
  }

  private void restartWithRoomFor(long bytes) {
    sim.runFor(ofSeconds(30));
    long taken = host().subscription().replica().counts().memoryBytes();
    host().table = host().table.withMemoryCapBytes(taken + bytes);
    host().start();
    until(this::ready);
  }

  private static Map<String, Map<String, String>> blobs(String name, int count) {
    return IntStream.range(0, count)
        .boxed()
        .collect(toMap(i -> name + i, _ -> Map.of("blob", "x".repeat(60_000))));
  }

  @Test
  void anAdoptionIsReviewedAndRolledForwardBeforeItIsServed() {
    start();
    UUID former = host().health().logId();
    bad.add(1L);
    fleet.recreateLog();
    until(fleet::isSettled);
    fleet.adopt();
    until(() -> host().health().reason().contains("vetoed"));
    assertThat(host().health().logId()).isEqualTo(former);
    assertThat(host().health().reason()).doesNotContain("tidemark adopt");

    fleet.isolate(List.of(host()));
    refresh();
    sim.runFor(ofSeconds(10));
    long saved = fleet.truth().head();
    fleet.healNetwork();
    until(() -> !former.equals(host().health().logId()));
    assertThat(host().health().position()).isGreaterThanOrEqualTo(saved);
  }

  @Test
  void aFleetThatVetoesTheAdoptedTableTakesTheNextBuild() {
    fleet = new Fleet(sim, 1, 2, 1);
    start();
    UUID former = host().health().logId();
    bad.add(1L);
    fleet.recreateLog();
    until(fleet::isSettled);
    fleet.adopt();
    until(() -> host().health().reason().contains("vetoed"));

    fleet.refresh(0.1);
    until(() -> !former.equals(host().health().logId()));
    assertThat(host().health().version()).isEqualTo(2);
  }

  @Test
  void besideRecreatedOriginsEveryRestartRebuildsTheLastState() {
    start();
    refresh();
    fleet.writing(false);
    sim.runFor(ofSeconds(1));
    long served = host().health().position();
    fleet.recreateLog();
    for (int restart = 0; restart < 3; restart++) {
      until(() -> ready() && host().health().reason().contains("adopt"));
      assertThat(host().health().version()).isEqualTo(2);
      assertThat(host().health().position()).isEqualTo(served);
      sim.runFor(ofSeconds(1));
      host().host.powerLoss();
      host().start();
    }
    until(fleet::isSettled);
    fleet.adopt();
    until(() -> fleet.truth().logId().equals(host().health().logId()));
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 20_000})
  void restartedFromACheckpointOlderThanALossItAwaitsAdoption(int diskRate) {
    start();
    checking = false;
    fleet.writing(false);
    sim.runFor(ofSeconds(2));
    long served = host().health().position();
    host().host.kill();
    fleet.restoreFirstDay();
    fleet.writing(true);
    until(() -> fleet.truth().head() > 3 * served);
    for (int restart = 0; restart < 2; restart++) {
      host().host.disk().rate(diskRate);
      host().start();
      until(this::ready);
      sim.runFor(ofSeconds(3));
      assertThat(host().health().position()).isEqualTo(served);
      assertThat(host().health().reason()).contains("adopt");
    }
    host().host.disk().rate(0);
    fleet.adopt();
    until(() -> host().health().state() == LIVE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void absencesVetoesQueuedBuildsAndRollbacksKeepEveryInvariant(long seed) {
    sim = new Simulation(seed);
    fleet = new Fleet(sim, 1, 1, 3);
    start();
    var random = sim.random();
    for (int step = 0; step < 50; step++) {
      SimSubscriber some = fleet.subscribers().get(random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0 -> some.host.kill();
        case 1 -> fleet.isolate(List.of(some));
        case 2 -> fleet.healNetwork();
        case 3, 4 -> some.start();
        case 5, 6 -> fleet.rollBack(random.nextBoolean());
        case 7 -> bad.add(fleet.control().history().next());
        default -> fleet.refresh(0.1, random.nextBoolean());
      }
      sim.runFor(ofMillis(random.nextLong(1500)));
    }
    fleet.healNetwork();
    fleet.subscribers().stream().filter(each -> !each.host.isUp()).forEach(Member::start);
    sim.runUntil(fleet::isSettled, ofMinutes(5));
    bad.removeIf(version -> version >= fleet.control().history().next());
    refresh();
    until(() ->
        fleet.subscribers().stream()
            .map(SimSubscriber::health)
            .allMatch(each -> each.state() == LIVE && each.version() == fleet.catalog().live()));
  }

  private SimSubscriber host() {
    return fleet.subscribers().getFirst();
  }

  private boolean ready() {
    return host().subscription().replica().ready();
  }

  private void refresh() {
    fleet.refresh(0.1);
    until(fleet::isSettled);
  }

  private void until(BooleanSupplier condition) {
    sim.tryUntil(condition, ofSeconds(90));
    assertThat(condition.getAsBoolean()).as("%s", host().health()).isTrue();
  }

  @Test
  void withNoReviewATableOfAFormerLogGivesWayToAnAdoptedOneThatFitsOnlyInItsPlace() {
    hasReview = false;
    UUID former = recreateTheLogWithOtherRows();
    fleet.adopt();
    until(() -> ready() && !former.equals(host().health().logId()));
    until(() -> host().health().state() == LIVE);
    host().reader().requireExact();
  }

  @ParameterizedTest(name = "it fits: {0}")
  @ValueSource(booleans = {false, true})
  void aHostWithLessRoomThanTheEstimateAdoptsATableThatFitsAndGoesBackFromOneThatDoesNot(
      boolean fits) {
    hasReview = false;
    start();
    fleet.writing(false);
    publish(blobs("large", 200));
    restartWithRoomFor(2 << 20);
    Health former = host().health();
    Digest digest = host().subscription().replica().table().digest();
    fleet.isolate(List.copyOf(fleet.subscribers()));
    fleet.recreateLog();
    until(fleet::isSettled);
    publish(blobs("other", fits ? 200 : 240));
    fleet.healNetwork();
    fleet.adopt();
    until(() -> !ready());
    until(() -> ready() && !host().subscription().replica().draining());
    if (fits) {
      until(() -> host().health().state() == LIVE);
      host().reader().requireExact();
      return;
    }
    for (int life = 0; life < 2; life++) {
      assertThat(host().health().logId()).isEqualTo(former.logId());
      assertThat(host().subscription().replica().table().digest()).isEqualTo(digest);
      staysReadyFor(ofSeconds(40));
      fleet.isolate(List.of(host()));
      host().start();
      until(this::ready);
    }
  }
}
