package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Node;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A real one-member cluster in this process, and the commands that talk to it. */
public final class OneOrigin implements AutoCloseable {
  /**
   * A port that is bound but not listened on. A server can take it, and while none has, the system
   * gives it to nobody else. It is freed with this object.
   */
  private record KeptPort(Socket socket) {
    static KeptPort any() throws IOException {
      var socket = new Socket();
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      return new KeptPort(socket);
    }

    Address address() {
      return Address.parse("127.0.0.1:" + socket.getLocalPort());
    }
  }

  private final KeptPort listenPort;
  private final KeptPort httpPort;
  private final OriginNode node;
  private final Origins http;

  /** Its data is in {@code dir/origin}. Returns once it is ready, with no table yet. */
  public OneOrigin(Path dir) throws IOException {
    this(dir, Duration.ofHours(1));
  }

  public OneOrigin(Path dir, Duration logRetention) throws IOException {
    this(dir, retaining(logRetention), KeptPort.any(), KeptPort.any());
  }

  /** Starts another at the addresses that this one had until it was closed. */
  public OneOrigin replacedBy(Path dir) throws IOException {
    return new OneOrigin(dir, retaining(Duration.ofHours(1)), listenPort, httpPort);
  }

  NodeOptions sameAddresses(Path dir) {
    return new NodeOptions(
        dir.resolve("origin"),
        "origin",
        Node.DEFAULT_REGION,
        "z1",
        listenPort.address(),
        httpPort.address(),
        null,
        List.of(),
        null,
        false);
  }

  /** As if started with --await-restore. */
  static OneOrigin awaitingRestore(Path dir) throws IOException {
    return awaitingRestore(dir, KeptPort.any(), KeptPort.any());
  }

  OneOrigin replacedByOneThatAwaitsARestore(Path dir) throws IOException {
    return awaitingRestore(dir, listenPort, httpPort);
  }

  private static OneOrigin awaitingRestore(Path dir, KeptPort listenPort, KeptPort httpPort)
      throws IOException {
    var usual = OriginOptions.of(Map.of());
    return new OneOrigin(
        dir,
        new OriginOptions(
            usual.peers(),
            usual.startWithout(),
            usual.readdress(),
            usual.maxWriters(),
            usual.diskReserveBytes(),
            usual.logRetention(),
            Duration.ZERO,
            usual.bulk(),
            /* awaitRestore= */ true,
            usual.preferredLeader(),
            Duration.ZERO,
            usual.maxUnreadyPercent()),
        listenPort,
        httpPort);
  }

  private static OriginOptions retaining(Duration log) {
    return OriginOptions.of(Map.of()).withTimes(log, Duration.ZERO);
  }

  private OneOrigin(Path dir, OriginOptions origin, KeptPort listenPort, KeptPort httpPort)
      throws IOException {
    this.listenPort = listenPort;
    this.httpPort = httpPort;
    node = OriginNode.start(sameAddresses(dir), origin);
    http = new Origins(List.of(url()), null);
    http.call(Call.get("/readyz").retryFor(Duration.ofMinutes(1)));
  }

  /** Starts with these lines as its first table. */
  OneOrigin(Path dir, String table) throws IOException {
    this(dir);
    Outcome published =
        run("publish", Files.writeString(dir.resolve("table.jsonl"), table), "--at", 0);
    assertThat(published.code()).as(published.err()).isZero();
  }

  void awaitStrictRules() {
    awaitStrictRules("default");
  }

  /** Each table enables it for itself. */
  void awaitStrictRules(String table) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() ->
            call(Call.get("/v1/fleet").query("table", table))
                .path("features")
                .valueStream()
                .anyMatch(each ->
                    each.path("name").asString().equals("strict-rules")
                        && each.path("enabled").asBoolean()));
  }

  public String url() {
    return node.node().http();
  }

  public Origins http() {
    return http;
  }

  /** A restore goes by the subscribers that have been heard, and waits for no others. */
  public Outcome run(Object... args) {
    Stream<String> more = Stream.of("--no-subscribers").filter(_ -> args[0].equals("restore"));
    return Outcome.at(
        url(), Stream.concat(Stream.of(args).map(Object::toString), more).toArray(String[]::new));
  }

  public JsonNode call(Call call) {
    return Replies.tree(http.call(call));
  }

  /** Makes a call under a ticket. */
  public JsonNode order(Call call) {
    return Ticket.once(http, call);
  }

  public void write(String json) {
    http.call(Call.post("/v1/changes").json(json.getBytes(UTF_8)));
  }

  /** Sends a source's write as its feed must: with the generation, once it has been rewound. */
  public void feed(String json) {
    var write = (ObjectNode) Json.mapper().readTree(json);
    for (JsonNode source : call(Call.get("/v1/sources")).path("sources")) {
      if (source.path("name").equals(write.path("source"))
          && source.path("generation").asLong() > 0) {
        write.putIfAbsent("generation", source.path("generation"));
      }
    }
    write(write.toString());
  }

  public long head() {
    return call(Call.get("/v1/status")).get("head").asLong();
  }

  /** Every change in the log. */
  List<JsonNode> log() {
    Outcome log = run("log", "--after", 0, "--through", head());
    assertThat(log.code()).as(log.err()).isZero();
    return log.out().lines().map(Json.mapper()::readTree).toList();
  }

  /** The live version's rows now, as JSON Lines. */
  public List<String> rows() {
    return run("export", "--at", run("cut", "--quiet").out().strip()).out().lines().toList();
  }

  @Override
  public void close() {
    http.close();
    node.close();
  }
}
