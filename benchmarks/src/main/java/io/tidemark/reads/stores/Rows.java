package io.tidemark.reads.stores;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.row.RowEditor;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Rows as plain keys and values, for the stores that know nothing of tags. */
public final class Rows {
  /** Takes a key and its encoded tags. */
  interface Sink {
    void accept(byte[] key, byte[] tags) throws Exception;
  }

  private Rows() {}

  static void forEach(Iterator<RowChunk> chunks, Sink sink) throws Exception {
    while (chunks.hasNext()) {
      RowChunk chunk = chunks.next();
      for (var at = chunk.cursor(); at.next(); ) {
        sink.accept(
            Arrays.copyOfRange(chunk.entries(), at.keyOffset(), at.tagsOffset()),
            Arrays.copyOfRange(
                chunk.entries(), at.tagsOffset(), at.tagsOffset() + at.tagsLength()));
      }
    }
  }

  /** A row's encoded tags after a change; null stands for no row. */
  public static byte @Nullable [] edit(RowEditor editor, byte @Nullable [] tags, Change change) {
    if (tags == null) {
      editor.loadAbsent(change.key());
    } else {
      byte[] row = new Encoder().bytes(change.key()).raw(tags).toBytes();
      editor.load(row, 0, row.length);
    }
    editor.apply(change);
    return editor.exists()
        ? Arrays.copyOfRange(editor.array(), editor.tagsOffset(), editor.length())
        : null;
  }
}
