package io.tidemark.experiments.widths;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Tags;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowPacker;
import io.tidemark.rig.workload.Shape;
import io.tidemark.rig.workload.Workload;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;

/** Lays the same rows end to end both ways, and reads them at random, one after the other. */
public final class Widths {
  private static final int READS = 1 << 20;
  private static final int ROUNDS = 5;

  private record Timing(long nanos, long sum) {}

  private Widths() {}

  public static void main(String[] args) {
    int rows = args.length > 0 ? Integer.parseInt(args[0]) : 500_000;
    List<String> shapes =
        args.length > 1
            ? Arrays.asList(args).subList(1, args.length)
            : List.of("segments", "dotted", "scores", "events", "text");
    for (String shape : shapes) {
      compare(new Workload(1, rows, Shape.valueOf(shape.toUpperCase(Locale.ROOT))), shape);
    }
  }

  private static void compare(Workload workload, String shape) {
    List<Layout> layouts = List.of(new FixedWidth(), new BitPacked());
    Map<String, Integer> known = new HashMap<>(Map.of("seen", 1, "clicks", 2));
    RowPacker.Ids ids =
        (name, offset, length) ->
            known.computeIfAbsent(
                new String(name, offset, length, ISO_8859_1), _ -> known.size() + 1);
    var packed = new Encoder[] {new Encoder(), new Encoder()};
    var starts = new int[2][workload.rows()];
    int count = 0;
    long raw = 0;
    for (int key = 0; key < workload.rows(); key++) {
      Map<String, String> row = Objects.requireNonNull(workload.initialRow(key));
      byte[] tags = Tags.of(row).encoded();
      // Longer rows go into pages, and the shortest stay as they are.
      if (tags.length > 100 && tags.length <= RowLayout.MAX_BYTES) {
        raw += workload.key(key).length() + tags.length - 2L * row.size();
        for (int i = 0; i < 2; i++) {
          starts[i][count] = packed[i].string(workload.key(key)).length();
          layouts.get(i).pack(tags, ids, packed[i]);
        }
        count += packed[1].array()[starts[1][count]] == RowLayout.PLAIN ? 0 : 1;
      }
    }
    var wanted = new boolean[known.size() + 1];
    Arrays.fill(wanted, 1, 21, true);
    int[] order = new SplittableRandom(1).ints(READS, 0, count).toArray();
    var sums = new long[2];
    for (int i = 0; i < 2; i++) {
      Layout layout = layouts.get(i);
      byte[] bytes = packed[i].reserve(RowLayout.SLACK_BYTES);
      int[] places =
          Arrays.stream(order).map(Arrays.stream(starts[i]).boxed().toList()::get).toArray();
      Timing one = time(places, at -> layout.number(bytes, at, 1));
      Timing match = time(places, at -> layout.match(bytes, at, wanted));
      sums[i] = one.sum + match.sum;
      System.out.printf(
          Locale.ROOT,
          "%s %s %.3f x raw, one %d ns, match %d ns%n",
          shape,
          layout.getClass().getSimpleName(),
          (double) packed[i].length() / raw,
          one.nanos,
          match.nanos);
    }
    if (sums[0] != sums[1]) {
      throw new AssertionError("the layouts give different answers");
    }
  }

  /** The best round. Each read waits for the one before, as a request's would. */
  private static Timing time(int[] places, IntToLongFunction read) {
    long best = Long.MAX_VALUE;
    long sum = 0;
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      long last = 0;
      for (int place : places) {
        last = read.applyAsLong(place + (int) (last >>> 63));
        sum += last;
      }
      best = Math.min(best, System.nanoTime() - start);
    }
    return new Timing(best / places.length, sum);
  }
}
