package io.tidemark.reads.stores;

import io.tidemark.client.View;
import io.tidemark.core.Change;
import io.tidemark.core.RowChunk;
import io.tidemark.core.io.Clock;
import io.tidemark.net.SystemClock;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.Row;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.store.TagMatcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The product's table. Every lookup opens and closes a view of its own. */
public final class TidemarkStore implements Contender {
  private final Table table;
  private final @Nullable AttachedTable attached;

  public TidemarkStore() {
    table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    attached = null;
  }

  /** Shares the table in a file, and reads it from there. */
  public TidemarkStore(Path file) throws IOException {
    table = SharedTables.open(file, -1, TableSettings.defaults(), SystemClock.INSTANCE, _ -> {});
    table.showToReaders();
    attached = new AttachedTable(file, SystemClock.INSTANCE);
  }

  public Table table() {
    return table;
  }

  @Override
  public void load(Iterator<RowChunk> chunks) {
    table.setTime(System.currentTimeMillis(), SystemClock.INSTANCE.nanos());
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
    return new ViewReader(publicView());
  }

  /** The view that a subscriber hands out, without the fleet that a subscriber needs. */
  private View publicView() {
    try {
      var constructor =
          View.class.getDeclaredConstructor(TableView.class, UnaryOperator.class, Clock.class);
      constructor.setAccessible(true);
      UnaryOperator<TableView> reopening = attached == null ? TableView::open : attached::open;
      return constructor.newInstance(table.newView(), reopening, SystemClock.INSTANCE);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    table.close();
  }

  /** Also tells which version it last read from. */
  public static final class ViewReader extends Reader {
    private final View view;
    private final Row row = new Row();
    private long version;

    ViewReader(View view) {
      this.view = view;
    }

    public long version() {
      return version;
    }

    @Override
    public boolean has(byte[] key) {
      try (View open = view.reopen()) {
        return open.get(key, 0, key.length, row);
      }
    }

    @Override
    public int row(byte[] key, byte[] into) {
      try (View open = view.reopen()) {
        version = open.version();
        return open.get(key, 0, key.length, row) ? row.copyTags(into) : -1;
      }
    }

    @Override
    public Matcher matcher(Wanted wanted) {
      var matcher = TagMatcher.of(wanted.names.toArray(String[]::new));
      return new Matcher() {
        private Row[] rows = {};

        @Override
        public long match(byte[] key) {
          try (View open = view.reopen()) {
            return open.get(key, 0, key.length, row) ? answer(row) : -1;
          }
        }

        @Override
        public void matchAll(byte[][] keys, long[] answers) {
          if (rows.length < keys.length) {
            rows = new Row[keys.length];
            Arrays.setAll(rows, _ -> new Row());
          }
          try (View open = view.reopen()) {
            open.getAll(keys, keys.length, rows);
            for (int i = 0; i < keys.length; i++) {
              answers[i] = rows[i].exists() ? answer(rows[i]) : -1;
            }
          }
        }

        private long answer(Row found) {
          long answer = found.match(matcher);
          for (int i = 0; i < matcher.count(); i++) {
            answer += matcher.number(matcher.found(i), 0);
          }
          return answer;
        }
      };
    }

    @Override
    public int tag(byte[] key, byte[] name, byte[] into) {
      try (View open = view.reopen()) {
        return open.get(key, 0, key.length, row) ? row.tag(name, into) : -1;
      }
    }
  }
}
