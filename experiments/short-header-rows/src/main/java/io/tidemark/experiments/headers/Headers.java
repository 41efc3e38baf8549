package io.tidemark.experiments.headers;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Measures both designs on an id map of random bytes: a key of 17, and one tag of 16. */
public final class Headers {
  private static final int READS = 2_000_000;
  private static final int WRITES = 5000;
  private static final int CHANGES_IN_A_WRITE = 100;
  private static final byte[] ID = {'i', 'd'};

  private final SplittableRandom random = new SplittableRandom(1);
  private final IdMap map;

  /** How often each row has changed. */
  private final int[] changed;

  private Headers(IdMap map, int rows) {
    this.map = map;
    changed = new int[rows];
  }

  public static void main(String[] arguments) {
    int rows = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 5_000_000;
    for (Supplier<IdMap> design : List.<Supplier<IdMap>>of(InBuckets::new, ShortHeaders::new)) {
      try (IdMap map = design.get()) {
        map.load(snapshot(rows));
        new Headers(map, rows).measure();
      }
    }
  }

  private static byte[] noise(long seed, int length) {
    var bytes = new byte[length];
    new SplittableRandom(Digest.ofNumber(seed)).nextBytes(bytes);
    return bytes;
  }

  private static byte[] key(int row) {
    return noise(~row, 17);
  }

  private static byte[] id(int row, int changes) {
    return noise((long) changes << 32 | row, 16);
  }

  private static Tags tags(int row, int changes) {
    return new Tags.Builder().put(ID, id(row, changes)).build();
  }

  private static List<RowChunk> snapshot(int rows) {
    var shards = new Encoder[Shards.COUNT];
    Arrays.setAll(shards, _ -> new Encoder());
    for (int row = 0; row < rows; row++) {
      Encoder encoded = new Encoder().bytes(key(row)).raw(tags(row, 0).encoded());
      RowChunk.addRow(shards[Shards.of(key(row))], encoded.array(), 0, encoded.length());
    }
    return IntStream.range(0, Shards.COUNT)
        .mapToObj(i -> new RowChunk(i, i + 1, shards[i].toBytes()))
        .toList();
  }

  private void measure() {
    double loaded = (double) map.memoryBytes() / changed.length;
    for (int round = 0; round < 3; round++) {
      long change = nanosToChange();
      System.out.printf(
          Locale.ROOT,
          "%-12s %.1f bytes a row when loaded, %.1f now; %d ns a change, %d a read%n",
          map.getClass().getSimpleName(),
          loaded,
          (double) map.memoryBytes() / changed.length,
          change,
          nanosToRead());
    }
  }

  /** Half of the traffic is even, and half is by Zipf's law. */
  private int anyRow() {
    return random.nextBoolean()
        ? random.nextInt(changed.length)
        : (int) Math.pow(changed.length, random.nextDouble()) - 1;
  }

  private long nanosToChange() {
    long nanos = 0;
    for (int write = 0; write < WRITES; write++) {
      List<Change> changes =
          IntStream.generate(this::anyRow)
              .limit(CHANGES_IN_A_WRITE)
              .mapToObj(row -> Change.setTags(key(row), tags(row, ++changed[row])))
              .toList();
      long start = System.nanoTime();
      map.apply(changes);
      nanos += System.nanoTime() - start;
    }
    return nanos / WRITES / CHANGES_IN_A_WRITE;
  }

  private long nanosToRead() {
    int[] rows = IntStream.generate(this::anyRow).limit(READS).toArray();
    byte[][] keys = Arrays.stream(rows).mapToObj(Headers::key).toArray(byte[][]::new);
    byte[][] ids =
        Arrays.stream(rows).mapToObj(row -> id(row, changed[row])).toArray(byte[][]::new);
    var found = new byte[ids[0].length];
    long start = System.nanoTime();
    for (int i = 0; i < READS; i++) {
      if (map.get(keys[i], found) != found.length || !Arrays.equals(found, ids[i])) {
        throw new AssertionError("a wrong answer");
      }
    }
    return (System.nanoTime() - start) / READS;
  }
}
