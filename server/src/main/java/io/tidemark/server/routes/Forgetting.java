package io.tidemark.server.routes;

import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.formats.Json;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.Command;
import io.tidemark.origin.control.CommandSender;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.RolloutPilot;
import io.tidemark.origin.control.Roster;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.origin.placed.PlacementStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** One {@code POST /v1/forget}. It is refused whole if any node that it names is not silent. */
record Forgetting(
    Control control,
    @Nullable Catalog catalog,
    Survey survey,
    Optional<PlacementStatus> servers,
    CommandSender proposer) {
  private static final int BODY_BYTES = 4 << 20;

  Response answer(Request request) throws IOException {
    String name = request.query("name");
    if (name != null) {
      drop(silentAmong(List.of(name)));
      return Response.json(Json.object("forgotten", name));
    }
    long silentMillis = request.queryLong("silent_for_ms", -1);
    List<String> names =
        silentMillis < 0 ? silentAmong(names(request)) : silentFor(Duration.ofMillis(silentMillis));
    drop(names);
    return Response.json(Json.object("forgotten", names));
  }

  private static List<String> names(Request request) throws IOException {
    var wrong =
        new ApiException(
            400, "bad_request", "give ?name=NAME, ?silent_for_ms=N or {\"names\": [\"NAME\"]}");
    JsonNode names;
    try {
      names = Json.mapper().readTree(request.bytes(BODY_BYTES)).path("names");
    } catch (JacksonException _) {
      throw wrong;
    }
    if (!names.isArray() || names.isEmpty() || !names.valueStream().allMatch(JsonNode::isString)) {
      throw wrong;
    }
    return names.valueStream().map(JsonNode::asString).distinct().toList();
  }

  /**
   * Passes over names that do not count, as most in a list of former pods have left cleanly. A
   * slice that has no host can be named too.
   */
  private List<String> silentAmong(List<String> names) {
    List<Node> nodes =
        names.stream().map(control.roster().nodes()::get).filter(Objects::nonNull).toList();
    List<String> slices =
        control.roster().slices().stream().map(Slice::toString).filter(names::contains).toList();
    List<String> former = formerServersAmong(names);
    if (nodes.isEmpty() && slices.isEmpty() && former.isEmpty()) {
      String more = names.size() > 1 ? ", nor is any of the others" : "";
      throw new ApiException(
          404, "no_such_node", "no node named '%s' is counted%s".formatted(names.getFirst(), more));
    }
    if (nodes.stream().anyMatch(node -> node.role() == Role.ORIGIN)) {
      throw new NotAllowedException(
          "is_origin", "an origin cannot be forgotten: start another under its name");
    }
    requireSettled(nodes);
    for (Node node : nodes) {
      if (survey.heard(node.name()) != null) {
        throw new NotAllowedException(
            "not_silent",
            "'%s' still reports: stop it, or wait a few seconds if it has just died"
                .formatted(node.name()));
      }
    }
    for (Node node : control.roster().nodes().values()) {
      if (slices.contains(node.slice().toString()) && !nodes.contains(node)) {
        throw new NotAllowedException(
            "not_silent",
            "'%s' still counts as a host of slice %s: stop or forget it first"
                .formatted(node.name(), node.slice()));
      }
    }
    return Stream.of(nodes.stream().map(Node::name).toList(), slices, former)
        .flatMap(List::stream)
        .toList();
  }

  private List<String> formerServersAmong(List<String> names) {
    List<PlacementStatus.Server> named =
        servers.stream()
            .flatMap(table -> table.servers().stream())
            .filter(server -> names.contains(server.node().name()))
            .toList();
    for (PlacementStatus.Server server : named) {
      // A relay or subscriber on the same machine may have its name.
      if ((server.heard() || !server.former())
          && !control.roster().nodes().containsKey(server.node().name())) {
        throw new NotAllowedException(
            "not_silent",
            "the table server '%s' still answers or has parts: run `tidemark table-servers remove`, and stop it"
                .formatted(server.node().name()));
      }
    }
    return named.stream()
        .filter(PlacementStatus.Server::former)
        .map(server -> server.node().name())
        .toList();
  }

  private List<String> silentFor(Duration least) {
    List<Node> nodes =
        control.roster().nodes().values().stream()
            .filter(node -> node.role() != Role.ORIGIN)
            .toList();
    requireSettled(nodes);
    return nodes.stream()
        .map(Node::name)
        .filter(name -> survey.heard(name) == null && survey.silentFor(name).compareTo(least) >= 0)
        .toList();
  }

  private void requireSettled(List<Node> nodes) {
    if (!survey.settled(nodes)) {
      throw ApiException.unavailable("this origin has not listened for long enough to tell");
    }
  }

  private void drop(List<String> names) {
    Placement placement = control.roster().placement();
    if (names.stream().anyMatch(placement.former()::containsKey)) {
      ControlAnswers.await(
          proposer.propose(new Command.Place(placement.forgetting(names), List.of())));
    }
    Optional.ofNullable(catalog)
        .flatMap(own -> RolloutPilot.replacing(names, control, own.logId(), survey))
        .ifPresent(draft -> ControlAnswers.await(proposer.propose(draft)));
    names.stream()
        .gather(Gatherers.windowFixed(Roster.MAX_PER_ENTRY))
        .forEach(some ->
            ControlAnswers.await(proposer.propose(new Command.Enrol(List.of(), some, List.of()))));
  }
}
