package io.tidemark.server.relay;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.KnownOrigins;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.formats.Json;
import io.tidemark.net.NodeFiles;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running relay. Nothing in its folder is needed: it is all fetched again if lost. */
public final class RelayNode implements RunningNode {
  private static final Logger LOG = LoggerFactory.getLogger(RelayNode.class);

  private final NodeHost host;
  private final Set<TableName> named;
  private final Predicate<TableName> wanted;
  private final Function<TableName, RelayedTable> opener;
  private final NavigableMap<TableName, RelayedTable> tables = new ConcurrentSkipListMap<>();
  private final TableWatch watch;
  private volatile Set<TableName> droppedNames = Set.of();
  private boolean closed;

  private RelayNode(
      NodeOptions options,
      List<String> otherRelays,
      BulkSettings bulk,
      StreamSettings stream,
      Set<TableName> named)
      throws IOException {
    Credentials credentials = options.credentials();
    var origins = new KnownOrigins(options.origins(), credentials != null);
    Function<TableName, HttpDirectory> directories =
        table -> new HttpDirectory(origins, otherRelays, credentials, table);
    // A bad URL is refused before anything is opened.
    HttpDirectory cluster = directories.apply(TableName.DEFAULT);
    this.named = new TreeSet<>(named);
    if (credentials != null) {
      for (TableName table : named) {
        credentials.requireTable(Role.RELAY, table);
      }
    }
    wanted =
        table ->
            (named.isEmpty() || named.contains(table))
                && (credentials == null || credentials.mayUse(table, Set.of(Grant.RELAY)));
    host = new NodeHost(Role.RELAY, options);
    StreamSettings shared = stream.sharedBy(tables::size, HeapShare.heapBytes());
    opener = table -> new RelayedTable(host, table, directories.apply(table), bulk, shared);
    take(TableName.DEFAULT);
    resume();
    var http = host.http();

    http.metrics().bulkBytes(() -> sum(Bulk::bytesSent), () -> sum(Bulk::bytesReceived));
    http.server()
        .onUnknownTable(table -> {
          throw notCarried(table);
        });
    // The default table's routes are the port's own, and outlast it.
    http.server()
        .get(
            "/v1/catalog",
            Permission.OBSERVE,
            _ ->
                Optional.ofNullable(tables.get(TableName.DEFAULT))
                    .orElseThrow(() -> notCarried(TableName.DEFAULT))
                    .catalog());
    http.server().wholeNode().get(TableWatch.CARRIED_PATH, Permission.OBSERVE, this::carried);
    http.start(this::whyNotReady, this::whyNotReady, this::status, Json.object());
    watch =
        new TableWatch(
            () -> new Origins(options.origins(), credentials),
            () -> credentials == null ? 0 : credentials.edition(),
            cluster,
            this,
            new DroppedLogs(host.disk()));
  }

  public static RelayNode start(NodeOptions options, BulkSettings bulk, StreamSettings stream)
      throws IOException {
    return start(options, List.of(), bulk, stream);
  }

  /** {@code otherRelays} are the URLs to ask for the catalog when no origin answers. */
  public static RelayNode start(
      NodeOptions options, List<String> otherRelays, BulkSettings bulk, StreamSettings stream)
      throws IOException {
    return start(options, otherRelays, bulk, stream, Set.of());
  }

  /** Carries these tables, or if there are none, all that it is granted. */
  public static RelayNode start(
      NodeOptions options,
      List<String> otherRelays,
      BulkSettings bulk,
      StreamSettings stream,
      Set<TableName> tables)
      throws IOException {
    return new RelayNode(options, otherRelays, bulk.sharing(), stream, Set.copyOf(tables));
  }

  /** Takes up the tables on its disk, which needs no origin, and deletes those not wanted. */
  private void resume() {
    try {
      Disk folder = host.disk().folder(TableName.FOLDER);
      for (String name : folder.folders().stream().filter(TableName::isValid).toList()) {
        if (wanted.test(new TableName(name))) {
          take(new TableName(name));
        } else {
          NodeFiles.deleteTable(host.disk(), Role.RELAY, new TableName(name));
        }
      }
      if (!wanted.test(TableName.DEFAULT)) {
        NodeFiles.deleteTable(host.disk(), Role.RELAY, TableName.DEFAULT);
      }
    } catch (IOException e) {
      LOG.warn("could not look through the tables on the disk: {}", Failures.describe(e));
    }
  }

  private static ApiException notCarried(TableName table) {
    return ApiException.unavailable("this relay does not carry the table " + table);
  }

  Map<TableName, RelayedTable> tables() {
    return tables;
  }

  /** Carries the table from now on, if it is to. */
  synchronized void take(TableName table) {
    if (!closed && wanted.test(table) && !tables.containsKey(table)) {
      RelayedTable taken = tables.computeIfAbsent(table, opener);
      taken.addMetrics(host.http().metrics().table(table));
      taken.relay().shareDiskWith(() -> tables.values().stream().map(RelayedTable::relay).toList());
    }
  }

  /** Gives up the tables that renewed credentials no longer grant. */
  void dropUnwanted() throws IOException {
    for (TableName table : tables.keySet()) {
      if (!wanted.test(table)) {
        drop(table);
      }
    }
  }

  /** The tables that it was told to carry. */
  Set<TableName> named() {
    return named;
  }

  /** It is ready without these. */
  void excuse(Set<TableName> dropped) {
    droppedNames = dropped;
  }

  void drop(TableName table) throws IOException {
    RelayedTable held = tables.remove(table);
    if (held != null) {
      LOG.info("table {}: carried -> dropped", table);
      host.http().metrics().remove(table);
      held.close().join();
      NodeFiles.deleteTable(host.disk(), Role.RELAY, table);
    }
  }

  private Response carried(Request request) {
    var logs = new TreeMap<String, UUID>();
    tables.forEach((name, table) -> {
      UUID log = table.logId();
      if (log != null && request.mayUse(name)) {
        logs.put(name.toString(), log);
      }
    });
    return Response.json(logs);
  }

  /**
   * A relay that takes all tables is ready if it can serve any, so that a new one does not make it
   * unready. One with no version counts only if none has any.
   */
  private @Nullable String whyNotReady() {
    if (named.isEmpty()) {
      List<TableName> published =
          tables.entrySet().stream()
              .filter(table -> table.getValue().hasVersion())
              .map(Map.Entry::getKey)
              .toList();
      String reason = "no origin has answered yet";
      for (TableName name : published.isEmpty() ? tables.keySet() : published) {
        String lack = whyNotReady(name);
        if (lack == null) {
          return null;
        }
        reason = published.isEmpty() ? reason : lack;
      }
      return reason;
    }
    return named.stream()
        .filter(name -> !droppedNames.contains(name))
        .flatMap(name -> Stream.ofNullable(whyNotReady(name)))
        .findFirst()
        .orElse(null);
  }

  private @Nullable String whyNotReady(TableName name) {
    RelayedTable table = tables.get(name);
    if (table == null || table.logId() == null) {
      return "no origin has given the table " + name;
    }
    return table.relay().canServe()
        ? null
        : "it reaches no origin, and lacks part of the table " + name;
  }

  private long sum(ToLongFunction<Bulk> count) {
    return tables.values().stream().map(RelayedTable::bulk).mapToLong(count).sum();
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
    if (closed) {
      return;
    }
    closed = true;
    watch.close();
    try (host) {
      tables.values().stream().map(RelayedTable::close).toList().forEach(CompletableFuture::join);
    }
  }
}
