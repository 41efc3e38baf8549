package io.tidemark.core.row;

import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.ThriftyCompression;
import io.tidemark.core.version.SmallRows;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes {@link PackedChunk}s. A table's chunks are random samples of it, so what one has shown
 * saves work on the next. Belongs to one thread.
 */
public final class ChunkPacker {
  /** This much is compressed to see whether canonical rows stand a chance. */
  private static final int SAMPLE_BYTES = 96 << 10;

  /**
   * A chunk's names, its keys, and its entries with compact tags.
   *
   * @param tableBytes about what the entries take under a whole table's dictionary
   */
  record Compact(Encoder names, Encoder keys, Encoder entries, int tableBytes) {
    /** Null unless they are smaller than the canonical entries. */
    static @Nullable Compact ifSmaller(
        int canonicalBytes, Encoder names, Encoder keys, Encoder entries, int spelledBytes) {
      int bytes = keys.length() + entries.length();
      return bytes < canonicalBytes
          ? new Compact(names, keys, entries, Math.min(canonicalBytes, bytes + spelledBytes))
          : null;
    }
  }

  /** Once compact rows have won, so many more chunks take them untried. */
  private static final int UNTRIED = 15;

  private final HeldRowsPacker rows = new HeldRowsPacker();
  private final ThriftyCompression entries = new ThriftyCompression();
  private int untried;

  /** The same chunk, whose {@link UnpackedChunk#pack} uses this. */
  public UnpackedChunk packing(HeldChunk chunk) {
    record Packing(int firstShard, int endShard, int length, Supplier<byte[]> packer)
        implements UnpackedChunk {
      @Override
      public byte[] pack() {
        return packer.get();
      }
    }
    int length = chunk.length();
    return new Packing(chunk.firstShard(), chunk.endShard(), length, () -> pack(chunk));
  }

  public byte[] pack(RowChunk chunk) {
    return pack(chunk, compact(chunk), _ -> chunk.entries());
  }

  byte[] pack(HeldChunk chunk) {
    return pack(chunk, rows.compact(chunk), bytes -> chunk.entries(bytes).array());
  }

  /** {@code canonical} gives at least so much of the entries with canonical rows. */
  private byte[] pack(
      UnpackedChunk chunk, @Nullable Compact compact, IntFunction<byte[]> canonical) {
    int length = chunk.length();
    int compactBytes = compact == null ? length : compact.tableBytes;
    var out = new Encoder(compactBytes + compactBytes / 4 + 64).u8(PackedChunk.FORMAT);
    out.varint(chunk.firstShard()).varint(chunk.endShard()).varint(compactBytes);
    int lead = out.length();
    byte[] packed = null;
    if (compact != null) {
      out.bool(true).raw(compact.names.array(), 0, compact.names.length());
      Compression.pack(compact.keys.array(), compact.keys.length(), out);
      entries.pack(compact.entries.array(), compact.entries.length(), out);
      packed = out.toBytes();
      if (untried > 0) {
        untried--;
        return packed;
      }
      untried = UNTRIED;
      if (length > 2 * SAMPLE_BYTES) {
        Compression.pack(canonical.apply(SAMPLE_BYTES), SAMPLE_BYTES, out.length(lead));
        if (packed.length < 0.7 * out.length() / SAMPLE_BYTES * length) {
          return packed;
        }
      }
    }
    Compression.pack(canonical.apply(length), length, out.length(lead).bool(false));
    if (packed != null && packed.length < out.length()) {
      return packed;
    }
    untried = 0;
    return out.toBytes();
  }

  public static int compactBytes(RowChunk chunk) {
    Compact compact = compact(chunk);
    return compact == null ? chunk.length() : compact.tableBytes;
  }

  /** Null unless the packed chunk has rows alone, and any. */
  static @Nullable SmallRows smallRows(byte[] packed) {
    int small = 0;
    int all = 0;
    try {
      RowChunk chunk = RowChunk.unpack(packed);
      Compact compact = compact(chunk);
      Decoder entries =
          compact == null
              ? null
              : new Decoder(compact.entries.array(), 0, compact.entries.length());
      for (var at = chunk.cursor(); at.next(); all++) {
        if (at.kind() != RowChunk.Kind.ROW) {
          return null;
        }
        int tagsBytes = at.tagsLength() + 1;
        if (entries != null) {
          entries.constant(RowChunk.KINDS);
          tagsBytes = entries.count();
          entries.skip(tagsBytes);
        }
        small += 1 + at.keyLength() + tagsBytes <= SmallRows.MAX_BYTES ? 1 : 0;
      }
    } catch (MalformedException e) {
      return null; // Its reader refuses it.
    }
    return all == 0 ? null : new SmallRows(small, all);
  }

  /** Null if the entries get no smaller, or are for their reader to refuse. */
  private static @Nullable Compact compact(RowChunk chunk) {
    byte[] bytes = chunk.entries();
    var names = new ChunkNames(chunk.length());
    var tags = new TagCursor();
    try {
      for (var at = chunk.cursor(); at.next(); ) {
        if (at.tagsLength() <= RowLayout.MAX_BYTES) {
          names.collect(tags.reset(bytes, at.tagsOffset(), at.tagsLength()));
        }
      }
    } catch (MalformedException e) {
      return null;
    }
    int spelledBytes = names.spelledBytes();
    var list = new Encoder();
    RowPacker.Ids ids = names.write(list);
    var packer = new RowPacker();
    var row = new Encoder();
    var keys = new Encoder(chunk.length() / 32);
    var entries = new Encoder(chunk.length() / 3);
    for (var at = chunk.cursor(); at.next(); ) {
      keys.bytes(bytes, at.keyOffset(), at.keyLength());
      packer.packTags(
          bytes, at.tagsOffset(), at.tagsOffset() + at.tagsLength(), ids, null, row.length(0));
      entries.constant(at.kind()).bytes(row.array(), 0, row.length());
      if (at.kind() == RowChunk.Kind.EDIT) {
        entries.bytes(bytes, at.removedOffset(), at.removedLength());
      }
    }
    return Compact.ifSmaller(chunk.length(), list, keys, entries, spelledBytes);
  }
}
