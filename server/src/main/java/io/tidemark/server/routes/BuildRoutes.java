package io.tidemark.server.routes;

import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import io.tidemark.publish.remote.BuildService;
import java.io.ByteArrayOutputStream;

/** A table server's routes for one table's builds: the origin's tasks, and the publishers' rows. */
public final class BuildRoutes {
  public static final String PATH = "/v1/builds";

  private BuildRoutes() {}

  public static void register(HttpServer http, BuildService builds) {
    http.post(
        PATH,
        Permission.ADMIN,
        request -> {
          byte[] message = request.bytes(BuildService.MESSAGE_BYTES);
          if (!request.queryFlag("streams")) {
            var answer = new ByteArrayOutputStream();
            builds.serve(message, answer);
            return Response.of(Response.JSON_LINES, answer.toByteArray());
          }
          // Before the task starts, so that one which is refused can be sent again.
          request.holdStream();
          return Response.streaming(Response.JSON_LINES, out -> builds.serve(message, out));
        });
    new IntakeRoutes(builds::intake, (_, _) -> {}).register(http);
  }
}
