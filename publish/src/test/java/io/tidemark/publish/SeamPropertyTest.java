package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.formats.JsonStreams;
import io.tidemark.formats.Lines;
import io.tidemark.formats.RowBuilder;
import io.tidemark.formats.RowJson;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.export.Export;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random nights on a few hot rows with counters, where any change lost or doubled shows. */
class SeamPropertyTest {
  private static final int KEYS = 12;
  private static final long CORRECTION = 1_000_000_000;
  private static final List<String> SOURCES = List.of("", "fast", "slow", "rare");

  @TempDir Path scratch;

  private SplittableRandom random;
  private TestOrigin origin;
  private List<Logged> log;

  /** Whether the table is so large that no version but the first gets a snapshot. */
  private boolean chained;

  /** Megabytes that change nothing, to be logged now and then. */
  private @Nullable Change filler;

  /** Each version's rows at the position that it was rolled forward to. */
  private final List<Model> models = new ArrayList<>();

  private final List<Long> positions = new ArrayList<>();

  /** Each version's model at a position between its build and its commit. */
  private final List<LongFunction<Model>> drafts = new ArrayList<>();

  static LongStream fewerSeeds() {
    return seeds().limit(seeds().count() / 3);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 24)).map(n -> n + Long.getLong("seed", 0));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aJobThatCopiesReproducesTheLiveTableAndOneThatCorrectsChangesOnlyThat(long seed)
      throws IOException {
    nights(seed, this::publish);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void anyBuildWithAnyStampTakesExactlyTheChangesThatItLacked(long seed) throws IOException {
    nights(seed, this::publishAnything);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("fewerSeeds")
  void soDoesEachOfAChainOfSmallBuildsAndRollbacks(long seed) throws IOException {
    chained = true;
    nights(seed, seed % 3 == 0 ? this::publish : this::publishFewChanges);
  }

  /** A real night's log is read in many pieces, and a row's changes lie in several. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2})
  void aRowsChangesKeepTheirOrderHoweverFarApartTheyLie(long seed) throws IOException {
    var noise = new SplittableRandom(seed);
    String[] absent =
        Stream.generate(() -> noise.ints(1000, '#', '{').mapToObj(Character::toString))
            .map(letters -> letters.collect(joining()))
            .limit(2800)
            .toArray(String[]::new);
    filler = Change.removeTags("nobody", absent);
    nights(seed, seed == 0 ? this::publishAnything : this::publish);
  }

  private interface Nightly {
    void run() throws IOException;
  }

  private void nights(long seed, Nightly job) throws IOException {
    random = new SplittableRandom(seed);
    try (var own = new TestOrigin(scratch)) {
      origin = own;
      log = origin.log.changes;
      origin.meanwhile = () -> traffic(3);
      origin.whileStaging = () -> traffic(chained ? 3 : 0);
      for (int night = 0; night < (chained ? 8 : 4); night++) {
        traffic(20);
        Hold cut =
            night == 0
                ? null
                : origin.hold("cut", Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
        traffic(2);
        if (night > 1 && random.nextInt(3) == 0) {
          rollBack();
        } else {
          job.run();
        }
        if (cut != null) {
          assertThat(export(cut.position())).isEqualTo(state(cut.version(), cut.position()));
          checkDelta();
        }
      }
      assertThat(origin.chunks.openWriters).hasValue(0);
      assertThat(scratch).isEmptyDirectory();
    }
  }

  /**
   * The job copies what it has read, each source to a point of its own since the last version. It
   * corrects some of what it has, and the live table must differ from before in just that.
   */
  private void publish() throws IOException {
    long start = models.isEmpty() ? 0 : positions.getLast();
    Model before = models.isEmpty() ? ballast() : models.getLast();
    boolean byOffsets = random.nextInt(4) > 0;
    long at = random.nextLong(start, log.size() + 1);
    var offsets = new HashMap<String, Long>();
    var reached = new HashMap<>(Map.of("", at));
    for (String source : origin.log.sources.keySet()) {
      reached.put(source, byOffsets ? random.nextLong(start, log.size() + 1) : at);
      offsets.put(source, Stamp.NOTHING);
    }
    Predicate<Logged> read =
        change -> change.position() <= reached.getOrDefault(change.source(), at);
    log.stream()
        .filter(read.and(change -> !change.source().isEmpty()))
        .forEach(change -> offsets.put(change.source(), change.offset()));
    Model build = before.after(log.subList((int) start, log.size()), read);
    boolean corrects = random.nextBoolean();
    Model corrected = corrects ? correct(build) : build;
    PublishResult result =
        origin.publish(
            corrected,
            TestOrigin.request(
                new Stamp(at, byOffsets ? offsets : null),
                corrects ? EnumSet.allOf(Guess.class) : Set.of(Guess.SIZE)));
    expect(position -> {
      List<Logged> since = log.subList((int) start, (int) position);
      Model expected = before.after(since, _ -> true);
      if (corrects) {
        addCorrections(expected, build, since, read);
      }
      return expected;
    });
    assertThat(result.rows()).isEqualTo(drafts.getLast().apply(result.position()).rows().size());
  }

  /** The job drops rows, and removes and adds tags. Its stamp may lie before earlier versions. */
  private void publishAnything() throws IOException {
    Model build = models.isEmpty() ? ballast() : state(models.size(), log.size());
    build.rows().keySet().removeIf(_ -> random.nextInt(8) == 0);
    alter(build, 15);
    publishAnyhow(build, random.nextLong(log.size() + 1));
  }

  private void alter(Model build, int rows) {
    for (int left = rows; left > 0; left--) {
      Map<String, String> row = build.row(key());
      row.remove(name());
      row.putAll(Map.of("t" + left % 6, value(), "ballast", "x".repeat(200)));
    }
  }

  /** Most rows are those of some cut, perhaps of an earlier version, and so come as prints. */
  private void publishFewChanges() throws IOException {
    if (models.isEmpty()) {
      publishAnything();
      return;
    }
    Hold cut =
        random.nextBoolean()
            ? origin.holds.getLast()
            : origin.holds.get(random.nextInt(origin.holds.size()));
    long at = random.nextBoolean() ? cut.position() : positions.get((int) cut.version() - 1);
    Model read = state(cut.version(), at);
    Model build = read.copy();
    build.rows().remove(key());
    build.rows().remove("c" + random.nextInt(600));
    alter(build, 3);
    if (cut.version() == models.size() && at == cut.position() && random.nextBoolean()) {
      origin.publishChanges(read, build, at);
      expect(position ->
          build.rolled(log.subList(0, (int) position), change -> change.position() > at));
    } else {
      publishAnyhow(build, at);
    }
  }

  private void publishAnyhow(Model build, long at) throws IOException {
    var offsets = new HashMap<String, Long>();
    origin.log.sources.forEach(
        (source, stands) -> offsets.put(source, random.nextLong(-1, stands + 1)));
    boolean byOffsets = random.nextBoolean();
    PublishResult result =
        origin.publish(
            build, TestOrigin.request(new Stamp(at, byOffsets ? offsets : null), true, false));
    expect(position ->
        build.rolled(
            log.subList(0, (int) position),
            change ->
                (byOffsets && !change.source().isEmpty())
                    ? change.offset() > offsets.getOrDefault(change.source(), -1L)
                    : change.position() > at));
    assertThat(result.rows()).isEqualTo(drafts.getLast().apply(result.position()).rows().size());
  }

  /** Rows that no change names, which make a delta pay. */
  private Model ballast() {
    Model rows = Model.empty();
    IntStream.range(0, 60).forEach(i -> rows.row("b" + i).put("ballast", "x".repeat(200) + i));
    IntStream.range(0, chained ? 600 : 0)
        .forEach(i -> rows.row("c" + i).put("ballast", Long.toString(random.nextLong(), 36)));
    return rows;
  }

  /** Raises every counter by more than the log can, which marks a value as the job's. */
  private static Model correct(Model build) {
    Model corrected = build.copy();
    corrected
        .rows()
        .forEach((key, row) -> {
          if (key.startsWith("u")) {
            row.replaceAll((_, value) -> raised(value));
          }
        });
    return corrected;
  }

  private static String raised(String value) {
    return Long.toString(Long.parseLong(value) + CORRECTION);
  }

  /** A correction lasts unless the last change to overwrite its tag is one that the job lacked. */
  private static void addCorrections(
      Model live, Model build, List<Logged> since, Predicate<Logged> read) {
    build
        .rows()
        .forEach((key, row) -> {
          for (String name : key.startsWith("u") ? row.keySet() : Set.<String>of()) {
            boolean lasts = Model.lastOverwrite(since, key, name).map(read::test).orElse(true);
            if (lasts && live.rows().containsKey(key)) {
              live.row(key).computeIfPresent(name, (_, value) -> raised(value));
            }
          }
        });
  }

  private void rollBack() throws IOException {
    long target = 1L + random.nextInt(models.size() - 1);
    origin.keepsPrevious = chained && random.nextBoolean();
    new Publisher(origin.site)
        .rebuild(models.size() + 1, new Terms("", target, false, false), Consent.ASSUMED);
    expect(position ->
        position < positions.get((int) target - 1)
            ? drafts.get((int) target - 1).apply(position)
            : state(target, position));
  }

  private void expect(LongFunction<Model> modelAt) throws IOException {
    Model model = modelAt.apply(log.size());
    drafts.add(modelAt);
    models.add(model);
    positions.add((long) log.size());
    VersionChain chain = origin.history().live().orElseThrow().chain();
    Manifest.Table stated = origin.chunks.manifests.get(chain.last().manifest()).table();
    assertThat(origin.table(models.size()).digest()).isEqualTo(model.digest());
    assertThat(export(new Export(models.size(), chain, stated.position())).digest())
        .isEqualTo(modelAt.apply(stated.position()).digest())
        .isEqualTo(stated.digest());
    assertThat(export(log.size())).isEqualTo(model);
    assertThat(stated.chain())
        .isEqualTo(origin.log.range(stated.position() - 1, stated.position()).next().chain());
    if (chained) {
      assertThat(chain.deltas().isEmpty()).isEqualTo(models.size() == 1);
    }
  }

  /** A subscriber of the old version, now past the delta's position, must reach the new one. */
  private void checkDelta() {
    traffic(5);

    Catalog.Transfer delta =
        origin.history().live().orElseThrow().deltas().stream().findAny().orElse(null);
    if (delta == null) {
      return;
    }
    try (Table subscriber = origin.load(origin.history().get(delta.base()).orElseThrow().chain())) {
      Stage stage = subscriber.stage(models.size(), delta.position());
      origin.chunks.read(delta.manifest()).forEach(stage::overlay);
      stage.replay(log.stream().skip(delta.position()).map(Logged::change).toList(), log.size());
      TestOrigin.switchOver(stage);
      assertThat(subscriber.digest()).isEqualTo(state(models.size(), log.size()).digest());
    }
  }

  private Model state(long version, long position) {
    return models.get((int) version - 1).between(log, positions.get((int) version - 1), position);
  }

  private Model export(long position) throws IOException {
    return export(Export.at(position, log.size(), origin));
  }

  private Model export(Export state) throws IOException {
    var out = new ByteArrayOutputStream();
    state.writeTo(out, origin.site, new Job());
    Model rows = Model.empty();
    var tags = new RowBuilder();
    Lines.forEach(
        new ByteArrayInputStream(out.toByteArray()),
        (_, bytes, offset, length) -> {
          byte[] key =
              JsonStreams.whole(bytes, offset, length, json -> RowJson.readRow(json, tags));
          assertThat(rows.rows().put(new String(key, UTF_8), tags.tags().toMap())).isNull();
        });
    return rows;
  }

  private void traffic(int batches) {
    for (int left = batches; left > 0; left--) {
      origin.write(Stream.generate(this::write).limit(random.nextInt(1, 4)).toList());
      if (filler != null && left % 6 == 0) {
        origin.write(List.of(Write.of(List.of(filler))));
      }
    }
  }

  private Write write() {
    List<Change> changes = Stream.generate(this::change).limit(random.nextInt(1, 5)).toList();
    String source = SOURCES.get(random.nextInt(1 + random.nextInt(4)));
    return source.isEmpty() ? Write.of(changes) : origin.log.from(source, changes, random);
  }

  private Change change() {
    return switch (random.nextInt(16)) {
      case 0 -> Change.put(key(), tags());
      case 1 -> Change.delete(key());
      case 2, 3, 4 -> Change.removeTags(key(), name(), name());
      case 5, 6, 7 -> Change.setTags(key(), tags());
      default -> Change.increment(key(), name(), random.nextInt(1, 1000));
    };
  }

  private Map<String, String> tags() {
    var tags = new HashMap<String, String>();
    IntStream.range(0, random.nextInt(3)).forEach(_ -> tags.put(name(), value()));
    return tags;
  }

  private String key() {
    return "u" + random.nextInt(KEYS);
  }

  private String name() {
    return "t" + random.nextInt(3);
  }

  private String value() {
    return Integer.toString(random.nextInt(1_000_000));
  }
}
