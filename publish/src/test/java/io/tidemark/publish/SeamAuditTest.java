package io.tidemark.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.Change;
import io.tidemark.publish.audit.WrongStampException;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Traffic and pipelines that could fool the audit either way. */
class SeamAuditTest {
  private static final int ROWS = 3_000;
  private static final int CUT = 2_000;
  private static final int HEAD = 4_000;
  private static final long SEED = Long.getLong("seed", 1);

  @TempDir Path scratch;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final Model first = Model.empty();
  private TestOrigin origin;

  @BeforeEach
  void publishFirst() throws IOException {
    System.out.println("seed " + SEED);
    origin = new TestOrigin(scratch);
    for (int n = 0; n < ROWS; n++) {
      first
          .row("u" + n)
          .putAll(
              Map.of(
                  "seen", Integer.toString(random.nextInt(100_000)), "home", value(), "flag", "0"));
    }
    origin.publish(first, TestOrigin.request(Stamp.at(0), false, false));
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private String value() {
    return Long.toString(random.nextLong());
  }

  private String key() {
    return "u" + random.nextInt(ROWS);
  }

  private Change set() {
    return Change.setTags(key(), Map.of("t" + random.nextInt(5), value()));
  }

  private Model traffic(Supplier<Change> changes) {
    while (origin.log.head() < HEAD) {
      origin.write(Stream.generate(changes).limit(40).toArray(Change[]::new));
    }
    return first.between(origin.log.changes, 0, CUT);
  }

  private String audit(Model build, Stamp stamp) throws IOException {
    try {
      return origin.publish(build, TestOrigin.dryRun(stamp)).seam();
    } catch (WrongStampException e) {
      return e.fields().toString();
    }
  }

  private String audit(Model build, long at) throws IOException {
    return audit(build, Stamp.at(at));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, CUT - 500, CUT - 40, CUT + 40, CUT + 500, HEAD})
  void aWrongStampIsRefusedWithThePositionThatFits(long at) throws IOException {
    assertThat(audit(traffic(this::set), at)).isEqualTo("{position=" + CUT + "}");
  }

  /** A job that takes 1 off the counter, rightly stamped, sends the very same request. */
  @Test
  @ExpectedToFail("a stamp that is one change too late loses that change")
  void aStampThatIsOneChangeTooLateIsRefused() {
    origin.write(Change.increment("u1", "seen", 1));
    assertThatThrownBy(() -> origin.publish(first, TestOrigin.dryRun(Stamp.at(1))))
        .isInstanceOf(WrongStampException.class);
  }

  @Test
  void aStampFarOutsideTheFirstLookIsFoundToo() throws IOException {
    Model build = traffic(this::set);
    for (int left = 45; left > 0; left--) {
      origin.write(
          Stream.generate(() -> Change.delete("other")).limit(5_000).toArray(Change[]::new));
    }
    origin.write(Stream.generate(this::set).limit(100).toArray(Change[]::new));
    assertThat(audit(build, origin.log.head())).isEqualTo("{position=" + CUT + "}");
  }

  @Test
  void countersAloneShowAWrongStamp() throws IOException {
    Model build = traffic(() -> Change.increment(key(), "seen", 1));
    assertThat(audit(build, CUT)).isEqualTo("confirmed");
    assertThat(audit(build, CUT - 500)).isEqualTo("{position=" + CUT + "}");
    assertThat(audit(build, CUT + 500)).isEqualTo("{position=" + CUT + "}");
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, -1, 1, 2})
  void aPipelineThatCorrectsCountersIsNotRefused(int by) throws IOException {
    Model exact = traffic(() -> Change.increment(key(), "seen", 1));
    for (double share : new double[] {0.5, 0.7, 1}) {
      Model build = exact.copy();
      build.rows().values().stream()
          .filter(_ -> random.nextDouble() < share)
          .forEach(row -> row.put("seen", Long.toString(Long.parseLong(row.get("seen")) + by)));
      assertThat(audit(build, CUT)).isIn("confirmed", "could_not_tell");
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.7, 0.95, 1})
  void writersThatRepeatWhatRowsAlreadyHoldDoNotMakeAStampLookEarly(double share)
      throws IOException {
    Model build =
        traffic(() -> {
          String key = key();
          return random.nextDouble() < share
              ? Change.setTags(key, Map.of("home", first.row(key).get("home")))
              : set();
        });
    assertThat(audit(build, CUT)).isIn("confirmed", "could_not_tell");
  }

  @Test
  void valuesThatManyRowsHoldAreNoEvidence() throws IOException {
    Model build =
        traffic(() -> Change.setTags(key(), Map.of("flag", random.nextInt(10) == 0 ? "1" : "0")));
    assertThat(audit(build, CUT)).isIn("confirmed", "could_not_tell");
  }

  @Test
  void aPipelineThatRewritesTheBusiestRowsIsNotRefused() throws IOException {
    Model build =
        traffic(() ->
            random.nextInt(10) == 0
                ? set()
                : Change.setTags("u" + random.nextInt(200), Map.of("t0", value())));
    IntStream.range(0, 200).forEach(n -> build.row("u" + n).put("t0", value()));
    assertThat(audit(build, CUT)).isIn("confirmed", "could_not_tell");
  }

  @Test
  void aBuildThatHasNothingToDoWithTheLogGoesOn() throws IOException {
    traffic(() -> random.nextBoolean() ? set() : Change.removeTags(key(), "t0"));
    assertThat(audit(first, CUT)).isEqualTo("could_not_tell");
  }

  /** Writes through four sources, and gives an offset of each. */
  private Map<String, Long> trafficFromSources() {
    for (int batch = 0; batch < 200; batch++) {
      origin.write(
          List.of(
              origin.log.from(
                  "p" + batch % 4, Stream.generate(this::set).limit(20).toList(), random)));
    }
    var offsets = new HashMap<String, Long>();
    for (int position : List.of(410, 1230, 2050, 3670)) {
      Logged last = origin.log.changes.get(position);
      offsets.put(last.source(), last.offset());
    }
    return offsets;
  }

  private Model builtAt(Map<String, Long> offsets) {
    return first.after(
        origin.log.changes, change -> change.offset() <= offsets.get(change.source()));
  }

  @Test
  void aSourceOfWhichTheBuildRightlyClaimsNothingLeavesNoDoubt() throws IOException {
    Map<String, Long> offsets = trafficFromSources();
    Model holdingSome = builtAt(offsets);
    long held = offsets.put("p2", Stamp.NOTHING);
    assertThat(audit(builtAt(offsets), new Stamp(0, offsets))).isEqualTo("confirmed");
    assertThat(audit(holdingSome, new Stamp(0, offsets))).isEqualTo("{offsets={p2=" + held + "}}");
  }

  @Test
  void aSourceThatIsClaimedButLeftNoTraceIsNotConfirmed() throws IOException {
    Map<String, Long> offsets = trafficFromSources();
    long claimed = offsets.put("p2", Stamp.NOTHING);
    Model build = builtAt(offsets);
    offsets.put("p2", claimed);
    assertThat(audit(build, new Stamp(0, offsets))).isEqualTo("could_not_tell");
  }

  @Test
  void theSourceWhoseOffsetIsWrongIsNamed() throws IOException {
    Map<String, Long> offsets = trafficFromSources();
    Model build = builtAt(offsets);
    assertThat(audit(build, new Stamp(0, offsets))).isEqualTo("confirmed");
    long right = offsets.put("p1", offsets.get("p1") + 300);
    assertThat(audit(build, new Stamp(0, offsets))).isEqualTo("{offsets={p1=" + right + "}}");
  }

  @Test
  void itCopiesOnlyTheCountersOfLargeRows() throws IOException {
    first.rows().values().forEach(row -> row.put("weights", "w".repeat(5_000)));
    origin.publish(first, TestOrigin.request(Stamp.at(0), true, false));
    assertThat(audit(traffic(() -> Change.increment(key(), "seen", 1)), CUT))
        .isEqualTo("confirmed");
    assertThat(origin.largestReadBytes.get()).isLessThan(20L * ROWS);
  }
}
