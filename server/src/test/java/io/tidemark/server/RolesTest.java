package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Failures;
import io.tidemark.core.TableName;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Access;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.authority.Authority;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.server.tables.TableServerNode;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/** Holds real nodes to the table in {@code roles.txt}, with every kind of certificate. */
@Timeout(180)
class RolesTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final TableName TABLE = new TableName("users");

  record Row(String node, boolean ofNode, String role, String method, String uri, String body) {
    static Row parse(String line) {
      String[] words = (line + " ").split(" +", 6);
      return new Row(
          words[0], words[1].equals("node"), words[2], words[3], words[4], words[5].strip());
    }

    boolean isAt(String kind) {
      return node.equals("*") || node.equals(kind);
    }

    boolean isBuild() {
      return uri.equals("/v1/publish") && !body.isEmpty();
    }

    /** The status that refuses this caller; 0 if it is let in. */
    int refusal(Caller caller) {
      Grant grant = caller.grant;
      if (role.equals("nobody") || grant == null) {
        return role.equals("nobody") ? 0 : 401;
      }
      boolean holds =
          switch (role) {
            case "any" -> true;
            case "read" -> grant != Grant.MONITOR && grant != Grant.WRITE;
            default -> grant == Grant.ADMIN || grant == Grant.ORIGIN || role.equals(grant.word());
          };
      boolean needsAll = role.equals("admin-all") || (ofNode && role.equals("admin"));
      boolean covers =
          caller.limit == null || (!needsAll && (ofNode || caller.limit.equals(TABLE)));
      return holds && covers ? 0 : 403;
    }
  }

  /** With no grant it has no certificate, and with no limit its role covers all tables. */
  record Caller(@Nullable Grant grant, @Nullable TableName limit, HttpClient client) {}

  @TempDir static Path dir;
  private static final Map<Grant, Credentials> CREDENTIALS = new EnumMap<>(Grant.class);
  private static final List<Caller> CALLERS = new ArrayList<>();
  private static final Map<String, RunningNode> NODES = new HashMap<>();
  private static final Deque<AutoCloseable> OPENED = new ArrayDeque<>();
  private static List<String> origins = List.of();

  static List<Row> rows() throws IOException {
    try (InputStream in =
        Objects.requireNonNull(RolesTest.class.getResourceAsStream("/roles.txt"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(Row::parse)
          .toList();
    }
  }

  @BeforeAll
  static void start() throws Exception {
    var authority = Authority.openOrCreate(dir.resolve("ca"));
    for (Grant grant : Grant.values()) {
      CREDENTIALS.put(grant, enrol(authority, grant, null));
      if (!EnumSet.of(Grant.ORIGIN, Grant.TABLE_SERVER).contains(grant)) {
        enrol(authority, grant, TABLE);
        enrol(authority, grant, new TableName("other"));
      }
    }
    CALLERS.add(new Caller(null, null, client(null, CREDENTIALS.get(Grant.MONITOR))));

    RunningNode origin = OriginNode.start(options(Grant.ORIGIN), OriginOptions.of(Map.of()));
    started(origin);
    origins = List.of(origin.node().http());
    try (var admin = new Origins(origins, CREDENTIALS.get(Grant.ADMIN))) {
      admin.call(Call.get("/readyz").retryFor(LIMIT));
      admin.call(Call.post("/v1/tables/users").retryFor(LIMIT));
      admin.call(Call.post("/v1/tables/placed").query("placed", true).retryFor(LIMIT));
      Origins table = admin.table(TABLE);
      table.call(Call.get("/readyz").retryFor(LIMIT));
      table.call(Call.post("/v1/restrictions").query("kind", "size").query("max_bytes", 1_000_000));
      byte[] cursors = Json.bytes(new LogCursors(new UUID(1, 1), Cursors.none(0)));
      table.call(Call.post("/v1/seed").query("id", "seeded").json(cursors));
      table.call(Call.post("/v1/seed/finish").query("id", "seeded").query("table_later", true));
    }
    started(
        RelayNode.start(options(Grant.RELAY), BulkSettings.defaults(), StreamSettings.defaults()));
    started(
        SidecarNode.start(options(Grant.SUBSCRIBER), Subscriber.builder().tables("users"), null));
    started(new TableServerNode(options(Grant.TABLE_SERVER), BulkSettings.defaults()));
    await()
        .atMost(LIMIT)
        .until(() -> NODES.get("table-server").routes().contains("POST /v1/builds"));
  }

  private static Credentials enrol(Authority authority, Grant grant, @Nullable TableName limit)
      throws Exception {
    Access access =
        limit == null
            ? Access.of(Set.of(grant))
            : new Access(Set.of(), Map.of(grant, Set.of(limit)));
    Path folder = dir.resolve("as-%s-%s".formatted(grant.word(), limit));
    authority.issue(folder, grant.word(), access, /* tied= */ false, List.of(), Duration.ofDays(1));
    Credentials credentials = Credentials.load(folder);
    CALLERS.add(
        new Caller(grant, limit, client(new KeyManager[] {credentials.keyManager()}, credentials)));
    return credentials;
  }

  private static HttpClient client(KeyManager @Nullable [] keys, Credentials trust)
      throws Exception {
    var context = SSLContext.getInstance("TLS");
    context.init(keys, new TrustManager[] {trust.trustManager(Grant.NODES)}, null);
    HttpClient client =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
    OPENED.push(client::shutdownNow);
    return client;
  }

  private static NodeOptions options(Grant grant) {
    return NodeOptions.loopback(dir.resolve(grant.word()), grant.word(), origins)
        .withCredentials(CREDENTIALS.get(grant));
  }

  private static void started(RunningNode node) {
    OPENED.push(node);
    NODES.put(node.node().role().word(), node);
  }

  @AfterAll
  static void stop() {
    Failures.closeAll(OPENED);
  }

  @Test
  void theTableHasEveryRouteOfEveryNode() throws IOException {
    List<Row> rows = rows();
    NODES.forEach((kind, node) ->
        assertThat(node.routes())
            .as("the routes of the %s, beside those in roles.txt", kind)
            .hasSameElementsAs(
                rows.stream()
                    .filter(row -> row.isAt(kind))
                    .map(row -> row.method + " " + row.uri.replaceFirst("\\?.*", ""))
                    .toList()));
  }

  @Test
  void theTableHasEveryFieldOfABuild() throws IOException {
    List<String> listed =
        rows().stream()
            .filter(Row::isBuild)
            .flatMap(row -> Json.mapper().readTree(row.body).propertyNames().stream())
            .toList();
    assertThat(listed)
        .as("the fields of POST /v1/publish in roles.txt")
        .containsAll(
            Stream.of(PublishRequest.class.getRecordComponents())
                .map(field -> field.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT))
                .toList());
  }

  @ParameterizedTest
  @MethodSource("rows")
  void aRequestIsOpenToItsRolesAlone(Row row) throws Exception {
    for (String kind : NODES.keySet().stream().filter(row::isAt).toList()) {
      for (Caller caller : CALLERS) {
        // A table server has routes only for a placed table, which no limited caller is granted.
        boolean placed = kind.equals("table-server") && !row.ofNode;
        int refusal = placed && caller.limit != null ? 403 : row.refusal(caller);
        int status =
            status(caller, request(NODES.get(kind), row, placed ? "placed" : TABLE.value()));
        assertThat(status == 401 || status == 403 || status == 405 ? status : 0)
            .as("the refusal by the %s of %s, limited to %s", kind, caller.grant, caller.limit)
            .isEqualTo(refusal);
      }
    }
  }

  private static HttpRequest request(RunningNode node, Row row, String table) {
    String uri = row.uri.replaceAll("\\{\\w+}", "No_such!");
    if (!row.ofNode) {
      uri += (uri.contains("?") ? "&" : "?") + "table=" + table;
    }
    String body = row.body;
    if (row.isBuild()) {
      ObjectNode plain = Json.mapper().valueToTree(PublishRequest.builder(0, List.of()).build());
      body = plain.setAll((ObjectNode) Json.mapper().readTree(body)).toString();
    }
    return HttpRequest.newBuilder(URI.create(node.node().http() + uri))
        .method(row.method, HttpRequest.BodyPublishers.ofString(body))
        .header("Content-Type", "application/json")
        .build();
  }

  private static int status(Caller caller, HttpRequest request) throws Exception {
    var response = caller.client.send(request, HttpResponse.BodyHandlers.ofInputStream());
    try (InputStream body = response.body()) {
      // A stream may never end.
      if (response.headers().firstValue("Content-Length").isPresent()) {
        assertThat(new String(body.readAllBytes(), UTF_8)).doesNotContain("no such path");
      }
    }
    return response.statusCode();
  }

  @Test
  void aWritersLineCarriesNoCopy() {
    var copy =
        new Copy(
            new UUID(1, 1),
            0,
            0,
            "",
            List.of(),
            List.of(),
            List.of(),
            false,
            null,
            List.of(),
            List.of());
    try (var writer = new Origins(origins, CREDENTIALS.get(Grant.WRITE))) {
      var line = new WriteSender(writer);
      Call call = Call.post("/v1/copies").body(Call.BINARY, copy.toBytes());
      assertThatThrownBy(() -> line.send(call, line.nanos() + LIMIT.toNanos(), () -> {}).join())
          .hasMessageContaining("needs credentials with the role admin");
    }
  }
}
