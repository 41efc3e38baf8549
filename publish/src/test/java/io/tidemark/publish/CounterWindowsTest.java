package io.tidemark.publish;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Holders;
import io.tidemark.core.source.SourcePast;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job did to a counter, told from what the counter's expiry did. */
class CounterWindowsTest extends ExpiringStory {
  private Tags resetAfterPassingZero(Change first, Change second) throws IOException {
    write(Change.setTags("v", Map.of("t", "")).withTtl(ofSeconds(100)), first);
    now += 2;
    write(second);
    publish(Map.of("u", Tags.EMPTY), Stamp.at(0));
    return live(now).get("u");
  }

  @Test
  void aCounterThatRoseThroughZeroStaysReset() throws IOException {
    publish(Map.of("u", cap(-2)), Stamp.at(0));
    assertThat(resetAfterPassingZero(count(2, 100), Change.increment("u", "cap", 5)))
        .isEqualTo(cap(7).withDeadline(now + 98));
  }

  @Test
  void withoutItsPastTheBuildIsRefusedAndTheRowIsNamed() throws IOException {
    publish(Map.of("u", cap(-2)), Stamp.at(0));
    loseThePast();
    assertThatThrownBy(() -> resetAfterPassingZero(count(2, 100), Change.increment("u", "cap", 5)))
        .hasMessageContainingAll("the row \"u\"", "--force=window");
    publish(Map.of("u", Tags.EMPTY), TestOrigin.request(Stamp.at(0), Set.of(Guess.values())));
    assertThat(live(now).get("u")).isEqualTo(cap(7).withDeadline(now + 98));
  }

  /** One must come to 5 and the other to 7, and nothing that is left tells them apart. */
  @ParameterizedTest(name = "only a former snapshot had its deadline: {0}")
  @ValueSource(booleans = {true, false})
  void soIsOneWithACounterThatShowsNoDeadline(boolean had) throws IOException {
    publish(Map.of("u", had ? cap(0).withDeadline(now + 1) : cap(-2)), Stamp.at(0));
    loseThePast();
    assertThatThrownBy(() ->
            resetAfterPassingZero(Change.increment("u", "cap", 2), Change.increment("u", "cap", 5)))
        .hasMessageContaining("the row \"u\"");
    origin.lost = _ -> false;
    expiredBy = now;
    publish(Map.of("u", Tags.EMPTY), Stamp.at(0));
    assertThat(live(now).get("u")).isEqualTo(cap(had ? 5 : 7));
  }

  @Test
  void butNotOneWhoseLiveCountRulesOutAnExpiry() throws IOException {
    publish(Map.of("u", cap(10)), Stamp.at(0));
    loseThePast();
    assertThat(
            resetAfterPassingZero(Change.increment("u", "cap", 2), Change.increment("u", "cap", 5)))
        .isEqualTo(cap(7));
  }

  @Test
  void aResetOutlastsTheOldDeadlineIfTheJobSaysThatItCameFirst() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    write(count(4, 10));
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 1000));
    origin.nowMillis = 1000 * (now + 20);
    expiredBy = now + 9;
    publish(built, cut);
    assertThat(live(now + 20).get("u")).isEqualTo(cap(1).withDeadline(now + 1000));
  }

  @Test
  void orIfItKeptATagThatHadExpiredAtItsCut() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    built.put("kept", cap(1).withDeadline(now));
    write(count(4, 10));
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 1000));
    origin.nowMillis = 1000 * (now + 20);
    publish(built, cut);
    assertThat(live(now + 20).get("u")).isEqualTo(cap(1).withDeadline(now + 1000));
  }

  @ParameterizedTest(name = "the job says when it dropped it: {0}")
  @ValueSource(booleans = {true, false})
  void aCounterThatExpiredBetweenTheCutAndTheJobStaysExpired(boolean says) throws IOException {
    publishPlain(10);
    write(count(1, 15));
    Map<String, Tags> built = live(now + 16);
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 86_400));
    expiredBy = says ? Long.valueOf(now + 16) : null;
    now += 20;
    write(Change.delete("other"));
    publish(built, cut);
    assertThat(live(now)).isEqualTo(built);
  }

  @Test
  void aLateIncrementRevivesNoCounter() throws IOException {
    publishPlain(10);
    feed("fast", count(1, 20));
    now += 15;
    feed("slow", count(7, 20));
    now += 6;
    feed("fast", count(1, 1));
    origin.nowMillis = 1000 * (now + 2);
    expiredBy = 0L;
    lagging(Tags.EMPTY);
    assertThat(live(now + 2).getOrDefault("u", Tags.EMPTY)).isEqualTo(Tags.EMPTY);
  }

  /**
   * By Kafka's times its second record joined the first window, so the job has another deadline.
   */
  private Tags afterALateRecord() throws IOException {
    feed("fast", count(1, 10));
    feed("slow", count(7, 10));
    now += 11;
    feed("fast", count(2, 8));
    feed("fast", count(4, 10));
    return cap(4).withDeadline(now + 10);
  }

  @Test
  void aJobWhoseWindowIsNotTheLogsIsAskedAndMayKeepTheLiveCount() throws IOException {
    publishPlain(10);
    Tags built = afterALateRecord();
    assertThatThrownBy(() -> lagging(built))
        .hasMessageContainingAll("the row \"u\"", "--keep-live-counters");
    keepsLiveCounters = true;
    assertThat(lagging(built)).isEqualTo(cap(6).withDeadline(now + 8));
  }

  @Test
  void whichIsNeverThatOfAQueuedVersion() throws IOException {
    publishPlain(10);
    origin.lastLive = 1;
    Tags built = afterALateRecord();
    forcesWindow = true;
    lagging(cap(7000).withDeadline(now + 8));
    forcesWindow = false;
    keepsLiveCounters = true;
    assertThat(lagging(built)).isEqualTo(cap(6).withDeadline(now + 8));
  }

  @Test
  void theLiveCountersAreNoAnswerForASourceThatTheStampCreates() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    var stamp = new Stamp(0, Map.of("new", 5L));
    keepsLiveCounters = true;
    assertThatThrownBy(() -> publish(built, stamp))
        .hasMessageContainingAll("\"new\"", "without --keep-live-counters");
    keepsLiveCounters = false;
    publish(built, stamp);
    assertThat(live(now)).isEqualTo(built);
  }

  @Test
  void norAfterARollbackToATableThatLacksItsRecords() throws IOException {
    publishPlain(10);
    var past = new SourcePast(0, List.of(), 5, Holders.from(SourcePast.LACKING), 5, null);
    origin.started.add(new Cursors.Source("t", "", 5, -1, 0, false, "", "", List.of(), past));
    origin.log.sources.put("t", 5L);
    keepsLiveCounters = true;
    assertThatThrownBy(() -> publish(live(now), new Stamp(0, Map.of("t", 5L))))
        .hasMessageContainingAll("\"t\"", "without --keep-live-counters");
    keepsLiveCounters = false;
    publish(live(now), new Stamp(0, Map.of("t", 5L)));
  }

  @Test
  void butTheyAreForANewSourceWithNoRecords() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    keepsLiveCounters = true;
    publish(built, new Stamp(0, Map.of("new", -1L)));
    assertThat(live(now)).isEqualTo(built);
  }

  @Test
  void aJobThatDropsWhatHadExpiredAtItsCutNeedNotSaySo() throws IOException {
    publishPlain(10);
    write(count(4, 10));
    now += 10;
    Map<String, Tags> built = live(now);
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 1000), Change.increment("new", "cap", 1).withTtl(ofSeconds(5)));
    now += 20;
    write(count(1, 1000), Change.increment("new", "cap", 1).withTtl(ofSeconds(5)));
    Map<String, Tags> before = live(now);
    publish(built, cut);
    assertThat(live(now)).isEqualTo(before);
  }

  @Test
  void aRowThatExpiredForTheJobAloneComesBack() throws IOException {
    publishPlain(10);
    feed("fast", count(1, 10));
    feed("slow", Change.delete("u"));
    feed("fast", count(2, 1000));
    origin.nowMillis = 1000 * (now + 20);
    assertThatThrownBy(() -> lagging(null)).hasMessageContaining("--expired-by");
    expiredBy = now + 20;
    assertThat(lagging(null)).isEqualTo(cap(2).withDeadline(now + 1000));
  }

  @Test
  void butNotOneThatTheJobLeftOutBeforeItExpired() throws IOException {
    publishPlain(10);
    feed("slow", Change.setTags("u", Map.of("a", "")));
    feed("fast", count(1, 10));
    origin.nowMillis = 1000 * (now + 20);
    assertThat(lagging(null).toMap()).containsKey("a");
    expiredBy = 0L;
    assertThat(lagging(null)).isNull();
  }

  @Test
  void aRowWhoseLastTagWasRemovedAfterItsCounterExpiredIsEmpty() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    write(count(4, 10));
    Stamp cut = Stamp.at(origin.log.head());
    write(Change.increment("u", "cap", 1), Change.setTags("u", Map.of("t", "")));
    now += 10;
    write(Change.removeTags("u", "t"));
    expiredBy = now;
    publish(built, cut);
    assertThat(live(now)).containsEntry("u", Tags.EMPTY);
  }

  @Test
  void aFirstBuildGoesByAWholeLog() throws IOException {
    feed("fast", count(1, 10));
    feed("slow", count(700, 100));
    now += 20;
    feed("fast", count(5, 100));
    assertThat(lagging(cap(6).withDeadline(now + 100))).isEqualTo(cap(6).withDeadline(now + 100));
  }

  @Test
  void aCorrectionThatMatchesAClosedWindowIsKept() throws IOException {
    publishPlain(10);
    feed("slow", count(1, 2));
    now += 5;
    feed("fast", count(7, 100));
    assertThat(lagging(cap(6).withDeadline(now + 100))).isEqualTo(cap(6).withDeadline(now + 100));
  }

  /** The only version is later than all that the next build lacks. */
  private Tags behindAnotherJob(Tags first, Tags second) throws IOException {
    publish(Map.of("u", first), Stamp.at(origin.log.head()));
    var stamp = new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast")));
    publish(
        Map.of("u", second),
        TestOrigin.request(stamp, now).forcing(Guess.OLDER).forcing(Guess.TABLE));
    return live(now).get("u");
  }

  @Test
  void anotherJobsCorrectionMovesNoWindow() throws IOException {
    feed("slow", count(1, 100));
    feed("fast", count(1, 50));
    assertThat(behindAnotherJob(cap(1002).withDeadline(now + 100), cap(1).withDeadline(now + 50)))
        .isEqualTo(cap(2).withDeadline(now + 100));
  }

  @Test
  void norDoesItsSayReviveAnExpiredCounter() throws IOException {
    feed("fast", count(1, 5));
    feed("slow", count(1, 100));
    now += 10;
    feed("slow", count(5, 100));
    assertThat(behindAnotherJob(cap(5).withDeadline(now + 100), Tags.EMPTY))
        .isEqualTo(cap(5).withDeadline(now + 100));
  }

  @Test
  void norDoesItEndAWindowThatTheWholeLogShows() throws IOException {
    feed("slow", count(50, 100));
    now += 10;
    feed("fast", count(1, 100));
    Tags last = cap(1).withDeadline(now + 100);
    assertThat(behindAnotherJob(last, last)).isEqualTo(cap(51).withDeadline(now + 90));
  }

  @Test
  void norADeadlineThatOnlyAFormerSnapshotHad() throws IOException {
    publish(Map.of("u", cap(0).withDeadline(now + 1)), Stamp.at(0));
    loseThePast();
    feed("slow", Change.setTags("v", Map.of("t", "")).withTtl(ofSeconds(100)));
    feed("slow", Change.increment("u", "cap", 700));
    now += 2;
    feed("fast", Change.increment("u", "cap", 5));
    assertThatThrownBy(() -> behindAnotherJob(cap(5), cap(6)))
        .hasMessageContainingAll("the row \"u\"", "no longer have the row");
  }

  @Test
  void aLogThatContradictsTheLiveDeadlineDecidesNothing() throws IOException {
    publish(Map.of("u", cap(1).withDeadline(now + 1)), Stamp.at(0));
    loseThePast();
    feed("fast", Change.increment("u", "cap", 2));
    now += 3;
    feed("slow", count(1, 1000));
    feed("fast", count(2, 2));
    origin.nowMillis = 1000 * (now + 5);
    assertThatThrownBy(() -> lagging(Tags.EMPTY)).hasMessageContaining("the row \"u\"");
  }

  private record Window(long sum, long deadline, boolean seenByJob) {
    static final Window NONE = new Window(0, 0, false);

    Window plus(Window next, long time) {
      return deadline <= time
          ? next
          : new Window(sum + next.sum, deadline, seenByJob || next.seenByJob);
    }
  }

  /** The job corrects some counters, and drops whatever has expired by its own clock. */
  @ParameterizedTest(name = "a stored table has their past: {0}")
  @ValueSource(booleans = {true, false})
  void everyCounterHasItsLastWindowAndTheJobsCorrection(boolean past) throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    Map<String, Tags> expected = live(now);
    var logged = new TreeMap<String, Window>();
    var read = new HashMap<String, Window>();
    var offsets = new HashMap<String, Long>();
    for (int i = 0; i < 6000; i++) {
      now += random.nextInt(2);
      String key = "u" + random.nextInt(random.nextInt(1, 800));
      int source = random.nextInt(3);
      var one =
          new Window(
              random.nextInt(-1, 4), now + random.nextInt(-50, 1500), i < 3500 + 1000 * source);
      feed(
          "s" + source,
          Change.increment(key, "cap", one.sum).withDeadline(Instant.ofEpochSecond(one.deadline)));
      logged.merge(key, one, (old, next) -> old.plus(next, now));
      if (one.seenByJob) {
        read.merge(key, one, (old, next) -> old.plus(next, now));
        offsets.put("s" + source, origin.log.sources.get("s" + source));
      }
    }
    logged.forEach((key, last) -> {
      Window own = read.getOrDefault(key, Window.NONE);
      long correction = own.deadline > now ? random.nextInt(2) * 1000 : 0;
      if (own.deadline > now) {
        built.put(key, cap(own.sum + correction).withDeadline(own.deadline));
      }
      if (last.deadline > now) {
        expected.put(
            key, cap(last.sum + (last.seenByJob ? correction : 0)).withDeadline(last.deadline));
      }
    });
    if (!past) {
      loseThePast();
    }
    expiredBy = now;
    assertThatThrownBy(() -> publish(built, new Stamp(0, offsets)))
        .hasMessageContainingAll("--keep-live-counters", "--force=window");
    Map<String, Tags> before = live(now);
    forcesWindow = past;
    keepsLiveCounters = !past;
    publish(built, new Stamp(0, offsets));
    assertThat(live(now)).containsOnlyKeys(expected.keySet());
    live(now)
        .forEach((key, row) ->
            assertThat(row).as(key).isIn(expected.get(key), (past ? expected : before).get(key)));
    assertThat(live(now)).as("the corrections that are in no doubt").isNotEqualTo(before);
  }
}
