package io.tidemark.publish.content;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.TagReport;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.row.Deadlines;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row is a partition of its own, so everything must add up, also through its encoding. */
class TagTallyTest {
  private static final int ROWS = 200;
  private static final long NOW = 1000;

  /** A tag is NAME=VALUE, or NAME=VALUE@DEADLINE. */
  private static @Nullable TagCursor row(@Nullable String text) {
    if (text == null) {
      return null;
    }
    var tags = new Tags.Builder();
    for (String tag : text.strip().split(" +", -1)) {
      String[] parts = tag.split("[=@]", -1);
      tags.put(
          parts[0].getBytes(UTF_8),
          parts[1].getBytes(UTF_8),
          parts.length > 2 ? Long.parseLong(parts[2]) : Deadlines.NEVER);
    }
    return tags.build().cursor();
  }

  /** In both, # stands for the row's number. */
  private static TagTally tally(String before, @Nullable String after) {
    TagTally sum = TagTally.NONE;
    for (int i = 0; i < ROWS; i++) {
      var one = new Tallier(NOW, 1, true);
      one.add(
          ("k" + i).getBytes(UTF_8),
          row(before.replace("#", "" + i)),
          row(after == null ? null : after.replace("#", "" + i)));
      sum = sum.plus(TagTally.read(FieldReader.of(FieldWriter.toBytes(one.finish()::write))));
    }
    return sum;
  }

  @ParameterizedTest
  @CsvSource({
    "consent=1 x=#,              x=#,                      consent vanish",
    "is_a=1 is_b=1,              is_b=1,                   is_a vanish",
    "seg:#=1 seg:x#=1 x=1,       x=1,                      seg:* vanish",
    "consent=1 seg:#=1,          a:1=1 a:2=1 seg:#=1,      consent vanish",
    "consent=1@2000,             consent=1,                consent lose its deadline",
    "seg:a#=1@2000,              seg:b#=1,                 seg:* lose its deadline",
    "score=0.#,                  score=0,                  score fall from many values to one",
    "seg:#=0.# seg:x#=1.#,       seg:#=0 seg:x#=0,         seg:* fall from many values to one",
    "churn=0.1,                  churn=0.9,",
    "score=0.#,                  score=1.#,",
    "old=1@999 x=1,              x=1,",
    "consent=1,                  ,",
    "seg:mon:1=1 seg:mon:#x=1,   seg:tue:1=1 seg:tue:#x=1,",
    "d0105:a=0.# d0105:b=1,      d0106:a=0.# d0106:b=1,",
    "mon:a=1 mon:b=1,            tue:a=1 tue:b=1,",
    "seg:a#=0.# seg:b=1,         seg:b=1,"
  })
  void onlyPlainRuinIsHarm(String before, @Nullable String after, @Nullable String harm) {
    assertThat(
            tally(before, after).harms(ROWS / 2, Set.of()).stream()
                .map(each -> each.tag() + " " + each.what()))
        .isEqualTo(Stream.ofNullable(harm).toList());
  }

  @Test
  void fewNamesAreListedApartAndManyByTheirPrefix() {
    TagReport report =
        tally("is_a=1 is_b=1 same=1 seg:a#=1 seg:b#=1", "is_a=2 is_c=1 same=1 seg:c#=1").report();

    assertThat(report.estimated()).isFalse();
    assertThat(
            report.tags().stream()
                .map(tag ->
                    "%s +%d -%d ~%d"
                        .formatted(tag.name(), tag.gained(), tag.lost(), tag.changed())))
        .containsExactly(
            "seg:* +200 -200 ~0", "is_a +0 -0 ~200", "is_b +0 -200 ~0", "is_c +200 -0 ~0");
    assertThat(report.tags().get(1).samples())
        .containsExactly(new TagReport.Sample("\"k0\"", "\"is_a\"", "\"1\"", "\"2\""));
  }

  @Test
  void ruinShowsAmongAnyNumberOfNames() {
    var random = new Random(1);
    TagTally sum = TagTally.NONE;
    for (int i = 0; i < ROWS; i++) {
      var noise = new StringBuilder();
      for (int name = 0; name < 100; name++) {
        random.ints(8, 'a', 'z').forEach(noise::appendCodePoint);
        noise.append("=1 ");
      }
      var one = new Tallier(NOW, 1, false);
      one.add(new byte[1], row(noise + "consent=1 x=1"), row("x=1"));
      sum = sum.plus(one.finish());
    }

    assertThat(sum.harms(ROWS / 2, Set.of()))
        .extracting(TagTally.Harm::tag)
        .containsExactly("consent");
    assertThat(FieldWriter.toBytes(sum::write).length).isLessThan(100_000);
  }

  @ParameterizedTest
  @CsvSource({"f%d, f99", "score%c%c, lost"})
  void ruinShowsAmongNamesThatChangeInMoreRows(String harmless, String lost) {
    TagTally sum = TagTally.NONE;
    for (int i = 0; i < ROWS; i++) {
      var names = new StringBuilder();
      for (int n = 0; n < 600; n++) {
        names.append(
            harmless.contains("%d")
                ? harmless.formatted(100 + n)
                : harmless.formatted('a' + n / 26, 'a' + n % 26));
        names.append("=# ");
      }
      var one = new Tallier(NOW, 1, false);
      one.add(
          new byte[1],
          row(names.toString().replace("#", "0." + i) + (i % 4 > 0 ? lost + "=1" : "")),
          row(names.toString().replace("#", "1." + i)));
      sum = sum.plus(one.finish());
    }

    assertThat(sum.harms(ROWS / 2, Set.of())).extracting(TagTally.Harm::tag).containsExactly(lost);
  }

  @ParameterizedTest
  @CsvSource({
    "seg:#=1 x=1,                 seg:7:clicks, seg:*",
    "seg:#=1 seg:7:clicks=1 x=1,  seg:7:clicks, seg:*",
    "cap:#=1 x=1,                 cap:7,",
    "cap:day=1 cap:week=1 x=1,    cap:day,      cap:week",
    "cap:day=1 x=1,               cap:day,"
  })
  void aCounterExcusesOnlyItsOwnName(String before, String counter, @Nullable String harmed) {
    assertThat(tally(before, "x=1").harms(ROWS / 2, Set.of(TagTally.shapeOf(counter))))
        .extracting(TagTally.Harm::tag)
        .isEqualTo(Stream.ofNullable(harmed).toList());
  }
}
