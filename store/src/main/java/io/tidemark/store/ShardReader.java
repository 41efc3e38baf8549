package io.tidemark.store;

import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.HeldRow;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Slot;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Reads a whole shard out of memory and checks it on the way: for scans, and for the scrub. */
final class ShardReader {

  private static final Digest ONE = new Digest(0, 1);

  private final Dictionary dictionary;
  private final ImageReader reader;
  private final Encoder row = new Encoder(0);
  private Digest sum = Digest.ZERO;

  ShardReader(Dictionary dictionary) {
    this.dictionary = dictionary;
    reader = new ImageReader(dictionary);
  }

  /**
   * Whether every row is where a lookup would find it, and the rows hash to the expected digest.
   *
   * @param inUse whether a block is allocated, for a caller that can tell
   * @param out gains the rows as a chunk's entries
   */
  boolean read(ShardRows shard, Digest expected, LongPredicate inUse, @Nullable Encoder out) {
    return check(
        shard,
        expected,
        inUse,
        image ->
            out == null ? reader.totals(image, dictionary.names()).digest() : copy(image, out));
  }

  /**
   * Whether checksums alone show that the shard has so many rows, each in its place and as it was
   * written. They do not for a row in pages.
   */
  boolean isIntact(ShardRows shard, int rows, LongPredicate inUse) {
    return check(
        shard,
        new Digest(0, rows),
        inUse,
        image -> {
          Decoder.require(!Pages.paged(image), "its pages have checksums of their own");
          return ONE;
        });
  }

  /** As {@link #read}, without spelling the rows out. */
  boolean hold(ShardRows shard, Digest expected, List<HeldRow> rows) {
    return check(
        shard,
        expected,
        _ -> true,
        image -> {
          rows.add(reader.hold(image, dictionary.names()));
          return rows.getLast().digest();
        });
  }

  private boolean check(
      ShardRows shard, Digest expected, LongPredicate inUse, LongFunction<Digest> hashes) {
    sum = Digest.ZERO;
    try {
      shard.forEach(slot -> {
        Decoder.require(
            Slot.inline(slot) || inUse.test(Slot.block(slot)), "an image is not in use");
        if (Slot.live(slot)) {
          sum = sum.plus(hashes.apply(Slot.address(slot)));
        }
      });
      return sum.equals(expected);
    } catch (DivergedException | MalformedException e) {
      return false;
    }
  }

  /** Hashes the very bytes that it hands out. */
  private Digest copy(long image, Encoder out) {
    reader.readRow(image, row.length(0), null);
    RowChunk.addRow(out, row.array(), 0, row.length());
    return Digest.ofRow(row.array(), 0, row.length());
  }
}
