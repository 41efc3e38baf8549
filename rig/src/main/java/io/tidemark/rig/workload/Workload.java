package io.tidemark.rig.workload;

import io.tidemark.rig.workload.Operation.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A user-tag table and the traffic on it.
 *
 * <p>A row has two counters and tags of the given shape, here called segments: 1 KB on average.
 * Keys are numbered. First come the rows of the initial table, hottest first; then a few ledgers,
 * which are only ever incremented, so that a lost or doubled change shows for ever; then users who
 * may arrive later; and last the key that marks the end of a run.
 *
 * @param rows the size of the initial table
 * @param expiring whether changes give segments and counters a lifetime
 */
public record Workload(long seed, int rows, Shape shape, boolean expiring) {
  public static final int LONGEST_TTL_SECONDS = 8;

  /** The number of the operation that creates {@link #endKey}. */
  public static final long END = -1;

  private static final int LEDGERS = 8;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final List<String> COUNTERS = List.of("seen", "clicks");

  private enum Draw {
    KEY,
    ROW,
    WIDTH,
    SEGMENT,
    OPERATION,
    CHURN
  }

  public Workload(long seed, int rows, Shape shape) {
    this(seed, rows, shape, false);
  }

  /** A workload of audience segments. */
  public Workload(long seed, int rows) {
    this(seed, rows, Shape.SEGMENTS);
  }

  /** How many keys there are, whether or not they have rows. */
  public int keys() {
    return rows + LEDGERS + rows / 20 + 2;
  }

  public int endKey() {
    return keys() - 1;
  }

  /** The key with this number. */
  public String key(int key) {
    return shape.key(random(Draw.KEY, key, 0));
  }

  /** The row in the initial table, or null if it has none. The caller may change the map. */
  public @Nullable Map<String, String> initialRow(int key) {
    return key < rows ? newRow(key, random(Draw.ROW, key, 0)) : null;
  }

  /** The same after one build that read it before any change. */
  public @Nullable Map<String, String> initialRow(int key, Churn churn) {
    Map<String, String> row = initialRow(key);
    if (row != null && churn.share() > 0) {
      rebuild(key, row, churn);
    }
    return row;
  }

  /** The operation with this number, counted from 0. They average about 100 bytes. */
  public Operation operation(long number) {
    if (number == END) {
      return new Operation(Kind.PUT, endKey(), Map.of(), 0);
    }
    RandomGenerator random = random(Draw.OPERATION, number, 0);
    int percent = random.nextInt(100);
    if (percent < 3) {
      int key = replacedKey(random);
      return new Operation(Kind.PUT, key, newRow(key, random), 0);
    }
    if (percent < 4) {
      return new Operation(Kind.DELETE, replacedKey(random), Map.of(), 0);
    }
    if (percent < 34) {
      int key = percent < 9 ? ledger(random) : hotKey(random);
      String counter = COUNTERS.get(random.nextInt(COUNTERS.size()));
      return new Operation(Kind.INCREMENT, key, Map.of(counter, ""), random.nextInt(1, 10));
    }
    int key = hotKey(random);
    boolean remove = percent < 44;
    var tags = new TreeMap<String, String>();
    for (int left = random.nextInt(1, remove ? 3 : 5); left > 0; left--) {
      String name = anySegment(key, random);
      tags.put(name, remove ? "" : shape.value(name, random));
    }
    return new Operation(remove ? Kind.REMOVE_TAGS : Kind.SET_TAGS, key, tags, 0);
  }

  /** The seconds that the tags of the operation with this number last; 0 for ever. */
  public int ttl(long number) {
    if (!expiring || number == END) {
      return 0;
    }
    Operation operation = operation(number);
    boolean timed =
        switch (operation.kind()) {
          case PUT, SET_TAGS -> true;
          case INCREMENT -> operation.key() < rows;
          case DELETE, REMOVE_TAGS -> false;
        };
    return timed ? random(Draw.OPERATION, number, 1).nextInt(LONGEST_TTL_SECONDS + 1) : 0;
  }

  /** Edits a row as the pipeline would. Counters are carried over. */
  public void rebuild(int key, Map<String, String> row, Churn churn) {
    RandomGenerator random = random(Draw.CHURN, key, churn.night());
    if (random.nextDouble() >= churn.share()) {
      return;
    }
    if (churn.whole()) {
      row.keySet().retainAll(COUNTERS);
      fillSegments(key, row, random);
      return;
    }
    row.remove(anySegment(key, random));
    for (int left = random.nextInt(2, 7); left > 0; left--) {
      set(row, anySegment(key, random), random);
    }
  }

  /** A key drawn from a Zipf distribution over the initial table. */
  public int hotKey(RandomGenerator random) {
    double power = 1 - ZIPF_EXPONENT;
    double rank = Math.pow(1 + random.nextDouble() * (Math.pow(rows + 1.0, power) - 1), 1 / power);
    return Math.min(rows, (int) rank) - 1;
  }

  /** A key worth checking: a hot one, a ledger or any at all. */
  public int probeKey(RandomGenerator random) {
    return switch (random.nextInt(3)) {
      case 0 -> hotKey(random);
      case 1 -> ledger(random);
      default -> random.nextInt(keys());
    };
  }

  private int ledger(RandomGenerator random) {
    return rows + random.nextInt(LEDGERS);
  }

  /** Sign-ups and erasures mostly strike ordinary users, and never a ledger. */
  private int replacedKey(RandomGenerator random) {
    if (random.nextInt(10) == 0) {
      return hotKey(random);
    }
    int key = random.nextInt(endKey() - LEDGERS);
    return key < rows ? key : key + LEDGERS;
  }

  private Map<String, String> newRow(int key, RandomGenerator random) {
    Map<String, String> row = HashMap.newHashMap(64);
    COUNTERS.forEach(counter -> row.put(counter, Integer.toString(random.nextInt(500))));
    fillSegments(key, row, random);
    return row;
  }

  private void fillSegments(int key, Map<String, String> row, RandomGenerator random) {
    for (int slot = width(key) - 1; slot >= 0; slot--) {
      set(row, segment(key, slot), random);
    }
  }

  /** How many segments a user starts with. */
  private int width(int key) {
    return shape.width(random(Draw.WIDTH, key, 0));
  }

  /** Each user draws on a bounded set of segments, so hot rows do not grow without end. */
  private String anySegment(int key, RandomGenerator random) {
    return segment(key, random.nextInt(width(key) * 6 / 5 + 1));
  }

  private String segment(int key, int slot) {
    return shape.name(random(Draw.SEGMENT, key, slot));
  }

  private void set(Map<String, String> row, String name, RandomGenerator random) {
    row.put(name, shape.value(name, random));
  }

  private SplittableRandom random(Draw draw, long first, long second) {
    long state = new SplittableRandom(seed * 8 + draw.ordinal()).nextLong();
    state = new SplittableRandom(state + first).nextLong();
    return new SplittableRandom(state + second);
  }
}
