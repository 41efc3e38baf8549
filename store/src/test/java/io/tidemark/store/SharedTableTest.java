package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Fixtures.settle;
import static io.tidemark.store.Model.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.simkit.Seed;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.file.SharedPath;
import io.tidemark.store.file.TimeNamespace;
import io.tidemark.store.memory.FileSlabs;
import io.tidemark.store.memory.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table in a file, and a reader that has mapped the file at another address. */
class SharedTableTest {
  private static final TableSettings SETTINGS =
      new TableSettings(256 << 20, Duration.ofSeconds(10));

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final List<String> unfit = new ArrayList<>();
  private Path path;
  private Table table;
  private AttachedTable attached;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    path = folder.resolve("table");
    attached = new AttachedTable(path, clock);
    table = SharedTables.open(path, -1, SETTINGS, clock, unfit::add);
    assertThatThrownBy(() -> attached.open(null)).isInstanceOf(NotReadyException.class);
    Timeline.refreshBySnapshot(table);
  }

  @AfterEach
  void close() {
    table.close();
    attached.close();
  }

  private void replaceWriter(TableSettings settings) throws IOException {
    table.close();
    table = SharedTables.open(path, -1, settings, clock, unfit::add);
  }

  private void passALifetime() {
    clock.advance(SETTINGS.viewLifetime());
    settle(table);
  }

  @Test
  void otherUsersHaveNoRightsToANewFileOrOneThatIsTakenOver() throws IOException {
    var most = PosixFilePermissions.fromString("rw-r-----");
    assertThat(Files.getPosixFilePermissions(path)).isSubsetOf(most);
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-r--r--"));
    replaceWriter(SETTINGS);
    assertThat(Files.getPosixFilePermissions(path)).isEqualTo(most);
    assertThat(unfit).isEmpty();
  }

  @Test
  void viewsShowEveryKindOfRowThroughChangesRefreshesRenewalsAndTakeovers() throws IOException {
    var random = new SplittableRandom(Seed.fresh());
    int renewals = 0;
    for (int round = 1; round <= 30; round++) {
      TableView earlier = attached.open(null);
      for (int i = 0;
          i < 60 && table.version() < earlier.version() + FileLayout.DIRECTORY_COUNT - 1;
          i++) {
        Timeline.carryOn(table, random);
      }
      Timeline.checkAll(earlier);
      int names = table.names();
      passALifetime();
      passALifetime();
      renewals += table.names() < names ? 1 : 0;
      if (round % 12 == 0) {
        replaceWriter(SETTINGS);
        Timeline.checkWhole(table);
      }
      Timeline.checkAll(attached.open(earlier));
    }
    assertThat(renewals).isPositive();
    assertThat(unfit).isEmpty();
  }

  @Test
  void aSuccessorUndoesAStepThatWasNeverPublished() throws IOException {
    for (int linked = 1; linked < 20; linked++) {
      int[] left = {linked};
      table.runMidway(() -> Table.require(left[0]-- > 0, "killed"));
      assertThatThrownBy(() -> Timeline.applyNext(table)).hasMessage("killed");
      replaceWriter(SETTINGS);

      assertThat(table.position()).isEqualTo(linked - 1);
      Timeline.checkAll(attached.open(null));
      Timeline.checkWhole(table);
      Timeline.applyNext(table);
    }
  }

  @Test
  void aSuccessorFreesAllThatTheWriterBeforeHadLeftOver() throws IOException {
    passALifetime();
    long used = table.engine().allocator.usedBytes();
    var other = new Model();
    other.rows.put("staged", Map.of("v", "x".repeat(1 << 20)));
    table.stage(9, 0).replace(other.snapshot(0, Shards.COUNT));
    replaceWriter(SETTINGS);
    passALifetime();
    assertThat(table.engine().allocator.usedBytes()).isBetween(used * 9 / 10, used);
  }

  @Test
  void writersThatEachDieWhileStagingDoNotSwellTheFile() throws IOException {
    var large = new Model();
    Timeline.KEYS.forEach(key -> large.rows.put(key, Map.of("v", "x".repeat(10_000))));
    long firstSize = 0;
    for (int death = 0; death < 3; death++) {
      table.stage(9, 0).replace(large.snapshot(0, Shards.COUNT));
      firstSize = death == 0 ? Files.size(path) : firstSize;
      replaceWriter(SETTINGS);
    }
    assertThat(Files.size(path)).isLessThanOrEqualTo(firstSize + Space.UNIT_BYTES);
    Timeline.checkAll(attached.open(null));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStageThatWaitsOutTheViewsReusesTheMemoryOfTheLast(boolean refusesReads) throws IOException {
    var large = new Model();
    Timeline.KEYS.forEach(key -> large.rows.put(key, Map.of("v", "x".repeat(10_000))));
    assertThat(table.awaitsAttachedViews()).isFalse();
    Stage first = table.stage(9, 0);
    first.replace(large.snapshot(0, Shards.COUNT));
    first.abandon();
    settle(table);
    long size = Files.size(path);

    TableView view = attached.open(null);
    Timeline.applyNext(table);
    var distrusted = new BitSet();
    distrusted.set(0, refusesReads);
    table.distrust(distrusted);
    assertThat(table.awaitsAttachedViews()).isTrue();
    for (int second = 1; second < (refusesReads ? 1 : 10); second++) {
      assertThat(table.awaitsAttachedViews()).isTrue();
      clock.advance(Duration.ofSeconds(1));
      Timeline.applyNext(table);
    }
    assertThat(view.expired()).isFalse();
    clock.advance(Duration.ofSeconds(1));
    Timeline.applyNext(table);
    settle(table);
    assertThat(table.awaitsAttachedViews()).isFalse();
    assertThat(view.expired()).isTrue();
    table.distrust(new BitSet());
    table.stage(9, 0).replace(large.snapshot(0, Shards.COUNT));
    assertThat(Files.size(path)).isLessThanOrEqualTo(size + Space.UNIT_BYTES);
  }

  @Test
  void aViewLastsForALifetimeAfterItsStateWasReplacedAndThenExpires() {
    TableView view = attached.open(null);
    passALifetime();
    Timeline.applyNext(table);
    clock.advance(SETTINGS.viewLifetime().minusMillis(1));
    settle(table);
    Timeline.checkAll(view);

    clock.advance(Duration.ofMillis(1));
    settle(table);
    assertThatThrownBy(() -> view.get(bytes("any"))).isInstanceOf(ViewExpiredException.class);
  }

  @Test
  void withNoWriterStalenessGrowsAndTagsExpire() {
    table.setTime(1_799_000_000_000L, clock.nanos());
    apply(
        table, Change.put(bytes("capped"), Tags.of(Map.of("n", "1")).withDeadline(1_799_000_060)));
    table.freshAsOf(clock.nanos());
    table.close();
    assertThat(attached.open(null).get(bytes("capped"))).isNotNull();

    clock.advance(Duration.ofMinutes(1));
    TableView view = attached.open(null);
    assertThat(view.surelyFreshAsOfNanos()).isZero();
    assertThat(view.get(bytes("capped"))).isNull();
  }

  @Test
  void timeThatOnlyTheWallClockSawCountsAsStaleness() {
    assertThat(ClockGaps.earliest(0, ClockGaps.skewMillis(clock) - 5000, clock))
        .isLessThanOrEqualTo(-5_000_000_000L);
    assertThat(TimeNamespace.offsetNanos(List.of("monotonic   9   0", "boottime    -200   500")))
        .isEqualTo(-199_999_999_500L);
  }

  @Test
  void aKeyThatIsNotHeldOrNotTrustedNeverLooksAbsent() {
    byte[] key = bytes("absent");
    var shards = new BitSet();
    shards.set(Shards.of(key));
    table.distrust(shards);
    assertThatThrownBy(() -> attached.open(null).get(key)).isInstanceOf(DivergedException.class);
    table.distrust(new BitSet());
    assertThat(attached.open(null).get(key)).isNull();

    table.holdGroups(new Groups(~(1L << Shards.groupOf(Shards.of(key)))));
    assertThatThrownBy(() -> attached.open(null).get(key)).isInstanceOf(NotHeldException.class);
    assertThatThrownBy(() -> table.newView().open().get(key)).isInstanceOf(NotHeldException.class);
  }

  @Test
  void aFileOfAnotherSliceIsNotTakenOver() throws IOException {
    table.close();
    table = SharedTables.open(path, 0xFF, SETTINGS, clock, unfit::add);
    assertThat(unfit).containsExactly("it holds another slice");
    assertThat(table.loaded()).isFalse();
    assertThat(table.groups().bits()).isEqualTo(0xFF);
  }

  @Test
  void aSecondWriterIsRefused() {
    assertThatThrownBy(() -> SharedTables.open(path, -1, SETTINGS, clock, unfit::add))
        .hasMessageContaining("another process is writing");
    Timeline.applyNext(table);
    Timeline.checkAll(attached.open(null));
  }

  @Test
  void readersKeepAFileThatIsNotTakenOverUntilItsReplacementHasLoaded() throws IOException {
    TableView old = attached.open(null);
    table.close();
    Files.write(path, new byte[] {'?'}, StandardOpenOption.WRITE);
    replaceWriter(SETTINGS);
    assertThat(unfit).singleElement().asString().contains("not a shared table");
    assertThat(table.loaded()).isFalse();
    Timeline.checkAll(attached.open(null));

    Timeline.refreshBySnapshot(table);
    Timeline.refreshByDelta(table);
    assertThat(attached.open(null).version()).isEqualTo(2);
    Timeline.checkAll(old);
  }

  @Test
  void aViewFollowsItsRowsIntoPartsOfTheFileThatAreNewerThanItself() throws IOException {
    TableView view = attached.open(null);
    long before = Files.size(path);
    for (String key : Timeline.KEYS) {
      apply(table, put(key, 10_000));
    }
    assertThat(Files.size(path)).isGreaterThan(before);
    Timeline.checkAll(view);
  }

  @Test
  void aFileThatCannotGrowRefusesWholeStepsAndGoesOnOnceViewsHaveLetGo() throws IOException {
    table.close();
    var owned = new SharedPath(path);
    var engine =
        new Engine(
            SETTINGS, clock, owned, new FileSlabs(owned.create(SETTINGS.withMemoryCapBytes(1))));
    engine.closeWith(owned);
    table = new Table(engine);
    Timeline.refreshBySnapshot(table);
    var random = new SplittableRandom(Seed.fresh());
    for (int round = 0; round < 3; round++) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  table.apply(List.of(put("filler", random.nextInt(200_000))), table.position());
                  Timeline.applyNext(table);
                  table.work(1000);
                }
              })
          .isInstanceOf(TableFullException.class)
          .hasMessageContaining("cannot grow");
      settle(table);
      Timeline.checkAll(attached.open(null));

      clock.advance(Duration.ofSeconds(1));
      settle(table);
      table.apply(List.of(Change.delete("filler")), table.position());
      Timeline.checkWhole(table);
    }
  }

  @Test
  void anErasedRowIsZeroed() throws IOException {
    apply(table, Change.put("secret-key", Map.of("v", "secret-value")));
    assertThat(Files.readString(path, ISO_8859_1).contains("secret")).isTrue();
    apply(table, Change.erase("secret-key"));
    for (int i = 0; i < 3; i++) {
      assertThat(table.scrub(Model.shard("secret-key"))).isTrue();
      passALifetime();
    }
    assertThat(Files.readString(path, ISO_8859_1).contains("secret")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void soIsANameThatOnlyErasedRowsHad(boolean restarted) throws IOException {
    apply(
        table,
        Change.put("a", Map.of("secret-name", "1")),
        Change.put("b", Map.of("secret-name", "1")));
    passALifetime();
    apply(table, Change.erase("a"), Change.erase("b"));
    if (restarted) {
      table.close();
      table = SharedTables.open(path, -1, SETTINGS, clock, unfit::add);
    }
    for (int i = 0; i < 8; i++) {
      clock.advance(Duration.ofHours(1));
      assertThat(table.scrub(Model.shard("a")) && table.scrub(Model.shard("b"))).isTrue();
      passALifetime();
    }
    assertThat(Files.readString(path, ISO_8859_1).contains("secret")).isFalse();
  }

  @Test
  void closingTheReaderExpiresItsViewsAndLeavesTheFile() throws IOException {
    TableView view = attached.open(null);
    attached.close();
    attached = new AttachedTable(path, clock);
    assertThatThrownBy(() -> view.get(bytes("any"))).isInstanceOf(ViewExpiredException.class);
    Timeline.checkAll(attached.open(null));
  }

  @ParameterizedTest
  @CsvSource({"10,false", "10,true", "300,false", "300,true"})
  void anErasedKeyLeavesAShardThatHasManyOtherRows(int rowBytes, boolean staged)
      throws IOException {
    int shard = Model.shard("secret-key");
    IntStream.range(0, Integer.MAX_VALUE)
        .mapToObj(i -> "other" + i)
        .filter(key -> Model.shard(key) == shard)
        .limit(60)
        .forEach(key -> apply(table, Fixtures.put(key, rowBytes)));
    apply(table, Fixtures.put("secret-key", rowBytes));
    passALifetime();
    Stage stage = staged ? table.stage(table.version() + 1, table.position()) : null;
    if (staged) {
      stage.replace(new RowChunk(shard, shard + 1, new byte[0], 0));
      stage.seal();
    }
    apply(table, Change.erase("secret-key"));
    for (int i = 0; i < 3; i++) {
      assertThat(table.scrub(shard) && (!staged || stage.scrub(shard))).isTrue();
      passALifetime();
    }
    assertThat(Files.readString(path, ISO_8859_1).contains("secret")).isFalse();
  }

  @Test
  void aDamagedLabelIsWrittenAnew() throws IOException {
    Files.write(path, new byte[] {'?'}, StandardOpenOption.WRITE);
    passALifetime();
    try (var late = new AttachedTable(path, clock)) {
      Timeline.checkAll(late.open(null));
    }
  }
}
