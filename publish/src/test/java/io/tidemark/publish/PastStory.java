package io.tidemark.publish;

import io.tidemark.publish.PastModel.Change;
import io.tidemark.publish.PastModel.Op;
import io.tidemark.publish.PastModel.Tag;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A seeded story of writers, builds, rollbacks and reverts. Each step has a second of its own. */
final class PastStory {
  /** The product. Each method that is given an expected answer compares its own with it. */
  interface Subject {
    void write(Change change);

    void cut(long time);

    /** The whole table that a job made from the last cut. It drops no tag as expired. */
    void publish(long time, Map<String, Map<String, Tag>> rows, boolean changedOnly);

    void rollBack(long time);

    /** It makes a version unless it changes no row, ends no doubt and voids nothing new. */
    void revert(
        long now,
        String writer,
        long since,
        long until,
        boolean overBuilds,
        PastModel.Revert expected);

    void readAt(long now, long time, Map<String, Map<String, Tag>> expected);

    void history(long now, String key, PastModel.History expected);
  }

  private static final List<String> WRITERS = List.of("good", "other", "bad");
  private static final List<String> KEYS = List.of("k0", "k1", "k2", "k3", "k4");

  /** Only the last two are incremented, and they only ever hold integers. */
  private static final List<String> NAMES = List.of("a", "b", "n", "m");

  private final PastModel model = new PastModel();
  private final SplittableRandom random;
  private final Subject subject;
  private final long start;
  private final boolean deadlines;
  private long now;
  private boolean canRollBack;

  /** The table is live and empty at the start. */
  PastStory(long seed, long start, Subject subject) {
    this.random = new SplittableRandom(seed);
    this.subject = subject;
    this.start = start;
    this.now = start;
    this.deadlines = random.nextBoolean();
  }

  void play(int rounds) {
    for (int round = 0; round < rounds; round++) {
      write(random.nextInt(10));
      switch (random.nextInt(5)) {
        case 0, 1 -> build();
        case 2 -> rollBack();
        default -> revert();
      }
      for (long time : List.of(now, past(), past())) {
        subject.readAt(now, time, model.at(time));
      }
      String key = pick(KEYS);
      subject.history(now, key, model.history(key));
    }
  }

  private void write(int count) {
    for (int i = 0; i < count; i++) {
      now += 1 + random.nextInt(3);
      int dice = random.nextInt(40);
      Op op =
          dice < 38
              ? pick(
                  List.of(
                      Op.SET,
                      Op.SET,
                      Op.INCREMENT,
                      Op.INCREMENT,
                      Op.INCREMENT,
                      Op.REMOVE,
                      Op.PUT,
                      Op.DELETE))
              : dice == 38 ? Op.ERASE : Op.UNERASE;
      String key =
          op == Op.UNERASE
              ? KEYS.stream().filter(model::isBarred).findAny().orElse("k0")
              : pick(KEYS);
      var tags = new TreeMap<String, Tag>();
      switch (op) {
        case INCREMENT -> tags.put(pick(NAMES.subList(2, 4)), tag());
        case PUT, SET, REMOVE ->
            List.of(pick(NAMES), pick(NAMES)).forEach(name -> tags.put(name, tag()));
        default -> {}
      }
      var change = new Change(now, pick(WRITERS), op, key, tags);
      model.write(change);
      subject.write(change);
    }
  }

  private void build() {
    long cut = ++now;
    subject.cut(cut);
    var rows = model.at(cut);
    for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
      var row = rows.computeIfAbsent(pick(KEYS), _ -> new TreeMap<>());
      String name = pick(NAMES);
      if (row.size() > 1 && random.nextInt(4) == 0) {
        row.remove(name);
      } else {
        row.put(name, new Tag("" + random.nextInt(1000, 2000), 0));
      }
    }
    write(random.nextInt(4));
    boolean changedOnly = random.nextBoolean();
    model.publish(++now, cut, rows, changedOnly);
    subject.publish(now, rows, changedOnly);
    canRollBack = true;
  }

  private void rollBack() {
    if (canRollBack) {
      model.rollBack(++now);
      subject.rollBack(now);
      canRollBack = false;
    }
  }

  private void revert() {
    long since = past();
    long until = random.nextBoolean() ? now : random.nextLong(since, now + 1);
    String writer = pick(WRITERS);
    boolean overBuilds = random.nextInt(3) == 0;
    PastModel.Revert expected = model.revert(++now, writer, since, until, overBuilds);
    subject.revert(now, writer, since, until, overBuilds, expected);
    if (!expected.rows().equals(model.at(now))
        || model.isNew(expected.order())
        || (overBuilds && !expected.contested().isEmpty())) {
      model.commit(now, expected);
      canRollBack = true;
    }
  }

  private Tag tag() {
    boolean expires = deadlines && random.nextInt(3) == 0;
    return new Tag("" + random.nextInt(1, 1000), expires ? now + random.nextInt(1, 60) : 0);
  }

  private long past() {
    return random.nextLong(start, now + 1);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
