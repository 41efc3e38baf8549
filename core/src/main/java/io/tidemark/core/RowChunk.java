package io.tidemark.core;

import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.ChunkPacker;
import io.tidemark.core.row.Deadlines;
import io.tidemark.core.row.PackedChunk;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.Footprint;

/**
 * The unpacked content of a table's chunk: entries for the shards from {@code firstShard} up to
 * {@code endShard}, in shard order, each key at most once.
 *
 * @param length how much of {@code entries} counts
 */
public record RowChunk(int firstShard, int endShard, byte[] entries, int length)
    implements UnpackedChunk {
  /**
   * Writers close a chunk at the first end of a shard past this size. Smaller chunks spread sooner,
   * but each carries its own names, and costs every subscriber several changes of thread.
   */
  public static final int TARGET_BYTES = 1152 << 10;

  /** A smaller chunk would be mostly its list of names. */
  private static final int LEAST_BYTES = 64 << 10;

  /**
   * Whether a chunk of this size should end before this shard, though it is not full. A slice
   * fetches whole chunks, so they end with each sixteenth of a table.
   */
  public static boolean endsEarlyAt(int shard, long bytes) {
    return shard % (Shards.COUNT / 16) == 0 && bytes >= LEAST_BYTES;
  }

  /** What an entry says of its key. A snapshot holds only rows. */
  public enum Kind {
    ROW,
    /** The new version lacks the row. */
    TOMBSTONE,
    /** Both versions have the row, and differ only in the tags that the entry sets or removes. */
    EDIT
  }

  public static final Kind[] KINDS = Kind.values();

  public RowChunk(int firstShard, int endShard, byte[] entries) {
    this(firstShard, endShard, entries, entries.length);
  }

  /** Unpacks a chunk of any format. Its entries are checked at the latest by the cursor. */
  public static RowChunk unpack(byte[] chunk) {
    return PackedChunk.open(chunk, new Encoder(0)).toCanonical();
  }

  @Override
  public byte[] pack() {
    return new ChunkPacker().pack(this);
  }

  /** What the entries take with compact rows, for a {@link Footprint}. */
  public int compactBytes() {
    return ChunkPacker.compactBytes(this);
  }

  /** Appends an encoded row to a chunk's entries. */
  public static void addRow(Encoder entries, byte[] row, int offset, int length) {
    entries.constant(Kind.ROW).bytes(row, offset, length);
  }

  public static void addTombstone(Encoder entries, byte[] key) {
    entries.constant(Kind.TOMBSTONE).bytes(new Encoder().bytes(key).toBytes());
  }

  /**
   * Appends an edit.
   *
   * @param row an encoded row with just the tags to set
   * @param removed encoded tags, with empty values, that name the tags to remove
   */
  public static void addEdit(Encoder entries, byte[] row, byte[] removed) {
    entries.constant(Kind.EDIT).bytes(row).bytes(removed);
  }

  public Cursor cursor() {
    return new Cursor(new Decoder(entries, 0, length));
  }

  /** Walks entries in place. Offsets point into {@link RowChunk#entries()}. */
  public static final class Cursor {
    private final Decoder in;
    private Kind kind = Kind.ROW;
    private int rowOffset;
    private int rowLength;
    private int keyOffset;
    private int keyLength;
    private int removedOffset;
    private int removedLength;

    private Cursor(Decoder in) {
      this.in = in;
    }

    public boolean next() {
      if (!in.hasMore()) {
        return false;
      }
      kind = in.constant(KINDS);
      rowLength = in.count();
      rowOffset = in.offset();
      keyLength = in.upTo(Limits.KEY_BYTES);
      keyOffset = in.skip(keyLength);
      in.skip(tagsLength());
      removedLength = kind == Kind.EDIT ? in.count() : 0;
      removedOffset = in.skip(removedLength);
      return true;
    }

    public Kind kind() {
      return kind;
    }

    /** Where the encoded row starts. A tombstone's has no tags. */
    public int rowOffset() {
      return rowOffset;
    }

    public int rowLength() {
      return rowLength;
    }

    public int keyOffset() {
      return keyOffset;
    }

    public int keyLength() {
      return keyLength;
    }

    public int tagsOffset() {
      return keyOffset + keyLength;
    }

    public int tagsLength() {
      return rowOffset + rowLength - tagsOffset();
    }

    /** Where the names that an edit removes start. */
    public int removedOffset() {
      return removedOffset;
    }

    public int removedLength() {
      return removedLength;
    }
  }

  /** A snapshot's rows without what has expired by this Unix second. */
  public RowChunk sweptTo(long time) {
    if (time == 0) {
      return this;
    }
    var kept = new Encoder(length());
    var row = new Encoder();
    for (Cursor entry = cursor(); entry.next(); ) {
      row.length(0).raw(entries(), entry.rowOffset(), entry.rowLength());
      int tags = entry.tagsOffset() - entry.rowOffset();
      int end = Deadlines.sweep(row.array(), tags, row.length(), time);
      if (end > tags || entry.tagsLength() == 0) {
        addRow(kept, row.array(), 0, end);
      }
    }
    return new RowChunk(firstShard(), endShard(), kept.toBytes());
  }
}
