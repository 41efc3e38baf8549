package io.tidemark.core;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives one chunk's {@linkplain HeldRow held rows} the chunk's own ids. A packed row keeps its
 * values as they are, and each of its table's names is looked up once, not once a tag.
 */
final class HeldRowsPacker {
  /** A table of names that some rows use. */
  private static final class Source {
    /** For each of its ids: how many tags have it; then its id by first sight; then the chunk's. */
    final int[] ids;

    final RowRenamer renamer;

    Source(NameTable names) {
      ids = new int[names.capacity()];
      renamer = new RowRenamer(names, ids);
    }
  }

  /** In the order of the rows, so that equal rows give equal chunks. */
  private final Map<NameTable, Source> sources = new LinkedHashMap<>();

  private final RowPacker packer = new RowPacker();
  private final TagCursor cursor = new TagCursor();
  private final int[] fields = new int[RowLayout.MAX_TAGS + 1];

  /** Null if the entries get no smaller. */
  ChunkPacker.@Nullable Compact compact(HeldChunk chunk) {
    int length = chunk.length();
    var names = new ChunkNames(length);
    chunk.rows().forEach(row -> collect(row, names));
    sources.forEach((table, source) -> collect(table, source.ids, names));
    int spelledBytes = names.spelledBytes();
    var list = new Encoder();
    RowPacker.Ids inTurn = names.write(list);
    for (Source source : sources.values()) {
      for (int id = 0; id < source.ids.length; id++) {
        source.ids[id] = names.rank(source.ids[id]);
      }
    }
    var tags = new Encoder();
    var keys = new Encoder(length / 32);
    var entries = new Encoder(length / 3);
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

  private Source sourceOf(NameTable names) {
    return sources.computeIfAbsent(names, Source::new);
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
      names.collect(row.tags, name, next - name, 1);
    }
  }

  private static void collect(NameTable table, int[] ids, ChunkNames names) {
    ids[0] = 0;
    for (int id = 1; id < ids.length; id++) {
      if (ids[id] > 0) {
        // A row's digest vouches for its names' hashes, and this for their text.
        Decoder.require(table.spellsItsHash(id), "a name is damaged");
        ids[id] = names.collect(table.text, table.start(id), table.length(id), ids[id]);
      }
    }
  }
}
