package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Fixtures.put;
import static io.tidemark.store.Fixtures.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.memory.SharedCap;
import io.tidemark.store.memory.Tmpfs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shared tables on one small tmpfs, or under one memory cap. */
class SharedRoomTest {
  private static final int TOO_MANY = 200_000;

  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private final List<Table> opened = new ArrayList<>();
  private long tmpfsBytes = 64 << 20;
  private Path folder;
  private Tmpfs tmpfs;

  @BeforeEach
  void mount(@TempDir Path temporary) throws IOException {
    folder = temporary;
    tmpfs = new Tmpfs(() -> tmpfsBytes - fileBytes(), 2, 0);
  }

  @AfterEach
  void close() {
    opened.forEach(Table::close);
  }

  private long fileBytes() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private TableSettings keeping(long bytes) {
    return Fixtures.SETTINGS.withTmpfs(tmpfs.newPart(0, bytes));
  }

  private Table open(String name, long groups, TableSettings settings) throws IOException {
    Table table = SharedTables.open(folder.resolve(name), groups, settings, clock, _ -> {});
    opened.add(table);
    if (!table.loaded()) {
      Stage stage = table.stage(1, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
    }
    return table;
  }

  private Table show(String name, TableSettings settings) throws IOException {
    Table table = open(name, -1, settings);
    table.freshAsOf(clock.nanos());
    table.showToReaders();
    return table;
  }

  private static void add(Table table, int rows) {
    IntStream.range(0, rows).forEach(_ -> apply(table, put("row" + table.position(), 1000)));
  }

  private static void fill(Table table) {
    assertThatThrownBy(() -> add(table, TOO_MANY)).isInstanceOf(TableFullException.class);
  }

  private void passTime(Table table) {
    for (int i = 0; i < 3; i++) {
      clock.advance(Duration.ofSeconds(10));
      settle(table);
    }
  }

  private void delete(Table table, int from, int to) {
    IntStream.range(from, to).forEach(i -> apply(table, Change.delete("row" + i)));
    passTime(table);
  }

  @Test
  void theTmpfsIsATablesCapAndTheCapFollowsItsSize() throws IOException {
    Table table = show("a", keeping(0));
    assertThat(table.memoryCapBytes()).isBetween(60L << 20, 66L << 20);
    fill(table);

    tmpfsBytes *= 2;
    passTime(table);
    add(table, 20_000);
  }

  @Test
  void aDroppedTableLeavesItsRoomToTheOthers() throws IOException {
    Table spend = show("spend", keeping(0));
    TableSettings settings = keeping(0);
    Table users = show("users", settings);
    fill(users);
    opened.removeLast().close();
    settings.releaseShares();
    SharedTables.drop(folder.resolve("users"));
    opened.add(SharedTables.open(folder.resolve("users"), -1, settings, clock, _ -> {}));

    passTime(spend);
    add(spend, 25_000);
  }

  @Test
  void aTableThatFillsTheTmpfsLeavesAnotherTheRoomOfItsOwnCap() throws IOException {
    Table spend = show("spend", keeping(24 << 20));
    fill(show("users", keeping(0)));
    add(spend, 15_000);
    assertThat(fileBytes()).isLessThanOrEqualTo(tmpfsBytes);
  }

  @Test
  void aScanGivesWayOnAFullTmpfs() throws IOException {
    Table table = show("a", keeping(0));
    add(table, 35_000);
    try (Scan scan = table.scan()) {
      for (int i = 0; i < 35_000; i++) {
        clock.advance(Duration.ofMillis(10));
        apply(table, put("row" + i, 1001));
      }
      assertThatThrownBy(scan::next).isInstanceOf(ViewExpiredException.class);
    }
  }

  @Test
  void aFileCountsAgainstTheCapAndOneThatIsMostlyEmptyIsGivenUpForASmaller() throws IOException {
    tmpfsBytes = 1 << 30;
    var cap = new SharedCap(80 << 20, 2);
    TableSettings settings = keeping(0).withShare(cap.newShare());
    Table other = show("b", keeping(0).withShare(cap.newShare()));
    Table shrunk = show("a", settings);
    add(shrunk, 45_000);
    shrunk.engine().shared().bookmark.amend(new byte[] {7}, 2);
    shrunk.engine().shared().bookmark.writeInMargin(0, new byte[] {8, 9});
    delete(shrunk, 100, 45_000);
    Digest digest = shrunk.digest();

    assertThatThrownBy(() -> add(other, 45_000)).isInstanceOf(TableFullException.class);
    assertThat(fileBytes()).isLessThanOrEqualTo(82 << 20);
    try (var reader = new AttachedTable(folder.resolve("a"), clock)) {
      assertThatThrownBy(() -> passTime(shrunk)).hasMessageContaining("smaller file");
      shrunk.close();
      Table moved = open("a", -1, settings);
      assertThat(moved.digest()).isEqualTo(digest);
      assertThat(moved.position()).isEqualTo(shrunk.position());
      assertThat(moved.freshAsOfNanos()).isEqualTo(shrunk.freshAsOfNanos());
      assertThat(moved.engine().shared().bookmark.note()).containsExactly(7);
      assertThat(moved.engine().shared().bookmark.margin()).containsExactly(8, 9);

      moved.freshAsOf(clock.nanos());
      add(moved, 1);
      assertThat(reader.open(null).rows()).isEqualTo(101);
    }
    add(other, 25_000);
    assertThat(fileBytes()).isLessThanOrEqualTo(80 << 20);
  }

  @Test
  void aFileThatDoesNotFitBesideTheOneBeforeTakesItsMemoryFromUnderAnIdleReader()
      throws IOException {
    TableSettings settings = keeping(0);
    Table before = show("a", settings);
    add(before, 40_000);
    before.close();
    Object file = Files.getAttribute(folder.resolve("a"), "fileKey");
    try (var idle = new AttachedTable(folder.resolve("a"), clock);
        var busy = new AttachedTable(folder.resolve("a"), clock)) {
      TableView old = idle.open(null);
      Table first = open("a", -2, settings);
      assertThatThrownBy(() -> add(first, 39_000)).hasMessageContaining("no room for two files");
      first.close();

      Table second = open("a", -2, settings);
      add(second, 39_000);
      second.showToReaders();
      assertThatThrownBy(() -> Model.read(old, "row1")).isInstanceOf(ViewExpiredException.class);
      assertThatThrownBy(() -> busy.open(null)).isInstanceOf(NotReadyException.class);
      assertThat(folder.resolve("a")).as("it is behind what readers had").doesNotExist();

      add(second, 1001);
      assertThat(Files.getAttribute(folder.resolve("a"), "fileKey")).isEqualTo(file);
      for (AttachedTable reader : List.of(idle, busy)) {
        assertThat(Model.read(reader.open(null), "row40000")).containsKey("v");
      }
      second.close();
      assertThat(open("a", -2, settings).digest()).isEqualTo(second.digest());
    }
  }

  @Test
  void aWritersOwnReadersGoOnWithItsDeletedFile() throws IOException {
    Table table = show("a", keeping(0));
    long version = table.version();
    Files.delete(folder.resolve("a"));
    try (var reader = SharedTables.attach(table, folder.resolve("a"), clock)) {
      table.close();
      reader.check();
      assertThat(reader.open(null).version()).isEqualTo(version);
    }
  }

  @Test
  void droppedRowsDoNotPassForAnEmptyTable() throws IOException {
    Table table = show("a", keeping(0));
    var all = new BitSet();
    all.set(0, Shards.COUNT);
    try (var reader = new AttachedTable(folder.resolve("a"), clock)) {
      table.distrust(all);
      Stage nothing = table.stage(table.version(), table.position());
      nothing.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      nothing.switchOver();
      for (TableView view : List.of(reader.open(null), table.newView().open())) {
        assertThatThrownBy(view::unlessEmptied).isInstanceOf(NotReadyException.class);
        assertThat(view.isOpen()).isFalse();
      }

      table.distrust(new BitSet());
      assertThat(reader.open(null).unlessEmptied().rows()).isZero();
      assertThat(table.newView().open().unlessEmptied().rows()).isZero();
    }
  }

  @Test
  void readersAreToldThatDroppedRowsAreNotReadyAndThatDistrustedOnesAreDamaged()
      throws IOException {
    Table table = show("a", keeping(0));
    var all = new BitSet();
    all.set(0, Shards.COUNT);
    try (var reader = new AttachedTable(folder.resolve("a"), clock)) {
      table.reserveRoomFor(new Manifest(null, List.of()));
      table.distrust(all);
      assertThatThrownBy(() -> Model.read(reader.open(null), "k"))
          .isInstanceOf(NotReadyException.class);
      assertThatThrownBy(() -> Model.read(table.newView().open(), "k"))
          .isInstanceOf(NotReadyException.class);

      assertThatThrownBy(reader.open(null)::requireRows).isInstanceOf(NotReadyException.class);
      table.distrust(new BitSet());
      table.distrust(all);
      reader.open(null).requireRows();
      assertThatThrownBy(() -> Model.read(reader.open(null), "k"))
          .isInstanceOf(DivergedException.class);
    }
  }

  @Test
  void aBuildThatIsTooLargeLeavesRoomToMoveOutOfTheFileThatItSwelled() throws IOException {
    Table other = show("b", keeping(0));
    TableSettings settings = keeping(0);
    Table table = show("a", settings);
    add(table, 5000);
    try (Table build = Fixtures.emptyTable(Fixtures.SETTINGS, clock)) {
      add(build, 80_000);
      Stage stage = table.stage(2, table.position());
      assertThatThrownBy(() -> stage.replace(build.scan().read(0, Shards.COUNT)))
          .isInstanceOf(TableFullException.class);
      stage.abandon();
    }
    assertThatThrownBy(() -> passTime(table)).hasMessageContaining("smaller file");
    table.close();
    passTime(show("a", settings));

    passTime(other);
    add(other, 30_000);
  }

  @Test
  void aFirstBuildThatIsTooLargeGivesItsRoomBackOnceAnotherIsServed() throws IOException {
    Table other = show("b", keeping(0));
    Table table = SharedTables.open(folder.resolve("a"), -1, keeping(0), clock, _ -> {});
    opened.add(table);
    try (Table build = Fixtures.emptyTable(Fixtures.SETTINGS, clock)) {
      add(build, 1000);
      RowChunk small = build.scan().read(0, Shards.COUNT);
      add(build, 80_000);
      Stage first = table.stage(1, 0);
      assertThatThrownBy(() -> first.replace(build.scan().read(0, Shards.COUNT)))
          .isInstanceOf(TableFullException.class);
      first.abandon();
      passTime(table);
      Stage second = table.stage(2, 0);
      second.replace(small);
      second.switchOver();
    }
    table.freshAsOf(clock.nanos());
    table.showToReaders();
    passTime(table);
    passTime(other);
    add(other, 30_000);
    add(table, 5000);
    try (var reader = new AttachedTable(folder.resolve("a"), clock)) {
      assertThat(Model.read(reader.open(null), "row4999")).containsKey("v");
    }
  }

  @Test
  @ExpectedToFail(
      value = "a file shrinks only by a copy, which needs room",
      withExceptions = TableFullException.class)
  void aTableThatHasFilledTheTmpfsAndShrunkGivesItsRoomBack() throws IOException {
    Table other = show("b", keeping(0));
    Table shrunk = show("a", keeping(0));
    fill(shrunk);
    delete(shrunk, 10_000, (int) shrunk.position());
    fill(other);
    passTime(shrunk);
    passTime(other);
    add(other, 10_000);
  }

  @Test
  @ExpectedToFail(
      value = "the copy is made before the old file goes",
      withExceptions = AssertionError.class)
  void aMoveToASmallerFileStaysUnderTheCap() throws IOException {
    var peak = new AtomicLong();
    tmpfs = new Tmpfs(() -> (1 << 30) - peak.accumulateAndGet(fileBytes(), Math::max), 2, 0);
    var cap = new SharedCap(80 << 20, 2);
    TableSettings settings = keeping(0).withShare(cap.newShare());
    Table other = show("b", keeping(0).withShare(cap.newShare()));
    Table shrunk = show("a", settings);
    add(shrunk, 45_000);
    delete(shrunk, 10_000, 45_000);
    fill(other);
    assertThatThrownBy(() -> passTime(shrunk)).hasMessageContaining("smaller file");
    shrunk.close();
    open("a", -1, settings);
    assertThat(peak).hasValueLessThanOrEqualTo(82 << 20);
  }

  @Test
  @ExpectedToFail(
      value = "a reader has no thread, and would fault on a file that was emptied under it",
      withExceptions = AssertionError.class)
  void anIdleReaderKeepsNoMemoryOfADroppedTable() throws IOException {
    show("a", keeping(0)).close();
    try (var _ = new AttachedTable(folder.resolve("a"), clock)) {
      SharedTables.drop(folder.resolve("a"));
      clock.advance(Duration.ofMinutes(1));
      assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
          .noneMatch(mapping -> mapping.contains(folder.toString()));
    }
  }

  @Test
  void theMostTablesFindAddressesUnderAnyCap() throws IOException {
    tmpfs = new Tmpfs(() -> 1L << 40, 128, 0);
    for (int i = 0; i < 128; i++) {
      open("t" + i, -1, keeping(0).withMemoryCapBytes(1L << 40));
    }
  }
}
