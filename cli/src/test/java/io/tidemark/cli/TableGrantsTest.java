package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.stream.StreamSettings;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with TLS has the tables default, users and spend, and its sidecar holds them all. */
@Timeout(120)
class TableGrantsTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);

  @TempDir static Path dir;
  private static OriginNode origin;
  private static RelayNode relay;
  private static SidecarNode sidecar;

  @BeforeAll
  static void start() throws Exception {
    issue(
        "origin",
        "relay",
        "subscriber",
        "admin",
        "bidder=subscriber:users,spend+write:spend",
        "owner=admin:users");
    origin = OriginNode.start(node("origin", List.of()), OriginOptions.of(Map.of()));
    TableStory.done(as("admin", "table", "create", "users", "--no-builds"));
    TableStory.done(as("admin", "table", "create", "spend", "--no-builds"));
    Path rows = Files.writeString(dir.resolve("rows.jsonl"), "{\"key\": \"k\", \"tags\": {}}\n");
    TableStory.done(as("admin", "publish", rows.toString(), "--at", "0"));
    List<String> origins = List.of(origin.node().http());
    relay =
        RelayNode.start(node("relay", origins), BulkSettings.defaults(), StreamSettings.defaults());
    sidecar =
        SidecarNode.start(
            node("subscriber", origins),
            Subscriber.builder().tables("default", "users", "spend"),
            "0.0.0.0:0");
    sidecar.subscriber().awaitReady(LIMIT);
  }

  @AfterAll
  static void stop() {
    Stream.of(sidecar, relay, origin).forEach(RunningNode::close);
  }

  private static void issue(String... holders) {
    TableStory.done(
        Outcome.of(
            Map.of(),
            Stream.concat(
                    Stream.of("credentials", "--shared", "--out", pki("").toString()),
                    Stream.of(holders))
                .toArray(String[]::new)));
  }

  private static Path pki(String holder) {
    return dir.resolve("pki").resolve(holder);
  }

  private static NodeOptions node(String role, List<String> origins) throws IOException {
    return NodeOptions.loopback(dir.resolve(role), role, origins)
        .withCredentials(Credentials.load(pki(role)));
  }

  private static Outcome as(String holder, String... args) {
    return Outcome.of(
        Map.of(
            "TIDEMARK_ORIGIN",
            origin.node().http(),
            "TIDEMARK_CREDENTIALS",
            pki(holder).toString()),
        args);
  }

  private static void assertForbidden(String holder, String... args) {
    Outcome outcome =
        as(holder, Stream.concat(Stream.of(args), Stream.of("--json")).toArray(String[]::new));
    assertThat(outcome.code()).isOne();
    assertThat(outcome.err()).contains("credentials");
  }

  @ParameterizedTest
  @CsvSource({"one,users", "two,'spend,users'"})
  void checkJudgesTheTablesThatAMonitorMaySee(String holder, String tables) {
    issue(holder + "=monitor:" + tables);
    await()
        .atMost(LIMIT)
        .untilAsserted(() -> {
          Outcome check = as(holder, "check", "--json");
          assertThat(check.code()).as(check.out()).isLessThan(3);
          assertThat(Json.mapper().readTree(check.out()).path("tables").findValuesAsString("name"))
              .containsExactly(tables.split(","));
          assertThat(check.code())
              .isEqualTo(
                  Stream.of(tables.split(","))
                      .mapToInt(each -> as("admin", "check", "--table", each).code())
                      .max()
                      .orElseThrow());
        });
    assertThat(as(holder, "check", "--table", "default").out()).contains("UNKNOWN", "credentials");
  }

  @Test
  void checkSaysSoIfNoneOfAMonitorsTablesExists() {
    issue("lost=monitor:gone");
    assertThat(as("lost", "check").out()).startsWith("UNKNOWN: none of the tables");
  }

  @Test
  void aBidderReadsTwoTablesAndWritesOne() throws Exception {
    String change =
        Files.writeString(dir.resolve("change"), "{\"op\": \"delete\", \"key\": \"x\"}\n")
            .toString();
    TableStory.done(as("bidder", "write", change, "--table", "spend"));
    assertForbidden("bidder", "write", change, "--table", "users");
    assertForbidden("bidder", "write", change);
    TableStory.done(as("bidder", "get", "k", "--table", "users"));
    assertForbidden("bidder", "get", "k");
    TableStory.done(
        as("bidder", "get", "k", "--table", "users", "--subscriber", sidecar.node().http()));
    assertForbidden("bidder", "get", "k", "--subscriber", sidecar.node().http());

    var builder =
        Subscriber.builder()
            .origins(origin.node().http())
            .directory(dir.resolve("host"))
            .credentials(pki("bidder"));
    assertThatThrownBy(builder::start).hasMessageContaining("the table default");
    try (Subscriber host = builder.tables("users", "spend").start()) {
      host.awaitReady(LIMIT);
    }
  }

  @Test
  void theAdminOfOneTableChangesNothingOfTheCluster() {
    TableStory.done(as("owner", "cut", "--table", "users"));
    TableStory.done(
        as("owner", "backup", "--table", "users", "--to", dir.resolve("backup").toString()));
    assertForbidden("owner", "backup", "--all-tables", "--to", dir.resolve("all").toString());
    TableStory.done(as("admin", "backup", "--all-tables", "--to", dir.resolve("all").toString()));
    assertForbidden("owner", "cut", "--table", "spend");
    assertForbidden("owner", "table", "create", "more");
    assertForbidden("owner", "table", "drop", "users", "--yes");
    assertForbidden("owner", "table", "limit", "users", "--max-rate", "none");
    issue("first=admin:default");
    assertForbidden("first", "origins", "remove", "origin");
  }

  @Test
  void noNodeShowsATableThatIsNotGranted() throws IOException {
    assertThat(as("owner", "table", "list", "--json").json().findValuesAsString("name"))
        .containsExactly("users");
    for (RunningNode node : List.of(origin, relay, sidecar)) {
      try (var http =
          new Origins(List.of(node.node().http()), Credentials.load(pki("owner")), Grant.NODES)) {
        for (String path : List.of("/metrics", "/v1/status")) {
          await()
              .atMost(LIMIT)
              .untilAsserted(() ->
                  assertThat(new String(http.call(Call.get(path)), UTF_8))
                      .contains("\"users\"")
                      .doesNotContain("spend"));
        }
      }
    }
  }

  @Test
  void theRefusalOfAnUnknownTableNamesNoOther() {
    assertThatThrownBy(() -> sidecar.subscriber().table("ids"))
        .hasMessageContaining("ids")
        .hasMessageNotContaining("spend");
  }

  @Test
  void aRenewalThatLacksAHeldTableIsPassedOver() throws IOException {
    issue("renewed=subscriber:users");
    Credentials held = Credentials.load(pki("renewed"));
    held.requireTable(Role.SUBSCRIBER, new TableName("users"));
    issue("renewed=subscriber:spend");
    assertThat(held.reread()).isZero();
    issue("renewed=subscriber:spend,users");
    assertThat(held.reread()).isOne();
  }

  @Test
  void noOriginRelayOrPeerOpensALinkOfATableThatIsNotGranted() throws Exception {
    issue("narrow=subscriber:users");
    try (var transport =
        new Transport(null, Credentials.load(pki("narrow")), Throwable::printStackTrace)) {
      var env = transport.tables().open(new TableName("spend")).env(transport.streamEnv());
      for (RunningNode node : List.of(origin, relay, sidecar)) {
        for (Plane plane : List.of(node == sidecar ? Plane.HISTORY : Plane.STREAM, Plane.BULK)) {
          var receiver = new FirstHeard();
          env.loop().execute(() -> env.network().connect(node.node().address(), plane, receiver));
          assertThat(receiver.first.get(1, TimeUnit.MINUTES))
              .contains("do not cover the table spend");
        }
      }
    }
  }

  @Test
  void theRedisPortGivesOnlyTheGrantedTables() throws Exception {
    issue("reader=read:users");
    Credentials reader = Credentials.load(pki("reader"));
    var context = SSLContext.getInstance("TLS");
    context.init(
        new KeyManager[] {reader.keyManager()},
        new TrustManager[] {reader.trustManager(Grant.NODES)},
        null);
    try (var http = new Origins(List.of(sidecar.node().http()), reader, Grant.NODES);
        var redis =
            context
                .getSocketFactory()
                .createSocket(
                    InetAddress.getLoopbackAddress(),
                    Address.parse(
                            Replies.tree(http.call(Call.get("/v1/status"))).get("resp").asString())
                        .port())) {
      redis
          .getOutputStream()
          .write(
              "EXISTS k\r\nSELECT spend\r\nSELECT users\r\nEXISTS k\r\nQUIT\r\n".getBytes(UTF_8));

      assertThat(new String(redis.getInputStream().readAllBytes(), UTF_8))
          .matches("(-NOPERM .*\r\n){2}\\+OK\r\n:0\r\n\\+OK\r\n");
    }
  }

  @ParameterizedTest
  @CsvSource({"subscriber, true", "bidder, false"})
  void aLinkOfTheDefaultTableNeedsItsGrantToo(String holder, boolean served) throws Exception {
    try (var parent =
            new Transport(
                Address.ANY_LOOPBACK_PORT,
                Credentials.load(pki("relay")),
                Throwable::printStackTrace);
        var child =
            new Transport(null, Credentials.load(pki(holder)), Throwable::printStackTrace)) {
      for (Plane plane : List.of(Plane.STREAM, Plane.HISTORY, Plane.BULK)) {
        parent
            .streamEnv()
            .network()
            .listen(
                plane,
                link -> {
                  link.send(new byte[1]);
                  return new FirstHeard();
                });
        var receiver = new FirstHeard();
        var env = child.streamEnv();
        env.loop().execute(() -> env.network().connect(parent.address(), plane, receiver));

        assertThat(receiver.first.get(1, TimeUnit.MINUTES).equals("a frame")).isEqualTo(served);
      }
    }
  }

  private static final class FirstHeard implements Link.Receiver {
    final CompletableFuture<String> first = new CompletableFuture<>();

    @Override
    public void onFrame(byte[] frame) {
      first.complete("a frame");
    }

    @Override
    public void onClose(String reason) {
      first.complete(reason);
    }
  }

  @Test
  void anErasureMustNameItsTables() throws IOException {
    String erase =
        Files.writeString(dir.resolve("bare"), "{\"op\": \"erase\", \"key\": \"x\"}\n").toString();
    assertThat(as("admin", "write", erase).err()).contains("nothing was saved", "--all-tables");
    TableStory.done(as("admin", "write", erase, "--table", "default"));
  }

  @Test
  void theFirstCertificateToExpireMayBeAClients() {
    issue("--valid-for", "90d", "nightly=read");
    TableStory.done(as("nightly", "get", "k"));
    await()
        .untilAsserted(
            () -> assertThat(as("admin", "status", "--json").out()).contains("the client nightly"));
  }

  @Test
  void aTablesOwnStatusCountsTheClientsThatMayUseIt() {
    issue("--valid-for", "100d", "feeder=read:spend");
    TableStory.done(as("feeder", "get", "k", "--table", "spend"));
    await()
        .untilAsserted(() ->
            assertThat(as("admin", "status", "--json", "--table", "spend").out())
                .containsAnyOf("the client feeder", "the client nightly"));
    assertThat(as("admin", "status", "--json", "--table", "users").out()).doesNotContain("feeder");
  }

  @Test
  void aSidecarWarnsOfItsOwnClientsCertificate() throws Exception {
    issue("brief-host=subscriber");
    try (var host = SidecarNode.start(node("brief-host", List.of(origin.node().http())))) {
      host.subscriber().awaitReady(LIMIT);
      issue("--valid-for", "20s", "brief=read");
      await()
          .atMost(LIMIT)
          .untilAsserted(() -> {
            as("brief", "get", "k", "--subscriber", host.node().http());
            assertThat(as("admin", "status", "--table", "default").out())
                .contains("WARNING", "its client brief expires");
          });
    }
  }

  @Test
  void aRelaysTablesFollowItsRenewals() throws Exception {
    issue("narrowed=relay:users,spend");
    try (var _ =
        RelayNode.start(
            node("narrowed", List.of(origin.node().http())),
            BulkSettings.defaults(),
            StreamSettings.defaults())) {
      Path tables = dir.resolve("narrowed/tables");
      await()
          .atMost(LIMIT)
          .until(
              () -> Files.exists(tables.resolve("spend")) && Files.exists(tables.resolve("users")));
      issue("narrowed=relay:users");
      await().atMost(LIMIT).until(() -> !Files.exists(tables.resolve("spend")));
      assertThat(tables.resolve("users")).exists();
      issue("narrowed=relay:users,spend");
      await().atMost(LIMIT).until(() -> Files.exists(tables.resolve("spend")));
    }
  }

  @Test
  void soDoesTheDefaultTable() throws Exception {
    issue("regranted=relay");
    try (var node =
            RelayNode.start(
                node("regranted", List.of(origin.node().http())),
                BulkSettings.defaults(),
                StreamSettings.defaults());
        var caller =
            new Origins(List.of(node.node().http()), Credentials.load(pki("admin")), Grant.NODES)) {
      for (String grant : new String[] {"relay", "relay:users", "relay"}) {
        issue("regranted=" + grant);
        await()
            .atMost(LIMIT)
            .until(() ->
                Replies.tree(caller.call(Call.get("/v1/carried-tables"))).has("default")
                    == grant.equals("relay"));
      }
    }
  }

  @Test
  void aRelayStaysReadyWhenATableOnItsListIsDropped() throws Exception {
    issue("listing=relay");
    TableStory.done(as("admin", "table", "create", "brief", "--no-builds"));
    try (var listing =
        RelayNode.start(
            node("listing", List.of(origin.node().http())),
            List.of(),
            BulkSettings.defaults(),
            StreamSettings.defaults(),
            Set.of(new TableName("users"), new TableName("brief")))) {
      await().atMost(LIMIT).ignoreExceptions().untilAsserted(() -> readiness(listing, "admin"));
      TableStory.done(as("admin", "table", "drop", "brief", "--yes"));
      await().atMost(LIMIT).until(() -> !Files.exists(dir.resolve("listing/tables/brief")));
      await().atMost(LIMIT).ignoreExceptions().untilAsserted(() -> readiness(listing, "admin"));
    }
  }

  @Test
  void readinessNamesNoTableToOneWhoMayNotUseIt() throws Exception {
    var options =
        NodeOptions.loopback(dir.resolve("waiting"), "waiting", List.of(origin.node().http()))
            .withCredentials(Credentials.load(pki("subscriber")));
    TableStory.done(as("admin", "table", "create", "secret"));
    try (var waiting = SidecarNode.start(options, Subscriber.builder().tables("secret"), null)) {
      assertThatThrownBy(() -> readiness(waiting, "admin")).hasMessageContaining("secret");
      assertThatThrownBy(() -> readiness(waiting, "bidder")).hasMessageNotContaining("secret");
    } finally {
      TableStory.done(as("admin", "table", "drop", "secret", "--yes"));
    }
  }

  private static void readiness(RunningNode node, String holder) throws IOException {
    try (var caller =
        new Origins(List.of(node.node().http()), Credentials.load(pki(holder)), Grant.NODES)) {
      caller.call(Call.get("/readyz").retryFor(Duration.ZERO));
    }
  }
}
