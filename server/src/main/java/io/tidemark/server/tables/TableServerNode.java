package io.tidemark.server.tables;

import io.tidemark.api.status.TableList;
import io.tidemark.api.status.TableServerList;
import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.KnownOrigins;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.io.Disk;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Credentials;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.parts.Capacity;
import io.tidemark.store.TableSettings;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running table server. It takes up every placed table that the origins list. */
public final class TableServerNode implements RunningNode {
  private static final Logger LOG = LoggerFactory.getLogger(TableServerNode.class);
  private static final Duration PAUSE = Duration.ofSeconds(1);

  /** Any origin may be asked to place a table, and waits for a few seconds to hear of servers. */
  private static final int LOOKS_TO_A_ROUND_OF_CALLS = 3;

  /** A chunk of a table of 100 GB has 7 MB, and a few must be under way from each peer. */
  private static final int HEAP_FOR_CHUNKS = 64;

  private final NodeHost host;
  private final HttpDirectory cluster;
  private final Disk folders;
  private final FormerLogs former;
  private final BiFunction<TableName, UUID, PlacedTableHost> opener;
  private final NavigableMap<TableName, PlacedTableHost> tables = new ConcurrentSkipListMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** An origin that is behind may list these yet. For the watching thread. */
  private final Set<UUID> dropped = new HashSet<>();

  /** Null until an origin has listed all the placed tables. */
  private volatile @Nullable List<UUID> placedLogs;

  /** For the watching thread. */
  private long looks;

  private volatile boolean wasReady;

  /** Returns once it listens. It is ready later, when it holds its groups. */
  public TableServerNode(NodeOptions options, BulkSettings bulk) throws IOException {
    Credentials credentials = options.credentials();
    var origins = new KnownOrigins(options.origins(), credentials != null);
    cluster = new HttpDirectory(origins, List.of(), credentials, TableName.DEFAULT);
    host = new NodeHost(Role.TABLE_SERVER, options);
    folders = host.disk().folder(TableName.FOLDER);
    former = new FormerLogs(folders, cluster, host.self().name());
    BulkSettings shared =
        bulk.withMemory(Math.max(bulk.memoryBytes(), HeapShare.heapBytes() / HEAP_FOR_CHUNKS))
            .sharing();
    StreamSettings stream = StreamSettings.defaults().sharedBy(this::parts, HeapShare.heapBytes());
    var capacity = new Capacity(TableSettings.defaults().memoryCapBytes());
    opener =
        (name, logId) ->
            new PlacedTableHost(
                host,
                name,
                logId,
                new HttpDirectory(origins, List.of(), credentials, name),
                shared,
                stream,
                capacity);
    host.http().metrics().bulkBytes(() -> sum(Bulk::bytesSent), () -> sum(Bulk::bytesReceived));
    host.http().start(this::whyNotReady, this::whyNotReady, this::status, Json.object());
    Thread.ofPlatform().daemon().name("tidemark-tables").start(this::watch);
  }

  /** Each has a window of the log. */
  private int parts() {
    return Math.max(1, tables.values().stream().mapToInt(table -> table.server.parts()).sum());
  }

  /** Takes up the tables on its disk, whose catalogs may name the only origins that are left. */
  private void resume() {
    try {
      for (String folder : folders.folders()) {
        NamedTables.logOf(folder).ifPresent(log -> take(nameOf(folder), log));
      }
    } catch (IOException e) {
      LOG.warn("could not look through the tables on the disk: {}", Failures.describe(e));
    }
  }

  private void watch() {
    resume();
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

  /** Origins that have lost their disks do not list a table either, so only a drop deletes one. */
  private void look() throws IOException {
    Call call =
        Call.get(TableList.PATH)
            .query("stale", true)
            .query(TableServerList.CALLER, node().name())
            .query(
                TableServerList.BUILD,
                HexFormat.of().formatHex(FieldWriter.toBytes(NodeInfo.own(null)::write)));
    List<TableList.Table> all =
        Json.mapper().readValue(cluster.get(call.target()).join(), TableList.class).tables();
    boolean callsAll = looks++ % LOOKS_TO_A_ROUND_OF_CALLS == 0;
    if (callsAll) {
      cluster.askEachOrigin(call, _ -> {});
    }
    for (TableList.Table table : all) {
      PlacedTableHost held = tables.get(new TableName(table.name()));
      // An origin that is behind still lists the last table of that name.
      if (held != null
          && !held.logId.equals(table.logId())
          && !dropped.contains(table.logId())
          && !cluster.isDropped(table.logId()).join()) {
        setAside(held);
      }
    }
    List<TableList.Table> placed =
        all.stream()
            .filter(table -> table.onTableServers() || table.movesToTableServers())
            .filter(table -> !dropped.contains(table.logId()))
            .toList();
    for (TableList.Table table : placed) {
      take(new TableName(table.name()), table.logId());
      former.isCurrent(new TableName(table.name()), table.logId());
    }
    try {
      tidy(placed, callsAll);
    } finally {
      if (placedLogs != null || isComplete(placed)) {
        placedLogs = placed.stream().map(TableList.Table::logId).toList();
      }
    }
  }

  /**
   * Deletes the folders of dropped tables, and {@code callsAll} origins about those of former logs.
   */
  private void tidy(List<TableList.Table> placed, boolean callsAll) throws IOException {
    for (String folder : folders.folders()) {
      UUID log = NamedTables.logOf(folder).orElse(null);
      if (log == null || placed.stream().anyMatch(table -> table.logId().equals(log))) {
        continue;
      }
      List<PlacedTableHost> open =
          tables.values().stream().filter(table -> table.logId.equals(log)).toList();
      if (cluster.isDropped(log).join()) {
        dropped.add(log);
        open.forEach(this::stop);
        folders.deleteFolder(folder);
        LOG.info("table {}: held -> dropped", folder);
      } else if (open.isEmpty() && callsAll) {
        former.review(nameOf(folder), log);
      }
    }
  }

  /** Stops a table whose log the origins have replaced. Its folder may be the last copy. */
  private void setAside(PlacedTableHost table) throws IOException {
    Optional<HeldState> state = table.server.furthest();
    boolean empty = table.server.isEmpty();
    stop(table);
    if (empty) {
      folders.deleteFolder(NamedTables.folderOf(table.name, table.logId));
    } else if (state.isPresent()) {
      former.keep(table.name, state.get());
    }
  }

  private static TableName nameOf(String folder) {
    return new TableName(folder.substring(0, folder.lastIndexOf('.')));
  }

  /** An origin that is behind, or has yet to open a moved table, does not list it as placed. */
  private boolean isComplete(List<TableList.Table> placed) {
    return Json.mapper()
        .readTree(cluster.get(TableServerList.PATH).join())
        .path("servers")
        .valueStream()
        .map(server -> server.path("table").asString())
        .allMatch(name -> placed.stream().anyMatch(table -> table.name().equals(name)));
  }

  private synchronized void take(TableName name, UUID logId) {
    if (closed.getCount() == 0 || tables.containsKey(name)) {
      return;
    }
    PlacedTableHost taken = opener.apply(name, logId);
    taken.addMetrics(host.http().metrics().table(name));
    tables.put(name, taken);
  }

  private synchronized void stop(PlacedTableHost table) {
    if (tables.remove(table.name, table)) {
      host.http().metrics().remove(table.name);
      table.close().join();
    }
  }

  /**
   * Once it has been ready it stays so, or each new table would take every server out of service.
   */
  private @Nullable String whyNotReady() {
    List<UUID> listed = placedLogs;
    if (wasReady) {
      return null;
    } else if (listed == null) {
      return "no origin has answered yet";
    }
    Optional<String> reason =
        tables.values().stream()
            .filter(table -> listed.contains(table.logId))
            .flatMap(table ->
                Stream.ofNullable(table.server.whyNotReady())
                    .map(why -> "%s (table %s)".formatted(why, table.name)))
            .findFirst();
    if (reason.isEmpty()) {
      wasReady = true;
    }
    return reason.orElse(null);
  }

  private @Nullable String whyNotReady(TableName name) {
    PlacedTableHost table = tables.get(name);
    return table == null ? "it knows of no placed table " + name : table.server.whyNotReady();
  }

  private long sum(ToLongFunction<Bulk> count) {
    return tables.values().stream().map(table -> table.server.bulk()).mapToLong(count).sum();
  }

  private Map<TableName, Map<String, @Nullable Object>> status() {
    var each = new TreeMap<TableName, Map<String, @Nullable Object>>();
    tables.forEach((name, table) -> each.put(name, table.status()));
    return each;
  }

  @Override
  public Set<String> routes() {
    return host.http().server().routes();
  }

  @Override
  public Node node() {
    return host.self();
  }

  @Override
  public synchronized void close() {
    closed.countDown();
    try (host) {
      List.copyOf(tables.values()).forEach(this::stop);
    }
  }
}
