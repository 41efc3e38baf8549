package io.tidemark.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.LineMessage;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.client.write.WriteSender;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.Role;
import io.tidemark.core.io.Link;
import io.tidemark.core.io.Plane;
import io.tidemark.net.Address;
import io.tidemark.net.Transport;
import io.tidemark.net.tls.Credentials;
import io.tidemark.net.tls.Grant;
import io.tidemark.net.tls.Peer;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.NodeOptions;
import io.tidemark.node.authority.Authority;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.LineService;
import io.tidemark.node.http.Response;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What each role may do on the port between nodes and on the HTTP port. */
class TlsTest {
  private static final Duration DAY = Duration.ofDays(1);

  @TempDir Path dir;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    Failures.closeAll(opened);
    assertThat(failures).isEmpty();
  }

  private Path issue(String authority, String name, Grant grant, Duration validFor)
      throws Exception {
    return Authority.openOrCreate(dir.resolve(authority))
        .issue(dir.resolve(name), name, Set.of(grant), List.of(), validFor);
  }

  private Credentials as(Grant grant) throws Exception {
    return Credentials.load(issue("ca", grant.word() + opened.size(), grant, DAY));
  }

  private static void trust(Path folder, Path authority) throws IOException {
    Files.writeString(
        folder.resolve("ca.crt"),
        Files.readString(authority.resolve("ca.crt")),
        StandardOpenOption.APPEND);
  }

  private record Probe(CompletableFuture<byte[]> first, CompletableFuture<String> closed)
      implements Link.Receiver {
    Probe() {
      this(new CompletableFuture<>(), new CompletableFuture<>());
    }

    @Override
    public void onFrame(byte[] frame) {
      first.complete(frame);
    }

    @Override
    public void onClose(String reason) {
      closed.complete(reason);
    }

    boolean served() {
      CompletableFuture.anyOf(first, closed).orTimeout(20, TimeUnit.SECONDS).join();
      return first.isDone();
    }
  }

  /** Greets callers on every plane with whether they may be a relay. */
  private Transport node(Credentials credentials) throws IOException {
    var node = new Transport(Address.ANY_LOOPBACK_PORT, credentials, failures::add);
    opened.push(node);
    for (Plane plane : Plane.values()) {
      node.streamEnv()
          .network()
          .listen(
              plane,
              link -> {
                link.send(new byte[] {(byte) (link.peerMayBe(Role.RELAY) ? 1 : 0)});
                return new Probe();
              });
    }
    return node;
  }

  private static Probe dial(Transport from, Transport to, Plane plane) {
    var probe = new Probe();
    from.bulkEnv()
        .loop()
        .execute(() -> from.bulkEnv().network().connect(to.address(), plane, probe));
    return probe;
  }

  private static List<Plane> planes(Transport from, Transport to) {
    List<Plane> served =
        Arrays.stream(Plane.values()).filter(plane -> dial(from, to, plane).served()).toList();
    assertThat(Plane.values())
        .allMatch(plane -> served.contains(plane) == served.contains(plane.carried()));
    return served.stream().filter(plane -> !plane.isShared()).toList();
  }

  private HttpServer web(Credentials credentials) throws IOException {
    var server = new HttpServer(Address.ANY_LOOPBACK_PORT, credentials, 1, HttpLimits.defaults());
    opened.push(server);
    for (Permission permission : Permission.values()) {
      server.get("/" + permission, permission, _ -> Response.json(Map.of()));
    }
    server.start();
    return server;
  }

  private static String permissions(Credentials credentials, HttpServer server) {
    var allowed = new ArrayList<String>();
    try (var caller = new Origins(List.of(server.url()), credentials)) {
      for (Permission permission : Permission.values()) {
        try {
          caller.call(Call.get("/" + permission).retryFor(Duration.ZERO));
          allowed.add(permission.name());
        } catch (RefusedException e) {
          assertThat(e.status()).isEqualTo(403);
        }
      }
    }
    return String.join(" ", allowed);
  }

  @Test
  void eachRoleMayCallAndServeOnlyItsPlanes() throws Exception {
    Transport origin = node(as(Grant.ORIGIN));
    List<Plane> all =
        Arrays.stream(Plane.values())
            .filter(plane -> !plane.isShared() && plane != Plane.ROWS)
            .toList();
    List<Plane> tree = List.of(Plane.STREAM, Plane.HISTORY, Plane.BULK);
    List<Plane> treeAndRows = List.of(Plane.STREAM, Plane.HISTORY, Plane.BULK, Plane.ROWS);
    var calls =
        Map.of(
            Grant.ORIGIN,
            all,
            Grant.RELAY,
            tree,
            Grant.SUBSCRIBER,
            tree,
            Grant.TABLE_SERVER,
            treeAndRows);
    var serves =
        Map.of(
            Grant.ORIGIN,
            all,
            Grant.RELAY,
            tree,
            Grant.SUBSCRIBER,
            List.of(Plane.HISTORY, Plane.BULK),
            Grant.TABLE_SERVER,
            List.of(Plane.HISTORY, Plane.BULK));
    for (Grant grant : Grant.values()) {
      Transport other = node(as(grant));
      assertThat(planes(other, origin))
          .as("%s calls", grant)
          .isEqualTo(calls.getOrDefault(grant, List.of()));
      assertThat(planes(origin, other))
          .as("%s serves", grant)
          .isEqualTo(serves.getOrDefault(grant, List.of()));
    }
    assertThat(dial(node(as(Grant.SUBSCRIBER)), origin, Plane.STREAM).first().join())
        .containsExactly(0);
    assertThat(dial(node(as(Grant.RELAY)), origin, Plane.STREAM).first().join()).containsExactly(1);
  }

  @Test
  void aTiedCertificateIsGoodForItsOwnNameAloneAndASharedOneForAny() throws Exception {
    var origin = new Transport(Address.ANY_LOOPBACK_PORT, as(Grant.ORIGIN), failures::add);
    opened.push(origin);
    origin
        .streamEnv()
        .network()
        .listen(
            Plane.STREAM,
            link -> {
              var names = Stream.of("bid-1", "bid-2").filter(link::peerMayBeNamed).toList();
              link.send(names.toString().getBytes(UTF_8));
              return new Probe();
            });
    Credentials tied =
        Credentials.load(
            new Authority(dir.resolve("ca"))
                .issueTied(dir.resolve("tied"), "bid-1", Set.of(Grant.SUBSCRIBER), List.of(), DAY));

    assertThat(dial(node(tied), origin, Plane.STREAM).first().get())
        .asString()
        .isEqualTo("[bid-1]");
    assertThat(dial(node(as(Grant.SUBSCRIBER)), origin, Plane.STREAM).first().get())
        .asString()
        .isEqualTo("[bid-1, bid-2]");
  }

  @Test
  void eachRoleHasOnlyItsPermissionsOverHttp() throws Exception {
    HttpServer server = web(as(Grant.ORIGIN));
    var expected =
        Map.of(
            Grant.MONITOR,
            "",
            Grant.READ,
            " READ",
            Grant.SUBSCRIBER,
            " READ",
            Grant.RELAY,
            " READ",
            Grant.TABLE_SERVER,
            " READ SERVE",
            Grant.WRITE,
            " WRITE",
            Grant.PUBLISH,
            " READ PUBLISH",
            Grant.ADMIN,
            " READ WRITE PUBLISH ADMIN SERVE",
            Grant.ORIGIN,
            " READ WRITE PUBLISH ADMIN SERVE");
    for (Grant grant : Grant.values()) {
      assertThat(permissions(as(grant), server))
          .as("%s", grant)
          .isEqualTo("OPEN OBSERVE" + expected.get(grant));
    }
  }

  @Test
  void withNoCertificateOnlyProbesAreAnswered() throws Exception {
    Credentials origin = as(Grant.ORIGIN);
    HttpServer server = web(origin);
    var context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {origin.trustManager(Set.of(Grant.ORIGIN))}, null);
    for (Permission permission : Permission.values()) {
      try (var socket =
          context.getSocketFactory().createSocket("127.0.0.1", server.address().port())) {
        socket
            .getOutputStream()
            .write(("GET /" + permission + " HTTP/1.1\r\n\r\n").getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
            .endsWith(permission == Permission.OPEN ? "200" : "401");
      }
    }
  }

  @Test
  void strangersAndImpostorsGetNowhere() throws Exception {
    Credentials own = as(Grant.ORIGIN);
    Transport origin = node(own);
    assertThat(dial(node(null), origin, Plane.STREAM).closed().join())
        .contains("requires credentials");
    Path foreign = issue("other-ca", "foreign", Grant.ORIGIN, DAY);
    trust(foreign, dir.resolve("ca"));
    Credentials stranger = Credentials.load(foreign);
    assertThat(planes(node(stranger), origin)).isEmpty();
    assertThat(planes(origin, node(stranger))).isEmpty();
    assertThatThrownBy(() -> permissions(stranger, web(own)))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> permissions(own, web(as(Grant.SUBSCRIBER))))
        .isInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> as(Grant.SUBSCRIBER).requireRole(Role.RELAY))
        .hasMessageContaining("needs relay");
    Path expired = issue("ca", "expired", Grant.ADMIN, Duration.ofHours(-1));
    assertThatThrownBy(() -> Credentials.load(expired)).hasMessageContaining("unusable");
  }

  @Test
  void aCallIsNotRetriedOnceEveryServerHasFailedOnTrust() throws Exception {
    HttpServer server = web(as(Grant.ORIGIN));
    Path foreign = issue("other-ca", "foreign", Grant.ADMIN, DAY);
    Call patient = Call.get("/READ").retryFor(DAY);
    for (String reason : List.of("its authority is not in ca.crt", "refused these credentials")) {
      try (var caller = new Origins(List.of(server.url()), Credentials.load(foreign))) {
        assertThatThrownBy(() -> caller.call(patient)).hasMessageContaining(reason);
      }
      trust(foreign, dir.resolve("ca"));
    }
  }

  @Test
  void credentialsThatWereJustReplacedAreTriedBeforeACallFailsOnTrust() throws Exception {
    HttpServer server = web(as(Grant.ORIGIN));
    Path folder = issue("other-ca", "moving", Grant.ADMIN, DAY);
    try (var caller = new Origins(List.of(server.url()), Credentials.load(folder))) {
      issue("ca", "moving", Grant.ADMIN, DAY);
      assertThat(caller.call(Call.get("/WRITE").retryFor(Duration.ZERO))).isNotEmpty();
    }
  }

  @Test
  void aLineNeedsItsRoleAndEndsWhenItsCertificateNoLongerCounts() throws Exception {
    Path own = issue("ca", "own", Grant.ORIGIN, DAY);
    Path writer = issue("old-ca", "writer", Grant.WRITE, DAY);
    String trusted = Files.readString(own.resolve("ca.crt"));
    trust(own, dir.resolve("old-ca"));
    trust(writer, dir.resolve("ca"));
    HttpServer server = web(Credentials.load(own));
    server.lines(
        Permission.WRITE,
        new LineService() {
          @Override
          public LineMessage.Standing standing() {
            return new LineMessage.Standing(new UUID(1, 1), 1, true);
          }

          @Override
          public CompletableFuture<Response> answer(
              LineMessage.Head head, byte[] body, LongConsumer hold) {
            return CompletableFuture.completedFuture(Response.json(Map.of()));
          }
        });
    Function<WriteSender, CompletableFuture<byte[]>> write =
        writeSender ->
            writeSender.send(Call.post("/"), System.nanoTime() + DAY.toNanos(), () -> {});

    try (var reader = new Origins(List.of(server.url()), as(Grant.READ));
        var origins = new Origins(List.of(server.url()), Credentials.load(writer))) {
      assertThatThrownBy(write.apply(new WriteSender(reader))::join)
          .hasMessageContaining("these credentials have the role read");
      var writeSender = new WriteSender(origins);
      write.apply(writeSender).join();

      Files.writeString(own.resolve("ca.crt"), trusted);
      await()
          .untilAsserted(() ->
              assertThatThrownBy(write.apply(writeSender)::join)
                  .hasMessageContaining("refused these credentials"));
    }
  }

  @Test
  void requestsUnderWayEndWithTheirCallersAuthority() throws Exception {
    Path own = issue("ca", "own", Grant.ORIGIN, DAY);
    Path leaked = issue("old-ca", "leaked", Grant.ADMIN, DAY);
    String trusted = Files.readString(own.resolve("ca.crt"));
    trust(own, dir.resolve("old-ca"));
    trust(leaked, dir.resolve("ca"));
    Credentials credentials = Credentials.load(own);
    HttpServer server = web(credentials);
    var begun = new CountDownLatch(3);
    var removed = new CountDownLatch(1);
    var saved = new AtomicBoolean();
    server.post(
        "/write",
        Permission.WRITE,
        request -> {
          begun.countDown();
          saved.set(request.bytes(10).length > 0);
          return Response.json(Map.of());
        });
    server.get(
        "/wait",
        Permission.READ,
        _ -> {
          begun.countDown();
          removed.await();
          return Response.json(Map.of("row", "secret"));
        });
    server.get(
        "/dump",
        Permission.READ,
        _ ->
            Response.streaming(
                "text/plain",
                out -> {
                  out.write("early".getBytes(UTF_8));
                  out.flush();
                  begun.countDown();
                  removed.await();
                  out.write("secret".getBytes(UTF_8));
                }));

    Credentials caller = Credentials.load(leaked);
    Socket write = begin(caller, server, "POST /write HTTP/1.1\r\nContent-Length: 1");
    Socket wait = begin(caller, server, "GET /wait HTTP/1.1");
    Socket dump = begin(caller, server, "GET /dump HTTP/1.1");
    assertThat(begun.await(20, TimeUnit.SECONDS)).isTrue();
    Files.writeString(own.resolve("ca.crt"), trusted);
    credentials.reread();
    removed.countDown();
    write.getOutputStream().write('x');

    assertThat(write.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 503");
    assertThat(saved).isFalse();
    assertThat(wait.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 503");
    assertThat(dump.getInputStream().readAllBytes())
        .asString()
        .contains("early")
        .doesNotContain("secret")
        .doesNotEndWith("0\r\n\r\n");
  }

  private Socket begin(Credentials caller, HttpServer server, String head) throws Exception {
    return begin(stock(caller), server, head);
  }

  private static SSLContext stock(Credentials caller) throws Exception {
    var context = SSLContext.getInstance("TLS");
    context.init(
        new KeyManager[] {caller.keyManager()},
        new TrustManager[] {caller.trustManager(Set.of(Grant.ORIGIN))},
        null);
    return context;
  }

  private Socket begin(SSLContext context, HttpServer server, String head) throws Exception {
    Socket socket = context.getSocketFactory().createSocket("127.0.0.1", server.address().port());
    opened.push(socket);
    socket.getOutputStream().write((head + "\r\nConnection: close\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  @Test
  void aStockClientThatWouldResumeIsJudgedByItsRenewedCertificate() throws Exception {
    HttpServer server = web(as(Grant.ORIGIN));
    Credentials caller = Credentials.load(issue("ca", "caller", Grant.READ, DAY));
    SSLContext context = stock(caller);
    assertThat(begin(context, server, "GET /WRITE HTTP/1.1").getInputStream().readAllBytes())
        .asString(UTF_8)
        .startsWith("HTTP/1.1 403");

    issue("ca", "caller", Grant.WRITE, DAY);
    caller.reread();
    assertThat(begin(context, server, "GET /WRITE HTTP/1.1").getInputStream().readAllBytes())
        .asString(UTF_8)
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void aCallerLeavesAServerWhoseAuthorityItNoLongerTrusts() throws Exception {
    Path leaked = issue("old-ca", "leaked", Grant.ORIGIN, DAY);
    Path own = issue("ca", "own", Grant.ADMIN, DAY);
    String trusted = Files.readString(own.resolve("ca.crt"));
    trust(own, dir.resolve("old-ca"));
    trust(leaked, dir.resolve("ca"));
    Credentials credentials = Credentials.load(own);
    Call call = Call.get("/WRITE").retryFor(Duration.ZERO);
    try (var caller = new Origins(List.of(web(Credentials.load(leaked)).url()), credentials)) {
      caller.call(call);
      Files.writeString(own.resolve("ca.crt"), trusted);
      credentials.reread();
      assertThatThrownBy(() -> caller.call(call))
          .hasMessageContaining("its authority is not in ca.crt");
    }
  }

  @Test
  void aLinkEndsWithItsCertificate() throws Exception {
    Transport origin = node(as(Grant.ORIGIN));
    Credentials brief = Credentials.load(issue("ca", "brief", Grant.RELAY, Duration.ofSeconds(8)));
    Probe link = dial(node(brief), origin, Plane.STREAM);
    assertThat(link.served()).isTrue();
    assertThat(link.closed()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void aWriteIsNotRetriedOnceEveryOriginHasFailedOnTrust() throws Exception {
    var urls = List.of(web(as(Grant.ORIGIN)).url(), web(as(Grant.ORIGIN)).url());
    Path foreign = issue("other-ca", "foreign", Grant.WRITE, DAY);
    for (String reason : List.of("its authority is not in ca.crt", "refused these credentials")) {
      var builder = Writer.builder().origins(urls).credentials(foreign);
      try (var writer = builder.timeout(Duration.ofMinutes(1)).connect()) {
        assertThat(writer.write(Change.delete("k")))
            .failsWithin(Duration.ofSeconds(30))
            .withThrowableOfType(ExecutionException.class)
            .withCauseInstanceOf(UnavailableException.class)
            .withMessageContaining(reason);
      }
      trust(foreign, dir.resolve("ca"));
    }
  }

  @Test
  void aSidecarKeepsOneCopyOfItsCredentialsForAllItsPorts() throws Exception {
    var origins = List.of(web(as(Grant.ORIGIN)).url());
    Path folder = issue("ca", "sidecar", Grant.SUBSCRIBER, DAY);
    Credentials own = Credentials.load(folder);
    // A second copy, which would reload and log by itself, could not be loaded now.
    Files.delete(folder.resolve("tls.key"));
    var sidecar =
        SidecarNode.start(
            NodeOptions.loopback(dir.resolve("data"), "s", origins).withCredentials(own));
    opened.push(sidecar);
    assertThat(sidecar.subscriber().status().node().name()).isEqualTo("s");
  }

  @Test
  void linksToOneCertificateAreGivenUpAtScatteredTimesBeforeItExpires() throws Exception {
    Credentials origin = as(Grant.ORIGIN);
    long expiry = origin.certificate().getNotAfter().toInstant().toEpochMilli();
    var context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {origin.trustManager(Set.of(Grant.ORIGIN))}, null);
    int port = web(origin).address().port();
    try (var socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port)) {
      var peer = new Peer(origin, socket.getSession());
      var random = new Random(1);
      assertThat(Stream.generate(() -> expiry - peer.retireAtMillis(random)).limit(1000))
          .allMatch(early -> early >= 0 && early <= DAY.toMillis() / 10)
          .extracting(early -> Duration.ofMillis(early).toMinutes() / 10)
          .contains(0L, 4L, 9L, 13L);
    }
  }

  @Test
  void theAuthorityIsReplacedWithoutARestartAndItsOldCertificatesAreCutOff() throws Exception {
    Credentials own = Credentials.load(issue("ca", "own", Grant.ORIGIN, DAY));
    Transport origin = node(own);
    HttpServer server = web(own);
    Probe old = dial(node(as(Grant.RELAY)), origin, Plane.STREAM);
    assertThat(old.served()).isTrue();

    Credentials renewed = Credentials.load(issue("new-ca", "renewed", Grant.RELAY, DAY));
    Files.writeString(dir.resolve("own/tls.key"), Files.readString(dir.resolve("renewed/tls.key")));
    Credentials admin = Credentials.load(issue("ca", "admin", Grant.ADMIN, DAY));
    var longLived = new Origins(List.of(server.url()), admin);
    opened.push(longLived);
    longLived.call(Call.get("/WRITE"));
    await("a half-replaced set is passed over")
        .during(Duration.ofMillis(1200))
        .until(() -> permissions(admin, server).contains("ADMIN"));

    issue("new-ca", "own", Grant.ORIGIN, DAY);
    issue("new-ca", "admin", Grant.ADMIN, DAY);
    Transport newcomer = node(renewed);
    await().until(() -> dial(newcomer, origin, Plane.STREAM).served());
    assertThat(permissions(renewed, server)).contains("READ");
    assertThat(longLived.call(Call.get("/WRITE"))).as("on a connection from before").isNotEmpty();
    assertThat(old.closed().get(20, TimeUnit.SECONDS)).isNotEmpty();
  }
}
