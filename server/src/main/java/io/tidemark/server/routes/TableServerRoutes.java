package io.tidemark.server.routes;

import io.tidemark.api.status.TableServerList;
import io.tidemark.core.Groups;
import io.tidemark.core.Node;
import io.tidemark.core.TableName;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.placed.PlacementStatus;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Lists and removes table servers. */
public record TableServerRoutes(Origin defaultTable, NamedTables named, RunningServers calls) {
  private record Placed(TableName name, Origin origin, PlacementStatus standing) {}

  public void register(HttpServer server) {
    HttpServer http = server.wholeNode();
    http.get(TableServerList.PATH, Permission.OBSERVE, request -> Response.json(list(request)));
    http.post(TableServerList.PATH + "/remove", Permission.ADMIN, this::remove);
  }

  private List<Placed> placed() {
    WriteRoutes.requireCaughtUp(defaultTable.consensus());
    ControlAnswers.await(defaultTable.consensus().group().nextTick());
    Stream<TableName> others =
        defaultTable.consensus().group().directory().tables().stream().map(TableDefinition::name);
    return Stream.concat(Stream.of(TableName.DEFAULT), others)
        .flatMap(name -> {
          Origin origin =
              named
                  .get(name)
                  .orElseThrow(() ->
                      ApiException.unavailable(
                          "this origin has yet to open the table %s; try another".formatted(name)));
          return origin.tableServers().map(standing -> new Placed(name, origin, standing)).stream();
        })
        .toList();
  }

  private TableServerList list(Request request) {
    List<Placed> tables = placed();
    List<String> idle = tables.isEmpty() ? calls.heard() : List.of();
    return new TableServerList(
        tables.stream()
            .filter(table -> request.mayUse(table.name))
            .flatMap(table ->
                table.standing.servers().stream().map(server -> describe(table.name, server)))
            .sorted(
                Comparator.comparing(TableServerList.Server::name)
                    .thenComparing(TableServerList.Server::table))
            .toList(),
        idle);
  }

  private static TableServerList.Server describe(TableName table, PlacementStatus.Server server) {
    Node node = server.node();
    return new TableServerList.Server(
        node.name(),
        table.value(),
        node.region(),
        node.zone(),
        node.http(),
        server.groups().numbers(),
        server.joining().numbers(),
        server.full(),
        server.removed(),
        server.former(),
        server.problem().isEmpty() ? null : server.problem());
  }

  /** Answers at once. The caller asks again for as long as the server is listed with any group. */
  private Response remove(Request request) {
    String name = request.query("name");
    if (name == null) {
      throw ApiException.badRequest("`name` must name a table server");
    } else if (!request.seesAllTables()) {
      throw new ApiException(
          403,
          "forbidden",
          "a table server serves all tables, so this needs a role with no limit to some");
    }
    List<Placed> tables =
        placed().stream()
            .filter(table ->
                table.standing.servers().stream()
                    .anyMatch(server -> server.node().name().equals(name)))
            .toList();
    tables.forEach(table -> requireHeirs(table, name));
    for (Placed table : tables) {
      Placement now = table.origin.state().control().roster().placement();
      if (!now.removed().contains(name)) {
        Placement next =
            now.without(Stream.concat(now.removed().stream(), Stream.of(name)).toList());
        ControlAnswers.await(table.origin.proposer().propose(new Command.Place(next, List.of())));
      }
    }
    return Response.json(list(request));
  }

  private static void requireHeirs(Placed table, String name) {
    long others =
        table.standing.servers().stream()
            .filter(
                server -> server.heard() && !server.removed() && !server.node().name().equals(name))
            .count();
    if (others < Placement.COPIES) {
      throw new ApiException(
          409,
          "too_few_servers",
          "the table %s needs %d table servers, and only %d others answer%s: start another first"
              .formatted(table.name, Placement.COPIES, others, silentIn(table)));
    }
    List<PlacementStatus.Server> all = table.standing.servers();
    Groups stuck =
        all.stream()
            .filter(server -> server.node().name().equals(name))
            .map(PlacementStatus.Server::groups)
            .reduce(Groups.NONE, Groups::or);
    for (PlacementStatus.Server other : all) {
      boolean mayTake = !other.full() || other.joining().size() > 0;
      if (mayTake && other.heard() && !other.removed()) {
        stuck = stuck.and(other.groups());
      }
    }
    if (stuck.size() > 0) {
      throw new ApiException(
          409,
          "too_few_servers",
          "no other table server has room for groups %s of the table %s%s: start another first"
              .formatted(stuck, table.name, silentIn(table)));
    }
  }

  private static String silentIn(Placed table) {
    List<String> silent =
        table.standing.servers().stream()
            .filter(server -> !server.heard() && !server.former())
            .map(server -> server.node().name())
            .toList();
    return silent.isEmpty() ? "" : " (silent: %s)".formatted(String.join(", ", silent));
  }
}
