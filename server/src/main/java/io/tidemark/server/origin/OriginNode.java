package io.tidemark.server.origin;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.consensus.journal.OtherMembersException;
import io.tidemark.consensus.raft.RemovedException;
import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.consensus.ConsensusOptions;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.ControlSettings;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.member.Chores;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.tables.OriginTables;
import io.tidemark.origin.tables.OriginVersions;
import io.tidemark.origin.upgrade.RatisImport;
import io.tidemark.origin.writes.WarmUp;
import io.tidemark.publish.Publisher;
import io.tidemark.publish.build.HeapTarget;
import io.tidemark.publish.erasure.Withholder;
import io.tidemark.server.routes.AdminRoutes;
import io.tidemark.server.routes.CutRoutes;
import io.tidemark.server.routes.ErasureRoutes;
import io.tidemark.server.routes.ExportRoutes;
import io.tidemark.server.routes.FeedRoutes;
import io.tidemark.server.routes.Lookups;
import io.tidemark.server.routes.OriginRoutes;
import io.tidemark.server.routes.PublishRoutes;
import io.tidemark.server.routes.RestoreRoutes;
import io.tidemark.server.routes.StatusRoutes;
import io.tidemark.server.routes.TicketRoutes;
import io.tidemark.server.routes.WriteRoutes;
import io.tidemark.server.status.Dashboard;
import io.tidemark.server.status.FleetMetrics;
import io.tidemark.server.status.FreshnessHistory;
import io.tidemark.server.status.StatusAssembler;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** One origin process: an {@link Origin} on real threads and files, with HTTP and publishing. */
public final class OriginNode implements RunningNode {
  private static final Duration SELDOM = Duration.ofSeconds(1);
  private static final Duration OFTEN = Duration.ofMillis(100);

  private final Deque<AutoCloseable> opened;
  private final NodeHost host;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Origin.Loops loops;
  private final Origin origin;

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
            ControlSettings.of(options.logRetention(), options.waveInterval()),
            options.bulk(),
            StreamSettings.defaults());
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
            options.maxWriters(),
            options.diskReserveBytes(),
            ConsensusOptions.DEFAULT_SNAPSHOT_BYTES)
        .fittedTo(Files.getFileStore(node.dir()).getTotalSpace());
  }

  private void run(NodeOptions node, OriginOptions options) throws IOException {
    HttpServer http = host.http().server();
    Consensus consensus = origin.consensus();
    ControlState state = origin.state();
    CommandSender proposer = origin.proposer();
    OriginVersions versions = origin.versions();
    var publisher =
        new Publisher(
            versions,
            origin.feed(),
            origin.tableChunks(),
            origin.tables()::liveView,
            new ConsensusSources(origin, options.awaitRestore()),
            new ControlErasures(state, proposer),
            consensus::lastChanges,
            node.dir().resolve("scratch"));
    opened.push(publisher);
    var publishes = new PublishRoutes(publisher.site());
    opened.push(publishes::cancelAll);
    var rollbacks = new Rollbacks(state, publisher.on(threads));
    var seeds = new RestoreRoutes(consensus, publisher.site(), options.awaitRestore());
    var withholder = new Withholder(publisher.site(), consensus::seed, consensus.proofs()::feeds);
    var observer =
        new StatusAssembler(
            node().name(),
            consensus::wallMillis,
            state,
            origin.watch(),
            origin.features(),
            consensus::head,
            origin.peers()::standing,
            this::sources,
            new FeedRoutes(consensus)::feeds,
            seeds::awaited,
            ControlSettings.of(options.logRetention(), options.waveInterval()));
    var timeline = new FreshnessHistory(observer);
    var status =
        new OriginStatus(
            origin.member(),
            consensus,
            origin.feed(),
            origin.bulk(),
            origin.tables(),
            seeds::awaited);

    seeds.register(http);
    new WriteRoutes(consensus, seeds::awaited, withholder::filter).addTo(http);
    new FeedRoutes(consensus).addTo(http);
    publishes.register(http, consensus::isLeader);
    new CutRoutes(publisher.site()).register(http, seeds::awaited, proposer);
    new TicketRoutes(proposer, consensus::wallMillis).register(http);
    new ExportRoutes(publisher.site()).register(http);
    new ErasureRoutes(publisher.site(), consensus::seed).register(http);
    http.get("/v1/catalog", Permission.OBSERVE, this::catalog);
    http.post(
        "/v1/read",
        Permission.READ,
        new Lookups(versions, origin.tables(), consensus, loops.control().clock())::read);
    new StatusRoutes(observer, timeline, proposer).register(http);
    Dashboard.register(http);
    new OriginRoutes(origin.memberChanges(), proposer).register(http);
    new AdminRoutes(state, proposer, rollbacks, origin.watch(), consensus::seed).register(http);
    status.register(host.http().metrics());
    new FleetMetrics(observer).register(host.http().metrics());

    origin.failed().whenComplete((_, failure) -> stop(Failures.cause(failure)));
    origin.start(rollbacks);
    startChores(timeline);
    if (!node.origins().isEmpty()) {
      origin.chores().every(OFTEN, "ask which cluster to join", new Joining(node, consensus));
    }
    origin.chores().every(OFTEN, "read what a restore withholds", withholder::load);
    new ErasureChores(
            publisher.site(), consensus, Origin.journalIn(host.disk()), node.dir().resolve("raft"))
        .start(origin.chores(), options.logRetention());
    host.http().start(origin.member()::whyNotReady, status::fields);
    opened.push(host.http());
  }

  /** The operator's own doing needs no stack trace. */
  private static void stop(Throwable cause) {
    switch (cause) {
      case RemovedException _ -> NodeHost.exit(0, Failures.describe(cause));
      case OtherMembersException _ -> NodeHost.exit(1, Failures.describe(cause));
      default -> NodeHost.exit(cause);
    }
  }

  private void startChores(FreshnessHistory timeline) {
    Chores chores = origin.chores();
    var warmUp = new WarmUp(loops.consensus().checks(), origin.tables());
    chores.every(
        SELDOM,
        "rehearse leading",
        new Rehearsal(origin.feed(), warmUp, () -> origin.member().whyNotReady() == null));
    chores.every(SELDOM, "size the heap", () -> HeapTarget.watchLog(origin.feed().bytes()));
    chores.every(FreshnessHistory.PERIOD, "sample the fleet", timeline::sample);
  }

  private Response catalog(Request request) {
    Catalog catalog = origin.member().catalog();
    if (catalog == null) {
      throw ApiException.unavailable("this origin is not ready: " + origin.member().whyNotReady());
    }
    return Response.of(Response.BINARY, catalog.toBytes());
  }

  private List<FleetStatus.Source> sources() {
    long now = origin.consensus().wallMillis();
    return origin.consensus().sources().stream()
        .filter(source -> !source.retired() || !source.kept().isEmpty())
        .map(source ->
            new FleetStatus.Source(
                source.name(),
                source.offset(),
                source.retired() ? 0 : Math.max(0, now - source.contactMillis()),
                source.setAside(),
                source.unresolved()))
        .toList();
  }

  /** See {@link OriginTables#flipByte}. */
  public CompletableFuture<Void> flipByte(byte[] key) {
    return origin.tables().flipByte(key);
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
