package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The audit of frequency caps, whose windows end before, during and after the job. */
class ExpiringAuditTest extends ExpiringStory {
  private static final long HOUR = 3_600;
  private static final int USERS = 2_000;

  private record Impression(String key, String name, long time, long deadline) {}

  private record Count(long value, long deadline) {}

  /** All times are whole hours from here, so no window ends while a test runs. */
  private final long published = Instant.now().getEpochSecond();

  private final List<Impression> feed = new ArrayList<>();

  /** The job dates each impression up to so much earlier than the log does. */
  private int jobsLagSeconds;

  /** {@code -Dbuilds} scales it up to measure the rate. */
  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("builds", 24));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noRightBuildIsRefused(long seed) throws IOException {
    var dice = new SplittableRandom(seed);
    long[] lifetimes = dice.longs(dice.nextInt(1, 4), 1, 40).toArray();
    boolean fixedWindows = dice.nextBoolean();
    int jobHours = dice.nextInt(6);
    publish(job(_ -> false, 0), Stamp.at(0));
    jobsLagSeconds = seed < 12 ? 0 : dice.nextInt(1, 600);
    int read = 0;
    for (int ago = dice.nextInt(6, 48); ago >= 0; ago--) {
      for (int cap = 0; cap < lifetimes.length; cap++) {
        long hours = fixedWindows ? Math.floorMod(ago, lifetimes[cap]) + 1 : lifetimes[cap];
        show(dice, dice.nextInt(4) == 0 ? dice.nextInt(600) : 40, "cap" + cap, ago, hours);
      }
      read = ago >= jobHours ? feed.size() : read;
    }
    int end = read;
    long dropsBy = dice.nextInt(4) == 0 ? 0 : published + dice.nextInt(-jobHours, 4) * HOUR;
    Map<String, Tags> rows = job(offset -> offset < end, dropsBy);
    Stamp stamp = dice.nextBoolean() ? Stamp.at(end) : offsets(end - 1);

    assertThatCode(() -> audit(rows, stamp)).doesNotThrowAnyException();
  }

  @ParameterizedTest(name = "after {0} impressions in windows that have ended")
  @ValueSource(ints = {0, 20_000})
  void aStampPastRecordsThatTheJobPassedOverIsRefused(int older) throws IOException {
    publish(job(_ -> false, 0), Stamp.at(0));
    show(random, older, "cap", 30, 20);
    show(random, 7_000, "cap", 5, 20);
    int day = older + 5_000;

    Map<String, Tags> byEventTime =
        job(offset -> offset < day || (offset <= day + 1_000 && offset % 50 == 0), published);
    assertThatThrownBy(() -> audit(byEventTime, offsets(day + 1_000)))
        .isInstanceOf(WrongStampException.class)
        .hasMessageContaining("too late");
    audit(job(offset -> offset <= day + 1_000, published), offsets(day + 1_000));
  }

  @Test
  void anEarlyStampIsRefusedThoughTheJobWorksOutItsOwnDeadlines() throws IOException {
    publish(job(_ -> false, 0), Stamp.at(0));
    show(random, 7_000, "cap", 5, 20);
    jobsLagSeconds = 60;
    Map<String, Tags> all = job(_ -> true, published);

    assertThatThrownBy(() -> audit(all, offsets(3_500))).isInstanceOf(WrongStampException.class);
    audit(all, offsets(6_999));
  }

  private void show(SplittableRandom dice, int count, String name, int hoursAgo, long hours) {
    now = published - hoursAgo * HOUR;
    var writes = new ArrayList<Write>();
    for (int left = count; left > 0; left--) {
      var one = new Impression("u" + dice.nextInt(USERS), name, now, now + hours * HOUR);
      Change change =
          Change.increment(one.key, name, 1).withDeadline(Instant.ofEpochSecond(one.deadline));
      writes.add(new Write(List.of(change), "imps", List.of((long) feed.size())).at(now));
      origin.log.sources.put("imps", (long) feed.size());
      feed.add(one);
    }
    if (count > 0) {
      origin.write(writes);
    }
  }

  private Map<String, Tags> job(IntPredicate reads, long dropsBy) {
    var counts = new HashMap<String, Map<String, Count>>();
    for (Impression one :
        IntStream.range(0, feed.size()).filter(reads).mapToObj(feed::get).toList()) {
      int lag = jobsLagSeconds == 0 ? 0 : 1 + Math.floorMod(one.hashCode(), jobsLagSeconds);
      counts
          .computeIfAbsent(one.key, _ -> new HashMap<>())
          .merge(
              one.name,
              new Count(1, one.deadline - lag),
              (old, fresh) ->
                  old.deadline <= one.time - lag ? fresh : new Count(old.value + 1, old.deadline));
    }
    var rows = new HashMap<String, Tags>();
    for (int user = 0; user < USERS; user++) {
      var tags = new Tags.Builder().put("seg".getBytes(UTF_8), "1".getBytes(UTF_8));
      counts
          .getOrDefault("u" + user, Map.of())
          .forEach((name, count) -> {
            if (count.deadline > dropsBy) {
              tags.put(name.getBytes(UTF_8), ("" + count.value).getBytes(UTF_8), count.deadline);
            }
          });
      rows.put("u" + user, tags.build());
    }
    return rows;
  }

  private static Stamp offsets(long last) {
    return new Stamp(0, Map.of("imps", last));
  }

  private void audit(Map<String, Tags> rows, Stamp stamp) throws IOException {
    publish(rows, TestOrigin.request(stamp, Set.of(Guess.SIZE, Guess.WINDOW)));
  }
}
