package io.tidemark.core;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes a {@link PackedChunk}. */
final class ChunkPacker {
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

  private ChunkPacker() {}

  static byte[] pack(RowChunk chunk) {
    return pack(chunk, compact(chunk), _ -> chunk.entries());
  }

  static byte[] pack(HeldChunk chunk) {
    return pack(chunk, new HeldRowsPacker().compact(chunk), bytes -> chunk.entries(bytes).array());
  }

  /** {@code canonical} gives at least so much of the entries with canonical rows. */
  private static byte[] pack(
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
      Compression.pack(compact.entries.array(), compact.entries.length(), out);
      packed = out.toBytes();
      if (length > 2 * SAMPLE_BYTES) {
        Compression.pack(canonical.apply(SAMPLE_BYTES), SAMPLE_BYTES, out.length(lead));
        if (packed.length < 0.7 * out.length() / SAMPLE_BYTES * length) {
          return packed;
        }
      }
    }
    Compression.pack(canonical.apply(length), length, out.length(lead).bool(false));
    return packed != null && packed.length < out.length() ? packed : out.toBytes();
  }

  static int compactBytes(RowChunk chunk) {
    Compact compact = compact(chunk);
    return compact == null ? chunk.length() : compact.tableBytes;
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
