package io.tidemark.client;

import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchOptions;
import io.tidemark.client.watch.WatchSource;
import io.tidemark.core.io.Clock;
import io.tidemark.store.AttachedTable;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Views of a table that this process writes. */
abstract sealed class StoreSubscriber extends TableSubscriber permits HeldTable, FakeSubscriber {
  private final UnaryOperator<TableView> reopening = this::reopen;

  abstract Table store();

  /** The shared file that views read in its place, while an agent reloads. */
  @Nullable AttachedTable handedOver() {
    return null;
  }

  /** The same table, with its writer; null while it is not ready. */
  abstract WatchSource.@Nullable Written written();

  @Override
  public Watch watch(WatchOptions options) {
    requireHeld();
    return new Watch(new Watched(), options);
  }

  private final class Watched implements WatchSource {
    @Override
    public @Nullable Written served() {
      if (isClosed()) {
        throw new IllegalStateException("the subscriber is closed");
      }
      requireHeld();
      return written();
    }

    @Override
    public String reason() {
      return status().health().reason();
    }

    @Override
    public Clock clock() {
      return StoreSubscriber.this.clock();
    }
  }

  @Override
  public View view() {
    requireReady();
    return new View(reopen(store().newView()), reopening, clock(), reads());
  }

  /** Opens the view, or a new one if another table has taken the place of its own. */
  private TableView reopen(TableView view) {
    view.close();
    requireHeld();
    Table table = store();
    AttachedTable file = handedOver();
    if (file != null) {
      TableView opened = file.open(view);
      // The file can be a step ahead of a table that has been shown meanwhile.
      return file.equals(handedOver()) ? opened : reopen(opened);
    }
    try {
      return (table.owns(view) ? view : table.newView()).open();
    } catch (NotReadyException e) {
      requireHeld();
      if (table.equals(store()) && handedOver() == null) {
        throw e;
      }
      return reopen(view);
    }
  }
}
