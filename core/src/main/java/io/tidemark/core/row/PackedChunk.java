package io.tidemark.core.row;

import static io.tidemark.core.row.RowLayout.SLACK_BYTES;

import io.tidemark.core.Limits;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A chunk of rows as it travels and is stored, and a walk over its entries.
 *
 * <p>It holds its own names, its keys, and then its entries with {@linkplain RowLayout compact
 * tags}, each under zstd; or canonical rows, where those compress better. So any chunk can be read
 * without another. The keys are apart as they compress, and the bits around them hardly do.
 */
public final class PackedChunk {
  /** Canonical rows, and no sizes. */
  private static final int FIRST_FORMAT = 1;

  static final int FORMAT = 2;

  private final RowChunk stored;
  private final @Nullable NameTable names;
  private final Decoder entries;

  /** The entries themselves, if their rows are canonical. */
  private final Decoder keys;

  private final @Nullable RowRenamer renamer;
  private final int[] knownIds;
  private final RowUnpacker unpacker = new RowUnpacker();
  private final Encoder canonical = new Encoder(0);
  private final int compactBytes;

  private RowChunk.Kind kind = RowChunk.Kind.ROW;
  private int row;
  private int key;
  private int keyLength;
  private int tags;
  private int tagsEnd;
  private int removed;
  private int removedLength;

  private PackedChunk(RowChunk stored, @Nullable NameTable names, byte[] keys, int compactBytes) {
    this.stored = stored;
    this.names = names;
    this.compactBytes = compactBytes;
    entries = new Decoder(stored.entries(), 0, stored.length());
    this.keys = names == null ? entries : new Decoder(keys);
    knownIds = new int[names == null ? 0 : names.capacity()];
    renamer = names == null ? null : new RowRenamer(names, knownIds);
  }

  /** Walks a chunk that was never packed. */
  public static PackedChunk of(RowChunk chunk) {
    return new PackedChunk(chunk, null, new byte[0], chunk.length());
  }

  /** Opens a chunk, which is valid until the buffer is used again. */
  public static PackedChunk open(byte[] chunk, Encoder buffer) {
    return Decoder.whole(
        chunk,
        in -> {
          int format = in.format("chunk", FIRST_FORMAT, FORMAT);
          int first = in.upTo(Shards.COUNT);
          int end = in.upTo(Shards.COUNT);
          int compactBytes = format == FORMAT ? in.upTo(Limits.CHUNK_BYTES) : -1;
          NameTable names = format == FORMAT ? in.optional(ChunkNames::read) : null;
          byte[] keys = names == null ? new byte[0] : Compression.unpack(in, compactBytes);
          buffer.length(0).reserve(names == null ? 0 : compactBytes + SLACK_BYTES);
          int length = Compression.unpack(in, Limits.CHUNK_BYTES, buffer).length();
          Decoder.require(names == null || length <= compactBytes, "wrong length");
          var stored = new RowChunk(first, end, buffer.array(), length);
          return new PackedChunk(stored, names, keys, compactBytes);
        });
  }

  /** What a {@link ChunkPacker} found the entries to take with compact rows. */
  static int compactBytes(byte[] chunk) {
    var in = new Decoder(chunk).format("chunk", FORMAT);
    in.varint();
    in.varint();
    return in.upTo(Limits.CHUNK_BYTES);
  }

  public int firstShard() {
    return stored.firstShard();
  }

  public int endShard() {
    return stored.endShard();
  }

  /** About what the entries take with compact rows, or more. */
  public int compactBytes() {
    return formerRelease() ? stored.length() : compactBytes;
  }

  /** Whether release 0.1 wrote it, and so the digest in its manifest. */
  public boolean formerRelease() {
    return compactBytes < 0;
  }

  /** All entries, with canonical rows. Not for a chunk that is being walked. */
  public RowChunk toCanonical() {
    if (names == null) {
      return new RowChunk(
          firstShard(), endShard(), Arrays.copyOf(stored.entries(), stored.length()));
    }
    var all = new Encoder((int) Math.min(4L * stored.length(), Limits.CHUNK_BYTES));
    while (next()) {
      copyEntryTo(all);
      Decoder.require(all.length() <= Limits.CHUNK_BYTES, "the chunk is too large");
    }
    return new RowChunk(firstShard(), endShard(), all.toBytes());
  }

  /** A snapshot's rows, which point into the buffer. Not for a chunk that is being walked. */
  HeldChunk hold() {
    NameTable whole = names == null ? null : names.hashed();
    var rows = new ArrayList<HeldRow>();
    while (next()) {
      Decoder.require(kind == RowChunk.Kind.ROW, "a snapshot holds only rows");
      rows.add(new HeldRow(keys.array(), key, keyLength, stored.entries(), tags, tagsEnd, whole));
    }
    return new HeldChunk(firstShard(), endShard(), rows);
  }

  /**
   * Moves to the next entry.
   *
   * @throws MalformedException if it is cut off
   */
  public boolean next() {
    if (!entries.hasMore()) {
      Decoder.require(!keys.hasMore(), "keys left over");
      return false;
    }
    kind = entries.constant(RowChunk.KINDS);
    tagsEnd = entries.count() + entries.offset();
    row = keys.offset();
    keyLength = keys.upTo(Limits.KEY_BYTES);
    key = keys.skip(keyLength);
    tags = entries.skip(tagsEnd - entries.offset());
    removedLength = kind == RowChunk.Kind.EDIT ? entries.count() : 0;
    removed = entries.skip(removedLength);
    return true;
  }

  public RowChunk.Kind kind() {
    return kind;
  }

  public long keyHash() {
    return Shards.hash(keys.array(), key, keyLength);
  }

  public int keyLength() {
    return keyLength;
  }

  /** Appends the entry's key behind its length, as a row starts. */
  private Encoder copyKeyTo(Encoder out) {
    return out.raw(keys.array(), row, key + keyLength - row);
  }

  /**
   * The entry's canonical row, until the next call.
   *
   * @throws MalformedException if it does not unpack
   */
  public Encoder canonicalRow() {
    copyKeyTo(canonical.length(0));
    if (names == null) {
      return canonical.raw(stored.entries(), tags, tagsEnd - tags);
    }
    unpacker.unpackTags(stored.entries(), tags, tagsEnd, names, canonical, null);
    return canonical;
  }

  /** Appends the entry, with its row canonical. */
  public void copyEntryTo(Encoder out) {
    out.constant(kind).bytes(canonicalRow().array(), 0, canonical.length());
    if (kind == RowChunk.Kind.EDIT) {
      out.bytes(stored.entries(), removed, removedLength);
    }
  }

  /** Finds at once the ids that {@link #renameRow} would otherwise ask for one by one. */
  public void lookUpIn(NameTable dictionary) {
    if (names != null) {
      NameLookup.translate(names, dictionary, knownIds);
    }
  }

  /**
   * Appends the entry's row, packed under these ids, which must be the same for every entry. It is
   * not checked, so the caller must hash it.
   *
   * @return false, having appended nothing, if the row is not packed or would not be so any more
   */
  public boolean renameRow(RowPacker.Ids ids, Encoder out) {
    byte[] bytes = stored.entries();
    if (renamer == null || tags == tagsEnd || bytes[tags] == RowLayout.PLAIN) {
      return false;
    }
    int start = out.length();
    int from = copyKeyTo(out).length();
    renamer.rename(bytes, tags, tagsEnd, ids, out);
    if (out.length() - from > RowLayout.canonicalBytes(RowLayout.word(bytes, tags))) {
      out.length(start);
      return false;
    }
    out.reserve(SLACK_BYTES);
    return true;
  }
}
