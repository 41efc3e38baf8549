package io.tidemark.store;

import io.tidemark.core.row.UnpackedChunk;
import java.util.ArrayList;
import java.util.List;

/** The chunks of a table's image. */
record Image(byte[] names, List<byte[]> chunks) {
  static Image of(Table table, Runnable betweenChunks) {
    try (Scan scan = table.scan()) {
      var writer = new ImageWriter(scan);
      var chunks = new ArrayList<byte[]>();
      for (UnpackedChunk chunk; (chunk = writer.next()) != null; betweenChunks.run()) {
        chunks.add(chunk.pack());
      }
      return new Image(writer.names().pack(), chunks);
    }
  }

  /** Serves it from a table, and tells whether that could take it as it is. */
  boolean loadInto(Table table) {
    Stage stage = table.stage(table.version() + 1, table.position());
    ImageNames listed = ImageNames.open(names);
    boolean adopted = table.adopt(listed);
    for (byte[] bytes : chunks) {
      var chunk = new ImageChunk(bytes);
      stage.startReplacing(adopted ? chunk : table.prepare(chunk.spell(listed)), _ -> true);
      while (stage.fill(7)) {}
      // The rest are left to the writer.
      Runnable copy = bytes.length % 2 == 0 ? stage.nextTask() : null;
      if (copy != null) {
        copy.run();
        stage.linkCopies();
      }
    }
    stage.switchOver();
    return adopted;
  }
}
