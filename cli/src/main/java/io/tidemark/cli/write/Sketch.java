package io.tidemark.cli.write;

import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * A sample of an input's increments, by which an edited copy is known. Each is hashed with the
 * changes before it, as single lines recur in inputs that have nothing to do with each other.
 *
 * @param width how many changes in a row a sample covers
 * @param samples the lowest hashes, which are the same in any copy that has those lines
 * @param bag a hash of all changes that is the same in any order
 * @param starts such hashes of the first 1, 2, 4 and so on, by which a short copy is known
 * @param placed hashes of some different increments, each with its first place. They outlast any
 *     number of edits to the lines around them
 */
record Sketch(
    int width, List<Integer> samples, long bag, List<Integer> starts, List<Integer> placed) {
  private static final int WIDEST = 8;
  private static final int SAMPLES = 12;
  private static final int PLACED = 20;

  /** This many changes in a row do not match by chance. */
  private static final int TELLING = 4;

  /** How much of a sketched input another holds. */
  enum Likeness {
    NONE,
    SOME,
    MOST
  }

  private static final class Sums implements Spool.Visitor {
    private final List<Integer> starts = new ArrayList<>();
    private long bag;
    private long count;
    private boolean increments;

    /** Whether the longest of the starts has an increment. */
    private boolean startCounts;

    @Override
    public void change(long line, Change change) {
      bag += hash(change);
      increments |= change.op() == Change.Op.INCREMENT;
      if (Long.bitCount(++count) == 1) {
        starts.add(Long.hashCode(bag));
        startCounts = increments;
      }
    }
  }

  static Sketch of(Spool input) throws IOException {
    int width = Math.clamp(input.count() / 4, 1, WIDEST);
    var sums = new Sums();
    input.replay(sums);
    return new Sketch(
        width, lowest(input, width, 1), sums.bag, List.copyOf(sums.starts), placed(input));
  }

  private static List<Integer> placed(Spool input) throws IOException {
    var lowest = new TreeMap<Long, Integer>();
    place(
        input,
        (hash, placed) -> {
          if (lowest.putIfAbsent(hash, placed) == null && lowest.size() > PLACED) {
            lowest.pollLastEntry();
          }
        });
    return List.copyOf(lowest.values());
  }

  /** Gives each increment's hash, without its place among the changes and with it. */
  private static void place(Spool input, BiConsumer<Long, Integer> hashes) throws IOException {
    var index = new AtomicLong();
    input.replay((_, change) -> {
      long place = index.getAndIncrement();
      if (change.op() == Change.Op.INCREMENT) {
        long hash = hash(change);
        hashes.accept(hash, Long.hashCode(hash + place));
      }
    });
  }

  private boolean isInPlaceIn(Spool input) throws IOException {
    var missing = new HashSet<>(placed);
    place(input, (_, hash) -> missing.remove(hash));
    int found = placed.size() - missing.size();
    return found >= TELLING && found >= missing.size();
  }

  /** Hashes of some stretches, the lowest first. They do not depend on the input's length. */
  static List<Integer> landmarks(Spool input) throws IOException {
    return lowest(input, TELLING, TELLING);
  }

  private static List<Integer> lowest(Spool input, int width, int least) throws IOException {
    var lowest = new TreeSet<Integer>();
    hash(
        input,
        width,
        (hash, covered) -> {
          if (covered >= least && lowest.add(hash) && lowest.size() > SAMPLES) {
            lowest.pollLast();
          }
        });
    return List.copyOf(lowest);
  }

  Likeness in(Spool input) throws IOException {
    var sums = new Sums();
    input.replay(sums);
    if (sums.bag == bag || (sums.startCounts && starts.contains(sums.starts.getLast()))) {
      return Likeness.MOST;
    }
    Set<Integer> found = new HashSet<>();
    Set<Integer> telling = new HashSet<>();
    hash(
        input,
        width,
        (hash, covered) -> {
          if (samples.contains(hash)) {
            found.add(hash);
            if (covered >= TELLING) {
              telling.add(hash);
            }
          }
        });
    if (found.size() * 2 >= samples.size() || isInPlaceIn(input)) {
      return Likeness.MOST;
    }
    // One edit spoils as many samples as they are wide, so a single wide one must do.
    return telling.isEmpty() ? Likeness.NONE : Likeness.SOME;
  }

  /** Gives each hash with how many changes it covers, which is fewer at the input's start. */
  private static void hash(Spool input, int width, BiConsumer<Integer, Integer> hashes)
      throws IOException {
    var window = new long[width];
    var covered = new AtomicInteger();
    input.replay((_, change) -> {
      System.arraycopy(window, 1, window, 0, width - 1);
      window[width - 1] = hash(change);
      covered.set(Math.min(width, covered.get() + 1));
      if (change.op() == Change.Op.INCREMENT) {
        hashes.accept(Arrays.hashCode(window), covered.get());
      }
    });
  }

  private static long hash(Change change) {
    var encoded = new Encoder();
    change.encode(encoded);
    return ChunkId.of(encoded.toBytes()).a();
  }

  void encode(Encoder out) {
    out.varint(width).list(samples, Sketch::encodeHash).i64(bag).list(starts, Sketch::encodeHash);
    out.list(placed, Sketch::encodeHash);
  }

  private static void encodeHash(int hash, Encoder out) {
    out.varint(Integer.toUnsignedLong(hash));
  }

  static Sketch decode(Decoder in) {
    return new Sketch(in.upTo(WIDEST), hashes(in), in.i64(), hashes(in), hashes(in));
  }

  private static List<Integer> hashes(Decoder in) {
    return in.list(each -> (int) each.varint());
  }
}
