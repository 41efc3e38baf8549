package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.TagReport;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.VersionDiff;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.KeyHistory;
import io.tidemark.publish.past.PastState;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.ScratchRoom;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a read of the past may take, and when it ends. */
class PastReadersTest extends ExpiringStory {
  private static final long RESERVE_BYTES = 8000;

  @BeforeEach
  void publishOneRow() throws IOException {
    origin.nowMillis = 1000 * now;
    publish(Map.of("k", Tags.of(Map.of("a", "1"))), Stamp.at(0));
  }

  private Times times() {
    return Times.of(origin.site, () -> 1000 * now, new Job());
  }

  private static Job reader(long freeBytes, BooleanSupplier connected) {
    return Job.forReader(
        connected, new ScratchRoom(() -> freeBytes, RESERVE_BYTES, () -> 0).open());
  }

  private long export(Job job) throws IOException {
    var out = new ByteArrayOutputStream();
    PastState.at(now, times()).writeTo(out, origin.site, job);
    return out.toString(UTF_8).lines().count();
  }

  private KeyHistory history(int limit, Job job) throws IOException {
    var history = new KeyHistory("k".getBytes(UTF_8), null, limit);
    history.read(null, times(), origin.site, job);
    return history;
  }

  @Test
  void anExportThatWouldSpillIntoTheReserveIsRefused() throws IOException {
    var random = new Random(1);
    IntStream.range(0, 500)
        .forEach(i -> write(Change.put("u" + i, Map.of("a", Long.toString(random.nextLong())))));

    assertThatThrownBy(() -> export(reader(RESERVE_BYTES + 3000, () -> true)))
        .isInstanceOfSatisfying(
            NotAllowedException.class, e -> assertThat(e.code()).isEqualTo("no_room"));
    assertThat(export(reader(1 << 20, () -> true))).isEqualTo(501);
  }

  @Test
  void aLookupEndsWhenItsCallerGoesAmongTheChanges() throws IOException {
    IntStream.range(0, 2000).forEach(_ -> write(Change.increment("k", "n", 1)));
    var asked = new AtomicInteger();

    assertThatThrownBy(() -> history(2000, reader(1 << 20, () -> asked.incrementAndGet() < 1000)))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void aShortHistoryIsTheEndOfTheWholeOne() throws IOException {
    var random = new Random(2);
    for (int i = 0; i < 120; i++) {
      write(
          switch (random.nextInt(30)) {
            case 0 -> Change.erase("k");
            case 1 -> Change.delete("k");
            case 2, 3 -> Change.removeTags("k", "n0");
            default -> Change.increment("k", "n" + random.nextInt(3), 1);
          });
      List<KeyHistory.Entry> all = history(1000, new Job()).entries();
      int limit = 1 + random.nextInt(8);
      KeyHistory few = history(limit, new Job());

      int leftOut = Math.max(0, all.size() - limit);
      assertThat(few.entries()).isEqualTo(all.subList(leftOut, all.size()));
      assertThat(few.leftOut()).isEqualTo(leftOut);
    }
  }

  @Test
  void aTimeWithinAnOutageOfUnknownLengthIsRefused() throws IOException {
    long began = now + 10;
    now = began;
    origin.past = origin.past.doubted(origin.log.head(), 1000 * now);
    write(Change.put("late", Map.of()));
    now += 100;
    assertInDoubt(now);

    origin.past = origin.past.sure(origin.log.head(), 1000 * now);

    assertInDoubt(began);
    assertInDoubt(now - 1);
    assertThat(PastState.at(began - 1, times()).position()).isZero();
    assertThat(export(new Job())).isEqualTo(2);
  }

  private void assertInDoubt(long time) {
    assertThatThrownBy(() -> PastState.at(time, times()))
        .isInstanceOfSatisfying(
            NotAllowedException.class, e -> assertThat(e.code()).isEqualTo("time_in_doubt"));
  }

  @Test
  void aDoubtThatDatedNothingWronglyRefusesNothing() {
    long from = 1000 * (now + 10);

    assertThat(origin.past.doubted(5, from).sure(5, from + 60_000).doubts().spans()).isEmpty();
    assertThat(origin.past.doubted(5, from).sure(9, from + 1500).doubts().spans()).isEmpty();
  }

  @Test
  void aDiffCountsThousandsOfPlainNamesExactly() throws IOException {
    var random = new Random(3);
    var gained = new HashMap<String, Long>();
    var rows = new HashMap<String, Tags>(Map.of("k", Tags.of(Map.of("a", "1"))));
    for (int row = 0; row < 3000; row++) {
      var tags = new HashMap<String, String>();
      random.ints(10, 0, 3000).forEach(word -> tags.put(spell(word), "1"));
      tags.keySet().forEach(name -> gained.merge(name, 1L, Long::sum));
      rows.put("u" + row, Tags.of(tags));
    }
    publish(rows, TestOrigin.request(Stamp.at(0), true, false));

    TagReport report = VersionDiff.of(1, 2, now, origin.site, new Job()).tags();

    assertThat(report.estimated()).isFalse();
    assertThat(report.tags())
        .allSatisfy(tag -> assertThat(tag.gained()).isEqualTo(gained.get(tag.name())));
    assertThat(report.tags().size() + report.unlisted()).isEqualTo(gained.size());
  }

  private static String spell(int word) {
    return "w" + (char) ('a' + word % 26) + (word < 26 ? "" : spell(word / 26));
  }
}
