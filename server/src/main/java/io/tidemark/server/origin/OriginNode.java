package io.tidemark.server.origin;

import io.tidemark.api.write.OriginUrls;
import io.tidemark.bulk.Bulk;
import io.tidemark.consensus.journal.OtherMembersException;
import io.tidemark.consensus.raft.AbandonedHistoryException;
import io.tidemark.consensus.raft.RemovedException;
import io.tidemark.core.Failures;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.TableScope;
import io.tidemark.formats.Json;
import io.tidemark.net.SystemClock;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.ConsensusOptions;
import io.tidemark.origin.consensus.Downtime;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.origin.member.Chores;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.tables.OriginTables;
import io.tidemark.origin.upgrade.RatisImport;
import io.tidemark.origin.writes.WarmUp;
import io.tidemark.publish.build.DiskBudget;
import io.tidemark.publish.work.HeapTarget;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.ScratchRoom;
import io.tidemark.server.routes.OriginRoutes;
import io.tidemark.server.routes.RunningServers;
import io.tidemark.server.routes.TableRoutes;
import io.tidemark.server.routes.TableServerRoutes;
import io.tidemark.server.status.Dashboard;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One origin process: an {@link Origin} on real threads and files, with HTTP and publishing. */
public final class OriginNode implements RunningNode {
  private static final Duration SELDOM = Duration.ofSeconds(1);
  private static final Duration OFTEN = Duration.ofMillis(100);

  private static final long CLOSE_SECONDS = 5;

  private final RoomClaims room;
  private final Deque<AutoCloseable> opened;
  private final NodeHost host;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Origin.Loops loops;
  private final Origin origin;
  private final AtomicInteger tableCount = new AtomicInteger(1);
  private final Map<TableName, ServedTable> tables = new ConcurrentHashMap<>();

  /** Returns once it listens. It is ready later, when it has caught up with the others. */
  public static OriginNode start(NodeOptions node, OriginOptions options) throws IOException {
    var opened = new ArrayDeque<AutoCloseable>();
    try {
      var started = new OriginNode(node, options, opened);
      started.run(node, options);
      return started;
    } catch (IOException | RuntimeException e) {
      Failures.closeAll(opened);
      throw e;
    }
  }

  private OriginNode(NodeOptions node, OriginOptions options, Deque<AutoCloseable> opened)
      throws IOException {
    this.opened = opened;
    host = new NodeHost(Role.ORIGIN, node);
    opened.push(host);
    room =
        new RoomClaims(
            System::nanoTime,
            new ScratchRoom(
                () -> DiskBudget.freeBytes(node.dir()),
                options.diskReserveBytes(),
                System::nanoTime));
    ConsensusOptions consensusOptions = consensusOptions(host.self(), node, options);
    RatisImport.run(
        node.dir().resolve("raft"),
        host.disk().folder("member"),
        Origin.journalIn(host.disk()),
        consensusOptions.raft(),
        new SecureRandom());
    Transport transport = host.transport();
    loops =
        new Origin.Loops(
            transport.streamEnv(),
            transport.bulkEnv(),
            transport.newEnv("tables"),
            transport.newEnv("control"),
            new Consensus.Loops(
                transport.newUrgentEnv("consensus"),
                transport.newUrgentEnv("checks"),
                transport.newEnv("heavy").loop()),
            threads);
    var settings =
        new Origin.Settings(
            consensusOptions,
            options.control(),
            options.bulk().sharing(),
            StreamSettings.defaults().sharedBy(tableCount::get, HeapShare.heapBytes()));
    origin = new Origin(loops, host.disk(), settings, opened);
    opened.push(() -> {
      origin.chores().close();
      threads.shutdownNow();
    });
  }

  private static ConsensusOptions consensusOptions(
      Node self, NodeOptions node, OriginOptions options) throws IOException {
    return new ConsensusOptions(
            self,
            options.peers(),
            !node.origins().isEmpty(),
            options.startWithout(),
            options.readdress(),
            options.maxWriters(),
            options.diskReserveBytes(),
            ConsensusOptions.DEFAULT_SNAPSHOT_BYTES,
            options.preferredLeader())
        .fittedTo(Files.getFileStore(node.dir()).getTotalSpace());
  }

  private void run(NodeOptions node, OriginOptions options) throws IOException {
    RemovalNote.read(node.dir()).ifPresent(why -> NodeHost.exit(0, why));
    HttpServer http = host.http().server();
    Consensus consensus = origin.consensus();
    var first =
        new ServedTable(host, node, options, null, origin, threads, http, tables.values(), room);
    opened.push(first::close);
    var named = new NamedTables(origin, host.disk(), new TableHost(node, options));
    opened.push(() -> named.close().get(CLOSE_SECONDS, TimeUnit.SECONDS));
    http.decorate(response -> {
      List<String> urls = consensus.membership().urls().urls();
      return urls.isEmpty()
          ? response
          : response.withHeader(OriginUrls.HEADER, String.join(",", urls));
    });
    http.onClient(client ->
        tables.forEach((name, table) -> {
          if (name.isDefault() || client.mayUse(name, EnumSet.allOf(Grant.class))) {
            table.noteClient(client);
          }
        }));
    Dashboard.register(http.wholeNode());
    new OriginRoutes(origin.memberChanges(), origin.proposer()).register(http.wholeNode());
    var servers = new RunningServers();
    origin.features().countCallers(servers::builds);
    new TableRoutes(origin, named, servers).register(http);
    new TableServerRoutes(origin, named, servers).register(http);
    show(TableName.DEFAULT, first);
    first.status().registerRaft(host.http().metrics());
    host.http().metrics().bulkBytes(() -> sum(Bulk::bytesSent), () -> sum(Bulk::bytesReceived));
    CompletableFuture.anyOf(origin.failed(), named.failed())
        .whenComplete((_, failure) -> stop(node.dir(), Failures.cause(failure)));
    consensus
        .group()
        .measureDowntime(
            new Downtime(
                loops.consensus().raft(),
                host.disk().folder("member"),
                options.believedDowntime(node)));
    origin.member().reportClaims(room::ownBytes);
    origin.member().reportScratch(room.scratch()::heldBytes);
    room.shareWith(origin.peers()::claimedElsewhereBytes);
    origin.start(first.rollbacks());
    startChores(named);
    refuseLateOrders(http);
    origin
        .chores()
        .every(Duration.ofSeconds(1), "compare clocks with the fleet", () -> compareClocks(named));
    if (!node.origins().isEmpty()) {
      origin.chores().every(OFTEN, "ask which cluster to join", new Joining(node, consensus));
    }
    host.http()
        .start(
            () -> Optional.ofNullable(origin.member().whyNotReady()).orElseGet(named::whyNotReady),
            this::whyNotReady,
            this::status,
            Json.object());
    opened.push(host.http());
  }

  /** Only a ticket shows that the sender of a request still waits for it. */
  private void refuseLateOrders(HttpServer http) {
    var pauses = new ProcessPauses(SystemClock.INSTANCE::nanos);
    // Unlike a chore, this goes on while the origin is idle.
    Env raft = loops.consensus().raft();
    raft.loop().execute(() -> raft.every(ProcessPauses.TICK, pauses::tick));
    http.requireOfAdmins(request -> {
      if (request.query("ticket") == null && pauses.hasJustWoken()) {
        throw ApiException.unavailable(
            "this origin was paused, and cannot tell how old the request is: send it again");
      }
    });
  }

  private void compareClocks(NamedTables named) {
    if (origin.consensus().members().voters().size() > 1) {
      return;
    }
    var byNode = new HashMap<String, Long>();
    for (Origin each :
        tables.keySet().stream().flatMap(name -> named.get(name).stream()).toList()) {
      Survey survey = each.watch().survey();
      survey
          .sightings()
          .forEach((name, last) -> {
            if (survey.present(last) && last.report().wallMillis() > 0) {
              byNode.put(name, last.report().wallMillis());
            }
          });
    }
    origin
        .consensus()
        .group()
        .onFleetClocks(byNode.values().stream().mapToLong(Long::longValue).toArray());
  }

  private void show(TableName name, ServedTable table) {
    tables.put(name, table);
    table.register(host.http().metrics().table(name));
  }

  private long sum(ToLongFunction<Bulk> count) {
    return tables.values().stream().map(table -> table.status().bulk()).mapToLong(count).sum();
  }

  private @Nullable String whyNotReady(TableName name) {
    ServedTable table = tables.get(name);
    if (table == null && origin.member().whyNotReady() == null) {
      throw ApiException.noSuchTable(name);
    }
    return table == null ? "this origin has not opened it" : table.status().member().whyNotReady();
  }

  private Map<TableName, Map<String, @Nullable Object>> status() {
    var each = new HashMap<TableName, Map<String, @Nullable Object>>();
    tables.forEach((name, table) -> each.put(name, table.status().fields()));
    return each;
  }

  /** The operator's own doing needs no stack trace. */
  private static void stop(Path dir, Throwable cause) {
    switch (cause) {
      case RemovedException _ -> {
        RemovalNote.write(dir, Failures.describe(cause));
        NodeHost.exit(0, Failures.describe(cause));
      }
      case OtherMembersException _, AbandonedHistoryException _ ->
          NodeHost.exit(1, Failures.describe(cause));
      default -> NodeHost.exit(cause);
    }
  }

  private void startChores(NamedTables named) {
    Chores chores = origin.chores();
    var warmUp = new WarmUp(loops.consensus().checks(), origin.rows());
    chores.every(
        SELDOM,
        "rehearse leading",
        new LeaderWarmUp(
            origin.feed(),
            warmUp,
            origin.consensus(),
            () -> origin.member().whyNotReady() == null,
            () -> origin.tableServers().isEmpty() && origin.tables().liveTable().isPresent()));
    chores.every(
        SELDOM,
        "size the heap",
        () -> HeapTarget.watchLog(origin.feed().bytes() + named.logBytes()));
  }

  /** Runs each named table on loops like the default one's, with routes of its own. */
  private final class TableHost implements NamedTables.Host {
    private final NodeOptions node;
    private final OriginOptions options;

    TableHost(NodeOptions node, OriginOptions options) {
      this.node = node;
      this.options = options;
    }

    @Override
    public TableScope open(TableName table) {
      return host.transport().tables().open(table);
    }

    @Override
    public Origin.Loops loops(TableScope scope) {
      return loops.in(scope);
    }

    @Override
    public NamedTables.Service serve(TableDefinition table, Origin of) throws IOException {
      HttpServer routes = host.http().server().newView();
      var served =
          new ServedTable(host, node, options, table, of, threads, routes, tables.values(), room);
      show(table.name(), served);
      routes.serveAs(table.name());
      tableCount.incrementAndGet();
      return new NamedTables.Service(
          served.rollbacks(),
          () -> {
            tableCount.decrementAndGet();
            routes.close();
            of.features().leaveNodesToOthers(table.logId());
            if (tables.remove(table.name(), served)) {
              host.http().metrics().remove(table.name());
            }
            served.close();
          });
    }
  }

  /** See {@link OriginTables#flipByte}. */
  public CompletableFuture<Void> flipByte(byte[] key) {
    return origin.tables().flipByte(key);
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
    Failures.closeAll(opened);
  }
}
