package io.tidemark.reads.stores;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.net.SystemClock;
import io.tidemark.store.Row;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import java.util.Iterator;
import java.util.List;

/** The product's table. Every lookup opens and closes a view of its own. */
public final class TidemarkStore implements Contender {
  private final Table table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);

  public Table table() {
    return table;
  }

  @Override
  public void load(Iterator<RowChunk> chunks) {
    Stage stage = table.stage(1, 0);
    chunks.forEachRemaining(stage::replace);
    stage.switchOver();
  }

  @Override
  public void apply(List<Change> changes) {
    table.apply(changes, table.position() + changes.size());
  }

  @Override
  public boolean work() {
    return table.work(500);
  }

  @Override
  public long memoryBytes() {
    return table.memoryBytes();
  }

  @Override
  public ViewReader reader() {
    return new ViewReader(table.newView());
  }

  @Override
  public void close() {
    table.close();
  }

  /** Also tells which version it last read from. */
  public static final class ViewReader extends Reader {
    private final TableView view;
    private final Row row = new Row();
    private long version;

    ViewReader(TableView view) {
      this.view = view;
    }

    public long version() {
      return version;
    }

    @Override
    public boolean has(byte[] key) {
      try (TableView open = view.open()) {
        return open.get(key, 0, key.length, row);
      }
    }

    @Override
    public int row(byte[] key, byte[] into) {
      try (TableView open = view.open()) {
        version = open.version();
        return open.get(key, 0, key.length, row) ? row.copyTags(into) : -1;
      }
    }

    @Override
    public int tag(byte[] key, byte[] name, byte[] into) {
      try (TableView open = view.open()) {
        return open.get(key, 0, key.length, row) ? row.tag(name, into) : -1;
      }
    }
  }
}
