package io.tidemark.core.row;

import io.tidemark.core.RowChunk;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each chunk's {@linkplain HeldRow held rows} the chunk's own ids. A packed row keeps its
 * values as they are, and each of its table's names is looked up once, for all chunks.
 */
final class HeldRowsPacker {
  /** A table of names that some rows use. */
  private static final class Source {
    /** For each of its ids: how many tags have it; then the chunk's. */
    final int[] ids;

    /** For each of its ids, that by first sight; or 0. */
    final int[] seen;

    final RowRenamer renamer;
    boolean used;

    Source(NameTable names) {
      seen = new int[names.capacity()];
      ids = new int[names.capacity()];
      renamer = new RowRenamer(names, ids);
    }
  }

  /** In the order of the rows, so that equal rows give equal chunks. */
  private final Map<NameTable, Source> sources = new LinkedHashMap<>();

  private @Nullable ChunkNames known;
  private final Encoder tags = new Encoder();
  private final Encoder keys = new Encoder();
  private final Encoder entries = new Encoder();
  private final RowPacker packer = new RowPacker();
  private final TagCursor cursor = new TagCursor();
  private final int[] fields = new int[RowLayout.MAX_TAGS + 1];

  /** Null if the entries get no smaller. They are valid until the next call. */
  ChunkPacker.@Nullable Compact compact(HeldChunk chunk) {
    int length = chunk.length();
    ChunkNames names = startChunk(length);
    chunk.rows().forEach(row -> collect(row, names));
    sources.values().removeIf(source -> !source.used);
    sources.forEach((table, source) -> collect(table, source, names));
    int spelledBytes = names.spelledBytes();
    var list = new Encoder();
    RowPacker.Ids inTurn = names.write(list);
    for (Source source : sources.values()) {
      for (int id = 0; id < source.ids.length; id++) {
        source.ids[id] = names.rank(source.seen[id]);
      }
    }
    keys.length(0).reserve(length / 32);
    entries.length(0).reserve(length / 3);
    RowPacker.Ids byName = names::rank;
    for (HeldRow row : chunk.rows()) {
      if (row.names == null) {
        packer.packTags(row.tags, row.from, row.end, inTurn, null, tags.length(0));
      } else {
        sourceOf(row.names).renamer.rename(row.tags, row.from, row.end, byName, tags.length(0));
        if (tags.length() > row.tagsLength()) {
          row.spellTags(tags.length(0).u8(RowLayout.PLAIN), null);
        }
      }
      keys.bytes(row.keys, row.key, row.keyLength);
      entries.constant(RowChunk.Kind.ROW).bytes(tags.array(), 0, tags.length());
    }
    return ChunkPacker.Compact.ifSmaller(length, list, keys, entries, spelledBytes);
  }

  private ChunkNames startChunk(int length) {
    if (known == null || !known.startAnother()) {
      known = new ChunkNames(length);
      sources.clear();
    }
    for (Source source : sources.values()) {
      Arrays.fill(source.ids, 0);
      source.used = false;
    }
    return known;
  }

  private Source sourceOf(NameTable names) {
    Source source = sources.computeIfAbsent(names, Source::new);
    source.used = true;
    return source;
  }

  private void collect(HeldRow row, ChunkNames names) {
    if (row.names == null) {
      if (row.tagsLength() <= RowLayout.MAX_BYTES) {
        names.collect(cursor.reset(row.tags, row.from, row.tagsLength()));
      }
      return;
    }
    long header = RowLayout.word(row.tags, row.from);
    int columns = RowLayout.columns(header);
    long formats = RowLayout.word(row.tags, row.from + RowLayout.HEADER_BYTES + columns);
    PackedTags.readFields(
        row.tags, row.from + RowLayout.baseOffset(header, formats, columns), header, fields);
    int[] counts = sourceOf(row.names).ids;
    int columnBits = RowLayout.columnBits(header);
    for (int tag = 0; tag < RowLayout.tags(header); tag++) {
      counts[fields[tag] >>> columnBits]++;
    }
    for (int at = row.end - RowLayout.escapeBytes(header), next; at < row.end; at = next) {
      next = at + PackedTags.nameBytes(row.tags, at);
      int name = at + (row.tags[at] >= 0 ? 1 : 2);
      names.count(names.idOf(row.tags, name, next - name), 1);
    }
  }

  private static void collect(NameTable table, Source source, ChunkNames names) {
    for (int id = 1; id < source.ids.length; id++) {
      if (source.ids[id] > 0) {
        if (source.seen[id] == 0) {
          // A row's digest vouches for its names' hashes, and this for their text.
          Decoder.require(table.spellsItsHash(id), "a name is damaged");
          source.seen[id] = names.idOf(table.text, table.start(id), table.length(id));
        }
        names.count(source.seen[id], source.ids[id]);
      }
    }
  }
}
