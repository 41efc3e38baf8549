package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Decoder;
import java.util.List;

/** What every holder of consecutive batches needs. */
public final class Batches {
  /** The most that one read gives, unless a single batch is larger. */
  public static final int READ_BYTES = 1 << 20;

  private static final int OVERHEAD_BYTES = 80;

  private Batches() {}

  /** About the memory that a batch takes, which is more than its encoding. */
  public static int weight(Batch batch) {
    return batch.packed().length + OVERHEAD_BYTES;
  }

  public static long weight(List<Batch> batches) {
    long bytes = 0;
    for (Batch batch : batches) {
      bytes += weight(batch);
    }
    return bytes;
  }

  /**
   * The leading batches that start below {@code through} and fit the size; the first always fits.
   */
  public static List<Batch> take(List<Batch> batches, long through, int maxBytes) {
    int count = 0;
    long bytes = 0;
    for (Batch batch : batches) {
      bytes += weight(batch);
      if (batch.after() >= through || (count > 0 && bytes > maxBytes)) {
        break;
      }
      count++;
    }
    return List.copyOf(batches.subList(0, count));
  }

  /** The index of the first batch that ends past the position; the size if none does. */
  public static int indexAfter(List<Batch> batches, long position) {
    // Readers are nearly always at the end, and a search from the middle misses the cache each
    // step.
    int high = batches.size();
    int low = high - 1;
    for (int step = 1; low >= 0 && batches.get(low).through() > position; step *= 2) {
      high = low;
      low -= step;
    }
    low = Math.max(0, low + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (batches.get(middle).through() > position) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** The batches that end past the position. */
  public static List<Batch> after(List<Batch> batches, long position) {
    return batches.subList(indexAfter(batches, position), batches.size());
  }

  /**
   * Decodes batches from a peer, and refuses any that fail their chain, lack some of what is
   * needed, or do not join up.
   */
  public static List<Batch> decodeVerified(Decoder in, Selection needed) {
    return decodeVerified(in, needed, 0);
  }

  /** The same for a reader that has the log through a position, and will use no second copy. */
  static List<Batch> decodeVerified(Decoder in, Selection needed, long held) {
    List<Batch> batches = in.list(Batch::decode);
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      if (batch.through() > held) {
        batch.verify(needed);
      }
      Decoder.require(i == 0 || follows(batch, batches.get(i - 1)), "batches do not join up");
    }
    return batches;
  }

  public static boolean follows(Batch batch, Batch previous) {
    return batch.after() == previous.through() && batch.chainBefore() == previous.chain();
  }
}
