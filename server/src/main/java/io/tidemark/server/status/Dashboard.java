package io.tidemark.server.status;

import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/** Serves the dashboard's files, under a policy that lets the page load and call nothing else. */
public final class Dashboard {
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:;"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

  private Dashboard() {}

  public static void register(HttpServer http) {
    http.get("/", Permission.OBSERVE, _ -> file("index.html", "text/html"));
    http.get("/dashboard/style.css", Permission.OBSERVE, _ -> file("style.css", "text/css"));
    for (String script :
        List.of("main.js", "page.js", "chart.js", "tree.js", "lists.js", "history.js")) {
      http.get("/dashboard/" + script, Permission.OBSERVE, _ -> file(script, "text/javascript"));
    }
  }

  private static Response file(String name, String type) throws IOException {
    try (InputStream in =
        Objects.requireNonNull(Dashboard.class.getResourceAsStream("/dashboard/" + name))) {
      return Response.of(type + "; charset=utf-8", in.readAllBytes())
          .withHeader("Content-Security-Policy", POLICY);
    }
  }
}
