package io.tidemark.server.routes;

import io.tidemark.api.erasure.LastErasure;
import io.tidemark.api.status.Drops;
import io.tidemark.api.status.TableList;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Features;
import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.directory.DirectoryCommand;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.directory.TableDirectory;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Creates, lists, caps, places and drops tables. */
public record TableRoutes(Origin defaultTable, NamedTables named, RunningServers servers) {
  private static final Duration STEP = Duration.ofMillis(20);

  private static final Duration OPEN_WAIT = Duration.ofSeconds(2);

  /** Its servers must find it, and be given their parts. */
  private static final Duration PLACE_WAIT = Duration.ofSeconds(6);

  private static final int NODE_CHARS = 255;
  private static final int DROPS_BYTES = 2 << 20;

  public void register(HttpServer server) {
    HttpServer http = server.wholeNode();
    http.get(TableList.PATH, Permission.OBSERVE, this::list);
    http.post(TableList.PATH + "/{name}", Permission.ADMIN, this::create);
    http.delete(TableList.PATH + "/{name}", Permission.ADMIN, this::drop);
    http.post(TableList.PATH + "/{name}/limits", Permission.ADMIN, this::limit);
    http.post(TableList.PATH + "/{name}/place", Permission.ADMIN, this::place);
    http.get(
        HttpDirectory.DROPPED_PATH + "{log}",
        Permission.OBSERVE,
        request -> {
          UUID log = uuid("the log id", request.pathParameter("log"));
          return isDropped(request, request.table(), directory().dropped().contains(log));
        });
    http.get(
        HttpDirectory.DROPPED_NAME_PATH + "{name}",
        Permission.OBSERVE,
        request -> {
          TableName name = Request.tableNamed(request.pathParameter("name"));
          return isDropped(
              request, name, request.mayUse(name) && directory().droppedNames().contains(name));
        });
    new TicketRoutes(defaultTable.proposer(), consensus()::wallMillis)
        .registerForTables(http, this::endTicket, this::logToDrop);
    http.get(Drops.PATH, Permission.OBSERVE, this::drops);
    http.post(Drops.PATH, Permission.ADMIN, this::restoreDrops);
    http.onUnknownTable(this::awaitIfKnown);
  }

  /**
   * A table that the origins lack has no tree for reports, so this question is all that they hear.
   */
  private Response isDropped(Request request, TableName table, boolean dropped) {
    String node = request.query("node");
    if (!dropped
        && node != null
        && node.length() <= NODE_CHARS
        && request.mayUse(table)
        && consensus().caughtUp()) {
      defaultTable.callers().wants(node.replaceAll("\\p{Cc}", "?"), table);
    }
    return Response.json(dropped);
  }

  private Consensus consensus() {
    return defaultTable.consensus();
  }

  private TableDirectory directory() {
    return consensus().group().directory();
  }

  private void catchUp() {
    WriteRoutes.requireCaughtUp(consensus());
    ControlAnswers.await(consensus().group().nextTick());
  }

  /** The table may have been created at another origin a moment ago. */
  private void awaitIfKnown(TableName name) {
    catchUp();
    if (!await(OPEN_WAIT, () -> directory().get(name).isEmpty() || named.get(name).isPresent())) {
      throw ApiException.unavailable(
          "this origin has yet to open the table %s; try another".formatted(name));
    }
  }

  private static boolean await(Duration limit, BooleanSupplier condition) {
    for (long left = limit.dividedBy(STEP); left > 0 && !condition.getAsBoolean(); left--) {
      LockSupport.parkNanos(STEP.toNanos());
    }
    return condition.getAsBoolean();
  }

  private Response list(Request request) {
    servers.note(request);
    if (request.queryFlag("stale")) {
      // Every relay asks every second, which must cost no entry.
      WriteRoutes.requireCaughtUp(consensus());
    } else {
      catchUp();
    }
    TableDirectory now = directory();
    Stream<TableName> others = now.tables().stream().map(TableDefinition::name).sorted();
    return Response.json(
        new TableList(
            Stream.concat(Stream.of(TableName.DEFAULT), others)
                .filter(request::mayUse)
                .map(name -> describe(now, name))
                .toList()));
  }

  private TableDefinition find(TableDirectory in, TableName name) {
    return name.isDefault()
        ? new TableDefinition(
            TableDefinition.DEFAULT,
            name,
            Objects.requireNonNull(consensus().logId()),
            true,
            false,
            false)
        : in.get(name).orElseThrow(() -> ApiException.noSuchTable(name));
  }

  private TableList.Table describe(TableDirectory in, TableName name) {
    TableDefinition table = find(in, name);
    RateLimits limits = in.limitsOf(table.number());
    long head = named.get(name).map(origin -> origin.consensus().head()).orElse(0L);
    Placement.Phase phase =
        named
            .get(name)
            .map(origin -> origin.state().control().roster().placement().phase())
            .orElse(Placement.Phase.AS_CREATED);
    return new TableList.Table(
        name.value(),
        table.logId(),
        table.builds(),
        limits.table(),
        limits.writer(),
        head,
        table.placed() || phase == Placement.Phase.HANDED_OVER,
        phase == Placement.Phase.COPYING,
        named.get(name).map(origin -> origin.state().restrictions()).orElse(List.of()));
  }

  private static TableName nameIn(Request request) {
    TableName name = Request.tableNamed(request.pathParameter("name"));
    if (!request.mayUse(name)) {
      throw ApiException.notGranted(name);
    }
    return name;
  }

  private static UUID uuid(String what, String text) {
    try {
      return UUID.fromString(text);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest(what + " must be a UUID");
    }
  }

  private void change(Request request, DirectoryCommand command) {
    WriteRoutes.requireCaughtUp(consensus());
    String ticket = TicketRoutes.of(request);
    if (ticket != null) {
      ControlAnswers.await(defaultTable.proposer().under(ticket).sync());
    }
    ControlAnswers.await(
        consensus().group().change(ticket == null ? command : under(ticket, command)));
  }

  private DirectoryCommand under(String ticket, DirectoryCommand command) {
    long untilMillis = defaultTable.state().applied().tickets().untilMillis(ticket);
    return new DirectoryCommand.Ticketed(idOf(ticket), untilMillis, command);
  }

  private void endTicket(String ticket) {
    ControlAnswers.await(consensus().group().change(new DirectoryCommand.EndTicket(idOf(ticket))));
  }

  private static UUID idOf(String ticket) {
    return uuid("a ticket", ticket);
  }

  private Response create(Request request) {
    TableName name = nameIn(request);
    String id = request.query("id");
    var create =
        new DirectoryCommand.Create(
            id == null ? UUID.randomUUID() : uuid("`id`", id),
            name,
            request.query("builds") == null || request.queryFlag("builds"),
            request.queryFlag("await_restore"),
            new RateLimits(
                request.queryLong("max_rate", 0), request.queryLong("max_writer_rate", 0)),
            request.queryFlag("placed"));
    if (defaultTable.features().imminent().isPresent()) {
      // A cluster with a named table is no longer new, and would take writes without the feature.
      throw ApiException.unavailable("the leader has yet to enable this release's features");
    } else if (create.placed()) {
      requirePlaceable(request, defaultTable, create.awaitsRestore());
    }
    change(request, create);
    // So that a caller's next request is seldom told to wait.
    boolean startsLive = !create.builds() && !create.awaitsRestore();
    await(
        create.placed() && startsLive ? PLACE_WAIT : OPEN_WAIT,
        () ->
            named
                .get(name)
                .filter(origin ->
                    origin.member().whyNotReady() == null
                        && (!startsLive || origin.state().hasVersions()))
                .isPresent());
    return Response.json(describe(directory(), name));
  }

  /** Answers at once. The caller asks again until the table is placed. */
  private Response place(Request request) {
    TableName name = nameIn(request);
    awaitIfKnown(name);
    Origin table = named.get(name).orElseThrow(() -> ApiException.noSuchTable(name));
    if (table.tableServers().isEmpty()) {
      requirePlaceable(request, table, table.features().awaitsRows());
      await(PLACE_WAIT, () -> servers.heard().size() >= Placement.COPIES);
      if (servers.heard().size() < Placement.COPIES) {
        throw new ApiException(
            409,
            "too_few_servers",
            "a placed table needs %d table servers, and %d answer: start them first"
                .formatted(Placement.COPIES, servers.heard().size()));
      }
      Placement copying = Placement.NONE.in(Placement.Phase.COPYING);
      ControlAnswers.await(table.proposer().propose(new Command.Place(copying, List.of())));
    }
    return Response.json(describe(directory(), name));
  }

  /** A table must be placed before another cluster's rows come, and so before its features do. */
  private void requirePlaceable(Request request, Origin table, boolean awaitsRows) {
    try {
      catchUp();
      if (awaitsRows) {
        new FeatureRoutes(table).inherit(request, List.of(Features.RELEASE_5));
      }
      table.features().require(Features.RELEASE_5);
    } catch (NotAllowedException e) {
      throw ControlAnswers.refused(e);
    }
  }

  /** For a table that does not exist, a log that no later one has. */
  private UUID logToDrop(Request request) {
    TableName name = nameIn(request);
    catchUp();
    return directory().get(name).map(table -> table.logId()).orElse(new UUID(0, 0));
  }

  private Response drop(Request request) {
    TableName name = nameIn(request);
    if (name.isDefault()) {
      throw new ApiException(409, "default_table", "the table default cannot be dropped");
    }
    catchUp();
    String given = request.query("log_id");
    UUID log = given == null ? find(directory(), name).logId() : uuid("`log_id`", given);
    if (!directory().dropped().contains(log)) {
      if (!find(directory(), name).logId().equals(log)) {
        throw new ApiException(
            409,
            "another_table",
            "the table %s has another log than %s: nothing was dropped".formatted(name, log));
      }
      change(
          request,
          new DirectoryCommand.Drop(
              log, named.get(name).flatMap(table -> lastErasure(name, log, table)).orElse(null)));
    }
    return Response.json(Json.object("dropped", name.value(), "log_id", log.toString()));
  }

  private static Optional<LastErasure> lastErasure(TableName name, UUID log, Origin table) {
    Consensus own = table.consensus();
    // A table that cannot catch up must still be dropped.
    own.current().exceptionally(_ -> null).join();
    RestorePoint seed = own.seed();
    return LastErasure.of(
        name.value(), log, seed == null ? null : seed.formerLog(), own.cursors(0));
  }

  private Response drops(Request request) {
    catchUp();
    TableDirectory now = directory();
    return Response.json(
        new Drops(
                now.dropped(),
                now.droppedNames().stream().filter(request::mayUse).map(TableName::value).toList(),
                now.dropped().isEmpty() ? List.of() : defaultTable.state().features())
            .with(
                now.erasures().stream()
                    .filter(last -> request.mayUse(new TableName(last.table())))
                    .toList()));
  }

  private Response restoreDrops(Request request) throws IOException {
    Drops earlier;
    try {
      earlier = Json.mapper().readValue(request.bytes(DROPS_BYTES), Drops.class);
    } catch (JacksonException _) {
      earlier = null;
    }
    if (earlier == null) {
      throw ApiException.badRequest("the body must have the lists `logs` and `names`");
    }
    earlier.erasures().forEach(last -> Request.tableNamed(last.table()));
    change(
        request,
        new DirectoryCommand.RestoreDrops(
            earlier.logs(),
            earlier.names().stream().map(Request::tableNamed).toList(),
            earlier.erasures()));
    return drops(request);
  }

  private Response limit(Request request) {
    TableName name = nameIn(request);
    catchUp();
    change(
        request,
        new DirectoryCommand.Limit(
            find(directory(), name).number(),
            rate(request, "max_rate"),
            rate(request, "max_writer_rate")));
    return Response.json(describe(directory(), name));
  }

  private static @Nullable Long rate(Request request, String parameter) {
    String given = request.query(parameter);
    if (given == null || given.equals("none")) {
      return given == null ? null : 0L;
    } else if (request.queryLong(parameter) == 0) {
      throw ApiException.badRequest(TableList.NO_RATE_OF_ZERO);
    }
    return request.queryLong(parameter);
  }
}
