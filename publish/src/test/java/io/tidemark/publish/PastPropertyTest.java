package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.RevertReport;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.formats.Json;
import io.tidemark.origin.control.Consent;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.PastModel.Tag;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.past.KeyHistory;
import io.tidemark.publish.past.PastState;
import io.tidemark.publish.past.Revert;
import io.tidemark.publish.past.Times;
import io.tidemark.publish.work.Job;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Holds history, reads of the past and reverts to a model that was written from their rules. */
class PastPropertyTest implements PastStory.Subject {
  private static final long START = 1_700_000_000;

  @TempDir Path scratch;
  private TestOrigin origin;
  private Random random;

  /** Rows that nothing touches, among which a build of a few becomes a delta. */
  private final Map<String, Map<String, Tag>> ballast = new TreeMap<>();

  private long cut;
  private Map<String, Map<String, Tag>> read = Map.of();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("stories", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyAnswerIsTheModels(long seed) throws IOException {
    random = new Random(seed);
    IntStream.range(0, seed % 3 == 0 ? 0 : 200)
        .forEach(i -> ballast.put("b" + i, Map.of("v", new Tag("" + random.nextLong(), 0))));
    try (var own = new TestOrigin(scratch)) {
      origin = own;
      upload(START, ballast, List.of(), request(false));
      new PastStory(seed, START, this).play(6);
    }
  }

  private static Tags encode(Map<String, Tag> row) {
    var tags = new Tags.Builder();
    row.forEach((name, tag) ->
        tags.put(
            name.getBytes(UTF_8),
            tag.value().getBytes(UTF_8),
            tag.deadline() == 0 ? Deadlines.NEVER : tag.deadline()));
    return tags.build();
  }

  private static Map<String, Tag> decode(Tags tags) {
    var row = new TreeMap<String, Tag>();
    tags.toMap()
        .forEach((name, value) ->
            row.put(name, new Tag(value, tags.deadlines().getOrDefault(name, 0L))));
    return row;
  }

  @Override
  public void write(PastModel.Change given) {
    byte[] key = given.key().getBytes(UTF_8);
    Change change =
        switch (given.op()) {
          case PUT -> Change.put(key, encode(given.tags()));
          case SET -> Change.setTags(key, encode(given.tags()));
          case REMOVE ->
              Change.removeTags(given.key(), given.tags().keySet().toArray(String[]::new));
          case INCREMENT -> {
            var step = given.tags().entrySet().iterator().next();
            Change plain =
                Change.increment(
                    given.key(), step.getKey(), Long.parseLong(step.getValue().value()));
            yield step.getValue().deadline() == 0
                ? plain
                : plain.withDeadline(Instant.ofEpochSecond(step.getValue().deadline()));
          }
          case DELETE -> Change.delete(key);
          case ERASE -> Change.erase(key);
          case UNERASE -> Change.unerase(key);
        };
    origin.write(List.of(Write.of(List.of(change)).at(given.time()).by(given.writer())));
    if (random.nextInt(8) == 0) {
      origin.write(Change.sweepShards(0, Shards.COUNT).at(given.time()));
    }
  }

  @Override
  public void cut(long time) {
    // The table then stands at the model's second, and not at that of its last write.
    origin.write(Change.delete("clock").at(time));
    cut = origin.log.head();
    read = export(time, time);
  }

  @Override
  public void publish(long time, Map<String, Map<String, Tag>> rows, boolean changedOnly) {
    origin.write(Change.delete("clock").at(time));
    var built = new TreeMap<>(rows);
    if (changedOnly) {
      built.entrySet().removeAll(read.entrySet());
    } else {
      built.putAll(ballast);
    }
    upload(
        time,
        built,
        changedOnly
            ? read.keySet().stream().filter(key -> !rows.containsKey(key)).toList()
            : List.of(),
        request(changedOnly));
  }

  private PublishRequest request(boolean changedOnly) {
    return TestOrigin.request(Stamp.at(cut), EnumSet.allOf(Guess.class), changedOnly, 0L, false);
  }

  private void upload(
      long time, Map<String, Map<String, Tag>> rows, List<String> deleted, PublishRequest request) {
    origin.nowMillis = 1000 * time;

    var encoded =
        rows.entrySet().stream()
            .map(row ->
                new Encoder().string(row.getKey()).raw(encode(row.getValue()).encoded()).toBytes())
            .toList();
    unchecked(() -> origin.publishRows(encoded, deleted, request));
    origin.past = origin.past.trimmed(origin.nowMillis, Duration.ofDays(2), origin.state());
  }

  @Override
  public void rollBack(long time) {
    origin.write(Change.delete("clock").at(time));
    origin.nowMillis = 1000 * time;
    long next = origin.history().next();
    unchecked(() ->
        new Publisher(origin.site)
            .rebuild(next, new Terms("", next - 2, false, false), Consent.ASSUMED));
  }

  @Override
  public void revert(
      long now,
      String writer,
      long since,
      long until,
      boolean overBuilds,
      PastModel.Revert expected) {
    cut(now);
    var out = new ByteArrayOutputStream();
    var revert = new Revert(writer, Set.of(), since, until, overBuilds);
    RevertReport report =
        unchecked(() -> revert.writeTo(out, cut, times(now), origin.site, new Job()));

    assertThat(
            report.contestedSamples().stream()
                .map(place -> (place.key() + "/" + place.tag()).replace("\"", "")))
        .containsExactlyInAnyOrderElementsOf(expected.contested());
    assertThat(report.barredSamples().stream().map(key -> key.replace("\"", "")))
        .containsExactlyInAnyOrderElementsOf(expected.barred());
    assertThat(report.rows() > 0).isEqualTo(!expected.rows().equals(read));
    if (report.needsVersion()) {
      var deleted = new ArrayList<String>();
      upload(now, parse(out, deleted), deleted, request(true).reverting(report.reverted()));
    }
    assertThat(export(now, now)).isEqualTo(expected.rows());
  }

  @Override
  public void readAt(long now, long time, Map<String, Map<String, Tag>> expected) {
    assertThat(export(now, time)).isEqualTo(expected);
    String key = "k" + random.nextInt(5);
    Tags tags =
        unchecked(
            () -> PastState.at(time, times(now)).read(key.getBytes(UTF_8), origin.site, new Job()));
    assertThat(tags == null ? null : decode(tags)).isEqualTo(expected.get(key));
  }

  @Override
  public void history(long now, String key, PastModel.History expected) {
    var history = new KeyHistory(key.getBytes(UTF_8), null, 1000);
    unchecked(() -> {
      history.read(null, times(now), origin.site, new Job());
      return history;
    });

    assertThat(
            history.entries().stream()
                .filter(entry -> entry.change() != null)
                .map(KeyHistory.Entry::time))
        .containsExactlyElementsOf(
            expected.changes().stream().map(PastModel.Change::time).toList());
    assertThat(
            history.entries().stream()
                .filter(entry -> entry.change() == null)
                .map(entry -> (int) entry.version() - 1))
        .containsExactlyElementsOf(expected.versions());
    if (!expected.changes().isEmpty() && expected.changes().getFirst().op() == PastModel.Op.ERASE) {
      assertThat(history.entries().getFirst().before()).isNull();
    }
  }

  private Times times(long now) {
    return Times.of(origin.site, () -> 1000 * now, new Job());
  }

  private Map<String, Map<String, Tag>> export(long now, long time) {
    var out = new ByteArrayOutputStream();
    unchecked(() -> {
      PastState.at(time, times(now)).writeTo(out, origin.site, new Job());
      return out;
    });
    var rows = parse(out, new ArrayList<>());
    assertThat(rows).containsAllEntriesOf(ballast);
    rows.keySet().removeAll(ballast.keySet());
    return rows;
  }

  private static Map<String, Map<String, Tag>> parse(
      ByteArrayOutputStream lines, List<String> deleted) {
    var rows = new TreeMap<String, Map<String, Tag>>();
    for (JsonNode line : lines.toString(UTF_8).lines().map(Json.mapper()::readTree).toList()) {
      var row = new TreeMap<String, Tag>();
      line.path("tags")
          .forEachEntry((name, value) ->
              row.put(name, new Tag(value.asString(), line.path("expires").path(name).asLong(0))));
      if (line.has("deleted")) {
        deleted.add(line.path("key").asString());
      } else {
        rows.put(line.path("key").asString(), row);
      }
    }
    return rows;
  }

  private interface Work<T extends @Nullable Object> {
    T run() throws IOException;
  }

  private static <T extends @Nullable Object> T unchecked(Work<T> work) {
    try {
      return work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
