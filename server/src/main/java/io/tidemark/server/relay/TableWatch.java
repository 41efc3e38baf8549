package io.tidemark.server.relay;

import io.tidemark.api.status.TableList;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the origins which tables there are, and has a relay take and give up tables to match. */
final class TableWatch implements AutoCloseable {
  /** Where a relay gives the log of each of its tables, by name. */
  static final String CARRIED_PATH = "/v1/carried-tables";

  private static final Logger LOG = LoggerFactory.getLogger(TableWatch.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Supplier<Origins> connector;
  private final LongSupplier edition;
  private volatile Origins origins;
  private long connectedEdition;
  private final HttpDirectory cluster;
  private final RelayNode relay;
  private final DroppedLogs dropped;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** {@code edition} counts the renewals of the credentials. */
  TableWatch(
      Supplier<Origins> connector,
      LongSupplier edition,
      HttpDirectory cluster,
      RelayNode relay,
      DroppedLogs dropped) {
    this.dropped = dropped;
    this.cluster = cluster;
    this.connector = connector;
    this.edition = edition;
    connectedEdition = edition.getAsLong();
    origins = connector.get();
    this.relay = relay;
    Thread.ofPlatform().daemon().name("tidemark-tables").start(this::run);
  }

  private void run() {
    dropped.load();
    try {
      do {
        try {
          dropped.saveIfDue();
          relay.dropUnwanted();
          reconnectIfRenewed();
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

  /** A connection keeps the grants with which it was opened. */
  private synchronized void reconnectIfRenewed() {
    long now = edition.getAsLong();
    if (now != connectedEdition && closed.getCount() > 0) {
      connectedEdition = now;
      origins.close();
      origins = connector.get();
    }
  }

  private void look() throws IOException {
    var listed = new TreeMap<TableName, UUID>();
    TableList list;
    try {
      list = ask(TableList.PATH + "?stale", TableList.class);
    } catch (RuntimeException e) {
      cluster.getFromEachRelay(CARRIED_PATH).forEach(this::takeCarried);
      throw e;
    }
    list.tables().forEach(table -> listed.put(new TableName(table.name()), table.logId()));
    listed.keySet().forEach(relay::take);
    relay.excuse(
        relay.named().stream()
            .filter(name ->
                !name.isDefault()
                    && !listed.containsKey(name)
                    && isDropped(name, HttpDirectory.DROPPED_NAME_PATH + name))
            .collect(Collectors.toSet()));
    for (Map.Entry<TableName, RelayedTable> held : relay.tables().entrySet()) {
      if (held.getKey().isDefault() || !held.getValue().hasReadItsDisk()) {
        continue;
      }
      UUID current = listed.get(held.getKey());
      Set<UUID> logs = held.getValue().logsHeld();
      Set<UUID> gone =
          logs.stream()
              .filter(log ->
                  !log.equals(current)
                      && isDropped(held.getKey(), HttpDirectory.DROPPED_PATH + log))
              .collect(Collectors.toSet());
      if (!gone.isEmpty() || (logs.isEmpty() && current == null)) {
        dropped.addAll(gone);
        relay.drop(held.getKey());
      }
    }
  }

  /** A relay's list may be old or partial, so it only ever adds tables. */
  private void takeCarried(CompletableFuture<byte[]> answer) {
    try {
      Json.mapper()
          .readTree(answer.join())
          .forEachEntry((name, log) -> {
            if (!dropped.has(UUID.fromString(log.asString()))) {
              relay.take(new TableName(name));
            }
          });
    } catch (RuntimeException e) {
      LOG.debug("a relay did not list its tables: {}", Failures.describe(e));
    }
  }

  /** Origins that have lost their disks do not list it either, and children may still need it. */
  private boolean isDropped(TableName name, String path) {
    return ask(HttpDirectory.askedBy(relay.node().name(), name, path), Boolean.class);
  }

  /** On a connection that stays open, unless the origins that it knows are gone. */
  private <T> T ask(String path, Class<T> type) {
    Call call = Call.get(path).patience(Duration.ofSeconds(3)).retryFor(Duration.ZERO);
    try {
      return Json.mapper().readValue(origins.call(call), type);
    } catch (UnavailableException _) {
      return Json.mapper().readValue(cluster.get(path).join(), type);
    }
  }

  @Override
  public synchronized void close() {
    closed.countDown();
    origins.close();
  }
}
