package io.tidemark.reads.stores;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.experiments.mapped.MappedTable;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;

/** The experiment. {@code -Doverlay.share} trades its memory against its rewriting. */
public final class MappedStore implements Contender {
  private final MappedTable table;

  MappedStore(Path folder) {
    table =
        new MappedTable(folder, Double.parseDouble(System.getProperty("overlay.share", "0.15")));
  }

  public long rewrittenBytes() {
    return table.rewrittenBytes();
  }

  @Override
  public void load(Iterator<RowChunk> chunks) {
    chunks.forEachRemaining(table::load);
  }

  @Override
  public void apply(List<Change> changes) {
    table.apply(changes);
  }

  @Override
  public boolean work() {
    return table.compact();
  }

  @Override
  public long memoryBytes() {
    return table.memoryBytes();
  }

  @Override
  public Reader reader() {
    MappedTable.Reader own = table.reader();
    var nothing = new byte[0];
    return new Reader() {
      @Override
      public boolean has(byte[] key) {
        return own.read(key, nothing) >= 0;
      }

      @Override
      public int row(byte[] key, byte[] into) {
        return own.read(key, into);
      }
    };
  }

  @Override
  public void close() {
    table.close();
  }
}
