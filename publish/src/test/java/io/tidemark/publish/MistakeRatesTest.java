package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.publish.Nightly.Work;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every check of a publish on seeded nights, stamped right and with each known mistake. Each seed
 * takes the next kind of job. It prints a tally, and {@code -Dbuilds} scales it up to measure
 * rates.
 */
class MistakeRatesTest {
  private static final int BUILDS = Integer.getInteger("builds", 1);
  private static final long FIRST_SEED = Long.getLong("seed", 0);

  /** The ways in which a right stamp comes about. */
  enum Right {
    A_CUT_THAT_WAS_READ,
    A_CUT_BESIDE_OTHERS_THAT_WERE_READ,
    A_POSITION_WITH_NO_CUT,
    OFFSETS,
    OFFSETS_AND_A_POSITION,
    OFFSETS_WITHOUT_THE_SOURCELESS_CHANGES
  }

  /** Those that the origins cannot always see need only never be confirmed. */
  enum Mistake {
    HEAD_AFTER_DELETES(true),
    HEAD_AFTER_DELETES_WITH_NO_CUT(false),
    HEAD_AFTER_OPT_OUTS(true),
    HEAD_AFTER_REMOVED_TAGS(true),
    YESTERDAYS_CUT_WITH_HOT_COUNTERS(true),
    YESTERDAYS_CUT_WITH_TODAYS_RELEASED(false),
    ZERO_ON_A_LATER_VERSION(true),
    OFFSETS_ALONE(false),
    OFFSETS_ALONE_AFTER_A_CUT(false),
    COMMITTED_OFFSETS_BEFORE_A_DELETE(false),
    COMMITTED_OFFSETS(false),
    ONE_TO_FIVE_CHANGES_OFF(false),
    ANOTHER_TABLE(true),
    NOT_A_NUMBER(true);

    final boolean alwaysRefused;

    Mistake(boolean alwaysRefused) {
      this.alwaysRefused = alwaysRefused;
    }
  }

  private interface Story {
    String run(Nightly night) throws IOException;
  }

  @TempDir Path scratch;

  @ParameterizedTest
  @EnumSource
  void noRightBuildIsRefused(Right way) throws IOException {
    assertThat(tally(way, BUILDS, night -> right(night, way)))
        .noneMatch(line -> line.contains("refused"));
  }

  @Test
  void jobsThatKeepMostChangesHaveTheirRightStampsConfirmed() throws IOException {
    Right way = Right.A_CUT_THAT_WAS_READ;
    assertThat(tally(way, Work.values().length, night -> right(night, way)))
        .filteredOn(line -> line.matches(".*, (COPY|CHURN|EXPIRE): .*"))
        .hasSize(3)
        .allMatch(line -> line.endsWith("confirmed"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aStampThatIsOneChangeOffTheCutThatWasReadIsRefused(int off) throws IOException {
    try (var night = new Nightly(FIRST_SEED, Work.COPY, scratch)) {
      night.sourceless = 1;
      night.day();
      night.write(1, () -> Change.increment("u1", "seen", 1));
      Stamp cut = night.cut(true);
      night.write(1, () -> Change.increment("u1", "seen", 1));
      Stamp slip = Stamp.at(cut.at() + off);

      assertThat(night.check(night.build(cut), slip)).contains("refused");
      assertThat(night.check(night.build(cut), cut)).doesNotContain("refused");
      assertThat(night.check(night.build(slip), slip)).doesNotContain("refused");
    }
  }

  @ParameterizedTest
  @EnumSource
  void noMistakeIsConfirmed(Mistake mistake) throws IOException {
    assertThat(tally(mistake, BUILDS, night -> wrong(night, mistake)))
        .allMatch(
            line -> mistake.alwaysRefused ? line.contains("refused") : !line.endsWith("confirmed"));
  }

  private List<String> tally(Enum<?> what, int builds, Story story) throws IOException {
    var lines = new ArrayList<String>();
    var counts = new TreeMap<String, Map<Work, Integer>>();
    for (long seed = FIRST_SEED; seed < FIRST_SEED + builds; seed++) {
      Work work = Work.values()[(int) ((seed + what.ordinal()) % Work.values().length)];
      try (var night = new Nightly(seed * 1_000_003 + what.name().hashCode(), work, scratch)) {
        String verdict = story.run(night);
        lines.add("seed %d, %s: %s".formatted(seed, work, verdict));
        counts
            .computeIfAbsent(verdict.split(":", -1)[0], _ -> new TreeMap<>())
            .merge(work, 1, Integer::sum);
      }
    }
    counts.forEach((verdict, byWork) ->
        System.out.printf(
            "%s %s %d %s%n",
            what, verdict, byWork.values().stream().mapToInt(n -> n).sum(), byWork));
    return lines;
  }

  private static String right(Nightly night, Right way) throws IOException {
    boolean warehouse = way.compareTo(Right.OFFSETS) >= 0;
    night.sourceless = way == Right.OFFSETS ? 0 : warehouse ? 0.2 : 1;
    night.day();
    night.publish(stamp(night, way), 300);
    if (night.random.nextBoolean()) {
      night.origin.holds.clear();
    }
    night.day();
    if (way == Right.A_CUT_BESIDE_OTHERS_THAT_WERE_READ) {
      night.cut(true);
      night.day();
    }
    Stamp stamp = stamp(night, way);
    night.write(night.random.nextInt(1, 1_000), night::any);
    if (way == Right.A_CUT_BESIDE_OTHERS_THAT_WERE_READ) {
      night.cut(true);
    }
    return night.check(night.build(stamp), stamp);
  }

  private static Stamp stamp(Nightly night, Right way) {
    return switch (way) {
      case A_CUT_THAT_WAS_READ, A_CUT_BESIDE_OTHERS_THAT_WERE_READ -> night.cut(true);
      case A_POSITION_WITH_NO_CUT -> Stamp.at(night.head());
      case OFFSETS, OFFSETS_WITHOUT_THE_SOURCELESS_CHANGES -> night.offsets(0);
      case OFFSETS_AND_A_POSITION -> night.offsets(night.cut(true).at());
    };
  }

  private static String wrong(Nightly night, Mistake mistake) throws IOException {
    return switch (mistake) {
      case HEAD_AFTER_DELETES,
          HEAD_AFTER_DELETES_WITH_NO_CUT,
          HEAD_AFTER_OPT_OUTS,
          HEAD_AFTER_REMOVED_TAGS ->
          head(night, mistake);
      case YESTERDAYS_CUT_WITH_HOT_COUNTERS, YESTERDAYS_CUT_WITH_TODAYS_RELEASED -> {
        night.write(50, night::hot);
        Stamp yesterday = firstNight(night);
        night.write(night.random.nextInt(200, 5_000), night::hot);
        Model build = night.build(night.cut(true));
        if (mistake == Mistake.YESTERDAYS_CUT_WITH_TODAYS_RELEASED) {
          night.origin.holds.clear();
        }
        yield night.check(build, yesterday);
      }
      case ZERO_ON_A_LATER_VERSION -> {
        firstNight(night);
        night.day();
        Model build = night.build(Stamp.at(night.head()));
        night.origin.holds.clear();
        yield night.check(build, Stamp.at(0));
      }
      case OFFSETS_ALONE, OFFSETS_ALONE_AFTER_A_CUT -> {
        night.sourceless = List.of(0.005, 0.05, 0.3).get(night.random.nextInt(3));
        night.day();
        Stamp right =
            night.offsets(mistake == Mistake.OFFSETS_ALONE ? night.head() : night.cut(true).at());
        night.write(300, night::any);
        yield night.check(night.build(right), new Stamp(0, right.offsets()));
      }
      case COMMITTED_OFFSETS_BEFORE_A_DELETE, COMMITTED_OFFSETS -> committed(night, mistake);
      case ONE_TO_FIVE_CHANGES_OFF -> {
        night.day();
        long cut = night.head();
        night.write(300, night::any);
        int off = night.random.nextInt(1, 6) * (night.random.nextBoolean() ? 1 : -1);
        yield harmful(night, Stamp.at(cut), Stamp.at(cut + off));
      }
      case ANOTHER_TABLE -> {
        night.day();
        Stamp cut = night.cut(true);
        Model other = Model.empty();
        boolean sameKeys = night.random.nextBoolean();
        night
            .build(cut)
            .rows()
            .forEach((key, tags) ->
                tags.forEach((name, value) ->
                    other
                        .row(sameKeys ? key : "c" + key)
                        .put(sameKeys ? "x" + name : name, value)));
        yield night.check(other, cut);
      }
      case NOT_A_NUMBER -> {
        night.day();
        Stamp cut = night.cut(true);
        Model build = night.build(cut);
        String key = night.key();
        build.row(key).put("seen", "100.0");
        night.write(1, () -> Change.increment(key, "seen", 5));
        night.write(300, night::any);
        yield night.check(build, cut);
      }
    };
  }

  /** Publishes one night, with nothing written between its cut and its publish. */
  private static Stamp firstNight(Nightly night) throws IOException {
    night.day();
    Stamp cut = night.cut(true);
    night.publish(cut, 0);
    return cut;
  }

  private static String head(Nightly night, Mistake mistake) throws IOException {
    firstNight(night);
    night.day();
    Model build =
        night.build(
            mistake == Mistake.HEAD_AFTER_DELETES_WITH_NO_CUT
                ? Stamp.at(night.head())
                : night.cut(true));
    night.write(
        night.random.nextInt(50, 500),
        () -> {
          String key = "u" + night.random.nextInt(night.rows);
          return switch (mistake) {
            case HEAD_AFTER_OPT_OUTS -> Change.setTags(key, Map.of("opt_out", "1"));
            case HEAD_AFTER_REMOVED_TAGS -> Change.removeTags(key, "t0");
            default -> Change.delete(key);
          };
        });
    return night.check(build, Stamp.at(night.head()));
  }

  private static String committed(Nightly night, Mistake mistake) throws IOException {
    night.sourceless = 0;
    night.day();
    var last = new HashMap<>(night.origin.log.sources);
    var right = new Stamp(0, Map.copyOf(last));
    if (mistake == Mistake.COMMITTED_OFFSETS_BEFORE_A_DELETE) {
      Model now = night.build(right);
      int cold =
          IntStream.iterate(night.rows - 1, n -> n - 1)
              .filter(n -> now.rows().containsKey("u" + n))
              .findFirst()
              .orElseThrow();
      night.origin.write(List.of(night.from("p0", Change.delete("u" + cold))));
    }
    night.write(300, night::any);
    last.replaceAll((_, offset) -> offset + 1);
    return harmful(night, right, new Stamp(0, last));
  }

  /** A slip that gives the very table that the right stamp would is no mistake. */
  private static String harmful(Nightly night, Stamp right, Stamp wrong) throws IOException {
    Model build = night.build(right);
    var log = night.origin.log.changes;
    boolean same = build.after(log, right::lacks).equals(build.after(log, wrong::lacks));
    return same ? "harmless" : night.check(build, wrong);
  }
}
