package io.tidemark.server.origin;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import io.tidemark.core.TableName;
import io.tidemark.core.TablePolicy;
import io.tidemark.net.SystemClock;
import io.tidemark.net.tls.Peer;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.Metrics;
import io.tidemark.node.NodeHost;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.ErasureTimes;
import io.tidemark.origin.control.Rollbacks;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.member.Chores;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.tables.OriginVersions;
import io.tidemark.origin.tables.TableSize;
import io.tidemark.publish.DirectWrites;
import io.tidemark.publish.Publisher;
import io.tidemark.publish.build.EmptyVersion;
import io.tidemark.publish.build.FetchedRows;
import io.tidemark.publish.build.TimestampTexts;
import io.tidemark.publish.build.ViewedRows;
import io.tidemark.publish.erasure.BacklogScreen;
import io.tidemark.publish.erasure.Withholder;
import io.tidemark.publish.past.UndoneReverts;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.server.routes.AdminRoutes;
import io.tidemark.server.routes.CutRoutes;
import io.tidemark.server.routes.ErasureRoutes;
import io.tidemark.server.routes.ExportRoutes;
import io.tidemark.server.routes.FeatureRoutes;
import io.tidemark.server.routes.FeedRoutes;
import io.tidemark.server.routes.FormerFolders;
import io.tidemark.server.routes.Lookups;
import io.tidemark.server.routes.PastRoutes;
import io.tidemark.server.routes.PublishRoutes;
import io.tidemark.server.routes.RestoreRoutes;
import io.tidemark.server.routes.RestrictionRoutes;
import io.tidemark.server.routes.SpellingScreen;
import io.tidemark.server.routes.StatusRoutes;
import io.tidemark.server.routes.TicketRoutes;
import io.tidemark.server.routes.WriteRoutes;
import io.tidemark.server.status.FleetMetrics;
import io.tidemark.server.status.FreshnessHistory;
import io.tidemark.server.status.PlacementMetrics;
import io.tidemark.server.status.StatusAssembler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What an origin's process adds to one table's {@link Origin}: builds, status and routes. */
final class ServedTable {

  private static final Duration OFTEN = Duration.ofMillis(100);

  /** Enough for a table that was created a moment ago. */
  private static final int OPEN_TRIES = 10;

  private final Origin origin;
  private final TableServerCalls servers;
  private final Publisher publisher;
  private final PublishRoutes publishes;
  private final Rollbacks rollbacks;
  private final StatusAssembler observer;
  private final OriginStatus status;
  private final WriteRoutes writes;
  private final Job firstVersion = new Job();

  /**
   * Adds the table's routes and chores.
   *
   * @param table null for the default one
   * @param all the origin's tables at any moment
   */
  ServedTable(
      NodeHost host,
      NodeOptions node,
      OriginOptions options,
      @Nullable TableDefinition table,
      Origin origin,
      Executor threads,
      HttpServer http,
      Collection<ServedTable> all,
      RoomClaims room)
      throws IOException {
    this.origin = origin;
    Path dir =
        table == null
            ? node.dir()
            : node.dir().resolve(TableName.FOLDER).resolve(NamedTables.folderOf(table));
    boolean awaitsRestore = table == null ? options.awaitRestore() : table.awaitsRestore();
    boolean takesBuilds = table == null || table.builds();
    BooleanSupplier lacksEmptyVersion =
        () -> !takesBuilds && !awaitsRestore && !origin.state().hasVersions();
    origin.features().decideWith(() -> all.stream().map(each -> each.origin.features()));
    Consensus consensus = origin.consensus();
    if (table == null) {
      origin.features().asksOfDrops(() -> consensus.group().directory().dropped());
    }
    ControlState state = origin.state();
    CommandSender proposer = origin.proposer();
    OriginVersions versions = origin.versions();
    servers =
        new TableServerCalls(
            origin, table == null ? TableName.DEFAULT : table.name(), node.credentials());
    publisher =
        new Publisher(
            versions,
            origin.feed(),
            origin.tableChunks(),
            (keys, wanted, atLeast, job) ->
                (origin.rows().isPlaced()
                        ? new FetchedRows(origin.rows(), versions)
                        : new ViewedRows(origin.rows()::liveView))
                    .read(keys, wanted, atLeast, job),
            new ConsensusSources(origin, awaitsRestore, new FeedProgress(consensus, state)),
            new ControlErasures(state, proposer),
            consensus::lastChanges,
            dir.resolve("scratch"),
            room,
            servers);

    publishes = new PublishRoutes(publisher.site());

    rollbacks = new Rollbacks(state, publisher.on(threads));
    var seeds = new RestoreRoutes(consensus, publisher.site(), awaitsRestore);
    var withholder = new Withholder(publisher.site(), consensus::seed, consensus.proofs()::feeds);
    var backlogs =
        new BacklogScreen(
            publisher.site(),
            consensus.proofs()::feeds,
            consensus.proofs()::lagNanos,
            new FeedProgress(consensus, state)::passed,
            withholder,
            new FeedRoutes(consensus)::catchUp);
    var directWrites = new DirectWrites(publisher.site());
    var size = new TableSize(state, origin.rows(), origin.tableChunks());
    consensus.measureBy(size::largest);
    var formerFolders = new FormerFolders(consensus::logId);
    formerFolders.register(http);
    observer =
        new StatusAssembler(
            host.self().name(),
            consensus::wallMillis,
            state,
            origin.watch(),
            origin.features(),
            consensus::head,
            origin.peers()::standing,
            this::sources,
            new FeedRoutes(consensus)::feeds,
            () ->
                consensus.lacksTime()
                    ? "a clock that it can trust"
                    : Optional.ofNullable(seeds.awaited()).orElseGet(withholder::awaited),
            options.control(),
            new StatusAssembler.Subject(
                table == null ? TableName.DEFAULT : table.name(),
                takesBuilds,
                () -> table == null && all.size() > 1 && consensus.lastChanges().isEmpty(),
                directWrites::warning,
                () -> followsDroppedTable(consensus),
                consensus::awaitsFollower,
                origin::tableServers,
                formerFolders::servers,
                size));
    var timeline = new FreshnessHistory(observer);
    status =
        new OriginStatus(
            origin.member(),
            consensus,
            origin.feed(),
            origin.bulk(),
            origin.rows(),
            seeds::awaited);

    seeds.register(http);
    var spellings = new SpellingScreen(consensus, new TimestampTexts(publisher.site()));
    // With no version there is no table to check an increment against.
    writes =
        new WriteRoutes(
            consensus,
            () ->
                lacksEmptyVersion.getAsBoolean()
                    ? (origin.rows().isPlaced()
                        ? "three table servers to take this new table"
                        : "this new table to go live")
                    : Optional.ofNullable(seeds.awaited()).orElseGet(this::awaitedFeature),
            backlogs::pass,
            proposal -> withholder.filter(spellings.filter(proposal)),
            () -> state.control().adoptStep() > 0,
            () -> state.features().contains(Features.RELEASE_5));
    writes.addTo(http);
    new FeedRoutes(consensus).addTo(http, backlogs::noteEnds);
    publishes.register(http, consensus);
    new CutRoutes(publisher.site()).register(http, seeds::awaited, proposer);
    new TicketRoutes(proposer, consensus::wallMillis).register(http);
    var exports = new ExportRoutes(publisher.site(), consensus::unixMillis);
    exports.register(http);
    var pastRoutes = new PastRoutes(publisher.site(), consensus, exports);
    pastRoutes.register(http);
    var listKeeper = ErasureChores.keeper(publisher.site(), consensus, options.logRetention());
    new ErasureRoutes(publisher.site(), listKeeper, consensus::seed).register(http);
    http.get("/v1/catalog", Permission.OBSERVE, this::catalog);
    http.post(
        "/v1/read",
        Permission.READ,
        new Lookups(versions, origin.rows(), consensus, SystemClock.INSTANCE)::read);
    new StatusRoutes(observer, timeline, proposer, () -> namedObservers(all)).register(http);

    new AdminRoutes(
            state,
            proposer,
            rollbacks,
            new UndoneReverts(publisher.site(), consensus::unixMillis),
            origin.watch(),
            consensus::seed,
            consensus::copied,
            origin::tableServers,
            formerFolders)
        .register(http);

    var restrictions = new RestrictionRoutes(consensus, state, proposer, origin.features());
    restrictions.register(http);

    Chores chores = origin.chores();
    chores.every(
        OFTEN,
        "measure the table",
        () -> {
          if (consensus.caughtUp()) {
            size.review(consensus.wallMillis());
          }
        });
    chores.every(
        Duration.ofSeconds(1),
        "shorten the past",
        () -> {
          if (consensus.isLeader() && consensus.caughtUp()) {
            new PastKeeper(versions, proposer, origin.rows().isPlaced()).review();
          }
        });
    chores.every(OFTEN, "lift the restrictions that have ended", restrictions::liftEnded);
    chores.every(FreshnessHistory.PERIOD, "sample the fleet", timeline::sample);
    state.listen(withholder::onListChange);
    chores.every(
        OFTEN,
        "read what a restore withholds",
        () -> {
          if (consensus.caughtUp()) {
            withholder.load();
          }
        });
    // Features are held back while the nodes of a primary, or of a lost cluster, may yet come. A
    // restore of named tables alone leaves the default one waiting for good.
    origin
        .features()
        .standsByWhile(() ->
            consensus.proofs().feed(Copy.SOURCE).isPresent()
                || (seeds.awaited() != null
                    && (table != null || all.size() <= 1 || consensus.seed() != null)));
    new FeatureRoutes(origin).register(http);
    chores.every(OFTEN, "drop the prints of an ended cut", publishes::tidy);
    chores.every(
        Duration.ofSeconds(1),
        "roll the version before forward",
        () -> {
          if (origin.takesChores()) {
            publisher
                .readiness()
                .keep(state.control().releases().defaultTarget(), origin.feed().through());
          }
        });
    chores.every(
        Duration.ofSeconds(1), "announce the table's settings", () -> announce(takesBuilds));
    chores.every(
        Duration.ofSeconds(1),
        "look for direct writes that the builds lack",
        () -> {
          if (consensus.caughtUp()) {
            directWrites.review();
          }
        });
    new ErasureChores(
            publisher.site(), consensus, Origin.journalIn(host.disk()), node.dir().resolve("raft"))
        .start(chores, options.logRetention());
    if (!takesBuilds) {
      // A restore brings its rows as a build.
      publishes.refuseWhile(() -> !awaitsRestore || state.hasVersions());
      chores.every(
          OFTEN,
          "publish an empty table",
          () -> {
            if (lacksEmptyVersion.getAsBoolean() && consensus.isLeader() && consensus.caughtUp()) {
              announce(takesBuilds);
              EmptyVersion.publish(publisher.site(), firstVersion);
            }
          });
    }
  }

  void noteClient(Peer client) {
    origin.callers().uses(client.name(), client.validity());
  }

  /** Refuses unless there is one for each table of the directory, as a verdict must cover all. */
  private List<StatusAssembler> namedObservers(Collection<ServedTable> all) {
    for (int tries = 1; ; tries++) {
      var open = new HashMap<@Nullable UUID, StatusAssembler>();
      all.stream()
          .filter(other -> other.origin.state().applied().catalog() != null)
          .forEach(other -> open.put(other.origin.consensus().logId(), other.observer));
      List<TableDefinition> named = origin.consensus().group().directory().tables();
      if (named.stream().allMatch(table -> open.containsKey(table.logId()))) {
        return named.stream()
            .map(table -> Objects.requireNonNull(open.get(table.logId())))
            .toList();
      } else if (tries == OPEN_TRIES) {
        throw ApiException.unavailable(
            "this origin has not opened every table: try another, or name one with --table");
      }
      LockSupport.parkNanos(OFTEN.toNanos());
    }
  }

  /** A table's first write must not come before its features, or it would go by older rules. */
  private @Nullable String awaitedFeature() {
    return origin.consensus().head() > 0
        ? null
        : origin
            .features()
            .imminent()
            .map("the leader to enable the feature "::concat)
            .orElse(null);
  }

  private void announce(boolean takesBuilds) {
    RateLimits limits = origin.consensus().limits();
    var policy = new TablePolicy(takesBuilds, limits.table(), limits.writer(), erasedThrough());
    if (origin.consensus().isLeader() && !policy.equals(origin.state().policy().with(List.of()))) {
      origin.proposer().propose(new Command.Announce(policy)).join();
    }
  }

  private long erasedThrough() {
    Control control = origin.state().control();
    Duration due = new ErasureTimes(observer.settings().logRetention()).dropped();
    return control
        .erasures()
        .lastDue(control.logAfter(), origin.consensus().wallMillis() - due.toMillis());
  }

  Rollbacks rollbacks() {
    return rollbacks;
  }

  OriginStatus status() {
    return status;
  }

  void register(Metrics metrics) {
    status.register(metrics);
    writes.register(metrics);
    new FleetMetrics(observer).register(metrics);
    new PlacementMetrics(origin::tableServers).register(metrics);
  }

  private static boolean followsDroppedTable(Consensus consensus) {
    RestorePoint seed = consensus.seed();
    return seed != null
        && seed.id().equals(Copy.SEED)
        && consensus.group().directory().dropped().contains(seed.formerLog())
        && !consensus.standby().takenOver();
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

  void close() {
    firstVersion.cancel();
    publishes.cancelAll();
    publisher.close();
    servers.close();
  }
}
