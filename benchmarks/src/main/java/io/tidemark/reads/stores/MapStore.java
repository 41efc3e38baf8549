package io.tidemark.reads.stores;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.row.RowEditor;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A {@link ConcurrentHashMap} from strings to arrays, with the cheapest decoding of keys. */
public final class MapStore implements Contender {
  private final ConcurrentHashMap<String, byte[]> map = new ConcurrentHashMap<>();
  private final RowEditor editor = new RowEditor();

  public static String text(byte[] key) {
    return new String(key, ISO_8859_1);
  }

  /** For callers that already have the key as a string. */
  public byte @Nullable [] get(String key) {
    return map.get(key);
  }

  @Override
  public void load(Iterator<RowChunk> chunks) throws Exception {
    Rows.forEach(chunks, (key, tags) -> map.put(text(key), tags));
  }

  @Override
  public void apply(List<Change> changes) {
    changes.forEach(
        change -> map.compute(text(change.key()), (_, tags) -> Rows.edit(editor, tags, change)));
  }

  @Override
  public Reader reader() {
    return new Reader() {
      @Override
      public boolean has(byte[] key) {
        return get(text(key)) != null;
      }

      @Override
      public int row(byte[] key, byte[] into) {
        return copy(get(text(key)), into);
      }

      @Override
      public int tag(byte[] key, byte[] name, byte[] into) {
        byte[] tags = get(text(key));
        return tags == null ? -1 : pick(tags, tags.length, name, into);
      }
    };
  }
}
