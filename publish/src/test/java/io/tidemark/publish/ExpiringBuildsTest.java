package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.RowBuilder;
import io.tidemark.formats.RowJson;
import io.tidemark.origin.control.Hold;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds of a table whose tags expire while they are made. */
class ExpiringBuildsTest extends ExpiringStory {
  private void traffic(int writes) {
    for (int i = 0; i < writes; i++) {
      now++;
      String key = "u" + random.nextInt(400);
      Duration ttl = ofSeconds(random.nextInt(1, 1500));
      int shard = random.nextInt(Shards.COUNT - 100);
      write(
          switch (random.nextInt(10)) {
            case 0 -> Change.sweepShards(shard, shard + 100);
            case 1 -> Change.removeTags(key, "s" + random.nextInt(5));
            case 2, 3, 4 -> Change.increment(key, "cap", 1).withTtl(ttl);
            default ->
                Change.setTags(key, Map.of("s" + random.nextInt(5), "" + random.nextLong()))
                    .withTtl(ttl);
          });
    }
  }

  private Map<String, Tags> export() throws IOException {
    var out = new ByteArrayOutputStream();
    Export.at(origin.log.head(), origin.log.head(), origin).writeTo(out, origin.site, new Job());
    var rows = new TreeMap<String, Tags>();
    var tags = new RowBuilder();
    out.toString(UTF_8)
        .lines()
        .map(line -> line.getBytes(UTF_8))
        .forEach(line ->
            rows.put(
                new String(
                    JsonStreams.whole(line, 0, line.length, in -> RowJson.readRow(in, tags)),
                    UTF_8),
                tags.tags()));
    return rows;
  }

  @Test
  void aJobThatCopiesGivesBackTheLiveTableAndExportsFollowItsChain() throws IOException {
    publishPlain(3000);
    origin.meanwhile = () -> traffic(100);
    origin.whileStaging = () -> traffic(400);
    for (int night = 0; night < 6; night++) {
      traffic(1000);
      Stamp stamp = Stamp.at(origin.log.head());
      Map<String, Tags> read = export();
      assertThat(read).isEqualTo(live(now)).isNotEqualTo(live(0));
      boolean copies = night % 2 == 0;
      for (int i = 0; i < 100; i++) {
        read.put(
            "built" + night + i,
            Tags.of(Map.of("a", ""))
                .withDeadline(copies ? now - 10_000 : now + random.nextInt(900)));
      }
      traffic(300);
      publish(read, stamp);
      Digest before = origin.table(version - 1).digest();
      assertThat(origin.table(version).digest().equals(before)).isEqualTo(copies);
    }
    assertThat(origin.history().live().orElseThrow().chain().deltas()).isNotEmpty();
  }

  @Test
  void aWindowThatABuildHasOutOfOrderIsTheLiveTables() throws IOException {
    publishPlain(10);
    Change count = Change.increment("u", "cap", 1).withTtl(ofSeconds(100));
    feed("slow", count);
    now += 60;
    feed("fast", count);
    Map<String, Tags> built = live(now);
    // The job has read only the second, so its window starts there.
    built.put("u", Tags.of(Map.of("cap", "1")).withDeadline(now + 100));
    now += 60;
    feed("slow", count);
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now).get("u")).isEqualTo(Tags.of(Map.of("cap", "1")).withDeadline(now + 100));
  }

  @Test
  void aLackingTagKeepsItsDeadlineBesideALaterOneThatTheBuildHolds() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    feed("slow", Change.setTags("u", Map.of("a", "")).withTtl(ofSeconds(100)));
    feed("fast", Change.setTags("u", Map.of("b", "")));
    built.put("u", Tags.of(Map.of("b", "corrected")));
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now).get("u").deadlines()).isEqualTo(Map.of("a", now + 100));
  }

  @Test
  void aRowThatExpiredBeforeItsTagWasRemovedStaysAbsent() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    for (String key : List.of("emptied", "expired")) {
      feed("slow", Change.setTags(key, Map.of("a", "")).withTtl(ofSeconds(100)));
    }
    feed("fast", Change.removeTags("emptied", "a"));
    now += 200;
    feed("fast", Change.removeTags("expired", "a"));
    Map<String, Tags> before = live(now);
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now)).isEqualTo(before).containsKey("emptied").doesNotContainKey("expired");
  }

  @Test
  void soDoesOneWhoseDeadlineIsInNeitherTheBuildNorWhatItLacks() throws IOException {
    expireUnseen();
    assertThat(live(now)).doesNotContainKey("u");
  }

  private void expireUnseen() throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    feed("fast", Change.setTags("u", Map.of("b", "")).withTtl(ofSeconds(100)));
    feed("slow", Change.setTags("u", Map.of("a", "")));
    feed("slow", Change.removeTags("u", "a"));
    now += 200;
    feed("fast", Change.removeTags("u", "b"));
    assertThat(live(now)).isEqualTo(built);
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now)).isEqualTo(built);
  }

  @Test
  void alsoIfTheBuildLagsBehindTheLiveVersion() throws IOException {
    expireUnseen();
    publish(live(now), new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now)).doesNotContainKey("u");
  }

  @Test
  void aRowThatAnEarlierBuildDroppedIsNotTakenForExpired() throws IOException {
    feed("slow", Change.setTags("u", Map.of("a", "")));
    feed("fast", Change.removeTags("u", "a"));
    Map<String, Tags> built = Map.of("other", Tags.of(Map.of("a", "")));
    publish(built, Stamp.at(origin.log.head()));
    publish(built, new Stamp(0, Map.of("slow", -1L, "fast", origin.log.sources.get("fast"))));
    assertThat(live(now)).containsEntry("u", Tags.EMPTY);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void aJobThatCopiesSourcesWhichLagUnevenlyGivesBackTheLiveTable(long seed) throws IOException {
    record Tag(long value, long deadline) {
      boolean livesAt(long time) {
        return deadline == Deadlines.NEVER || deadline > time;
      }
    }
    var dice = new SplittableRandom(seed);
    publishPlain(10);
    Map<String, Tags> built = live(now);
    var read = new HashMap<String, Map<String, Tag>>();
    var behind = new HashSet<String>();
    var offsets = new HashMap<String, Long>();
    for (int i = 0; i < 6000; i++) {
      now++;
      String key = "u" + dice.nextInt(1200);
      String name = "t" + dice.nextInt(2);
      long deadline = dice.nextInt(3) == 0 ? Deadlines.NEVER : now + dice.nextInt(-100, 3000);
      int op = dice.nextInt(10);
      Change change =
          switch (op) {
            case 0 -> Change.delete(key);
            case 1, 2, 3 -> Change.removeTags(key, name);
            case 4 -> Change.put(key, Map.of(name, "7"));
            case 5, 6 -> Change.setTags(key, Map.of(name, "7"));
            default -> Change.increment(key, name, 1);
          };
      int source = dice.nextInt(3);
      boolean lasts = op < 4 || deadline == Deadlines.NEVER;
      feed("s" + source, lasts ? change : change.withDeadline(Instant.ofEpochSecond(deadline)));
      if (i >= 2000 * (source + 1)) {
        behind.add(key);
        continue;
      }
      offsets.put("s" + source, origin.log.sources.get("s" + source));
      if (op == 0 || op == 4) {
        read.remove(key);
      }
      if (op < 4) {
        Map<String, Tag> row = read.getOrDefault(key, new HashMap<>());
        if (row.values().stream().anyMatch(tag -> tag.livesAt(now))) {
          row.remove(name);
          // An expired counter must stay while the job may lack one of its increments.
          if (!behind.contains(key) && row.values().stream().noneMatch(tag -> tag.livesAt(now))) {
            row.clear();
          }
        }
      } else {
        read.computeIfAbsent(key, _ -> new HashMap<>())
            .merge(
                name,
                new Tag(op < 7 ? 7 : 1, deadline),
                (old, fresh) ->
                    op >= 7 && old.livesAt(now) ? new Tag(old.value + 1, old.deadline) : fresh);
      }
    }
    read.forEach((key, row) -> {
      var tags = new Tags.Builder();
      row.forEach((name, tag) ->
          tags.put(name.getBytes(UTF_8), ("" + tag.value).getBytes(UTF_8), tag.deadline));
      built.put(key, tags.build());
    });
    Map<String, Tags> before = live(now);
    publish(built, new Stamp(0, offsets));
    assertThat(live(now)).containsExactlyInAnyOrderEntriesOf(before);
  }

  private void publishWithoutTheLastTags(Duration ttl) throws IOException {
    IntStream.range(0, 1000)
        .forEach(i -> write(Change.setTags("plain" + i, Map.of("a", "" + random.nextLong()))));
    Map<String, Tags> built = live(now);
    IntStream.range(1000, 2000)
        .forEach(i ->
            write(Change.setTags("plain" + i, Map.of("a", "" + random.nextLong())).withTtl(ttl)));
    IntStream.range(1000, 2000).forEach(i -> built.remove("plain" + i));
    publish(built, Stamp.at(origin.log.head()));
  }

  @Test
  void theAuditTakesNoExpiredTagForAMissingChange() throws IOException {
    publishPlain(3000);
    publishWithoutTheLastTags(ofSeconds(60));
    assertThat(live(now)).hasSize(2000);
  }

  @Test
  void butItMissesTagsThatHaveLongToLive() throws IOException {
    publishPlain(3000);
    assertThatThrownBy(() -> publishWithoutTheLastTags(Duration.ofDays(30)))
        .isInstanceOf(WrongStampException.class);
  }

  @ParameterizedTest(name = "it is the first build: {0}")
  @ValueSource(booleans = {false, true})
  void aClosedWindowStaysOutOfTheNextAndTheJobsCorrectionStaysIn(boolean first) throws IOException {
    if (!first) {
      publishPlain(10);
    }
    feed("slow", count(700, 2));
    now += 5;
    feed("fast", count(5, 100));
    assertThat(lagging(cap(6).withDeadline(now + 100))).isEqualTo(cap(6).withDeadline(now + 100));
  }

  @Test
  void alsoIfNoIncrementShowsItsDeadline() throws IOException {
    publishPlain(10);
    feed("fast", Change.setTags("u", Map.of("cap", "0")).withTtl(ofSeconds(2)));
    feed("slow", Change.increment("u", "cap", 700));
    now += 5;
    feed("fast", Change.increment("u", "cap", 5));
    assertThat(lagging(cap(5))).isEqualTo(cap(5));
  }

  @Test
  void aCounterKeepsWhatTheLogNeverHad() throws IOException {
    publishPlain(10);
    feed("slow", count(1, 100));
    feed("fast", count(1, 100));
    assertThat(lagging(cap(101).withDeadline(now + 100)))
        .isEqualTo(cap(102).withDeadline(now + 100));
  }

  @ParameterizedTest(name = "the last live version is {0}")
  @ValueSource(longs = {1, 2})
  void aBadBuildsCounterDoesNotPassToTheNext(long lastLive) throws IOException {
    publishPlain(10);
    origin.lastLive = lastLive;
    feed("slow", count(2, 100));
    feed("fast", count(5, 100));
    lagging(cap(7000).withDeadline(now + 100));
    assertThat(lagging(cap(5).withDeadline(now + 100))).isEqualTo(cap(7).withDeadline(now + 100));
  }

  @ParameterizedTest(name = "it has an expiring counter: {0}")
  @ValueSource(booleans = {false, true})
  void aRowThatTheJobLeftOutAfterItsLastChangeStaysOut(boolean counter) throws IOException {
    publishPlain(10);
    feed("slow", counter ? count(1, 100) : Change.setTags("u", Map.of("travel", "1")));
    feed("fast", counter ? count(1, 100) : Change.setTags("u", Map.of("consent", "no")));
    assertThat(lagging(null)).isNull();
  }

  @ParameterizedTest(name = "it expired while the job ran: {0}")
  @ValueSource(booleans = {false, true})
  void aDroppedCounterStartsAgainOnlyIfItsWindowIsStillOpen(boolean expired) throws IOException {
    publishPlain(10);
    Map<String, Tags> built = live(now);
    write(count(4, 10));
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 1000));
    origin.nowMillis = 1000 * (expired ? now + 20 : now);
    publish(built, cut);
    assertThat(live(now + 20).get("u")).isEqualTo(expired ? null : cap(1).withDeadline(now + 1000));
  }

  @Test
  void theSizeCheckSeesWhatHasExpiredSinceTheLastChange() throws IOException {
    publishPlain(10);
    origin.nowMillis = 1000 * now;
    Map<String, Tags> built = live(now);
    built.replaceAll((_, tags) -> tags.withDeadline(86_400));
    assertThatThrownBy(() -> publish(built, TestOrigin.request(Stamp.at(0), Set.of())))
        .hasMessageContaining("the table has 0 rows");
  }

  @Test
  void aPlainCounterKeepsACorrectionThatLooksLikeASum() throws IOException {
    publish(Map.of("u", cap(10)), Stamp.at(0));
    feed("slow", Change.setTags("v", Map.of("t", "")).withTtl(ofSeconds(100)));
    for (String source : List.of("slow", "fast", "fast")) {
      now++;
      feed(source, Change.increment("u", "cap", 1));
    }
    assertThat(lagging(cap(1))).isEqualTo(cap(2));
  }

  @Test
  void aPlainCounterThatPassedThroughZeroStaysReset() throws IOException {
    publish(Map.of("u", cap(5)), Stamp.at(0));
    write(
        Change.setTags("v", Map.of("t", "")).withTtl(ofSeconds(100)),
        Change.increment("u", "cap", -5));
    now++;
    write(Change.increment("u", "cap", 3));
    publish(Map.of("u", Tags.EMPTY), Stamp.at(0));
    assertThat(live(now).get("u")).isEqualTo(cap(-2));
  }

  private void hourly(Map<String, Tags> changed) throws IOException {
    publish(changed, TestOrigin.changedOnly(origin.log.head(), Set.of(Guess.values())));
  }

  @Test
  void aCounterThatAnHourlyBuildWipedComesBackFromTheLog() throws IOException {
    publishPlain(300);
    Map<String, Tags> built = live(now);
    feed("slow", count(100, 1000));
    hourly(Map.of("u", Tags.EMPTY));
    var stamp = new Stamp(0, Map.of("slow", -1L));
    publish(built, TestOrigin.request(stamp, Set.of(Guess.SEAM, Guess.OLDER)));
    assertThat(live(now).get("u")).isEqualTo(cap(100).withDeadline(now + 1000));
  }

  @Test
  void anHourlyBuildOfOtherRowsRevivesNoCounter() throws IOException {
    publishPlain(300);
    Map<String, Tags> built = live(now);
    write(count(4, 10));
    Stamp cut = Stamp.at(origin.log.head());
    write(count(1, 1000));
    hourly(Map.of("other", Tags.EMPTY));
    origin.nowMillis = 1000 * (now + 20);
    publish(built, TestOrigin.request(cut, Set.of(Guess.OLDER)));
    assertThat(live(now + 20)).doesNotContainKey("u");
  }

  @Test
  void aTagThatTheJobRemovedStaysRemovedThoughItsOthersExpire() throws IOException {
    publishPlain(300);
    write(Change.setTags("u", Map.of("health", "1")));
    Hold cut = origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.LIVE, Duration.ZERO).join();
    Map<String, Tags> built = live(now);
    built.put("u", Tags.of(Map.of("segment", "1")).withDeadline(now + 10));
    hourly(Map.of("u", Tags.of(Map.of("health", "1", "score", "9"))));
    now += 20;
    write(Change.delete("other"));
    publish(built, Stamp.at(cut.position()));
    assertThat(live(now).get("u")).isEqualTo(Tags.of(Map.of("score", "9")));
  }

  @Test
  void aCapKeepsACorrectionThatLooksLikeASum() throws IOException {
    publishPlain(10);
    List.of("slow", "fast", "fast", "fast").forEach(source -> feed(source, count(1, 1000)));
    assertThat(lagging(cap(2).withDeadline(now + 1000))).isEqualTo(cap(3).withDeadline(now + 1000));
  }

  @Test
  void aCorrectedCounterKeepsTheIncrementsOfItsWindow() throws IOException {
    publishPlain(10);
    feed("slow", count(1, 20));
    now += 4;
    feed("fast", count(1, 20));
    now += 18;
    feed("fast", count(50, 20));
    now += 4;
    feed("fast", count(1, 20));
    assertThatThrownBy(() -> lagging(cap(1001).withDeadline(now + 20)))
        .hasMessageContainingAll("late record", "--force=window");
    forcesWindow = true;
    assertThat(lagging(cap(1001).withDeadline(now + 20)))
        .isEqualTo(cap(1051).withDeadline(now + 16));
  }

  @Test
  void aRowThatTheJobLeftOutStaysOutBehindALaggingDelete() throws IOException {
    publishPlain(10);
    feed("slow", Change.setTags("v", Map.of("t", "")).withTtl(ofSeconds(100)));
    feed("slow", Change.delete("u"));
    feed("fast", Change.increment("u", "cap", 1));
    assertThat(lagging(null)).isNull();
  }

  @Test
  void aStampOfOnlyOffsetsUndoesNoHourlyBuild() throws IOException {
    publishPlain(300);
    feed("feed", count(1, 1000));
    Map<String, Tags> built = live(now);
    feed("feed", count(1, 1000));
    hourly(Map.of("new", cap(1)));
    publish(built, new Stamp(0, Map.of("feed", origin.log.sources.get("feed") - 1)));
    assertThat(live(now).keySet()).contains("new");
  }

  @Test
  void aCounterThatOnlyTheJobSawExpireStays() throws IOException {
    publishPlain(10);
    feed("slow", count(1, 1000));
    feed("fast", count(2, 2));
    origin.nowMillis = 1000 * (now + 4);
    assertThatThrownBy(() -> lagging(null)).hasMessageContaining("--expired-by");
    expiredBy = now + 4;
    assertThat(lagging(null)).isEqualTo(cap(3).withDeadline(now + 1000));
  }
}
