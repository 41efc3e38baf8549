package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.erasure.StoredErasures;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Builds from a pipeline that takes no notice of erasures. */
class ErasedRowsTest {
  private static final int KEYS = 30;

  @TempDir Path scratch;

  private SplittableRandom random = new SplittableRandom(1);
  private TestOrigin origin;
  private List<Logged> log;

  /** Rows that nothing changes. With enough of them, versions are stored as deltas. */
  private int ballast;

  @BeforeEach
  void start() {
    origin = new TestOrigin(scratch);
    log = origin.log.changes;
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 6)).map(n -> n + Long.getLong("seed", 0));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anErasedKeyHoldsExactlyWhatWasLoggedSinceThroughEveryBuildAndRollback(long seed)
      throws IOException {
    random = new SplittableRandom(seed);
    origin.meanwhile = () -> traffic(3);
    var models = new ArrayList<Model>();
    var positions = new ArrayList<Integer>();
    for (int version = 1; version <= 5; version++) {
      traffic(15);
      if (random.nextBoolean()) {
        fold();
      }
      traffic(5);
      Model rolled;
      if (version > 2 && random.nextInt(3) == 0) {
        int target = random.nextInt(models.size());
        new Publisher(origin.site)
            .rebuild(version, new Terms("", target + 1, false, false), Consent.ASSUMED);
        rolled =
            withErasures(models.get(target).between(log, positions.get(target), log.size()), log);
      } else {
        rolled = publish();
      }
      models.add(rolled);
      positions.add(log.size());
      assertThat(origin.table(version).digest()).isEqualTo(models.getLast().digest());
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soItDoesInAChain(long seed) throws IOException {
    ballast = 1000;
    anErasedKeyHoldsExactlyWhatWasLoggedSinceThroughEveryBuildAndRollback(seed);
    assertThat(origin.history().live().orElseThrow().chain().deltas()).isNotEmpty();
  }

  /** Returns the build rolled forward. */
  private Model publish() throws IOException {
    Model build = Model.empty();
    IntStream.range(0, KEYS)
        .filter(_ -> random.nextInt(4) > 0)
        .forEach(key -> build.row("u" + key).put("t" + random.nextInt(3), value()));
    IntStream.range(0, ballast)
        .forEach(key ->
            build.row("b" + key).put("b", Long.toString(new SplittableRandom(key).nextLong())));
    long at = random.nextBoolean() ? log.size() : random.nextLong(log.size() + 1);
    var offsets = new HashMap<String, Long>();
    origin.log.sources.forEach((name, last) -> offsets.put(name, random.nextLong(-1, last + 1)));
    var stamp = new Stamp(at, random.nextBoolean() ? offsets : null);
    // A build is later than the direct erasures before a change that it holds, if it lacks no
    // other.
    long passed =
        log.stream()
            .takeWhile(change ->
                !stamp.lacks(change)
                    || (change.source().isEmpty() && change.change().op().isListed()))
            .filter(change -> !stamp.lacks(change))
            .mapToLong(Logged::position)
            .max()
            .orElse(0);
    int builtAt = (int) origin.publish(build, TestOrigin.request(stamp, true, false)).position();
    List<Logged> before = log.subList(0, builtAt);
    return withErasures(
            build.rolled(before, change -> stamp.lacks(change) && change.position() > passed),
            before)
        .between(log, builtAt, log.size());
  }

  private static Model withErasures(Model rolled, List<Logged> log) {
    var erasedAt = new HashMap<String, Long>();
    for (Logged logged : log) {
      String key = new String(logged.change().key(), UTF_8);
      if (logged.change().op() == Change.Op.ERASE) {
        erasedAt.put(key, logged.position());
      } else if (logged.change().op() == Change.Op.UNERASE) {
        erasedAt.remove(key);
      }
    }
    assertThat(erasedAt).isNotEmpty();
    erasedAt.forEach((key, position) -> {
      Map<String, String> since = Model.empty().between(log, position, log.size()).rows().get(key);
      rolled.rows().compute(key, (_, _) -> since);
    });
    return rolled;
  }

  private void fold() throws IOException {
    var stored = new StoredErasures(origin.site, new Job());
    stored.replace(stored.at(origin.state().last()));
  }

  private void traffic(int batches) {
    for (int left = batches; left > 0; left--) {
      List<Change> changes = Stream.generate(this::change).limit(random.nextInt(1, 8)).toList();
      String source = List.of("", "a", "b").get(random.nextInt(3));
      origin.write(
          List.of(source.isEmpty() ? Write.of(changes) : origin.log.from(source, changes, random)));
    }
  }

  private Change change() {
    String key = "u" + random.nextInt(KEYS);
    return switch (random.nextInt(10)) {
      case 0, 1 -> Change.erase(key);
      case 2 -> Change.unerase(key);
      case 3 -> Change.removeTags(key, "t0");
      case 4, 5 -> Change.setTags(key, Map.of("t" + random.nextInt(3), value()));
      default -> Change.increment(key, "t" + random.nextInt(3), 1);
    };
  }

  private String value() {
    return Integer.toString(random.nextInt(1_000_000));
  }

  @Test
  void aBuildByOffsetsLacksADirectErasureThatWasLiftedForAsLongAsTheLogHasIt() throws IOException {
    Model build = Model.empty();
    build.row("u").put("home", "here");
    origin.publish(build, TestOrigin.request(Stamp.at(0), true, false));
    origin.write(Change.erase("u"), Change.unerase("u"));
    var stamp = new Stamp(0, Map.of());
    assertThat(origin.publish(build, TestOrigin.request(stamp, true, false)).rows()).isZero();
  }

  @Test
  void rowsThatTheJobKeptNeitherRefuteItsStampNorMisfit() throws IOException {
    Model build = Model.empty();
    IntStream.range(0, 2000).forEach(key -> build.row("u" + key).put("home", "at " + value()));
    origin.publish(build, TestOrigin.request(Stamp.at(0), false, false));
    for (int key = 0; key < 1000; key++) {
      String tag = value();
      build.row("u" + key).put("t", tag);
      origin.write(Change.setTags("u" + key, Map.of("t", tag)));
    }
    origin.write(
        IntStream.range(700, 1100).mapToObj(key -> Change.erase("u" + key)).toArray(Change[]::new));
    Stamp stamp = Stamp.at(log.size());
    origin.write(Change.increment("u700", "home", 1));
    assertThat(origin.publish(build, TestOrigin.request(stamp, false, false)).rows())
        .isEqualTo(1601);
  }

  @Test
  void aBuildThatHoldsAChangeFromAfterTheUneraseSuppliesTheRow() throws IOException {
    Model build = Model.empty();
    build.row("u").put("home", "here");
    origin.publish(build, TestOrigin.request(Stamp.at(0), true, false));
    origin.write(Change.erase("u"), Change.unerase("u"));
    origin.write(List.of(origin.log.from("a", List.of(Change.delete("v")), random)));
    var stamp = new Stamp(0, Map.copyOf(origin.log.sources));
    assertThat(origin.publish(build, TestOrigin.request(stamp, true, false)).rows()).isOne();
  }
}
