package io.tidemark.store;

import static io.tidemark.store.Fixtures.apply;
import static io.tidemark.store.Model.bytes;
import static io.tidemark.store.ReaderProcess.HEX;
import static io.tidemark.store.ReaderProcess.show;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.Change;
import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.Shards;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.simkit.Seed;
import io.tidemark.store.ReaderProcess.Answer;
import io.tidemark.store.ReaderProcess.Language;
import io.tidemark.store.file.SharedPath;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** One set of cases, which holds the reader of each language to the answers of Java's. */
@ParameterizedClass
@EnumSource(Language.class)
class OtherLanguagesTest {
  /** So long that views expire only when a test moves the writer's clock. */
  private static final TableSettings SETTINGS = new TableSettings(1L << 30, Duration.ofHours(1));

  private static final List<byte[]> KEYS = Timeline.KEYS.stream().map(Model::bytes).toList();

  @TempDir static Path built;
  @TempDir Path folder;
  @Parameter Language language;

  private final SplittableRandom random = new SplittableRandom(Seed.fresh());
  private final Fixtures.ManualClock clock = new Fixtures.ManualClock();
  private Path path;
  private Table table;
  private AttachedTable attached;
  private ReaderProcess reader;
  private List<byte[]> names = List.of();

  @BeforeEach
  void attach() throws IOException {
    path = folder.resolve("default.table");
    attached = new AttachedTable(path, clock);
    openWriter();
    reader = new ReaderProcess(language, built, folder);
    reader.ask("attach", "default").ok();
    reader.ask("names").ok();
    assertThat(reader.ask("open").status()).isEqualTo("not-ready");
    Timeline.refreshBySnapshot(table);
  }

  @AfterEach
  void close() throws IOException {
    table.close();
    attached.close();
    if (reader != null) {
      reader.close();
    }
  }

  private void openWriter() throws IOException {
    table = SharedTables.open(path, -1, SETTINGS, clock, _ -> {});
    Timeline.ignoreClocks(table);
  }

  private TableView openBoth() {
    TableView view = attached.open(null);
    assertThat(reader.ask("open").ok())
        .containsExactly("" + view.version(), "" + view.position(), "" + view.time());
    return view;
  }

  private void lookFor(List<byte[]> wanted) {
    names = wanted;
    reader.ask("names", wanted).ok();
  }

  /**
   * The store keeps the second and third as a number and as nibbles. Readers have room for four.
   */
  @Test
  void packedFloatsAreReadHoweverTheirBytesAreKept() {
    List<String> values =
        List.of("\0\0 ?abcd", "1234", "1:2,3_4|", "", "odd", "five floats are more");
    var keys = new ArrayList<String>(List.of("no such row", "other"));
    apply(table, Change.put("other", Map.of("b", "abcd")));
    for (String value : values) {
      keys.add("k" + value);
      apply(table, Change.put(keys.getLast(), Map.of("a", "x", "vector", value)));
    }
    var expected =
        List.of(
            "-1:",
            "-1:",
            "2:0000203f61626364",
            "1:31323334",
            "2:313a322c335f347c",
            "0:",
            "-1:",
            "5:");
    lookFor(List.of(bytes("vector")));
    try (TableView view = openBoth()) {
      assertThat(reader.ask("floats", keys.toArray(String[]::new)).ok()).isEqualTo(expected);
      assertThat(keys.stream().map(key -> floats(view.get(bytes(key))))).isEqualTo(expected);
    }
  }

  private static String floats(Row row) {
    var into = new float[4];
    int count = row == null ? Row.ABSENT : row.floats(TagName.of("vector"), into);
    var bytes = ByteBuffer.allocate(count > into.length ? 0 : Float.BYTES * Math.max(0, count));
    bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(into, 0, bytes.limit() / Float.BYTES);
    return count + ":" + HEX.formatHex(bytes.array());
  }

  private void passALifetime() {
    clock.advance(SETTINGS.viewLifetime());
    Fixtures.settle(table);
  }

  private void compareReads(TableView view, List<byte[]> keys) {
    List<Row> rows = view.getAll(keys);
    List<String> whole = rows.stream().map(row -> show(row == null ? null : row.tags())).toList();
    compare(reader.ask("get", keys), whole);
    compare(reader.ask("batch", keys), whole);
    var matcher = TagMatcher.of(names.stream().map(TagName::of).toList());
    compare(
        reader.ask("match", keys),
        rows.stream().map(row -> row == null ? "none" : matches(row, matcher)).toList());
  }

  private String matches(Row row, TagMatcher matcher) {
    var text = new StringBuilder();
    IntStream.range(0, row.match(matcher))
        .mapToObj(matcher::found)
        .sorted(Comparator.comparing(names::get, Arrays::compareUnsigned))
        .forEachOrdered(index -> {
          byte[] name = names.get(index);
          text.append(index).append('#').append(show(name, row.tag(name), row.deadline(name)));
        });
    return text + ";";
  }

  private void compareScan(TableView view, List<byte[]> keys) {
    var inJava = new ArrayList<String>();
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      view.forEachRow(shard, (key, row) -> inJava.add(HEX.formatHex(key) + ":" + show(row.tags())));
    }
    compare(reader.ask("scan"), inJava);
    assertThat(inJava)
        .isEqualTo(
            keys.stream()
                .filter(key -> view.get(key) != null)
                .sorted(
                    Comparator.<byte[]>comparingInt(Shards::of)
                        .thenComparing(Arrays::compareUnsigned))
                .map(key -> HEX.formatHex(key) + ":" + show(view.get(key).tags()))
                .toList());
  }

  private static void compare(Answer answer, List<String> expected) {
    assertThat(answer.ok().size()).isEqualTo(expected.size());
    for (int i = 0; i < expected.size(); i++) {
      assertThat(answer.words().get(i)).isEqualTo(expected.get(i));
    }
  }

  @Test
  void anIdleReaderLeavesADroppedTableForItsSuccessor() throws IOException {
    Timeline.refreshBySnapshot(table);
    long dropped = openBoth().version();
    table.close();
    SharedTables.drop(path);
    openWriter();
    Timeline.refreshBySnapshot(table);
    assertThat(openBoth().version()).isEqualTo(table.version()).isLessThan(dropped);
  }

  @Test
  void itTakesAnotherLogsFileAtAnyPositionOnlyIfThatWasTheHeadLater() throws IOException {
    Timeline.refreshBySnapshot(table);
    table.describeLog(new UUID(0, 1), 0);
    table.logFreshAsOf(5_000_000_000L);
    long former = openBoth().version();
    for (long nanos : new long[] {4_000_000_000L, 6_000_000_000L}) {
      table.close();
      SharedTables.delete(path);
      openWriter();
      Timeline.refreshBySnapshot(table);
      table.describeLog(new UUID(0, 2), 0);
      table.logFreshAsOf(nanos);
      attached.check();
      long due = nanos > 5_000_000_000L ? table.version() : former;
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> reader.ask("open").ok().getFirst().equals("" + due));
      assertThat(openBoth().version()).isEqualTo(due);
    }
    assertThat(table.version()).isLessThan(former);
  }

  @Test
  void aReaderSurvivesForksAndAChangeOfDirectory() throws IOException {
    ProcessBuilder python = Language.PYTHON.build(built, "driver");
    python.command(
        "python3", "-B", "-Xfaulthandler", "../clients/python/test/forks.py", folder.toString());
    assertThat(ReaderProcess.run(python)).endsWith("read\n");
  }

  @Test
  void oldAndNewViewsAgreeThroughChangesRefreshesRenewalsAndATakeover() throws IOException {
    lookFor(
        IntStream.range(0, 400).mapToObj(i -> bytes("topic." + i % 40 + "." + i / 40)).toList());
    int roundsSinceRenewal = -1;
    for (int round = 1; roundsSinceRenewal < 2; round++) {
      assertThat(round).as("rounds until the dictionary is renewed").isLessThan(30);
      TableView earlier = openBoth();
      int known = table.names();
      for (int i = 0; i < 150; i++) {
        Timeline.applyNext(table);
        table.work(1000);
      }
      if (round % 2 == 0) {
        Timeline.refreshByDelta(table);
      }
      compareReads(earlier, KEYS);
      known = Math.max(known, table.names());
      passALifetime();
      passALifetime();
      roundsSinceRenewal += roundsSinceRenewal >= 0 || table.names() < known ? 1 : 0;
      compareScan(openBoth(), KEYS);
    }
    table.close();
    openWriter();
    Timeline.applyNext(table);
    compareReads(openBoth(), KEYS);
  }

  @Test
  void keysOfEveryLengthAndTagsOfAnyBytesAgree() {
    var rows = new RandomRows(random).withDeadlines();
    var keys = new TreeSet<byte[]>(Arrays::compareUnsigned);
    var wanted = new TreeSet<byte[]>(Arrays::compare);
    var changes = new ArrayList<Change>();
    for (int length = 1; length <= Limits.KEY_BYTES; length++) {
      byte[] key = rows.bytes(length);
      keys.add(key);
      keys.add(rows.bytes(1 + length % 20));
      changes.add(Change.put(key, rows.tags()).at(1 << 16));
      wanted.add(rows.name());
    }
    keys.addAll(KEYS);
    lookFor(List.copyOf(wanted));
    table.apply(changes, changes.size());
    compareReads(openBoth(), List.copyOf(keys));
    compareScan(openBoth(), List.copyOf(keys));
    compareReads(openBoth(), List.of());
    compareReads(openBoth(), List.of(new byte[0]));
  }

  @Test
  void aFewNamesAreFoundInARowOfManyPages() {
    var tags = new Tags.Builder();
    for (int i = 0; i < 5000; i++) {
      tags.put(bytes("n" + i), bytes(i + "v".repeat(200)));
    }
    apply(table, Change.put(bytes("wide"), tags.build()));
    TableView view = openBoth();
    for (int i = 0; i < 200; i++) {
      lookFor(List.of(bytes("n" + (4900 + i)), bytes(i % 2 == 0 ? "a" : "z"), bytes("n" + i)));
      var matcher = TagMatcher.of(names.stream().map(TagName::of).toList());
      compare(reader.ask("match", "wide"), List.of(matches(view.get(bytes("wide")), matcher)));
    }
  }

  @Test
  void aViewFollowsTheFileAsItGrowsUntilItExpires() throws IOException {
    TableView view = openBoth();
    long before = Files.size(path);
    Timeline.KEYS.forEach(key -> apply(table, Fixtures.put(key, 10_000)));
    assertThat(Files.size(path)).isGreaterThan(before);
    compareReads(view, KEYS);

    passALifetime();
    for (String read : List.of("get", "batch", "match")) {
      assertThat(reader.ask(read, KEYS).status()).isEqualTo("expired");
      assertThat(reader.ask(read, "absent").status()).isEqualTo("expired");
    }
  }

  @Test
  void aKeyThatIsNotHeldOrNotTrustedNeverLooksAbsent() {
    int shard = Model.shard("absent");
    var shards = new BitSet();
    shards.set(shard);
    table.distrust(shards);
    openBoth();
    for (String read : List.of("get", "batch", "match", "scan")) {
      assertThat(reader.ask(read, "absent").status()).isEqualTo("diverged");
    }

    table.distrust(new BitSet());
    table.holdGroups(new Groups(~(1L << Shards.groupOf(shard))));
    compareScan(openBoth(), KEYS);
    for (String read : List.of("get", "batch", "match")) {
      assertThat(reader.ask(read, "absent").status()).isEqualTo("not-held");
    }
  }

  @Test
  void withNoWriterStalenessGrowsAndTagsExpire() throws IOException {
    reader.ask("open").ok();
    assertThat(reader.ask("staleness").number(0)).isEqualTo(-1);

    // A writer that last spoke 5 seconds ago, after which the machine was paused for a day.
    for (long pausedMillis : new long[] {0, 86_400_000}) {
      var past = new BootClock();
      past.aheadNanos = -5_000_000_000L;
      past.wallAheadMillis = -5000 - pausedMillis;
      table.close();
      table = SharedTables.open(path, -1, SETTINGS, past, _ -> {});

      long then = past.nanos();
      long second = 1_799_000_000 + pausedMillis;
      Tags tags = Tags.of(Map.of("n", "1"));
      table.setTime(second * 1000, then);
      apply(
          table,
          Change.put(bytes("gone"), tags.withDeadline(second + 4)),
          Change.put(bytes("kept"), tags.withDeadline(second + 3600)));
      table.freshAsOf(then);
      table.close();

      reader.ask("open").ok();
      long staleness = reader.ask("staleness").number(0) - pausedMillis;
      long most = 5002 + 2 * (past.nanos() - then) / 1_000_000 + (pausedMillis > 0 ? 1002 : 0);
      assertThat(staleness).isBetween(5000L, most);
      assertThat(reader.ask("get", "gone", "kept").ok())
          .containsExactly("none", show(tags.withDeadline(second + 3600)));
    }
  }

  @Test
  void theWallClockStandsInUntilTheLogsTimeIsKnown() throws IOException {
    try (Table other =
        SharedTables.open(folder.resolve("other.table"), -1, SETTINGS, clock, _ -> {})) {
      Timeline.refreshBySnapshot(other);
      Tags tags = Tags.of(Map.of("n", "1")).withDeadline(1000);
      apply(other, Change.put(bytes("old"), tags));
      reader.ask("attach", "other").ok();
      long before = System.currentTimeMillis() / 1000;
      assertThat(reader.ask("open").number(2)).isBetween(before, System.currentTimeMillis() / 1000);
      assertThat(reader.ask("get", "old").ok()).containsExactly("none");

      Timeline.ignoreClocks(other);
      apply(other, Change.delete("any").at(999));
      assertThat(reader.ask("open").number(2)).isEqualTo(999);
      assertThat(reader.ask("get", "old").ok()).containsExactly(show(tags));
    }
  }

  @Test
  void itMovesToAFileThatReplacesItsOwn() throws IOException {
    lookFor(List.of(bytes("at"), bytes("topic.0.1")));
    table.close();
    openBoth();
    Files.write(path, new byte[] {'?'}, StandardOpenOption.WRITE);
    openWriter();
    compareReads(openBoth(), KEYS);

    Timeline.refreshBySnapshot(table);
    Timeline.refreshByDelta(table);
    assertThat(openBoth().version()).isEqualTo(2);
    compareReads(openBoth(), KEYS);
  }

  @Test
  void misuseIsRefused() throws IOException {
    openBoth();
    reader.ask("detach").ok();
    assertThat(reader.ask("get", KEYS).status()).isEqualTo("expired");
    assertThat(reader.ask("open").status()).isEqualTo("not-ready");
    assertThat(reader.ask("names", "twice", "twice").status()).isEqualTo("invalid");
    for (String name : List.of("", "../default", "Default", "9", "n".repeat(64))) {
      assertThat(reader.ask("attach", name).status()).isEqualTo("invalid");
    }
    Files.writeString(folder.resolve("notes.table"), "not a table");
    assertThat(reader.ask("attach", "notes").status()).isEqualTo("incompatible");
  }

  @Test
  void theExamplePrintsARow() throws IOException {
    apply(table, Change.put("user-17", Map.of("age", "34", "city", "Oslo")));
    ProcessBuilder example = language.build(built, "example");
    example.command().addAll(List.of(folder.toString(), "default", "user-17"));
    assertThat(ReaderProcess.run(example)).isEqualTo("may be stale\nage=34\ncity=Oslo\n");
  }

  @Test
  void itLeavesADeletedFileForTheNextOnceThatHasCaughtUp() throws IOException {
    apply(table, Fixtures.put("a", 10), Fixtures.put("b", 10));
    long reached = openBoth().position();
    table.close();
    Files.delete(path);
    holdsForASecond(reached);
    openWriter();
    Timeline.refreshBySnapshot(table);
    holdsForASecond(reached);

    apply(table, Fixtures.put("a", 10), Fixtures.put("b", 10), Fixtures.put("c", 10));
    awaitTheWritersState();
  }

  @Test
  void itGoesBackToAFileThatReplacesItsOwnOnlyOnceThatProvesToBeTheHead() throws IOException {
    apply(table, Fixtures.put("a", 10));
    long reached = openBoth().position();
    table.close();
    Files.write(path, new byte[] {'?'}, StandardOpenOption.WRITE);
    openWriter();
    Timeline.refreshBySnapshot(table);
    holdsForASecond(reached);

    table.freshAsOf(new BootClock().nanos() + clock.nanos());
    awaitTheWritersState();
  }

  /** Readers look at the path once a second. */
  private void holdsForASecond(long position) {
    clock.advance(Duration.ofSeconds(2));
    for (long end = System.nanoTime() + 1_100_000_000; System.nanoTime() < end; ) {
      LockSupport.parkNanos(100_000_000);
      assertThat(openBoth().position()).isEqualTo(position);
    }
  }

  private void awaitTheWritersState() {
    clock.advance(Duration.ofSeconds(2));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> reader.ask("open").number(1) == table.position());
    compareReads(openBoth(), KEYS);
  }

  @Test
  void manyNamesAreMatchedInLongRowsOfManyColumns() {
    var keys = new ArrayList<byte[]>();
    for (int row = 0; row < 60; row++) {
      var tags = new HashMap<String, String>();
      for (int tag = random.nextInt(300); tag >= 0; tag--) {
        long digits = random.nextLong() >> random.nextInt(11, 64);
        tags.put(
            "t" + random.nextInt(600),
            BigDecimal.valueOf(digits, random.nextInt(row % 9 + 1)).toPlainString());
      }
      keys.add(bytes("long-" + row));
      apply(table, Change.put(keys.getLast(), Tags.of(tags)));
    }
    for (int count : new int[] {1, 20, 90, 400}) {
      lookFor(IntStream.range(0, count).mapToObj(name -> bytes("t" + name)).toList());
      compareReads(openBoth(), keys);
    }
  }

  @Test
  void slicesAgree() {
    compare(
        reader.ask("slices", KEYS),
        IntStream.range(0, KEYS.size())
            .mapToObj(i -> "" + Slice.holding(KEYS.get(i), i % 64 + 1).index())
            .toList());
  }

  @Test
  void aPartOfTheFileThatCannotBeMappedIsNotCalledDamage() throws IOException {

    openBoth();
    Timeline.KEYS.forEach(key -> apply(table, Fixtures.put(key, 10_000)));

    if (language == Language.C) { // The others' runtimes need addresses themselves.
      assertThat(reader.ask("get-with-no-addresses", Timeline.KEYS.getLast()).status())
          .isEqualTo("system");
    }
    compareReads(openBoth(), KEYS);
  }

  @Test
  void itLetsGoOfADeletedFileThatTheAgentDoesNotList() throws IOException {
    long reached = openBoth().position();
    table.close();
    Files.delete(path);
    Files.writeString(folder.resolve("tables"), "other.table\ndefault.table\n");
    holdsForASecond(reached);

    Files.writeString(folder.resolve("tables"), "other.table\n");
    awaitNotReady();
  }

  @Test
  void itLetsGoOfAFileWhoseDeletedFolderItsPathStillLeadsTo() throws Exception {
    Path kept = Files.createTempDirectory(Path.of("/dev/shm"), "tidemark-test");
    // As a mount does, a process's directory leads to a folder after its deletion.
    Process keeper = new ProcessBuilder("cat").directory(kept.toFile()).start();
    try {
      close();
      Path mounted = Path.of("/proc/" + keeper.pid() + "/cwd");
      path = mounted.resolve("default.table");
      openWriter();
      Timeline.refreshBySnapshot(table);
      attached = new AttachedTable(path, clock);
      reader = new ReaderProcess(language, built, mounted);
      reader.ask("attach", "default").ok();
      openBoth();
      table.close();
      Files.delete(path);
      Files.delete(SharedPath.lockOf(path));
      Files.delete(kept);
      awaitNotReady();
    } finally {
      keeper.destroy();
    }
  }

  private void awaitNotReady() {
    clock.advance(Duration.ofSeconds(2));
    assertThatThrownBy(() -> attached.open(null)).isInstanceOf(NotReadyException.class);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> reader.ask("open").status().equals("not-ready"));
  }

  @Test
  void itsTimeGoesBackWithAFileOfAnotherHistory() throws IOException {
    table.timeIsAtLeast(100_000);
    table.freshAsOf(0);
    assertThat(openBoth().time()).isEqualTo(100_000);
    table.close();
    SharedTables.drop(path);
    openWriter();
    Timeline.refreshBySnapshot(table);
    assertThat(openBoth().time()).isLessThan(1000);
  }

  @Test
  void itsTimeGoesBackByAnyAmountWithAnotherLog() {
    table.describeLog(new UUID(0, 1), 0);
    table.timeIsAtLeast(30);
    table.freshAsOf(0);
    assertThat(openBoth().time()).isEqualTo(30);

    table.setOfferedTime(Long.MIN_VALUE / 4, 0);
    Stage adopted = table.stage(1, 0);
    adopted.replace(new Model().snapshot(0, Shards.COUNT));
    adopted.switchOver(true);
    table.describeLog(new UUID(0, 2), 0);
    assertThat(openBoth().time()).isZero();
  }

  @Test
  void soItDoesWithAnotherHistoryOfTheSameLog() throws IOException {
    table.describeLog(new UUID(0, 1), 0);
    table.timeIsAtLeast(30);
    table.freshAsOf(0);
    assertThat(openBoth().time()).isEqualTo(30);

    table.setOfferedTime(Long.MIN_VALUE / 4, 0);
    Stage adopted = table.stage(1, 0);
    adopted.replace(new Model().snapshot(0, Shards.COUNT));
    adopted.switchOver(true);
    table.close();
    openWriter();
    table.freshAsOf(0);
    assertThat(openBoth().time()).isZero();
  }

  @Test
  void itLeavesAHaltedVersionInADeletedFileOnlyForALaterOne() throws IOException {
    var log = new UUID(0, 1);
    Timeline.refreshBySnapshot(table);
    table.describeLog(log, 0);
    assertThat(openBoth().version()).isEqualTo(2);
    table.close();
    Files.delete(path);
    openWriter();
    table.describeLog(log, 2);
    Timeline.refreshBySnapshot(table);
    apply(table, Fixtures.put("a", 10));
    holdsForASecond(0);
    table.freshAsOf(new BootClock().nanos() + clock.nanos());
    holdsForASecond(0);

    Fixtures.load(table, new Model());
    awaitTheWritersState();
  }
}
