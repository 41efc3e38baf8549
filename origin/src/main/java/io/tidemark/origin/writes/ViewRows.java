package io.tidemark.origin.writes;

import io.tidemark.core.Limits;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.Deadlines;
import io.tidemark.store.Row;
import io.tidemark.store.TableView;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rows as an open view shows them, which is closed with this. */
public record ViewRows(TableView view) implements CheckedRows {
  /** The row limit counts only live tags, so this bounds the rest. */
  static final int EXPIRED_BYTES = Limits.ROW_BYTES / 4;

  /** Looking a tag up takes about as long as reading this much of a row. */
  private static final int LOOKUP_BYTES = 512;

  /** For an origin that asks from another machine. */
  public FoundRow find(WantedRow wanted) {
    var row = new RowWrite(wanted.key());
    int storedBytes = storedBytes(row);
    Collection<byte[]> names = wanted.counters();
    return new FoundRow(
        view.position(),
        view.time(),
        storedBytes,
        storedBytes > EXPIRED_BYTES && isOvergrown(row),
        names != null && names.isEmpty() ? null : read(row.key, names));
  }

  @Override
  public long time() {
    return view.time();
  }

  @Override
  public long position(RowWrite row) {
    return view.position();
  }

  @Override
  public int storedBytes(RowWrite row) {
    return view.storedTagsLength(row.key);
  }

  @Override
  public boolean isOvergrown(RowWrite row) {
    Row live = view.get(row.key);
    return storedBytes(row) - (live == null ? 0 : live.tagsLength()) > EXPIRED_BYTES;
  }

  @Override
  public byte @Nullable [] tags(RowWrite row, @Nullable Set<byte[]> counters) {
    return read(row.key, counters);
  }

  /** Just the counters, which are in order, unless they are many or not given. */
  private byte @Nullable [] read(byte[] key, @Nullable Collection<byte[]> counters) {
    Row live = view.get(key);
    if (live == null) {
      return null;
    } else if (counters == null || counters.size() > 2 + live.tagsLength() / LOOKUP_BYTES) {
      var tags = new byte[live.tagsLength()];
      live.copyTags(tags);
      return tags;
    }
    var tags = new Encoder();
    for (byte[] name : counters) {
      byte[] value = live.tag(name);
      if (value != null) {
        Deadlines.append(tags.bytes(name), live.deadline(name)).bytes(value);
      }
    }
    return tags.toBytes();
  }

  @Override
  public void close() {
    view.close();
  }
}
