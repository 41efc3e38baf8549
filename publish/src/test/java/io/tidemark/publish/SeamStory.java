package io.tidemark.publish;

import io.tidemark.core.row.Deadlines;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/**
 * A short log, up to two hourly jobs, and a nightly job that is published after them all. Times are
 * seconds from the story's start, and positions count its events from 1.
 */
final class SeamStory {
  static final long NEVER = Deadlines.NEVER;
  static final List<String> KEYS = List.of("ann", "bob");

  /** n never expires, cap's increments have a ttl, and odd gets a deadline only when it is set. */
  static final List<String> NAMES = List.of("seg", "hour", "n", "cap", "odd");

  static final List<String> COUNTERS = NAMES.subList(2, 5);
  static final List<At> TAGS =
      KEYS.stream().flatMap(key -> NAMES.stream().map(name -> new At(key, name))).toList();

  static final String DIRECT = "";
  static final String HOURLY = "hourly";

  record At(String key, String name) {}

  record Tag(long value, long deadline) {}

  enum Op {
    SET,
    REMOVE,
    INCREMENT,
    PUT,
    DELETE,
    ERASE,
    SWEEP
  }

  /**
   * @param time when it was saved
   * @param made its time in Kafka
   * @param position between two for an hourly job's operation
   */
  record Event(Op op, At at, Tag tag, long time, long made, String source, double position) {
    static Event of(Op op, At at, long value, long deadline) {
      return new Event(op, at, new Tag(value, deadline), 0, 0, HOURLY, 0);
    }

    Event as(Op other, At otherAt, Tag otherTag) {
      return new Event(other, otherAt, otherTag, time, made, source, position);
    }

    Event placed(long saved, long produced, String from, double place) {
      return new Event(op, at, tag, saved, produced, from, place);
    }
  }

  /**
   * It exports its cut, applies one operation, and lists each row that then differs.
   *
   * @param offsets whether its stamp has the cut's offsets too
   * @param undone whether it is rolled back before the next build
   */
  record Hourly(int cut, int published, Event op, long dropsBy, boolean offsets, boolean undone) {}

  enum Kind {
    RESET,
    CORRECT,
    SET
  }

  record Edit(Kind kind, At at) {
    static final long AMOUNT = 100;
  }

  final List<Event> log = new ArrayList<>();
  final List<Hourly> hourlies = new ArrayList<>();

  /** For each source, the last position that the nightly job read. */
  final Map<String, Integer> ends = new HashMap<>();

  List<Edit> edits = List.of();
  long now;
  long dropsBy;
  boolean byCut;
  boolean kafkaTimes;

  /** Whether a snapshot is as old as the nightly stamp. */
  boolean snapshot = true;

  /** Whether the jobs give {@code expired_by}. */
  boolean saysExpiry;

  /** Whether one partition has all of a key's records. */
  boolean keyed;

  boolean holds(Event event) {
    return !event.source.equals(HOURLY)
        && event.position <= ends.getOrDefault(event.source, byCut ? ends.get("a") : 0);
  }

  long timeAt(int position) {
    return position == 0 ? 0 : log.get(position - 1).time;
  }

  boolean isErased(String key, int position) {
    return log.stream()
        .limit(position)
        .anyMatch(event -> event.op == Op.ERASE && event.at.key.equals(key));
  }

  /** Whether the offsets include the sources' records up to that build's publish, and the next. */
  boolean hasPassed(Hourly hourly) {
    for (Event event : byCut ? List.<Event>of() : log) {
      if (!event.source.equals(DIRECT) && (!holds(event) || event.position > hourly.published)) {
        return holds(event);
      }
    }
    return false;
  }

  private void add(Event event, long time, long made, String source) {
    log.add(event.placed(time, made, source, log.size() + 1));
  }

  @SafeVarargs
  private static <T> T any(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static <T> T any(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** With every kind of change and job. */
  static SeamStory mixed(Random random) {
    var story = new SeamStory();
    story.keyed = random.nextBoolean();
    boolean direct = random.nextInt(4) == 0;
    boolean erases = random.nextInt(7) == 0;
    long time = 0;
    for (int left = random.nextInt(4, 25); left > 0; left--) {
      time += any(random, 0, 1, 1, 2, 4);
      String key = any(random, KEYS);
      long made = Math.max(0, time - any(random, 0, 0, 0, 1, 5));
      String source = (story.keyed ? key.equals("ann") : random.nextBoolean()) ? "a" : "b";
      Event event = change(random, key, time, made + any(random, 3, 8, 8, 30));
      if (direct && random.nextInt(7) == 0) {
        event = Event.of(Op.SET, new At(key, any(random, "seg", "hour")), 77, NEVER);
        source = DIRECT;
      } else if (erases && random.nextInt(10) == 0) {
        event = Event.of(Op.ERASE, new At(key, ""), 0, NEVER);
      } else if (random.nextInt(12) == 0) {
        event = Event.of(Op.SWEEP, new At("", ""), 0, NEVER);
        source = DIRECT;
      }
      story.add(event, time, made, source);
    }
    story.byCut = random.nextInt(5) < 2;
    story.drawNightly(random);
    var tags = new ArrayList<>(TAGS);
    Collections.shuffle(tags, random);
    story.edit(
        tags.subList(0, random.nextInt(4)).stream()
            .map(at ->
                new Edit(
                    any(random, Kind.RESET, COUNTERS.contains(at.name) ? Kind.CORRECT : Kind.SET),
                    at))
            .toList());
    story.drawHourlies(random);
    return story;
  }

  private static Event change(Random random, String key, long time, long deadline) {
    return switch (random.nextInt(15)) {
      case 0, 1, 2, 3, 4 ->
          Event.of(Op.INCREMENT, new At(key, "cap"), random.nextInt(1, 10), deadline);
      case 5, 6 -> Event.of(Op.INCREMENT, new At(key, "n"), random.nextInt(-3, 10), NEVER);
      case 7, 8 -> Event.of(Op.INCREMENT, new At(key, "odd"), random.nextInt(1, 10), NEVER);
      case 9 -> Event.of(Op.SET, new At(key, "odd"), 0, deadline);
      case 10 -> Event.of(Op.SET, new At(key, "n"), 50, NEVER);
      case 11, 12 -> Event.of(Op.SET, new At(key, "seg"), time, any(random, deadline, NEVER));
      case 13 -> Event.of(Op.REMOVE, new At(key, any(random, NAMES)), 0, NEVER);
      default -> Event.of(any(random, Op.PUT, Op.DELETE), new At(key, "seg"), 88, deadline);
    };
  }

  /**
   * One expiring counter that two partitions feed, with many late records, and a job by offsets.
   */
  static SeamStory crossed(Random random) {
    var story = new SeamStory();
    var cap = new At("ann", "cap");
    long time = 0;
    for (int left = random.nextInt(3, 11); left > 0; left--) {
      time += any(random, 0, 1, 2, 4);
      long made = Math.max(0, time - any(random, 0, 1, 3));
      Event event = Event.of(Op.INCREMENT, cap, random.nextInt(1, 10), made + 8);
      story.add(event, time, made, any(random, "a", "b"));
    }
    story.drawNightly(random);
    story.edit(List.of(new Edit(any(random, Kind.RESET, Kind.CORRECT), cap)));
    story.edits = random.nextInt(3) == 0 ? List.of() : story.edits;
    return story;
  }

  private void drawNightly(Random random) {
    ends.put("a", random.nextInt(log.size() + 1));
    ends.put("b", byCut ? ends.get("a") : random.nextInt(log.size() + 1));
    now = log.getLast().time + any(random, 0, 2, 6);
    kafkaTimes = !byCut && random.nextBoolean();
    snapshot = byCut || random.nextInt(10) > 0;
    saysExpiry = random.nextBoolean();
    dropsBy = any(random, 0L, random.nextLong(now + 1));
  }

  /** An edit that shows in no row of the build is none. */
  private void edit(List<Edit> drawn) {
    long stamped = log.stream().filter(this::holds).mapToLong(Event::time).max().orElse(0);
    var model = new SeamModel(this);
    Map<At, Tag> plain = SeamModel.shown(model.nightlyRows(), stamped);
    var showing = new ArrayList<Edit>();
    for (Edit edit : drawn) {
      edits = List.of(edit);
      if (!SeamModel.shown(model.nightlyRows(), stamped).equals(plain)) {
        showing.add(edit);
      }
    }
    edits = showing;
  }

  private void drawHourlies(Random random) {
    int from = byCut ? ends.get("a") : any(random, 0, Collections.min(ends.values()));
    for (int left = random.nextInt(3); left > 0; left--) {
      int cut = random.nextInt(from, log.size() + 1);
      from = random.nextInt(cut, log.size() + 1);
      String key = any(random, KEYS);
      Map<At, Tag> export = new SeamModel(this).exportAt(cut);
      List<At> there =
          TAGS.stream().filter(at -> at.key.equals(key) && export.containsKey(at)).toList();
      long drops = any(random, 0L, random.nextLong(timeAt(cut), timeAt(from) + 1));
      var ops = new ArrayList<Event>();
      ops.add(Event.of(Op.SET, new At(key, any(random, "hour", "seg")), 200 + left, NEVER));
      ops.add(Event.of(Op.SET, new At(key, "cap"), 40 + left, Math.max(drops, timeAt(cut)) + 6));
      if (there.isEmpty()) {
        ops.add(Event.of(Op.SET, new At(key, "n"), 0, NEVER));
      } else {
        ops.add(Event.of(Op.REMOVE, any(random, there), 0, NEVER));
        ops.add(Event.of(Op.DELETE, new At(key, ""), 0, NEVER));
      }
      hourlies.add(
          new Hourly(
              cut, from, any(random, ops), drops, random.nextInt(5) < 2, random.nextInt(5) == 0));
    }
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    log.forEach(event -> text.append(event).append('\n'));
    hourlies.forEach(hourly -> text.append(hourly).append('\n'));
    return text
        + "ends %s, now %d, drops by %d, by cut %s, Kafka's times %s, snapshot %s, says expiry %s, %s"
            .formatted(ends, now, dropsBy, byCut, kafkaTimes, snapshot, saysExpiry, edits);
  }
}
