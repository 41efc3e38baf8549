package io.tidemark.store;

import io.tidemark.core.Limits;
import io.tidemark.core.Tags;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.row.NameTable;
import io.tidemark.core.row.RowLayout;
import io.tidemark.core.row.RowUnpacker;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.layout.Pages;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.Slot;
import java.util.Arrays;

/**
 * A row that was copied to the heap as it lay in memory. Spelling it out costs far more than that,
 * and is left to the thread that wants its tags.
 */
public final class RowCopy {
  private static final int OVERHEAD_BYTES = 96;

  /** Bounds what is allocated for memory that an expired scan has lost. */
  private static final int MAX_BLOCK_BYTES = 2 * Limits.WRITE_BYTES;

  private final byte[] key;

  /** Its packed tags, or each of its pages, with {@link RowLayout#SLACK_BYTES} behind. */
  private final byte[][] parts;

  private final NameTable names;

  /**
   * @throws MalformedException if the image is damaged
   */
  RowCopy(long image, NameTable names) {
    this.names = names;
    key = Block.key(image);
    long tags = Block.tags(image);
    long end = Block.end(image);
    Decoder.require(end - tags <= MAX_BLOCK_BYTES, "a row is too long");
    if (Pages.paged(tags, end)) {
      long list = Pages.list(tags);
      parts = new byte[Pages.count(list, end)][];
      for (int number = 0; number < parts.length; number++) {
        long page = Pages.page(list, number);
        parts[number] = copy(Pages.tags(page), Block.end(page));
        Decoder.require(BlockChecksum.holds(page, Slot.ROW), "a page rotted while it was copied");
      }
    } else {
      parts = new byte[][] {copy(tags, end)};
    }
  }

  private static byte[] copy(long from, long end) {
    Decoder.require(from <= end && end - from <= MAX_BLOCK_BYTES, "a row is damaged");
    var bytes = new byte[(int) (end - from) + RowLayout.SLACK_BYTES];
    Block.read(from, bytes, 0, (int) (end - from));
    return bytes;
  }

  public byte[] key() {
    return key;
  }

  /**
   * All its tags, expired or not.
   *
   * @param buffer is overwritten
   * @throws DivergedException if one of their names has rotted
   */
  public Tags tags(RowUnpacker unpacker, Encoder buffer) {
    buffer.length(0);
    try {
      for (byte[] part : parts) {
        int length = part.length - RowLayout.SLACK_BYTES;
        if (length > 0 && part[0] == RowLayout.PLAIN) {
          buffer.raw(part, 1, length - 1);
        } else if (length > 0) {
          unpacker.unpackTags(part, 0, length, names, buffer, null);
          unpacker.requireSoundNames(names);
        }
      }
      return Tags.fromEncoded(buffer.toBytes());
    } catch (MalformedException e) {
      throw ViewState.refusal();
    }
  }

  /** Whether the two are packed alike, and so have equal tags. Others may have equal tags too. */
  public boolean isPackedLike(RowCopy other) {
    return names.equals(other.names) && Arrays.deepEquals(parts, other.parts);
  }

  long heapBytes() {
    long bytes = (long) OVERHEAD_BYTES + key.length;
    for (byte[] part : parts) {
      bytes += part.length;
    }
    return bytes;
  }
}
