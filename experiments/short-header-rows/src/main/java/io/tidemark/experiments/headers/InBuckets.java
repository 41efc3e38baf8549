package io.tidemark.experiments.headers;

import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.net.SystemClock;
import io.tidemark.store.Row;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.store.TagName;
import java.util.List;

/** The product's table. */
final class InBuckets implements IdMap {
  private static final TagName ID = TagName.of("id");

  private final Table table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
  private final TableView view = table.newView();
  private final Row row = new Row();

  @Override
  public void load(List<RowChunk> shards) {
    Stage stage = table.stage(1, 0);
    shards.forEach(stage::replace);
    stage.switchOver();
    view.open();
  }

  @Override
  public int get(byte[] key, byte[] into) {
    return view.get(key, 0, key.length, row) ? row.tag(ID, into) : -1;
  }

  @Override
  public void apply(List<Change> changes) {
    view.close();
    table.apply(changes, table.position() + changes.size());
    while (table.work(500)) {}
    view.open();
  }

  @Override
  public long memoryBytes() {
    return table.memoryBytes();
  }

  @Override
  public void close() {
    table.close();
  }
}
