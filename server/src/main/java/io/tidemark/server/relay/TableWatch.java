package io.tidemark.server.relay;

import io.tidemark.api.status.TableList;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the origins which tables there are, and has a relay take and give up tables to match. */
final class TableWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableWatch.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Origins origins;
  private final RelayNode relay;
  private final CountDownLatch closed = new CountDownLatch(1);

  TableWatch(Origins origins, RelayNode relay) {
    this.origins = origins;
    this.relay = relay;
    Thread.ofPlatform().daemon().name("tidemark-tables").start(this::run);
  }

  private void run() {
    try {
      do {
        try {
          look();
        } catch (IOException | RuntimeException e) {
          // Each table's own status says that it is cut off, or that the disk fails.
          LOG.debug("could not follow the list of tables: {}", Failures.describe(e));
        }
      } while (!closed.await(PAUSE.toMillis(), TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void look() throws IOException {
    List<TableName> listed =
        ask(TableList.PATH + "?stale", TableList.class).tables().stream()
            .map(table -> new TableName(table.name()))
            .toList();
    listed.forEach(relay::take);
    for (Map.Entry<TableName, RelayedTable> held : relay.tables().entrySet()) {
      // Origins that have lost their disks do not list it either, and children may still need it.
      UUID log = held.getValue().logId();
      if (!listed.contains(held.getKey())
          && !held.getKey().isDefault()
          && (log == null || ask(HttpDirectory.DROPPED_PATH + log, Boolean.class))) {
        relay.drop(held.getKey());
      }
    }
  }

  private <T> T ask(String path, Class<T> type) {
    Call call = Call.get(path).patience(Duration.ofSeconds(3)).retryFor(Duration.ZERO);
    return Json.mapper().readValue(origins.call(call), type);
  }

  @Override
  public void close() {
    closed.countDown();
    origins.close();
  }
}
