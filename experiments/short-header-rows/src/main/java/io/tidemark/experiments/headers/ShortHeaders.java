package io.tidemark.experiments.headers;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.row.RowEditor;
import io.tidemark.core.row.RowLayout;
import java.util.Arrays;
import java.util.List;

/**
 * Each row is a checksum of 4 bytes, a length of 1 and the canonical row, with no alignment. Its
 * slot is in an index that is 85% full.
 *
 * <p>This is the design at its best. It has no views, so a change writes in place, where the
 * product would write a long header first and shorten it later. It takes only changes that keep a
 * row's size.
 */
final class ShortHeaders implements IdMap {
  private static final int HEADER_BYTES = 5;
  private static final int FULL_PERCENT = 85;

  /** Each slot has 32 bits of the key's hash above the offset of its row. */
  private final long[][] indexes = new long[Shards.COUNT][];

  private final Encoder rows = new Encoder();
  private final RowEditor editor = new RowEditor();
  private final TagCursor tag = new TagCursor();
  private Digest digest = Digest.ZERO;

  @Override
  public void load(List<RowChunk> shards) {
    for (RowChunk chunk : shards) {
      int count = 0;
      for (var at = chunk.cursor(); at.next(); ) {
        count++;
      }
      var index = new long[count * 100 / FULL_PERCENT + 1];
      indexes[chunk.firstShard()] = index;
      for (var at = chunk.cursor(); at.next(); ) {
        long hash = Shards.hash(chunk.entries(), at.keyOffset(), at.keyLength());
        int position = home(hash, index);
        while (index[position] != 0) {
          position = next(position, index);
        }
        int row = rows.length() + HEADER_BYTES;
        rows.reserve(HEADER_BYTES + at.rowLength() + Long.BYTES);
        rows.length(row + at.rowLength());
        write(row, chunk.entries(), at.rowOffset(), at.rowLength());
        index[position] = hash << 32 | row;
      }
    }
  }

  private static int home(long hash, long[] index) {
    return (int) (((hash & 0xFFFFFFFFL) * index.length) >>> 32);
  }

  private static int next(int position, long[] index) {
    return position + 1 == index.length ? 0 : position + 1;
  }

  private void write(int row, byte[] from, int offset, int length) {
    RowLayout.putWord(
        rows.array(),
        row - HEADER_BYTES,
        (long) length << 32 | Shards.hash(from, offset, length) >>> 32);
    System.arraycopy(from, offset, rows.array(), row, length);
  }

  /** The offset of the key's row, or 0. */
  private int find(byte[] key) {
    long hash = Shards.hash(key, 0, key.length);
    long[] index = indexes[Shards.of(hash)];
    byte[] all = rows.array();
    for (int position = home(hash, index); index[position] != 0; position = next(position, index)) {
      int row = (int) index[position];
      if ((int) (index[position] >>> 32) == (int) hash) {
        if ((int) RowLayout.word(all, row - HEADER_BYTES)
            != (int) (Shards.hash(all, row, all[row - 1]) >>> 32)) {
          throw new IllegalStateException("a row has rotted");
        }
        if (Arrays.equals(all, row + 1, row + 1 + all[row], key, 0, key.length)) {
          return row;
        }
      }
    }
    return 0;
  }

  @Override
  public int get(byte[] key, byte[] into) {
    int row = find(key);
    byte[] all = rows.array();
    if (row == 0 || !tag.reset(all, row + 1 + key.length, all[row - 1] - 1 - key.length).next()) {
      return -1;
    }
    System.arraycopy(all, tag.valueOffset(), into, 0, tag.valueLength());
    return tag.valueLength();
  }

  @Override
  public void apply(List<Change> changes) {
    for (Change change : changes) {
      int row = find(change.key());
      int length = rows.array()[row - 1];
      editor.load(rows.array(), row, length).apply(change);
      if (editor.length() != length) {
        throw new UnsupportedOperationException("a row has changed its size");
      }
      digest =
          digest
              .minus(Digest.ofRow(rows.array(), row, length))
              .plus(Digest.ofRow(editor.array(), 0, length));
      write(row, editor.array(), 0, length);
    }
  }

  @Override
  public long memoryBytes() {
    return rows.length() + Long.BYTES * Arrays.stream(indexes).mapToLong(it -> it.length).sum();
  }

  @Override
  public void close() {}
}
