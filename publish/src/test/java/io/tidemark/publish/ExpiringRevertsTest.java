package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.formats.Json;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.CleanStory.Cell;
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
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * Seeded stories of tags that expire, with nightly jobs and reverts. The right table is the same
 * story without the reverted writes, and knows nothing of how a revert gets there. Each value and
 * deadline is that table's, unless a revert has named the tag, which none does before a job has
 * run.
 */
class ExpiringRevertsTest extends ExpiringStory {
  private static final List<Cell> CELLS =
      Stream.of("x", "y")
          .flatMap(key -> Stream.of("a", "b", "n").map(tag -> new Cell(key, tag)))
          .toList();

  /** A deadline of 0 is none. */
  private record Value(long number, long deadline) {}

  /** It adds to its one cell or overwrites its cells, where null removes. A job's is at its cut. */
  private record Event(long time, String writer, Map<Cell, Value> cells, boolean adds) {}

  private record Running(Hold cut, long time, int events, Map<String, Tags> rows) {}

  private final List<Event> story = new ArrayList<>();
  private final Set<Cell> named = new HashSet<>();
  private final List<String> told = new ArrayList<>();
  private final long start = now;
  private Random dice;
  private Running job;
  private boolean built;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("stories", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyValueAndDeadlineIsRightOrNamed(long seed) throws IOException {
    dice = new Random(seed * 7919);
    origin.nowMillis = 1000 * now;
    publishPlain(seed % 4 < 2 ? 150 : 1);
    for (int step = 0; step < 60; step++) {
      now += dice.nextInt(1, 5);
      origin.nowMillis = 1000 * now;
      int event = dice.nextInt(20);
      if (event < 15) {
        writeOne();
      } else if (event < 18) {
        revert();
      } else if (seed % 2 == 1) {
        runJob();
      }
      Map<String, Tags> rows = live(now);
      for (Cell cell : CELLS.stream().filter(one -> !named.contains(one)).toList()) {
        assertThat(served(rows, cell))
            .as(() -> cell + " at " + now + " after\n" + String.join("\n", told))
            .isEqualTo(right(cell));
      }
    }
  }

  private Value right(Cell cell) {
    Value value = null;
    for (Event event : story) {
      if (event.cells.containsKey(cell)) {
        Value old = alive(value, event.time);
        Value given = event.cells.get(cell);
        value =
            event.adds && old != null ? new Value(old.number + given.number, old.deadline) : given;
      }
    }
    return alive(value, now);
  }

  private static Value alive(Value value, long time) {
    return value == null || (value.deadline != 0 && value.deadline <= time) ? null : value;
  }

  private static Value served(Map<String, Tags> rows, Cell cell) {
    Tags row = rows.getOrDefault(cell.key(), Tags.EMPTY);
    String text = row.toMap().get(cell.tag());
    return text == null
        ? null
        : new Value(Long.parseLong(text), row.deadlines().getOrDefault(cell.tag(), 0L));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }

  private void writeOne() {
    String writer = pick(List.of("good", "good", "X", "Y"));
    int kind = dice.nextInt(12);
    Cell cell = kind < 5 ? new Cell(pick(CELLS).key(), "n") : pick(CELLS);
    long ttl = dice.nextInt(4) == 0 ? 0 : dice.nextInt(1, 40);
    var value = new Value(dice.nextInt(1, 1_000_000), ttl == 0 ? 0 : now + ttl);
    var cells = new HashMap<Cell, Value>();
    if (kind >= 10) {
      CELLS.stream()
          .filter(one -> one.key().equals(cell.key()))
          .forEach(one -> cells.put(one, null));
    }
    boolean removes = kind == 9 || kind == 11;
    cells.put(cell, removes ? null : value);
    Map<String, String> tags = Map.of(cell.tag(), "" + value.number);
    Change change =
        switch (kind) {
          case 5, 6, 7, 8 -> Change.setTags(cell.key(), tags);
          case 9 -> Change.removeTags(cell.key(), cell.tag());
          case 10 -> Change.put(cell.key(), tags);
          case 11 -> Change.delete(cell.key());
          default -> Change.increment(cell.key(), cell.tag(), value.number);
        };
    Change sent = removes || ttl == 0 ? change : change.withTtl(Duration.ofSeconds(ttl));
    origin.write(List.of(Write.of(List.of(sent)).at(now).by(writer)));
    story.add(new Event(now, writer, cells, kind < 5));
    told.add(story.getLast().toString());
  }

  private Hold cut() {
    Hold cut = origin.hold("cut" + now, Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(cut.readMark(), Hold.Kind.READ, cut.position(), Hold.LIVE, Duration.ZERO).join();
    return cut;
  }

  /** It copies what it read, but for one tag, to which it gives a new value and deadline. */
  private void runJob() throws IOException {
    Running run = job;
    job = run == null ? new Running(cut(), now, story.size(), live(now)) : null;
    if (run == null) {
      told.add("a cut at " + now);
      return;
    }
    var cell = new Cell(pick(CELLS).key(), "a");
    var value = new Value(dice.nextInt(1, 1_000_000), now + dice.nextInt(1, 60));
    var row = new Tags.Builder();
    for (Cell each : CELLS.stream().filter(one -> one.key().equals(cell.key())).toList()) {
      put(row, each.tag(), each.equals(cell) ? value : served(run.rows, each));
    }
    run.rows.put(cell.key(), row.build());
    Set<Guess> forced = Set.of(Guess.SIZE, Guess.SEAM, Guess.CONTENT, Guess.TABLE);
    try {
      publish(
          run.rows,
          TestOrigin.request(
              Stamp.at(run.cut.position()), run.cut.name(), forced, false, run.time, false));
    } catch (NotAllowedException refusal) {
      assertThat(refusal.code()).as(refusal.getMessage() + told).isEqualTo("input_reverted");
      return;
    }
    built = true;
    story.add(run.events, new Event(run.time, "job", Map.of(cell, value), false));
    told.add("published " + story.get(run.events));
  }

  private static void put(Tags.Builder row, String name, Value value) {
    if (value != null && value.deadline == 0) {
      row.put(name.getBytes(UTF_8), ("" + value.number).getBytes(UTF_8));
    } else if (value != null) {
      row.put(name.getBytes(UTF_8), ("" + value.number).getBytes(UTF_8), value.deadline);
    }
  }

  private void revert() throws IOException {
    String writer = pick(List.of("X", "Y"));
    long since = dice.nextLong(start, now) + 1;
    var out = new ByteArrayOutputStream();
    Times times = Times.of(origin.site, () -> 1000 * now, new Job());
    RevertReport report =
        new Revert(writer, Set.of(), since, now, false)
            .writeTo(out, origin.log.head(), times, origin.site, new Job());
    assertThat(report.barred()).isZero();
    assertThat(built || report.contested() == 0).as("a doubt with no build: %s", told).isTrue();
    if (report.needsVersion()) {
      publishRevert(report, out.toString(UTF_8));
    }
    story.replaceAll(event ->
        event.writer.equals(writer) && event.time >= since
            ? new Event(event.time, writer, Map.of(), false)
            : event);
    for (RevertReport.Place place : report.contestedSamples()) {
      CELLS.stream()
          .filter(cell -> place.key().contains(cell.key()))
          .filter(cell -> place.tag().isEmpty() || place.tag().contains(cell.tag()))
          .forEach(named::add);
    }
    told.add("reverted %s since %d at %d, naming %s".formatted(writer, since, now, named));
  }

  private void publishRevert(RevertReport report, String lines) throws IOException {
    var rows = new HashMap<String, Tags>();
    var deleted = new HashSet<String>();
    for (JsonNode line : lines.lines().map(Json.mapper()::readTree).toList()) {
      var row = new Tags.Builder();
      line.path("tags")
          .forEachEntry((name, text) ->
              put(
                  row,
                  name,
                  new Value(
                      Long.parseLong(text.asString()), line.path("expires").path(name).asLong(0))));
      if (line.has("deleted")) {
        deleted.add(line.path("key").asString());
      } else {
        rows.put(line.path("key").asString(), row.build());
      }
    }
    Hold cut = cut();
    publish(
        rows,
        deleted,
        TestOrigin.request(Stamp.at(cut.position()), cut.name(), Guess.ALL, true, 0L, false)
            .reverting(report.reverted()));
  }
}
