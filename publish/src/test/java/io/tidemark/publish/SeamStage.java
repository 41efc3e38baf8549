package io.tidemark.publish;

import static io.tidemark.publish.SeamStory.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.publish.Guess;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Terms;
import io.tidemark.publish.SeamStory.At;
import io.tidemark.publish.SeamStory.Event;
import io.tidemark.publish.SeamStory.Hourly;
import io.tidemark.publish.SeamStory.Op;
import io.tidemark.publish.SeamStory.Tag;
import io.tidemark.publish.build.Crew;
import io.tidemark.publish.build.Rollback;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Plays a {@link SeamStory} on the real build code. */
final class SeamStage extends ExpiringStory implements AutoCloseable {
  /** The checks that go by statistics, which two rows cannot give. */
  private static final Set<Guess> FORCED = Set.of(Guess.SIZE, Guess.TABLE, Guess.SEAM);

  private final SeamStory story;
  private final long start = now;
  private final Map<String, Long> nightlyOffsets = new HashMap<>();
  private long nightlyCut;
  private int position;

  SeamStage(SeamStory story, boolean keepsLiveCounters, Path folder) {
    this.story = story;
    this.keepsLiveCounters = keepsLiveCounters;
    scratch = folder;
    start();
  }

  /** The table as it reads once the nightly build is live. */
  Map<At, Tag> play() throws IOException {
    publishPlain(20);
    Change expired = Change.setTags("other", Map.of("t", ""));
    feed("a", expired.withDeadline(Instant.ofEpochSecond(start - 1)));
    feed("b", Change.delete("other"));
    nightlyOffsets.putAll(origin.log.sources);
    Map<String, Tags> nightly = live(now);
    if (story.byCut) {
      writeThrough(story.ends.get("a"));
      nightlyCut = cut("nightly");
    }
    for (Hourly hourly : story.hourlies) {
      play(hourly);
    }
    writeThrough(story.log.size());
    if (!story.snapshot) {
      loseThePast();
    }
    origin.nowMillis = 1000 * (start + story.now);
    Map<At, Tag> built = new SeamModel(story).nightlyRows();
    for (String key : SeamStory.KEYS) {
      Tags row = row(built, key);
      boolean emptied = story.edits.stream().anyMatch(edit -> edit.at().key().equals(key));
      if (emptied || !row.equals(Tags.EMPTY)) {
        nightly.put(key, row);
      }
    }
    var stamp = new Stamp(nightlyCut, story.byCut ? null : nightlyOffsets);
    publish(
        nightly,
        TestOrigin.request(
            stamp,
            story.byCut ? "nightly" : null,
            FORCED,
            false,
            said(story.dropsBy),
            keepsLiveCounters));
    return table(story.now);
  }

  private void play(Hourly hourly) throws IOException {
    writeThrough(hourly.cut());
    String name = "hourly" + version;
    var stamp = new Stamp(cut(name), hourly.offsets() ? Map.copyOf(origin.log.sources) : null);
    Map<At, Tag> read = table(story.timeAt(position));
    Map<At, Tag> built =
        SeamModel.shown(SeamModel.replay(List.of(hourly.op()), read), hourly.dropsBy());
    var listed = new HashMap<String, Tags>();
    var deleted = new HashSet<String>();
    for (String key : SeamStory.KEYS) {
      Tags row = row(built, key);
      boolean emptied = hourly.op().op() == Op.REMOVE && hourly.op().at().key().equals(key);
      if (row.equals(row(read, key))) {
        continue;
      }
      if (emptied || !row.equals(Tags.EMPTY)) {
        listed.put(key, row);
      } else {
        deleted.add(key);
      }
    }
    writeThrough(hourly.published());
    try {
      publish(
          listed,
          deleted,
          TestOrigin.request(stamp, name, FORCED, true, said(hourly.dropsBy()), keepsLiveCounters));
    } catch (NotAllowedException refusal) {
      if (story.saysExpiry || !refusal.getMessage().contains("may leave out a tag")) {
        throw refusal;
      }
      long time = start + hourly.dropsBy();
      publish(
          listed, deleted, TestOrigin.request(stamp, name, FORCED, true, time, keepsLiveCounters));
    }
    origin.holds.removeIf(hold -> hold.name().contains(name));
    if (hourly.undone()) {
      var terms = new Terms("", version - 1L, false, false, null);
      var chain = origin.history().get(version - 1L).orElseThrow().chain();
      try (var crew = new Crew(origin.site, new Job())) {
        new Rollback(crew, ++version, terms, Objects.requireNonNull(chain), new Job()).commit();
      }
    }
  }

  private Long said(long dropsBy) {
    return story.saysExpiry ? start + dropsBy : null;
  }

  private long cut(String name) {
    Hold hold = origin.hold(name, Hold.Kind.CUT, Hold.HEAD, Hold.LIVE, Duration.ZERO).join();
    origin.hold(hold.readMark(), Hold.Kind.READ, hold.position(), Hold.LIVE, Duration.ZERO).join();
    return hold.position();
  }

  private void writeThrough(int end) {
    for (; position < end; position++) {
      Event event = story.log.get(position);
      now = start + event.time();
      if (event.source().equals(SeamStory.DIRECT)) {
        write(change(event));
      } else {
        feed(event.source(), change(event));
        if (story.holds(event)) {
          nightlyOffsets.put(event.source(), origin.log.sources.get(event.source()));
        }
      }
    }
    origin.nowMillis = 1000 * now;
  }

  private Change change(Event event) {
    String key = event.at().key();
    String name = event.at().name();
    Map<String, String> tag = Map.of(name, "" + event.tag().value());
    Change change =
        switch (event.op()) {
          case SET -> Change.setTags(key, tag);
          case PUT -> Change.put(key, tag);
          case INCREMENT -> Change.increment(key, name, event.tag().value());
          case REMOVE -> Change.removeTags(key, name);
          case DELETE -> Change.delete(key);
          case ERASE -> Change.erase(key);
          case SWEEP -> Change.sweepShards(0, Shards.COUNT);
        };
    return event.op() == Op.DELETE || event.tag().deadline() == NEVER
        ? change
        : change.withDeadline(Instant.ofEpochSecond(start + event.tag().deadline()));
  }

  private Tags row(Map<At, Tag> table, String key) {
    var row = new Tags.Builder();
    table.forEach((at, tag) -> {
      if (at.key().equals(key)) {
        long deadline = tag.deadline() == NEVER ? NEVER : start + tag.deadline();
        row.put(at.name().getBytes(UTF_8), ("" + tag.value()).getBytes(UTF_8), deadline);
      }
    });
    return row.build();
  }

  private Map<At, Tag> table(long time) {
    var table = new HashMap<At, Tag>();
    Map<String, Tags> rows = live(start + time);
    for (String key : SeamStory.KEYS) {
      Tags row = rows.getOrDefault(key, Tags.EMPTY);
      row.toMap()
          .forEach((name, value) -> {
            long deadline = row.deadlines().getOrDefault(name, NEVER);
            var tag = new Tag(Long.parseLong(value), deadline == NEVER ? NEVER : deadline - start);
            table.put(new At(key, name), tag);
          });
    }
    return table;
  }

  @Override
  public void close() {
    stop();
  }
}
