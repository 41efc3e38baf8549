package io.tidemark.publish.roll;

import io.tidemark.api.publish.Partitions;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.TagCursor;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.Rows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A delta's chunk, with its entries cut by partition. */
public record DeltaChunk(Map<Integer, RowChunk> partitions) {
  public static DeltaChunk unpack(byte[] packed) {
    RowChunk chunk = RowChunk.unpack(packed);
    var ends = new LinkedHashMap<Integer, Integer>();
    for (RowChunk.Cursor entry = chunk.cursor(); entry.next(); ) {
      long hash = Shards.hash(chunk.entries(), entry.keyOffset(), entry.keyLength());
      ends.put(Partitions.of(hash), entry.removedOffset() + entry.removedLength());
    }
    var partitions = new HashMap<Integer, RowChunk>();
    int from = 0;
    for (var end : ends.entrySet()) {
      int shard = end.getKey() * Partitions.SHARDS;
      byte[] entries = Arrays.copyOfRange(chunk.entries(), from, end.getValue());
      partitions.put(end.getKey(), new RowChunk(shard, shard + Partitions.SHARDS, entries));
      from = end.getValue();
    }
    return new DeltaChunk(partitions);
  }

  public interface Visitor {
    /** {@code row} has the tags that the entry states. */
    void entry(RowChunk.Cursor entry, EncodedRow row);
  }

  public void forEach(int partition, Visitor visitor) {
    RowChunk own = partitions.get(partition);
    if (own != null) {
      for (RowChunk.Cursor entry = own.cursor(); entry.next(); ) {
        visitor.entry(entry, EncodedRow.of(own.entries(), entry.rowOffset(), entry.rowLength()));
      }
    }
  }

  public void addKeys(int partition, Keys keys) {
    forEach(partition, (_, row) -> keys.add(row));
  }

  /** As {@link #applyTo}, at any position, for a caller that asks only which keys have a row. */
  void applyKeysTo(int partition, Rows rows) {
    forEach(
        partition,
        (entry, row) -> rows.set(row, entry.kind() == RowChunk.Kind.TOMBSTONE ? null : row));
  }

  /** Takes rows of its base, at exactly its position, to those of its version. */
  public void applyTo(int partition, Rows rows) {
    forEach(
        partition,
        (entry, row) -> {
          if (rows.knows(row)) {
            rows.set(
                row,
                switch (entry.kind()) {
                  case ROW -> row;
                  case TOMBSTONE -> null;
                  case EDIT ->
                      edited(
                          rows.get(row),
                          row,
                          new TagCursor()
                              .reset(row.array(), entry.removedOffset(), entry.removedLength()));
                });
          }
        });
  }

  private static EncodedRow edited(@Nullable EncodedRow row, EncodedRow edit, TagCursor removed) {
    if (row == null) {
      throw new MalformedException("a delta edits a row that its base lacks");
    }
    var out = new Encoder(row.length() + edit.length()).bytes(row.key());
    TagCursor set = edit.tags();
    boolean moreSet = set.next();
    boolean moreRemoved = removed.next();
    for (TagCursor old = row.tags(); old.next(); ) {
      boolean replaced = false;
      for (int order; moreSet && (order = set.compareName(old)) <= 0; moreSet = set.next()) {
        set.copyTo(out);
        replaced = order == 0;
      }
      if (moreRemoved && removed.compareName(old) == 0) {
        moreRemoved = removed.next();
      } else if (!replaced) {
        old.copyTo(out);
      }
    }
    for (; moreSet; moreSet = set.next()) {
      set.copyTo(out);
    }
    return EncodedRow.of(out.array(), 0, out.length());
  }
}
