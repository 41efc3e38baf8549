package io.tidemark.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.net.tls.Permission;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the handler for a method and a path. Routes may be added from any thread. */
final class Routes {
  record Route(String method, List<String> segments, Permission permission, Handler handler) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private final Map<Map.Entry<String, List<String>>, Consumer<Request>> guards =
      new ConcurrentHashMap<>();

  void add(String method, String path, Permission permission, Handler handler) {
    List<String> segments = List.of(path.split("/"));
    if (routes.stream().anyMatch(r -> r.method().equals(method) && r.segments().equals(segments))) {
      throw new IllegalStateException(method + " " + path + " has two handlers");
    }
    routes.add(new Route(method, segments, permission, handler));
  }

  /** The route itself may be added before or after. */
  void guard(String method, String path, Consumer<Request> check) {
    guards.put(Map.entry(method, List.of(path.split("/"))), check);
  }

  Consumer<Request> guardOf(Route route) {
    return guards.getOrDefault(Map.entry(route.method(), route.segments()), _ -> {});
  }

  Stream<String> names() {
    return routes.stream()
        .map(route ->
            route.method()
                + " "
                + (route.segments().isEmpty() ? "/" : String.join("/", route.segments())));
  }

  boolean hasPathOf(Request request) {
    List<String> path = List.of(request.rawPath().split("/"));
    return routes.stream().anyMatch(route -> match(route.segments(), path) != null);
  }

  /** The first route that fits, with its parameters put in the request. */
  Route find(Request request) {
    List<String> path = List.of(request.rawPath().split("/"));
    String method = request.method().equals("HEAD") ? "GET" : request.method();
    var allowed = new TreeSet<String>();
    for (Route route : routes) {
      Map<String, String> parameters = match(route.segments(), path);
      if (parameters != null && route.method().equals(method)) {
        request.pathParameters(parameters);
        return route;
      } else if (parameters != null) {
        allowed.add(route.method());
      }
    }
    if (allowed.isEmpty()) {
      throw new ApiException(404, "not_found", "this node has no such path");
    }
    throw new ApiException(405, "wrong_method", "this path takes " + String.join(" or ", allowed))
        .header("Allow", String.join(", ", allowed));
  }

  private static @Nullable Map<String, String> match(List<String> pattern, List<String> path) {
    if (pattern.size() != path.size()) {
      return null;
    }
    var parameters = new HashMap<String, String>();
    for (int i = 0; i < path.size(); i++) {
      String wanted = pattern.get(i);
      if (wanted.startsWith("{")) {
        parameters.put(
            wanted.substring(1, wanted.length() - 1), URLDecoder.decode(path.get(i), UTF_8));
      } else if (!wanted.equals(path.get(i))) {
        return null;
      }
    }
    return parameters;
  }
}
