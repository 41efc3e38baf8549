package io.tidemark.server.routes;

import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Request;
import io.tidemark.node.http.Response;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.member.Origin;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Gives a table the features of the cluster that it is restored from, or that it follows. */
public record FeatureRoutes(Origin table) {
  public void register(HttpServer http) {
    http.post("/v1/copies/features", Permission.ADMIN, this::inherit);
  }

  private Response inherit(Request request) {
    String names = Objects.requireNonNullElse(request.query("names"), "");
    inherit(request, Stream.of(names.split(",", -1)).filter(name -> !name.isEmpty()).toList());
    return Response.json(Map.of());
  }

  /** Returns once the table has them all. */
  void inherit(Request request, List<String> features) {
    // A feature that one table has, all others get. It shuts out the nodes that lack it.
    features.stream()
        .filter(name -> !table.features().isSettled(name))
        .forEach(name -> request.rights().requireUnrestrictedAdmin("enabling the feature " + name));
    try {
      ControlAnswers.await(table.proposer().proposeInOrder(table.features().inherit(features)));
    } catch (NotAllowedException e) {
      throw e.code().equals("unavailable")
          ? ApiException.unavailable(String.valueOf(e.getMessage()))
          : ControlAnswers.refused(e);
    }
  }
}
