package io.tidemark.client;

import io.tidemark.store.NotReadyException;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.util.function.UnaryOperator;

/** Views of a table that this process writes. */
abstract sealed class StoreSubscriber extends TableSubscriber permits HeldTable, FakeSubscriber {
  private final UnaryOperator<TableView> reopening = this::reopen;

  abstract Table store();

  @Override
  public View view() {
    requireReady();
    return new View(reopen(store().newView()), reopening, clock());
  }

  /** Opens the view, or a new one if another table has taken the place of its own. */
  private TableView reopen(TableView view) {
    view.close();
    requireHeld();
    Table table = store();
    try {
      return (table.owns(view) ? view : table.newView()).open();
    } catch (NotReadyException e) {
      requireHeld();
      if (table.equals(store())) {
        throw e;
      }
      return reopen(view);
    }
  }
}
