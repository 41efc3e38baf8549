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
import java.util.function.IntConsumer;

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

  static Sketch of(Spool input) throws IOException {
    int width = Math.clamp(input.count() / 4, 1, WIDEST);
    var lowest = new TreeSet<Integer>();
    hash(
        input,
        width,
        hash -> {
          if (lowest.add(hash) && lowest.size() > SAMPLES) {
            lowest.pollLast();
          }
        });
    return new Sketch(width, List.copyOf(lowest));
  }

  /** Whether the input holds much of what was sampled. */
  boolean resembles(Spool input) throws IOException {
    Set<Integer> missing = new HashSet<>(samples);
    hash(input, width, missing::remove);
    int found = samples.size() - missing.size();
    // One edit spoils as many samples as they are wide, and wide ones do not match by chance.
    return found * (width < 4 ? 2 : SAMPLES) >= samples.size();
  }

  private static void hash(Spool input, int width, IntConsumer hashes) throws IOException {
    var encoded = new Encoder();
    var window = new long[width];
    input.replay((_, change) -> {
      change.encode(encoded.length(0));
      System.arraycopy(window, 1, window, 0, width - 1);
      window[width - 1] = ChunkId.of(encoded.toBytes()).a();
      if (change.op() == Change.Op.INCREMENT) {
        hashes.accept(Arrays.hashCode(window));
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
