package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.formats.Json;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.CleanStory.Cell;
import io.tidemark.publish.CleanStory.Table;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Seeded stories of writers, overlapping jobs, reverts and rollbacks. After each version, every tag
 * is the {@link CleanStory}'s or has been named by a revert, and no job is refused without cause.
 */
class RevertStoriesTest extends ExpiringStory {
  private static final List<String> KEYS = List.of("x", "y");
  private static final List<String> TAGS = List.of("a", "b", "n");
  private static final List<Cell> CELLS =
      KEYS.stream().flatMap(key -> TAGS.stream().map(tag -> new Cell(key, tag))).toList();
  private static final List<String> FEEDS = List.of("f0", "f1");

  /** The audit guesses, and these jobs' few rows would mislead it. */
  private static final Set<Guess> FORCED = Set.of(Guess.SIZE, Guess.SEAM);

  /** A version, with the positions that are void in it, and the cells that reverts have named. */
  private record State(Table table, Set<Long> gone, Set<Cell> named, List<State> before) {
    State then(Table next, Set<Long> nowGone, Set<Cell> nowNamed) {
      var all = new ArrayList<>(before);
      all.add(this);
      return new State(next, nowGone, nowNamed, all);
    }
  }

  private record Running(CleanStory.Job job, String cut, int version, Map<Cell, String> input) {}

  private final CleanStory story = new CleanStory();
  private final List<State> states = new ArrayList<>();
  private final Map<Long, String> writers = new HashMap<>();
  private final List<String> told = new ArrayList<>();
  private final long start = now;
  private Map<String, Tags> ballast;
  private Random dice;
  private Publisher publisher;
  private Running hourly;
  private Running nightly;
  private long lastReached;
  private int unique;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("stories", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyTagIsRightOrNamed(long seed) throws IOException {
    dice = new Random(seed * 7919);
    // It empties the scratch folder, so it comes before anything works there.
    publisher = new Publisher(origin.site);
    origin.servers.divideAmong(seed % 5 == 4 ? 3 : 0);
    origin.nowMillis = 1000 * now;
    ballast = new HashMap<>();
    LongStream.range(0, seed % 4 < 2 ? 150 : 0)
        .forEach(i -> ballast.put("b" + i, Tags.of(Map.of("v", "" + dice.nextLong()))));
    var first = new HashMap<Cell, String>();
    CELLS.forEach(cell -> first.put(cell, "500"));
    publish(rows(first, KEYS, ballast), Stamp.at(0));
    states.add(new State(new CleanStory.First(first), Set.of(), Set.of(), List.of()));
    for (int step = 0; step < 45; step++) {
      origin.nowMillis = 1000 * ++now;
      int event = dice.nextInt(37);
      if (event < 20) {
        writeOne();
      } else if (event < 26) {
        runHourly();
      } else if (event < 32) {
        runNightly(seed % 2 == 0);
      } else if (event < 36) {
        revert();
      } else {
        rollBack();
      }
      State live = states.getLast();
      Map<Cell, String> got = cells();
      for (Cell cell : CELLS.stream().filter(one -> !live.named.contains(one)).toList()) {
        assertThat(got.get(cell))
            .as(() -> cell + " after\n" + String.join("\n", told))
            .isEqualTo(story.value(live.table, cell, origin.log.head(), live.gone));
      }
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }

  private String fresh() {
    return "" + 1000 * ++unique;
  }

  private Map<Cell, String> cells() {
    Map<String, Tags> rows = live(now);
    var cells = new HashMap<Cell, String>();
    CELLS.forEach(
        cell -> cells.put(cell, rows.getOrDefault(cell.key(), Tags.EMPTY).toMap().get(cell.tag())));
    return cells;
  }

  private static Map<String, Tags> rows(
      Map<Cell, String> cells, List<String> keys, Map<String, Tags> others) {
    var rows = new HashMap<>(others);
    for (String key : keys) {
      var tags = new HashMap<String, String>();
      TAGS.forEach(tag -> tags.compute(tag, (_, _) -> cells.get(new Cell(key, tag))));
      rows.put(key, Tags.of(tags));
    }
    return rows;
  }

  private void writeOne() {
    String writer = pick(List.of("good", "X", "Y", "f0", "f1"));
    Cell cell = pick(CELLS);
    var cells = new HashMap<Cell, String>();
    int kind = dice.nextInt(14);
    long by = kind < 5 ? ++unique : 0;
    Change change;
    if (by != 0) {
      cells.put(new Cell(cell.key(), "n"), null);
      change = Change.increment(cell.key(), "n", by);
    } else if (kind < 12) {
      String value = kind == 5 ? null : kind == 6 ? cells().get(cell) : fresh();
      cells.put(cell, value);
      change =
          value == null
              ? Change.removeTags(cell.key(), cell.tag())
              : Change.setTags(cell.key(), Map.of(cell.tag(), value));
    } else {
      TAGS.forEach(tag -> cells.put(new Cell(cell.key(), tag), null));
      cells.put(cell, kind == 12 ? fresh() : null);
      change =
          kind == 12
              ? Change.put(cell.key(), Map.of(cell.tag(), cells.get(cell)))
              : Change.delete(cell.key());
    }
    String source = FEEDS.contains(writer) ? writer : "";
    Write write =
        source.isEmpty()
            ? Write.of(List.of(change))
            : origin.log.from(source, List.of(change), random);
    origin.write(List.of(write.at(now).by(writer)));
    long offset = origin.log.sources.getOrDefault(source, 0L);
    story.log.add(new CleanStory.Change(origin.log.head(), source, offset, cells, by));
    writers.put(origin.log.head(), writer);
    told.add(writer + " " + story.log.getLast());
  }

  /** A job that leaves a tag as it read it is taken to have copied it, unless it merges. */
  private Map<Cell, UnaryOperator<String>> rules(Map<Cell, String> input, boolean merges) {
    var rules = new HashMap<Cell, UnaryOperator<String>>();
    for (Cell cell : List.of(pick(CELLS), pick(CELLS))) {
      String constant =
          pick(List.of(true, false)) ? fresh() : dice.nextBoolean() ? input.get(cell) : null;
      boolean derives = dice.nextInt(5) == 0;
      UnaryOperator<String> rule =
          old -> !derives ? constant : old == null ? null : "" + (2 * Long.parseLong(old) + 1);
      if ((merges && !derives) || !Objects.equals(rule.apply(input.get(cell)), input.get(cell))) {
        rules.put(cell, rule);
      }
    }
    return rules;
  }

  private Running cut(boolean merges) {
    Hold cut =
        origin.hold("cut" + ++unique, Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.LIVE, Duration.ZERO).join();
    Map<Cell, String> input = cells();
    var job =
        new CleanStory.Job(Stamp.at(cut.position()), states.getLast().table, rules(input, merges));
    told.add(cut.name() + " for " + job.rules().keySet());
    return new Running(job, cut.name(), version, input);
  }

  private static Map<Cell, String> output(CleanStory.Job job, Map<Cell, String> input) {
    var cells = new HashMap<>(input);
    cells.replaceAll(job::run);
    return cells;
  }

  private void runHourly() throws IOException {
    Running run = hourly;
    hourly = run == null ? cut(true) : null;
    if (run == null || run.version != version) {
      return;
    }
    Set<Cell> ruled = run.job.rules().keySet();
    var request = TestOrigin.request(run.job.stamp(), run.cut, FORCED, true, 0L, false);
    try (var publication = new TestPublication(origin.site, request, new Job())) {
      var block = new UploadBlock();
      List<String> keys = ruled.stream().map(Cell::key).distinct().toList();
      rows(output(run.job, run.input), keys, Map.of())
          .forEach((key, tags) -> {
            byte[] row = Model.encode(key, new TreeMap<>(tags.toMap()));
            block.add(0, 1, row, row.length);
            var names = new TreeMap<String, String>();
            ruled.stream()
                .filter(cell -> cell.key().equals(key))
                .forEach(cell -> names.put(cell.tag(), ""));
            block.addNamed(Model.encode(key, names), false);
          });
      for (byte[] slice : block.pack()) {
        publication.add(slice);
      }
      publication.finish(keys.size(), block.digest().toString(), block.excess().toString());
    }
    version++;
    published(
        new CleanStory.Hourly(states.getLast().table, run.job, origin.log.head()),
        "hourly " + run.cut);
  }

  private void published(Table table, String what) {
    State base = states.getLast();
    states.add(base.then(table, base.gone, base.named));
    told.add(
        "version "
            + version
            + ": "
            + what
            + ", giving "
            + live(now).entrySet().stream().filter(row -> KEYS.contains(row.getKey())).toList());
  }

  private void runNightly(boolean byCuts) throws IOException {
    if (!byCuts) {
      runWarehouse();
      return;
    }
    Running run = nightly;
    nightly = run == null ? cut(false) : null;
    if (run == null) {
      return;
    }
    State read = states.get(run.version - 1);
    State base = states.getLast();
    boolean readVoid =
        base.gone.stream().anyMatch(at -> at <= run.job.stamp().at() && !read.gone.contains(at));
    boolean rolledBack = !base.equals(read) && !base.before.contains(read);
    try {
      publish(
          rows(output(run.job, run.input), KEYS, ballast),
          TestOrigin.request(run.job.stamp(), run.cut, FORCED, false, 0L, false));
    } catch (NotAllowedException refusal) {
      // One that is repeated over builds voids nothing new, but may have mended more rows.
      boolean mended = told.contains("again since " + run.cut);
      assertThat(readVoid || rolledBack || mended).as(refusal.getMessage() + told).isTrue();
      return;
    }
    published(new CleanStory.Nightly(base.table, run.job, 0), "nightly " + run.cut);
  }

  /** Its operator has had it leave out the reverted records. */
  private void runWarehouse() throws IOException {
    var offsets = new TreeMap<String, Long>();
    for (String feed : FEEDS) {
      long end = Math.max(lastReached, origin.log.head() - dice.nextInt(7));
      offsets.put(
          feed,
          story.log.stream()
              .filter(one -> one.source().equals(feed) && one.position() <= end)
              .mapToLong(CleanStory.Change::offset)
              .max()
              .orElse(-1));
    }
    var stamp = new Stamp(0, offsets);
    List<CleanStory.Change> fed =
        story.log.stream().filter(one -> !one.source().isEmpty()).toList();
    long reached =
        fed.stream()
            .takeWhile(one -> one.isIn(stamp))
            .mapToLong(CleanStory.Change::position)
            .max()
            .orElse(0);
    lastReached =
        fed.stream()
            .filter(one -> one.isIn(stamp))
            .mapToLong(CleanStory.Change::position)
            .max()
            .orElse(0);
    State base = states.getLast();
    Map<Cell, String> input = story.warehouse(base.table, stamp, base.gone);
    var job = new CleanStory.Job(stamp, null, rules(input, false));
    PublishRequest request = TestOrigin.request(stamp, FORCED);
    boolean hasRecords =
        fed.stream().anyMatch(one -> one.isIn(stamp) && base.gone.contains(one.position()));
    publish(
        rows(output(job, input), KEYS, ballast),
        hasRecords ? request.forcing(Guess.REVERTED) : request);
    published(
        new CleanStory.Nightly(base.table, job, reached),
        "warehouse " + stamp + " for " + job.rules().keySet());
  }

  private void revert() throws IOException {
    String writer = pick(List.of("X", "X", "Y", "f1"));
    long since = dice.nextBoolean() ? start + 1 : dice.nextLong(start, now) + 1;
    boolean overBuilds = dice.nextInt(4) == 0;
    var out = new ByteArrayOutputStream();
    Times times = Times.of(origin.site, () -> 1000 * now, new Job());
    RevertReport report =
        new Revert(writer, Set.of(), since, now, overBuilds)
            .writeTo(out, origin.log.head(), times, origin.site, new Job());
    if (!report.needsVersion()) {
      return;
    }
    var rows = new HashMap<String, Tags>();
    var deleted = new HashSet<String>();
    for (JsonNode line : out.toString(UTF_8).lines().map(Json.mapper()::readTree).toList()) {
      var tags = new HashMap<String, String>();
      line.path("tags").forEachEntry((name, value) -> tags.put(name, value.asString()));
      if (line.has("deleted")) {
        deleted.add(line.path("key").asString());
      } else {
        rows.put(line.path("key").asString(), Tags.of(tags));
      }
    }
    Running cut = cut(false);
    PublishRequest request =
        TestOrigin.request(cut.job.stamp(), cut.cut, Guess.ALL, true, 0L, false);
    publish(rows, deleted, request.reverting(report.reverted()));

    State base = states.getLast();
    var gone = new HashSet<>(base.gone);
    var named = new HashSet<>(base.named);
    writers.forEach((position, by) -> {
      if (by.equals(writer) && origin.log.timeAt(position) >= since) {
        if (!gone.add(position) && overBuilds && nightly != null) {
          told.add("again since " + nightly.cut);
        }
      }
    });
    for (RevertReport.Place place : report.contestedSamples()) {
      CELLS.stream()
          .filter(cell -> place.key().contains(cell.key()))
          .filter(cell -> place.tag().isEmpty() || place.tag().contains(cell.tag()))
          .forEach(named::add);
    }
    states.add(base.then(base.table, gone, named));
    told.add("version " + version + ": " + report.reverted() + " names " + named);
  }

  private void rollBack() throws IOException {
    if (version > 1) {
      int target = Math.max(1, version - 1 - dice.nextInt(3));
      publisher.rebuild(++version, new Terms("", target, false, false), Consent.ASSUMED);
      states.add(states.get(target - 1));
      told.add("version " + version + ": rollback to " + target);
    }
  }
}
