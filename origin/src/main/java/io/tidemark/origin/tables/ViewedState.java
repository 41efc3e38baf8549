package io.tidemark.origin.tables;

import io.tidemark.core.Tags;
import io.tidemark.store.TableView;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An open view, which is closed with this. */
record ViewedState(TableView view) implements ReadState {
  @Override
  public long version() {
    return view.version();
  }

  @Override
  public long position() {
    return view.position();
  }

  @Override
  public long time() {
    return view.time();
  }

  @Override
  public List<@Nullable Tags> rows(List<byte[]> keys) {
    var rows = new ArrayList<@Nullable Tags>(keys.size());
    view.getAll(keys).forEach(row -> rows.add(row == null ? null : row.tags()));
    return rows;
  }

  @Override
  public void close() {
    view.close();
  }
}
