package io.tidemark.origin.tables;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.RowChunk;
import io.tidemark.core.Shards;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Env;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.stream.Feed;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows that the log alone makes, against which writes are checked until the first publish. Only
 * an origin that is asked to check one builds them. It changes them on the feed's loop.
 */
final class UnpublishedRows {
  private static final Logger LOG = LoggerFactory.getLogger(UnpublishedRows.class);
  private static final int ROWS_PER_TURN = 10_000;

  private final Env env;
  private final Feed feed;
  private final Groups held;
  private @Nullable Table table;
  private volatile boolean closed;
  private Runnable stopListening = () -> {};
  private boolean reading;

  UnpublishedRows(Env env, Feed feed, Groups held) {
    this.held = held;
    this.env = env;
    this.feed = feed;
  }

  /** Null once it is closed. Safe on any thread. */
  synchronized @Nullable TableView view() {
    if (closed) {
      return null;
    }
    if (table == null) {
      var rows = new Table(TableSettings.defaults(), env.clock());
      rows.holdGroups(held);
      Stage stage = rows.stage(1, 0);
      stage.replace(new RowChunk(0, Shards.COUNT, new byte[0]));
      stage.switchOver();
      rows.setTime(0, env.clock().nanos());
      table = rows;
      env.loop().execute(() -> start(rows));
    }
    return table.newView();
  }

  private void start(Table rows) {
    if (!closed) {
      stopListening = feed.listen(() -> follow(rows));
      follow(rows);
    }
  }

  private void follow(Table rows) {
    if (closed || reading) {
      return;
    }
    Tick tick = feed.tickAt(rows.position());
    if (tick != null) {
      rows.timeIsAtLeast(tick.unixMillis() / 1000);
    }
    rows.work(ROWS_PER_TURN);
    Catalog catalog = feed.catalog();
    if (catalog != null && catalog.logAfter() > rows.position()) {
      giveUp("the start of the log is gone");
    } else if (feed.head() > rows.position()) {
      reading = true;
      feed.read(rows.position())
          .whenCompleteAsync(
              (batches, failure) -> {
                reading = false;
                // After a failure, the next tick tries again.
                if (failure == null && !closed && !batches.isEmpty()) {
                  apply(rows, batches);
                }
              },
              env.loop());
    }
  }

  private void apply(Table rows, List<Batch> batches) {
    try {
      for (Batch batch : batches) {
        rows.apply(BatchIndex.of(batch).changes(held), batch.through());
        rows.work(2 * batch.count());
      }
      follow(rows);
    } catch (TableFullException e) {
      giveUp("its rows do not fit in memory");
    }
  }

  private void giveUp(String why) {
    LOG.warn("Writes are not checked against the log until the first publish: {}", why);
    close();
  }

  synchronized void close() {
    closed = true;
    if (table != null) {
      stopListening.run();
      table.close();
      table = null;
    }
  }
}
