package io.tidemark.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.RefusedException;
import io.tidemark.client.Subscriber;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.RunningNode;
import io.tidemark.node.authority.Authority;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.simkit.Ports;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each role tries each route and port of real nodes. */
class PortsTest {
  private static final Set<Grant> ANYONE = EnumSet.allOf(Grant.class);
  private static final Set<Grant> READERS =
      EnumSet.complementOf(EnumSet.of(Grant.MONITOR, Grant.WRITE));
  private static final Set<Grant> WRITERS = EnumSet.of(Grant.WRITE, Grant.ADMIN, Grant.ORIGIN);
  private static final Set<Grant> PUBLISHERS = EnumSet.of(Grant.PUBLISH, Grant.ADMIN, Grant.ORIGIN);
  private static final Set<Grant> ADMINS = EnumSet.of(Grant.ADMIN, Grant.ORIGIN);

  @TempDir static Path dir;
  private static final Map<Grant, Credentials> CREDENTIALS = new EnumMap<>(Grant.class);
  private static final Deque<AutoCloseable> OPENED = new ArrayDeque<>();
  private static RunningNode origin;
  private static RunningNode relay;
  private static RunningNode sidecar;

  @BeforeAll
  static void start() throws Exception {
    var authority = Authority.openOrCreate(dir.resolve("ca"));
    for (Grant grant : ANYONE) {
      Path folder = dir.resolve("as-" + grant.word());
      authority.issue(folder, grant.word(), Set.of(grant), List.of(), Duration.ofDays(1));
      CREDENTIALS.put(grant, Credentials.load(folder));
    }
    var peers = new TreeMap<String, String>();
    List.of("a", "b", "c").forEach(name -> peers.put(name, "127.0.0.1:" + Ports.three()));
    for (var peer : peers.entrySet()) {
      var options =
          originAt(peer.getKey(), Address.parse(peer.getValue()), Address.ANY_LOOPBACK_PORT)
              .withCredentials(CREDENTIALS.get(Grant.ORIGIN));
      origin = OriginNode.start(options, OriginOptions.of(peers));
      OPENED.push(origin);
    }
    relay =
        RelayNode.start(options(Grant.RELAY), BulkSettings.defaults(), StreamSettings.defaults());
    OPENED.push(relay);
    sidecar = SidecarNode.start(options(Grant.SUBSCRIBER), Subscriber.builder(), "0.0.0.0:0");
    OPENED.push(sidecar);
    try (var caller = new Origins(List.of(origin.node().http()), CREDENTIALS.get(Grant.MONITOR))) {
      caller.call(Call.get("/readyz").retryFor(Duration.ofMinutes(1)));
    }
  }

  private static NodeOptions options(Grant grant) {
    List<String> origins = List.of(origin.node().http());
    return NodeOptions.loopback(dir.resolve(grant.word()), grant.word(), origins)
        .withCredentials(CREDENTIALS.get(grant));
  }

  @AfterAll
  static void stop() {
    Failures.closeAll(OPENED);
  }

  private static void assertOpenTo(Set<Grant> allowed, RunningNode node, String... routes) {
    for (Grant grant : ANYONE) {
      try (var caller =
          new Origins(List.of(node.node().http()), CREDENTIALS.get(grant), Grant.NODES)) {
        for (String route : routes) {
          int status = status(caller, route);
          assertThat(status)
              .as("%s by %s", route, grant)
              .isNotIn(401, 405)
              .matches(it -> (it != 403) == allowed.contains(grant));
        }
      }
    }
  }

  private static int status(Origins caller, String route) {
    String[] parts = route.split(" ", 2);
    try {
      caller.call(Call.of(parts[0], parts[1]).retryFor(Duration.ZERO));
      return 200;
    } catch (RefusedException e) {
      assertThat(e.getMessage()).as(route).doesNotContain("no such path");
      return e.status();
    } catch (UnavailableException e) {
      assertThat(e).as(route).hasCauseInstanceOf(RefusedException.class);
      return 503;
    }
  }

  @Test
  void eachRouteIsOpenToItsRolesAlone() {
    assertOpenTo(WRITERS, origin, "POST /v1/changes", "POST /v1/writers", "GET /v1/line");
    assertOpenTo(READERS, origin, "POST /v1/read");
    assertOpenTo(
        PUBLISHERS,
        origin,
        "POST /v1/publish",
        "GET /v1/publish/x/prints",
        "DELETE /v1/publish/x",
        "POST /v1/publish/x/names",
        "POST /v1/publish/x/rows",
        "POST /v1/publish/x/end",
        "POST /v1/publish/x/commit",
        "POST /v1/tickets",
        "POST /v1/tickets/x",
        "DELETE /v1/tickets/x",
        "POST /v1/cuts",
        "DELETE /v1/cuts/x",
        "GET /v1/export",
        "GET /v1/log");
    assertOpenTo(
        ADMINS,
        origin,
        "POST /v1/rollout/pause",
        "POST /v1/rollout/resume",
        "POST /v1/rollback",
        "POST /v1/forget",
        "POST /v1/sources/retire",
        "POST /v1/adopt");
    assertOpenTo(
        ANYONE, origin, "GET /v1/fleet", "GET /v1/catalog", "GET /v1/status", "GET /metrics");
    assertOpenTo(ANYONE, origin, "GET /v1/log-id");
    assertOpenTo(ANYONE, relay, "GET /v1/catalog", "GET /v1/status", "GET /metrics");
    assertOpenTo(READERS, sidecar, "POST /v1/read", "GET /v1/dump");
  }

  /**
   * The first bytes that a port answers with; none if it refuses. A null role has no certificate.
   */
  private static String answer(int port, @Nullable Grant role, String request) throws Exception {
    var context = SSLContext.getInstance("TLS");
    context.init(
        role == null ? null : new KeyManager[] {CREDENTIALS.get(role).keyManager()},
        new TrustManager[] {CREDENTIALS.get(Grant.ADMIN).trustManager(Grant.NODES)},
        null);
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port)) {
      return answer(socket, request);
    }
  }

  private static String answer(Socket socket, String request) throws IOException {
    socket.setSoTimeout(20_000);
    try {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes(5), UTF_8);
    } catch (SSLException | SocketException e) {
      return "";
    }
  }

  @Test
  void onlyOriginsReachRaft() throws Exception {
    for (Grant grant : ANYONE) {
      assertThat(raftAnswers(CREDENTIALS.get(grant)))
          .as("%s is answered", grant)
          .isEqualTo(grant == Grant.ORIGIN);
    }
    assertThat(raftAnswers(null)).isFalse();
  }

  /** Greets Raft as the one member of another cluster, which Raft itself turns away in words. */
  private static boolean raftAnswers(@Nullable Credentials credentials) throws Exception {
    var answered = new CompletableFuture<Boolean>();
    var receiver =
        new Link.Receiver() {
          @Override
          public void onFrame(byte[] frame) {
            answered.complete(true);
          }

          @Override
          public void onClose(String reason) {
            answered.complete(false);
          }
        };
    byte[] greeting = FieldWriter.toBytes(3, out -> out.string(1, "z").string(2, "z"));
    try (var caller = new Transport(null, credentials, answered::completeExceptionally)) {
      Env env = caller.streamEnv();
      env.loop()
          .execute(() ->
              env.network().connect(origin.node().address(), Plane.RAFT, receiver).send(greeting));
      return answered.get(20, TimeUnit.SECONDS);
    }
  }

  @Test
  void onlyReadersReachRedisOffLoopback() throws Exception {
    int port;
    try (var caller =
        new Origins(List.of(sidecar.node().http()), CREDENTIALS.get(Grant.MONITOR), Grant.NODES)) {
      port =
          Address.parse(
                  Json.mapper()
                      .readTree(caller.call(Call.get("/v1/status")))
                      .path("resp")
                      .asString())
              .port();
    }
    String ping = "*1\r\n$4\r\nPING\r\n";
    for (Grant grant : ANYONE) {
      assertThat(answer(port, grant, ping))
          .as("%s", grant)
          .isEqualTo(READERS.contains(grant) ? "+PONG" : "-NOPE");
    }
    assertThat(answer(port, null, ping)).isEmpty();
    try (var plain = new Socket(InetAddress.getLoopbackAddress(), port)) {
      assertThat(answer(plain, ping)).isNotEqualTo("+PONG");
    }
  }

  @Test
  void aRelayStartsOnADiskThatTakesNoLockAndAnOriginDoesNot() throws IOException {
    var options =
        NodeOptions.loopback(dir.resolve("broken"), "broken", List.of(origin.node().http()));
    Files.createDirectories(dir.resolve("broken/lock"));
    assertThatThrownBy(() -> OriginNode.start(options, OriginOptions.of(Map.of())))
        .hasMessageContaining("lock");
    try (var started =
            RelayNode.start(
                options.withCredentials(CREDENTIALS.get(Grant.RELAY)),
                BulkSettings.defaults(),
                StreamSettings.defaults());
        var caller =
            new Origins(
                List.of(started.node().http()), CREDENTIALS.get(Grant.MONITOR), Grant.NODES)) {
      caller.call(Call.get("/readyz").retryFor(Duration.ofMinutes(1)));
    }
  }

  @Test
  void aNodeWillNotStartInAnotherRoleOrOpenToAll() {
    var posing =
        NodeOptions.loopback(dir.resolve("posing"), "posing", List.of(origin.node().http()));
    assertThatThrownBy(() ->
            RelayNode.start(
                posing.withCredentials(CREDENTIALS.get(Grant.SUBSCRIBER)),
                BulkSettings.defaults(),
                StreamSettings.defaults()))
        .hasMessageContaining("needs relay");
    Address everywhere = Address.parse("0.0.0.0:0");
    for (var options :
        List.of(
            originAt("open", everywhere, Address.ANY_LOOPBACK_PORT),
            originAt("open", Address.ANY_LOOPBACK_PORT, everywhere))) {
      assertThatThrownBy(() -> OriginNode.start(options, OriginOptions.of(Map.of())))
          .hasMessageContaining("--insecure");
    }
  }

  private static NodeOptions originAt(String name, Address listen, Address http) {
    return new NodeOptions(
        dir.resolve(name), name, "r1", "z1", listen, http, null, List.of(), null, false);
  }
}
