package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.publish.Reverted;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A build goes without reverted changes, and is refused if its job may have read them. */
class BuildAfterRevertTest extends ExpiringStory {
  private static final Tags YES = Tags.of(Map.of("consent", "yes"));
  private static final Tags NO = Tags.of(Map.of("consent", "no"));
  private static final Change JUNK = Change.setTags("u", Map.of("consent", "junk"));

  private Map<String, Tags> job;

  @BeforeEach
  void fill() throws IOException {
    publishPlain(300);
    feed("feed", Change.put("u", YES.toMap()));
    job = live(now);
    job.put("u", NO);
  }

  private Stamp cut() {
    String name = "cut" + origin.holds.size();
    Hold hold = origin.hold(name, Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(hold.readMark(), Hold.Kind.READ, hold.position(), Hold.LIVE, Duration.ZERO).join();
    return Stamp.at(hold.position());
  }

  private Reverted spoil(Change... changes) {
    long before = origin.log.head();
    origin.write(List.of(Write.of(List.of(changes)).at(now).by("etl")));
    return new Reverted("etl", Set.of(), before, origin.log.head(), false);
  }

  private PublishRequest changedRows() {
    return TestOrigin.changedOnly(origin.log.head(), Set.of(Guess.values()));
  }

  private void revert(Reverted changes) throws IOException {
    publish(Map.of("u", YES), Set.of("new"), changedRows().reverting(changes));
  }

  /** A stamp by offsets that has all of the feed, up to a record from after the revert. */
  private Stamp warehouse() {
    feed("feed", Change.delete("nobody"));
    return new Stamp(0, Map.of("feed", origin.log.sources.get("feed")));
  }

  static Stream<Change> badChanges() {
    return Stream.of(
        JUNK,
        Change.setTags("u", YES.toMap()),
        Change.setTags("u", Map.of("other", "junk")),
        Change.delete("u"),
        Change.put("new", YES.toMap()),
        Change.increment("u", "cap", 100).withTtl(Duration.ofHours(1)));
  }

  @ParameterizedTest
  @MethodSource("badChanges")
  void aJobFromBeforeTheChangesAndEveryWarehouseNightGetTheirOwnRows(Change bad)
      throws IOException {
    Stamp stamp = cut();
    revert(spoil(bad));
    job.put("new", NO);

    publish(job, stamp);
    assertThat(live(now)).isEqualTo(job);
    job.put("u", Tags.of(Map.of("score", "1")));
    publish(job, warehouse());
    assertThat(live(now)).isEqualTo(job);
    job.remove("u");
    publish(job, warehouse());
    assertThat(live(now)).isEqualTo(job);
  }

  @ParameterizedTest(name = "on {0} table servers")
  @ValueSource(ints = {0, 3})
  void otherWritersAndHourlyBuildsStillCount(int servers) throws IOException {
    origin.servers.divideAmong(servers);
    Stamp stamp = cut();
    Reverted changes = spoil(JUNK, Change.increment("u", "n", 100));
    write(Change.increment("u", "n", 1));
    publish(Map.of("plain1", YES), changedRows());
    var mended = Tags.of(Map.of("consent", "yes", "n", "1"));
    publish(Map.of("u", mended), changedRows().reverting(changes));

    publish(job, stamp);
    job.putAll(Map.of("plain1", YES, "u", Tags.of(Map.of("consent", "no", "n", "1"))));
    assertThat(live(now)).isEqualTo(job);
  }

  @Test
  void aRowThatTheJobCopiedAndTheRevertLeftIsMendedToo() throws IOException {
    Stamp stamp = cut();
    job = live(now);
    publish(Map.of(), changedRows().reverting(spoil(JUNK)));

    publish(job, TestOrigin.request(stamp, Set.of(Guess.OLDER)));
    assertThat(live(now)).isEqualTo(job);
  }

  @Test
  void aRevertThatWasRolledBackVoidsNothing() throws IOException {
    Stamp stamp = cut();
    revert(spoil(JUNK));
    new Publisher(origin.site).rebuild(++version, new Terms("", 1, false, false), Consent.ASSUMED);

    publish(job, stamp);
    assertThat(live(now).get("u")).isEqualTo(JUNK.tags());
  }

  @Test
  void aBuildRecordsARevertThatIsNotLiveYetSoThatItIsHaltedWithIt() throws IOException {
    Stamp stamp = cut();
    origin.lastLive = 1;
    Reverted changes = spoil(JUNK);
    revert(changes);

    publish(job, stamp);
    assertThat(origin.history().get(3).orElseThrow().terms().basis().kept()).isEqualTo(2);
  }

  @Test
  void aJobThatReadThemIsRefusedUnlessItsRowsOweThemNothing() throws IOException {
    Reverted changes = spoil(JUNK);
    Stamp stamp = cut();
    revert(changes);

    assertThatThrownBy(() -> publish(job, stamp))
        .hasMessageContainingAll("version 2 reverted", "\"etl\"", "--force=reverted");
    publish(job, TestOrigin.request(stamp, Set.of(Guess.REVERTED)));
    assertThat(live(now)).isEqualTo(job);
  }

  @Test
  void evenIfAnotherJobsExportHasMarkedItsCut() throws IOException {
    Reverted changes = spoil(JUNK);
    Hold cut = origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    revert(changes);
    origin.hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.LIVE, Duration.ZERO).join();

    assertThatThrownBy(() -> publish(job, Stamp.at(cut.position())))
        .hasMessageContaining("--force=reverted");
  }

  @Test
  void oneWhoseCutFollowsTheRevertIsNot() throws IOException {
    revert(spoil(JUNK));
    publish(job, cut());
    assertThat(live(now)).isEqualTo(job);
  }

  @ParameterizedTest(name = "the revert records its offsets: {0}")
  @ValueSource(booleans = {true, false})
  void aWarehouseJobIsAskedOnceAboutRevertedRecords(boolean records) throws IOException {
    Stamp lagging = warehouse();
    long before = origin.log.head();
    feed("feed", JUNK);
    Map<String, Long> firsts = records ? Map.copyOf(origin.log.sources) : null;
    revert(new Reverted("topic", Set.of("feed"), before, origin.log.head(), false, firsts));
    if (records) {
      publish(job, lagging);
      assertThat(live(now)).isEqualTo(job);
    }

    assertThatThrownBy(() -> publish(job, warehouse()))
        .hasMessageContainingAll("\"feed\"", "--force=reverted");
    publish(job, TestOrigin.request(warehouse(), Set.of(Guess.REVERTED)));
    publish(job, warehouse());
    assertThat(live(now)).isEqualTo(job);
  }

  @Test
  void aNightFromBeforeTheUpgradeIsNoAnswerAndARepeatedRevertNamesItsTags() throws IOException {
    List<String> upgraded = origin.features;
    origin.features = List.of(Features.RELEASE_5);
    long since = now += 10;
    long before = origin.log.head();
    feed("feed", JUNK);
    revert(new Reverted("topic", Set.of("feed"), before, origin.log.head(), false));
    job.put("u", JUNK.tags());
    publish(job, TestOrigin.request(warehouse(), Set.of(Guess.REVERTED)));
    publish(job, warehouse());
    origin.features = upgraded;

    assertThatThrownBy(() -> publish(job, warehouse())).hasMessageContaining("--force=reverted");
    Times times = Times.of(origin.site, () -> 1000 * now, new Job());
    RevertReport again =
        new Revert("topic", Set.of("feed"), since, now, false)
            .writeTo(
                OutputStream.nullOutputStream(), origin.log.head(), times, origin.site, new Job());
    assertThat(again.contestedSamples())
        .containsExactly(new RevertReport.Place("\"u\"", "\"consent\""));
  }

  @Test
  void soIsAnHourlyJobThatReadsThem() throws IOException {
    long before = origin.log.head();
    feed("feed", JUNK);
    revert(new Reverted("topic", Set.of("feed"), before, origin.log.head(), false));
    Stamp stamp = warehouse();
    var request = TestOrigin.request(stamp, Set.of(), true, 0L, false);

    assertThatThrownBy(() -> publish(Map.of("u", NO), request))
        .hasMessageContaining("--force=reverted");
    publish(Map.of("u", NO), request.forcing(Guess.REVERTED));
    publish(Map.of("u", YES), request);
  }

  @Test
  void aRowThatAWarehouseJobLeavesToAnHourlyBuildStaysMended() throws IOException {
    Stamp stamp = warehouse();
    Reverted changes = spoil(Change.setTags("u", Map.of("other", "junk")));
    var scored = Tags.of(Map.of("consent", "yes", "score", "1"));
    publish(
        Map.of("u", Tags.of(Map.of("consent", "yes", "score", "1", "other", "junk"))),
        changedRows());
    job.remove("u");
    publish(job, stamp);
    publish(Map.of("u", scored), changedRows().reverting(changes));

    publish(job, stamp);
    assertThat(live(now).get("u")).isEqualTo(scored);
  }

  @Test
  void theAuditTakesNoRevertedIncrementForEvidence() throws IOException {
    List<String> keys = IntStream.range(0, 300).mapToObj(key -> "counted" + key).toList();
    var counts = new HashMap<String, Tags>();
    keys.forEach(key -> feed("feed", Change.increment(key, "cap", 1)));
    keys.forEach(key -> counts.put(key, cap(1)));
    Reverted changes =
        spoil(keys.stream().map(key -> Change.increment(key, "cap", 100)).toArray(Change[]::new));
    publish(counts, changedRows().reverting(changes));
    keys.forEach(key -> feed("feed", Change.increment(key, "cap", 1)));
    keys.forEach(key -> job.put(key, cap(2)));

    publish(job, warehouse());
    assertThat(live(now)).isEqualTo(job);
  }
}
