package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.origin.control.Hold;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an hourly build changed is judged at its cut, whatever happens before its publish. */
class HourlyEditsTest extends ExpiringStory {
  private static final Tags OTHER = Tags.of(Map.of("b", ""));

  private Map<String, Tags> read;
  private long cut;
  private Map<String, Long> offsets;

  @BeforeEach
  void fill() throws IOException {
    publishPlain(300);
  }

  private void cutAfter(Change change) {
    write(change);
    Hold hold = origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    cut = hold.position();
    origin.hold(hold.readMark(), Hold.Kind.READ, cut, Hold.LIVE, Duration.ZERO).join();
    read = live(now);
  }

  private void hourly(Tags row) throws IOException {
    publish(Map.of("u", row), hourlyRequest());
  }

  private PublishRequest hourlyRequest() {
    return TestOrigin.request(new Stamp(cut, offsets), Set.of(), true, expiredBy, false);
  }

  private void hourlyDeletion() throws IOException {
    publish(Map.of(), Set.of("u"), hourlyRequest());
  }

  private Tags nightly(Tags row) throws IOException {
    read.put("u", row);
    publish(read, Stamp.at(cut));
    return live(now).get("u");
  }

  @Test
  void theRemovalOfACounterAtZeroOverridesTheJobs() throws IOException {
    cutAfter(Change.put("u", Map.of("cap", "0")));
    write(Change.increment("u", "cap", 1));
    hourly(Tags.EMPTY);
    assertThat(nightly(cap(2))).isEqualTo(cap(1));
  }

  @Test
  void anEditThatTheLogHasOverwrittenStillKeepsARowThatTheJobLeftOut() throws IOException {
    cutAfter(Change.put("u", Map.of("cap", "1", "b", "")));
    write(Change.removeTags("u", "cap"));
    hourly(Tags.of(Map.of("cap", "2", "b", "")));
    read.remove("u");
    publish(read, Stamp.at(cut));
    assertThat(live(now).get("u")).isEqualTo(Tags.of(Map.of("b", "")));
  }

  @Test
  void aTagThatExpiresBeforeItIsPublishedOverridesTheJobs() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.delete("other"));
    hourly(cap(1).withDeadline(now - 1));
    assertThat(nightly(cap(2))).isNull();
  }

  /** Most of the last changes before the cut are in other groups than the row. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d"})
  void aServerKnowsThatATagHadExpiredAtTheCut(String lastKey) throws IOException {
    origin.servers.divideAmong(5);
    write(count(5, 5));
    now += 10;
    cutAfter(Change.delete(lastKey));
    expiredBy = 0L;
    hourly(OTHER);
    assertThat(nightly(cap(2)).toMap()).isEqualTo(Map.of("cap", "2", "b", ""));
  }

  @Test
  void andTheDeletionOfARowThatIsSweptMeanwhile() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.sweepShards(0, Shards.COUNT));
    expiredBy = 0L;
    hourlyDeletion();
    assertThat(nightly(cap(2))).isNull();
  }

  @ParameterizedTest(name = "the job dropped it as expired: {0}")
  @ValueSource(booleans = {true, false})
  void onlyTheJobKnowsWhyItLeftOutARowThatHasExpiredSince(boolean dropped) throws IOException {
    cutAfter(count(5, 5));
    origin.nowMillis = 1000 * (now + 10);
    assertThatThrownBy(this::hourlyDeletion).hasMessageContainingAll("row \"u\"", "--expired-by");
    expiredBy = dropped ? now + 5 : 0;
    hourlyDeletion();
    assertThat(nightly(cap(2))).isEqualTo(dropped ? cap(2) : null);
  }

  @Test
  void withoutItsPastAJobMustGiveItsTime() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.sweepShards(0, Shards.COUNT));
    loseThePast();
    assertThatThrownBy(() -> hourly(OTHER)).hasMessageContaining("--expired-by");
    expiredBy = 0L;
    hourly(OTHER);
    assertThat(live(now).get("u")).isEqualTo(OTHER);
  }

  @Test
  void withoutItsPastTheDeletionOfARowThatWasWrittenAnewIsAQuestion() throws IOException {
    cutAfter(count(5, 5));
    now += 10;
    write(Change.setTags("u", Map.of("new", "")));
    loseThePast();
    assertThatThrownBy(this::hourlyDeletion)
        .hasMessageContainingAll("deletes the row \"u\"", "cut --stamp", "--expired-by 0");
    expiredBy = 0L;
    hourlyDeletion();
    assertThat(live(now).get("u")).isEqualTo(Tags.of(Map.of("new", "")));
  }

  @Test
  void butNotThatOfOneWhichHadALastingTag() throws IOException {
    cutAfter(Change.put("u", Map.of("old", "")));
    write(count(5, 500));
    loseThePast();
    hourlyDeletion();
    assertThat(live(now).get("u").toMap()).containsOnlyKeys("cap");
  }

  @ParameterizedTest(name = "it keeps a tag that expires with it: {0}")
  @ValueSource(booleans = {true, false})
  void norIsDroppingATagUnlessTheJobKeptOneAsOld(boolean keeps) throws IOException {
    cutAfter(count(5, 5));
    origin.nowMillis = 1000 * (now + 10);
    Tags row = Tags.of(Map.of("hour", "")).withDeadline(now + (keeps ? 5 : 6));
    if (!keeps) {
      assertThatThrownBy(() -> hourly(row)).hasMessageContaining("--expired-by");
      expiredBy = now + 5;
    }
    hourly(row);
    assertThat(nightly(cap(2)).toMap().containsKey("cap")).isEqualTo(!keeps);
  }

  @Test
  void aStampWithOffsetsIsComparedAtItsCutToo() throws IOException {
    feed("feed", Change.delete("other"));
    cutAfter(Change.put("u", Map.of("a", "")));
    offsets = Map.copyOf(origin.log.sources);
    feed("feed", Change.increment("u", "cap", 5));
    hourly(cap(0));
    assertThat(nightly(cap(100))).isEqualTo(cap(5));
  }

  @Test
  void aCounterThatItOpenedAsksNothingOfTheNightlyJob() throws IOException {
    feed("feed", Change.delete("other"));
    cutAfter(Change.put("u", Map.of("a", "")));
    hourly(cap(3).withDeadline(now + 5));
    feed("feed", count(1, 1000));
    origin.nowMillis = 1000 * (now + 10);
    assertThat(nightly(Tags.EMPTY)).isEqualTo(cap(4).withDeadline(now + 5));
  }

  @ParameterizedTest(name = "the nightly build comes after the deadline: {0}")
  @ValueSource(booleans = {true, false})
  void aMergedRowWhoseLastTagExpiresIsAbsent(boolean late) throws IOException {
    cutAfter(Change.put("u", Map.of("cap", "1", "b", "")));
    long ends = now + 5;
    hourly(
        new Tags.Builder().put(bytes("cap"), bytes("2"), ends).put(bytes("b"), bytes("")).build());
    now += late ? 10 : 0;
    write(Change.sweepShards(0, Shards.COUNT));
    nightly(cap(1));
    assertThat(live(ends + 5)).doesNotContainKey("u");
  }

  @ParameterizedTest(name = "the nightly build comes after the deadline: {0}")
  @ValueSource(booleans = {true, false})
  void andOneWhoseLastTagIsRemovedIsEmpty(boolean late) throws IOException {
    long ends = now + 5;
    Tags expiring = Tags.of(Map.of("b", "")).withDeadline(ends);
    write(Change.put("u", Map.of("cap", "1")));
    cutAfter(Change.setTags(bytes("u"), expiring));
    hourly(expiring);
    now += late ? 10 : 0;
    write(Change.sweepShards(0, Shards.COUNT));
    nightly(cap(1));
    assertThat(live(ends + 5)).containsEntry("u", Tags.EMPTY);
  }

  /** An hourly build of release 0.4.1 edits the tag cap, and leaves the other as it is. */
  private void oldHourly(Tags cap, Tags other, long takes) throws IOException {
    write(Change.put("u", Map.of("cap", "1")));
    cutAfter(Change.setTags(bytes("u"), other));
    now += takes;
    write(Change.delete("other"));
    var row = new Tags.Builder();
    for (Tags tags : List.of(cap, other)) {
      for (TagCursor tag = tags.cursor(); tag.next(); ) {
        row.put(tag.name(), tag.value(), tag.deadline());
      }
    }
    origin.chunks.tamper = HourlyEditsTest::unmarked;
    hourly(row.build());
    origin.chunks.tamper = rows -> rows;
    now += 100;
    write(Change.sweepShards(0, Shards.COUNT));
  }

  /** A record of edits as release 0.4.1 wrote it. Other chunks stay as they are. */
  private static UnpackedChunk unmarked(UnpackedChunk chunk) {
    var cursor = chunk instanceof RowChunk rows ? rows.cursor() : null;
    if (cursor == null || !cursor.next()) {
      return chunk;
    }
    var rows = (RowChunk) chunk;
    int from = cursor.tagsOffset();
    Tags tags =
        Tags.fromEncoded(Arrays.copyOfRange(rows.entries(), from, from + cursor.tagsLength()));
    if (!Set.of("+", "-").contains(tags.toMap().getOrDefault("cap", ""))) {
      return chunk;
    }
    byte[] row = new Encoder().string("u").raw(Tags.of(Map.of("cap", "")).encoded()).toBytes();
    var entries = new Encoder();
    RowChunk.addRow(entries, row, 0, row.length);
    return new RowChunk(rows.firstShard(), rows.endShard(), entries.toBytes());
  }

  @Test
  void theVersionShowsThatAnOldReleaseSetATagWhichHasExpired() throws IOException {
    write(count(1, 1));
    oldHourly(cap(2).withDeadline(now + 50), OTHER, 10);
    assertThat(nightly(cap(1))).isNull();
  }

  @Test
  void anEmptyLiveRowShowsThatItRemovedOne() throws IOException {
    write(count(1, 1));
    oldHourly(Tags.EMPTY, Tags.EMPTY, 10);
    assertThat(nightly(cap(1))).isEqualTo(Tags.EMPTY);
  }

  @Test
  void butNotIfTheLogEmptiedIt() throws IOException {
    write(count(1, 1));
    oldHourly(cap(2).withDeadline(now + 5), OTHER, 10);
    write(Change.removeTags("u", "b"));
    assertThatThrownBy(() -> nightly(cap(1))).hasMessageContaining("empty or absent");
  }

  @Test
  void aTableWithNoDeadlinesLeavesNoDoubt() throws IOException {
    oldHourly(Tags.EMPTY, OTHER, 10);
    assertThat(nightly(cap(1))).isEqualTo(Tags.EMPTY);
  }

  @Test
  void nothingIsAskedIfAnotherTagOutlastsIt() throws IOException {
    Tags other = OTHER.withDeadline(now + 50);
    oldHourly(Tags.EMPTY, other, 10);
    var row = new Tags.Builder().put(bytes("cap"), bytes("1")).put(bytes("b"), bytes(""), now - 60);
    assertThat(nightly(row.build())).isNull();
  }

  @Test
  void butOneThatMayHaveExpiredBeforeItsPublishIsAQuestion() throws IOException {
    oldHourly(cap(2).withDeadline(now + 5), OTHER.withDeadline(now + 1000), 10);
    assertThatThrownBy(() -> nightly(cap(1)))
        .hasMessageContainingAll("the row \"u\"", "0.4.1", "new cut", "--force=window");
    forcesWindow = true;
    assertThat(nightly(cap(1))).isNull();
  }

  @ParameterizedTest(name = "by release 0.4.1: {0}")
  @ValueSource(booleans = {false, true})
  void oneHourlySetsATagAndTheNextRemovesIt(boolean old) throws IOException {
    write(count(1, 1));
    Tags first = OTHER.withDeadline(now + 20);
    cutAfter(Change.put(bytes("u"), first));
    long nightlyCut = cut;
    Map<String, Tags> nightlyRead = read;
    origin.chunks.tamper = old ? HourlyEditsTest::unmarked : rows -> rows;
    now += 100;
    cutAfter(Change.delete("other"));
    hourly(cap(2));
    long setter = origin.history().live().orElseThrow().number();
    now += 100;
    cutAfter(Change.delete("other"));
    now += 10;
    write(Change.delete("other"));
    hourly(Tags.EMPTY);
    origin.chunks.tamper = rows -> rows;
    now += 100;
    write(Change.delete("other"));
    assertThat(live(now)).containsEntry("u", Tags.EMPTY);
    origin.dropChain(setter);
    cut = nightlyCut;
    read = nightlyRead;
    if (old) {
      assertThatThrownBy(() -> nightly(first)).hasMessageContaining("empty or absent");
    } else {
      assertThat(nightly(first)).isEqualTo(Tags.EMPTY);
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  @Test
  void aRowThatIsIgnoredAsErasedLeavesNoEdit() throws IOException {
    write(count(1, 100));
    cutAfter(Change.erase("u"));
    hourly(cap(1));
    var edits = origin.history().live().orElseThrow().terms().edits();
    assertThat(origin.chunks.read(edits.manifest())).noneMatch(chunk -> chunk.cursor().next());
  }

  @Test
  void theDeletionOfARowThatWasAbsentOverridesNothing() throws IOException {
    cutAfter(Change.delete("u"));
    write(Change.increment("u", "cap", 1));
    hourlyDeletion();
    assertThat(nightly(cap(2))).isEqualTo(cap(3));
  }
}
