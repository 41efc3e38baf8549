package io.tidemark.rig.sim;

import io.tidemark.core.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Seeded rows and changes: few keys, some of them hot, with counters that show a double apply. */
record Traffic(RandomGenerator random) {
  static final int KEYS = 96;

  static String key(int number) {
    return "user-" + number;
  }

  String hotKey() {
    return key((int) (KEYS * Math.pow(random.nextDouble(), 3)));
  }

  List<Change> changes() {
    var changes = new ArrayList<Change>();
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      changes.add(
          switch (random.nextInt(20)) {
            case 0 -> Change.delete(hotKey());
            case 1 -> Change.put(hotKey(), tags(4));
            case 2, 3 -> Change.removeTags(hotKey(), tag(), "seen");
            case 4, 5, 6, 7, 8, 9 -> Change.setTags(hotKey(), tags(2));
            default -> Change.increment(hotKey(), "seen", 1 + random.nextInt(9));
          });
    }
    return changes;
  }

  /** The same, with lifetimes of a few seconds, and some deadlines that have passed. */
  List<Change> expiringChanges(long now) {
    return changes().stream()
        .map(change ->
            switch (change.op().setsTags() ? random.nextInt(8) : 0) {
              case 0, 1 -> change;
              case 2 -> change.withDeadline(Instant.ofEpochSecond(now + random.nextInt(-3, 10)));
              default -> change.withTtl(Duration.ofSeconds(random.nextInt(1, 10)));
            })
        .toList();
  }

  /** A nightly build: the old rows with this share of all keys added, dropped or edited. */
  Map<String, Map<String, String>> rebuild(Map<String, Map<String, String>> old, double churn) {
    var rows = new TreeMap<>(old);
    for (int number = 0; number < KEYS; number++) {
      if (random.nextDouble() < churn) {
        var row = new TreeMap<>(rows.getOrDefault(key(number), tags(6)));
        row.remove(tag());
        row.putAll(tags(1));
        row.put("seen", Integer.toString(random.nextInt(1000)));
        rows.compute(key(number), (_, _) -> random.nextInt(8) == 0 ? null : row);
      }
    }
    return rows;
  }

  private Map<String, String> tags(int count) {
    var tags = new TreeMap<String, String>();
    for (int i = 0; i < count; i++) {
      tags.put(tag(), Long.toHexString(random.nextLong()));
    }
    return tags;
  }

  private String tag() {
    return "tag" + random.nextInt(8);
  }
}
