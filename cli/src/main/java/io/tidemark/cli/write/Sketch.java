package io.tidemark.cli.write;

import io.tidemark.core.Change;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/**
 * A sample of an input's increments, by which an edited copy is known. Each is hashed with the
 * changes before it, as single lines recur in inputs that have nothing to do with each other.
 *
 * @param width how many changes in a row a sample covers
 * @param samples the lowest hashes, which are the same in any copy that has those lines
 */
record Sketch(int width, List<Integer> samples) {
  private static final int WIDEST = 8;
  private static final int SAMPLES = 12;

  /** This many changes in a row do not match by chance. */
  private static final int TELLING = 4;

  static Sketch of(Spool input) throws IOException {
    int width = Math.clamp(input.count() / 4, 1, WIDEST);
    var lowest = new TreeSet<Integer>();
    hash(
        input,
        width,
        (hash, _) -> {
          if (lowest.add(hash) && lowest.size() > SAMPLES) {
            lowest.pollLast();
          }
        });
    return new Sketch(width, List.copyOf(lowest));
  }

  /** Whether the input holds much of what was sampled. */
  boolean resembles(Spool input) throws IOException {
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
    // One edit spoils as many samples as they are wide, so a single wide one must do.
    return !telling.isEmpty() || found.size() * 2 >= samples.size();
  }

  /** Gives each hash with how many changes it covers, which is fewer at the input's start. */
  private static void hash(Spool input, int width, BiConsumer<Integer, Integer> hashes)
      throws IOException {
    var encoded = new Encoder();
    var window = new long[width];
    var covered = new AtomicInteger();
    input.replay((_, change) -> {
      change.encode(encoded.length(0));
      System.arraycopy(window, 1, window, 0, width - 1);
      window[width - 1] = ChunkId.of(encoded.toBytes()).a();
      covered.set(Math.min(width, covered.get() + 1));
      if (change.op() == Change.Op.INCREMENT) {
        hashes.accept(Arrays.hashCode(window), covered.get());
      }
    });
  }

  void encode(Encoder out) {
    out.varint(width).list(samples, (sample, to) -> to.varint(Integer.toUnsignedLong(sample)));
  }

  static Sketch decode(Decoder in) {
    return new Sketch(in.upTo(WIDEST), in.list(each -> (int) each.varint()));
  }
}
