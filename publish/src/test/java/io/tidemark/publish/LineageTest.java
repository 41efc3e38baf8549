package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Other versions are published between a nightly job's cut and its publish. */
class LineageTest {
  private final Model table = Model.empty();
  private final SplittableRandom random = new SplittableRandom(1);
  private TestOrigin origin;

  @BeforeEach
  void firstTable(@TempDir Path scratch) throws IOException {
    origin = new TestOrigin(scratch);
    IntStream.range(0, 2_000).forEach(key -> table.row("u" + key).put("v", "" + random.nextLong()));
    publish(table, 0);
    count();
  }

  @AfterEach
  void close() {
    origin.close();
  }

  @ParameterizedTest(name = "the job changes {0} rows")
  @ValueSource(ints = {10, 2_000})
  void theHourlyBuildsChangesAreKeptBesideTheJobsAndTheLogs(int rows) throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    hourly(model -> model.rows().remove("u2"));
    hourly(model -> model.row("new").put("sports", "1"));
    hourly(model -> model.row("u1").put("seen", "100"));
    hourly(model -> model.row("u3").remove("v"));
    for (int key = 0; key < rows; key++) {
      nightly.row("u" + key).put("score", "9");
      table.row("u" + key).put("score", "9");
    }
    table.rows().remove("u2");

    publish(nightly, at);

    assertThat(origin.table(6).digest()).isEqualTo(table.digest());
  }

  @Test
  void forcingTheAuditKeepsThemToo() throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    hourly(model -> model.row("u1").put("optout", "1"));
    origin.publish(nightly, TestOrigin.request(Stamp.at(at), Set.of(Guess.SEAM, Guess.WINDOW)));
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());
  }

  @Test
  void theLedgerHearsOnlyOfItsOwnChecks() throws IOException {
    var forced = Set.of(Guess.SEAM, Guess.WINDOW, Guess.GAP);
    origin.publish(table, TestOrigin.request(Stamp.at(origin.log.head()), forced));
    assertThat(origin.premises.forced()).containsExactly(Guess.GAP);
  }

  @Test
  void aBuildFromAVersionThatWasRolledBackIsRefused() throws IOException {
    hourly(model -> model.row("u1").put("v", "bad"));
    long at = read(cut());
    rollBack(1);
    assertThatThrownBy(() -> publish(table, at)).hasMessageContaining("version 2, which has since");
    rollBack(2);
    publish(table, at);
  }

  @Test
  void itIsJudgedByTheVersionThatWasExported() throws IOException {
    publish(table, origin.log.head());
    count();
    Hold cut = cut();
    rollBack(1);
    long at = read(cut);
    rollBack(2);
    assertThatThrownBy(() -> publish(table, at))
        .hasMessageContaining("version 3, and would undo version 2");
  }

  @Test
  void itReplacesARunFromItsOwnCutButNoWholeBuildFromAnother() throws IOException {
    long at = read(cut());
    Model bad = table.copy();
    bad.row("u5").put("v", "bad");
    publish(bad, at);
    publish(table, at);
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());

    count();
    publish(table, origin.log.head());
    bad.row("u5").put("v", "late");
    assertThatThrownBy(() -> publish(bad, at)).hasMessageContaining("would undo version 4.");
    origin.publish(bad, TestOrigin.request(Stamp.at(at), Set.of(Guess.OLDER)));
  }

  @Test
  void aWholeBuildIsNoRetryOfOneOfChangedRows() throws IOException {
    var whole = TestOrigin.request(Stamp.at(origin.log.head()), Set.of());
    origin.publishChanges(Model.empty(), table, origin.log.head());
    assertThatThrownBy(
            () -> Provenance.checkRetry(origin.history().live().orElseThrow(), whole, null))
        .hasMessageContaining("differs in --changed-only");
  }

  private void count() {
    for (int left = 20; left > 0; left--) {
      origin.write(Change.increment("u1", "seen", 1));
      table.row("u1").merge("seen", "1", (old, _) -> "" + (Long.parseLong(old) + 1));
    }
  }

  private Hold cut() {
    return origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
  }

  private long read(Hold cut) {
    return origin
        .hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.LIVE, Duration.ZERO)
        .join()
        .position();
  }

  private void hourly(Consumer<Model> job) throws IOException {
    count();
    Model read = table.copy();
    job.accept(table);
    origin.publishChanges(read, table, origin.log.head());
    count();
  }

  private void publish(Model build, long at) throws IOException {
    origin.publish(build, TestOrigin.request(Stamp.at(at), Set.of()));
  }

  private void rollBack(long to) throws IOException {
    new Publisher(origin.site)
        .rebuild(origin.history().next(), new Terms("", to, false, false), Consent.ASSUMED);
  }

  @Test
  void changedRowsCannotClaimRecordsThatTheirBaseLacks() {
    var past = new SourcePast(0, List.of(), 99, Holders.from(SourcePast.LACKING), 99, null);
    origin.started.add(new Cursors.Source("t", "", 99, -1, 0, false, "", "", List.of(), past));
    var request = changedOnly(Map.of("t", 99L));
    assertThatThrownBy(() -> origin.publish(Model.empty(), request))
        .hasMessageContaining("up to offset 99");
  }

  @Test
  void norCanTheyStartASourcePastItsRecords() throws IOException {
    assertThatThrownBy(() -> origin.publish(Model.empty(), changedOnly(Map.of("new", 99L))))
        .hasMessageContaining("up to offset 99");
    origin.publish(Model.empty(), changedOnly(Map.of("new", -1L)));
  }

  @Test
  void aTypedPositionWhoseCutHasEndedUndoesNoHourlyBuild() throws IOException {
    long at = origin.log.head();
    Model nightly = table.copy();
    hourly(model -> model.row("u1").put("optout", "1"));
    assertThatThrownBy(() -> publish(nightly, at)).hasMessageContaining("would undo version 2");
    publish(table, origin.log.head());
  }

  @Test
  void aTypedPositionUndoesNoRollback() throws IOException {
    hourly(model -> model.row("u1").put("v", "bad"));
    rollBack(1);
    assertThatThrownBy(() -> publish(table, origin.log.head())).hasMessageContaining("rolled back");
  }

  @Test
  void aRowThatWasWrittenWhileAnHourlyBuildDeletedItStaysDeleted() throws IOException {
    long at = read(cut());
    Model exported = table.copy();
    Model nightly = table.copy();
    nightly.row("u2").put("score", "9");
    table.rows().remove("u2");
    origin.write(Change.increment("u2", "n", 1));
    origin.publishChanges(exported, table, at);
    table.row("u2").put("n", "1");
    publish(nightly, at);
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());
  }

  @Test
  void aCopyOfABadBuildIsRefusedOnAnIdleTableToo() throws IOException {
    table.row("u5").put("v", "bad");
    publish(table, origin.log.head());
    long at = read(cut());
    rollBack(1);
    assertThatThrownBy(() -> publish(table, at)).hasMessageContaining("rolled back");
  }

  @Test
  void laterChangesDoNotHideWhatTheHourlyBuildDidAndASecondRunIsRefused() throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    nightly.row("u2").put("score", "9");
    nightly.rows().remove("u3");
    hourly(model -> model.rows().remove("u2"));
    hourly(model -> model.row("u3").put("h", "1"));
    for (String key : List.of("u2", "u3")) {
      origin.write(Change.increment(key, "n", 1));
      table.row(key).put("n", "1");
    }
    publish(nightly, at);
    assertThat(origin.table(4).digest()).isEqualTo(table.digest());
    assertThatThrownBy(() -> publish(nightly, at)).hasMessageContaining("would undo version 2, 3");
  }

  @Test
  void aRetryOfChangedRowsPassesAcrossAnUpgrade() throws IOException {
    publish(table, origin.log.head()); // Release 0.4.0 records every build so.

    var earlier = origin.history().live().orElseThrow();
    Provenance.checkRetry(earlier, changedOnly(null), earlier.terms().basis().files());
  }

  private PublishRequest changedOnly(Map<String, Long> offsets) {
    return PublishRequest.builder(origin.log.head(), List.of("line"))
        .offsets(offsets)
        .partial(true)
        .build();
  }

  @Test
  void aWarehouseJobKeepsTheHourlyBuildsThatItsOffsetsHaveNotPassed() throws IOException {
    hourly(model -> model.row("u4").put("v", "passed"));
    var stamp = new Stamp(0, Map.of());
    publish(table, origin.log.head());
    Model nightly = table.copy();
    nightly.row("u1").remove("seen");
    for (int hour = 0; hour < 20; hour++) {
      String key = "u" + (100 + hour);
      hourly(model -> model.rows().remove(key));
    }
    hourly(model -> model.row("u3").put("v", "hourly"));
    for (Model model : List.of(nightly, table)) {
      model.row("u3").put("score", "9");
      model.row("u4").put("v", "nightly");
    }
    for (int run = 0; run < 2; run++) {
      origin.publish(nightly, TestOrigin.request(stamp, Set.of()));
      assertThat(origin.table(origin.history().next() - 1).digest()).isEqualTo(table.digest());
    }
  }

  @Test
  void anHourlyBuildThatIsTooLargeForADeltaKeepsItsDeletions() throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    nightly.row("u2").put("score", "9");
    hourly(model -> {
      model.rows().values().forEach(row -> row.put("v", "" + random.nextLong()));
      model.rows().remove("u2");
    });
    assertThat(origin.history().live().orElseThrow().deltas()).isEmpty();
    origin.write(Change.increment("u2", "n", 1));
    table.row("u2").put("n", "1");
    publish(nightly, at);
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());
  }

  @Test
  void aTypedPositionUndoesNoHourlyBuildOfAnIdleTable() throws IOException {
    Model nightly = idleHourly();
    assertThatThrownBy(() -> publish(nightly, origin.log.head())).hasMessageContaining("version 2");
    publish(table, cut().position());
  }

  @Test
  void norOneThatReleaseFourTook() throws IOException {
    long at = read(cut());
    Model nightly = idleHourly();
    origin.asReleaseFour();
    assertThatThrownBy(() -> publish(nightly, at)).hasMessageContaining("would undo version 2");
  }

  @Test
  void theWholeBuildsOfAnIdleTableGoOnAcrossAnUpgradeAndARollback() throws IOException {
    publish(table, origin.log.head());
    origin.asReleaseFour();
    table.row("u5").put("v", "bad");
    publish(table, origin.log.head());
    rollBack(2);
    table.row("u5").put("v", "good");
    publish(table, origin.log.head());
  }

  @Test
  void anErasureTakesNoOffsetsPastAnHourlyBuild() throws IOException {
    long direct = origin.log.head();
    origin.write(List.of(origin.log.from("feed", List.of(Change.delete("u7")), random)));
    table.rows().remove("u7");
    Model nightly = idleHourly();
    origin.write(Change.erase("nobody"));
    origin.holds.add(new Hold("unread", Hold.Kind.CUT, direct, 0, null, List.of(), 0, 0));
    origin.publish(
        nightly, TestOrigin.request(new Stamp(direct, Map.copyOf(origin.log.sources)), Set.of()));
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());
  }

  @Test
  void aLaterCutTakesNoOffsetsPastAnHourlyBuild() throws IOException {
    Map<String, Long> offsets = feed();
    feed();
    Model nightly = idleHourly();
    origin.publish(nightly, TestOrigin.request(new Stamp(read(cut()), offsets), Set.of()));
    assertThat(origin.table(3).digest()).isEqualTo(table.digest());
  }

  @Test
  void anOldPositionDoesNotHoldBackOffsetsThatHavePassedAnHourlyBuild() throws IOException {
    long direct = origin.log.head();
    feed();
    Model nightly = idleHourly();
    origin.publish(nightly, TestOrigin.request(new Stamp(direct, feed()), Set.of()));
    assertThat(origin.table(3).digest()).isEqualTo(nightly.digest());
  }

  @Test
  void offsetsFromBeforeThePublishOfAnHourlyBuildOfReleaseFourAreRefused() throws IOException {
    long direct = origin.log.head();
    Model nightly = table.copy();
    var request = TestOrigin.request(new Stamp(direct, feed()), Set.of());
    feed();
    table.row("u1").put("optout", "1");
    origin.publishChanges(nightly, table, direct);
    origin.asReleaseFour();
    assertThatThrownBy(() -> origin.publish(nightly, request)).hasMessageContaining("version 2");
    origin.publish(nightly, TestOrigin.request(new Stamp(direct, feed()), Set.of()));
  }

  @Test
  void aBuildThatIsPutBackKeepsNoTagOfTheBadOneForAnHourlyBuildWhichThatReplaced()
      throws IOException {
    long direct = origin.log.head();
    var yesterday = TestOrigin.request(new Stamp(direct, feed()), Set.of());
    origin.publish(table, yesterday);
    Model good = idleHourly();
    var today = TestOrigin.request(new Stamp(direct, feed()), Set.of());
    Model bad = table.copy();
    table.row("u2").put("h", "1");
    origin.publishChanges(bad, table, origin.log.head());
    bad.row("u1").put("optout", "bad");
    origin.publish(bad, today);
    origin.publish(good, yesterday);
    good.row("u2").put("h", "1");
    assertThat(origin.table(6).digest()).isEqualTo(good.digest());
  }

  @Test
  void norInARowThatTheMendedBuildLeavesOut() throws IOException {
    var request = TestOrigin.request(new Stamp(origin.log.head(), feed()), Set.of());
    Model nightly = idleHourly();
    nightly.row("u1").put("score", "bad");
    origin.publish(nightly, request);
    nightly.rows().remove("u1");
    origin.publish(nightly, request);
    assertThat(origin.table(4).digest()).isEqualTo(table.digest());
  }

  @Test
  void suchARowHasTheLogsChangesAndThoseOfItsLastHourlyBuild() throws IOException {
    var request = TestOrigin.request(new Stamp(origin.log.head(), feed()), Set.of());
    Model nightly = idleHourly();
    hourly(model -> model.row("u2").put("h", "1"));
    nightly.row("u1").put("v", "bad");
    origin.publish(nightly, request);
    hourly(model -> model.row("u2").put("h", "2"));
    nightly.rows().keySet().removeAll(Set.of("u1", "u2"));
    for (int version = 6; version <= 7; version++) {
      origin.publish(nightly, request);
      assertThat(origin.table(version).digest()).isEqualTo(table.digest());
    }
  }

  @Test
  void withoutItsEarlierStateOnlyABuildThatLeavesItOutIsRefused() throws IOException {
    origin.features = List.of(Features.RELEASE_5);
    var request = TestOrigin.request(new Stamp(origin.log.head(), feed()), Set.of());
    Model nightly = idleHourly();
    nightly.rows().values().forEach(row -> row.put("v", "" + random.nextLong()));
    origin.publish(nightly, request);
    origin.lost = origin.history().get(2).orElseThrow().chain().snapshot().manifest()::equals;
    origin.publish(nightly, request);
    nightly.rows().remove("u1");
    assertThatThrownBy(() -> origin.publish(nightly, request))
        .hasMessageContainingAll("the row \"u1\"", "version 2");
  }

  @ParameterizedTest(name = "the first night gives the row: {0}; no write follows it: {1}")
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void butNotIfTheEditsHaveItWhole(boolean gives, boolean idle) throws IOException {
    var request = TestOrigin.request(new Stamp(origin.log.head(), feed()), Set.of());
    Model nightly = idleHourly();
    nightly.rows().keySet().removeIf(key -> !gives && key.equals("u1"));
    nightly.rows().values().forEach(row -> row.put("v", "" + random.nextLong()));
    origin.publish(nightly, request);
    if (!idle) {
      count();
    }
    origin.lost = origin.history().get(2).orElseThrow().chain().snapshot().manifest()::equals;
    nightly.rows().remove("u1");
    origin.publish(nightly, request);
    nightly.row("u1").putAll(table.row("u1"));
    assertThat(origin.table(4).digest()).isEqualTo(nightly.digest());
  }

  @Test
  void aJobThatReadNothingKeepsAnHourlyBuildWhichFollowedARollback() throws IOException {
    hourly(model -> model.row("u3").put("v", "bad"));
    long at = cut().position();
    table.row("u3").put("v", "tonight");
    Model nightly = table.copy();
    rollBack(1);
    hourly(model -> model.rows().remove("u2"));
    origin.publish(nightly, fromCut("cut", at));
    assertThat(origin.table(5).digest()).isEqualTo(table.digest());
  }

  @Test
  void aWholeBuildFromAnotherCutAtTheSamePositionIsNoRerun() throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    origin.hold("fix", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    table.rows().remove("u2");
    origin.publish(table, fromCut("fix", at));
    assertThatThrownBy(() -> origin.publish(nightly, fromCut("cut", at)))
        .hasMessageContaining("would undo version 2");
  }

  @Test
  void oneFromALaterCutIsNamedEvenIfTheRowsDoNotShowWhichIsOlder() throws IOException {
    long at = read(cut());
    count();
    publish(table, origin.log.head());
    table.rows().values().forEach(row -> row.remove("seen"));
    table.rows().remove("u1");
    assertThatThrownBy(() -> origin.publish(table, fromCut("cut", at)))
        .hasMessageContaining("would undo version 2");
  }

  @Test
  void anEndedCutOfAnIdleTableIsJudgedByItsOwnVersionOrElseTheOldest() throws IOException {
    long at = origin.log.head();
    Model nightly = idleHourly();
    origin.tenures =
        new Tenures(
            new TreeMap<>(Map.of(1L, at, 2L, at)),
            List.of(new Tenures.EndedCut("before", at, 1), new Tenures.EndedCut("after", at, 2)));
    for (String cut : List.of("before", "forgotten")) {
      assertThatThrownBy(() -> origin.publish(nightly, fromCut(cut, at)))
          .hasMessageContaining("would undo version 2");
    }
    origin.publish(table, fromCut("after", at));
  }

  private PublishRequest fromCut(String name, long at) {
    return PublishRequest.builder(at, List.of("line"))
        .cut(name)
        .point(origin.site.sources().history().head().toString())
        .build();
  }

  @Test
  void keptTagsTakeNoRowPastItsLimit() throws IOException {
    long at = read(cut());
    Model nightly = table.copy();
    nightly.row("u2").put("night", "n".repeat(3 << 20));
    hourly(model -> model.row("u2").put("hour", "h".repeat(3 << 20)));
    assertThatThrownBy(() -> publish(nightly, at)).hasMessageContaining("u2");
  }

  private Map<String, Long> feed() {
    origin.write(List.of(origin.log.from("feed", List.of(Change.delete("nobody")), random)));
    return Map.copyOf(origin.log.sources);
  }

  private Model idleHourly() throws IOException {
    Model before = table.copy();
    table.row("u1").put("optout", "1");
    origin.publishChanges(before, table, origin.log.head());
    return before;
  }
}
