package io.tidemark.server.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Submission;
import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Change;
import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.TableScope;
import io.tidemark.formats.Json;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.FileTrees;
import io.tidemark.net.Transport;
import io.tidemark.node.NodeOptions;
import io.tidemark.replica.Observer;
import io.tidemark.replica.ReplicaSettings;
import io.tidemark.replica.Subscription;
import io.tidemark.server.relay.RelayNode;
import io.tidemark.simkit.Ports;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.store.TableView;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Three origins, relays and subscribers with several tables, on real sockets and disks. */
class TablesTest {
  @TempDir Path dir;
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Map<String, String> peers = new TreeMap<>();
  private final OriginNode[] origins = new OriginNode[3];
  private final HttpClient http = HttpClient.newHttpClient();
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final int listenPorts = Ports.three();
  private final int httpPorts = Ports.three();

  private record Answer(int status, JsonNode body) {
    String refusal() {
      return status + " " + body.path("error").asString("");
    }
  }

  @BeforeEach
  void start() throws Exception {
    for (int i = 0; i < 3; i++) {
      peers.put("o" + i, "127.0.0.1:" + (listenPorts + i));
    }
    for (int i = 0; i < 3; i++) {
      startOrigin(i);
    }
  }

  private void startOrigin(int i) throws IOException {
    var node =
        new NodeOptions(
            dir.resolve("o" + i),
            "o" + i,
            Node.DEFAULT_REGION,
            "z1",
            Address.parse(peers.get("o" + i)),
            Address.parse("127.0.0.1:" + (httpPorts + i)),
            null,
            List.of(),
            null,
            false);
    origins[i] = OriginNode.start(node, OriginOptions.of(peers));
    opened.addLast(origins[i]);
  }

  @AfterEach
  void stop() {
    Failures.closeAll(opened);
    assertThat(failures).isEmpty();
  }

  private List<String> urls() {
    return IntStream.range(0, 3).mapToObj(i -> "http://127.0.0.1:" + (httpPorts + i)).toList();
  }

  private static void until(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }

  /** Repeats the call while the answer only says to wait. */
  private Answer call(int origin, String method, String path, String body) {
    var request =
        HttpRequest.newBuilder(URI.create(urls().get(origin) + path))
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return await()
        .atMost(Duration.ofMinutes(1))
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              var response = http.send(request, HttpResponse.BodyHandlers.ofString());
              return new Answer(response.statusCode(), Json.mapper().readTree(response.body()));
            },
            answer ->
                !answer
                    .refusal()
                    .matches("503.*|429 (seeding|busy|table_behind)|409 feature_disabled"));
  }

  private Answer drop(int origin, String nameAndQuery) {
    String url =
        call(origin, "DELETE", "/v1/tables/" + nameAndQuery, "").body.get("url").asString();
    return call(origin, "DELETE", url.substring(urls().get(origin).length()), "");
  }

  private Answer create(String nameAndQuery) {
    return call(0, "POST", "/v1/tables/" + nameAndQuery + "&id=" + UUID.randomUUID(), "");
  }

  private Answer count(int origin, String table, long seq, int times) {
    String change = "{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":1}";
    return call(
        origin,
        "POST",
        "/v1/changes?table=" + table,
        "{\"writer\":\"w\",\"seq\":%d,\"changes\":[%s]}"
            .formatted(seq, String.join(",", Collections.nCopies(times, change))));
  }

  private void relay(String name, String... tables) throws IOException {
    opened.push(
        RelayNode.start(
            NodeOptions.loopback(dir.resolve(name), name, urls()),
            List.of(),
            BulkSettings.defaults(),
            StreamSettings.defaults(),
            Stream.of(tables).map(TableName::new).collect(Collectors.toSet())));
  }

  private Table subscribe(String name, String table) throws IOException {
    return subscribe(name, table, StreamSettings.defaults());
  }

  private Table subscribe(String name, String table, StreamSettings stream) throws IOException {
    var transport = new Transport(Address.ANY_LOOPBACK_PORT, null, failures::add);
    TableScope scope = transport.tables().open(new TableName(table));
    var subscription =
        new Subscription(
            scope.env(transport.streamEnv()),
            scope.env(transport.bulkEnv()),
            new FileDisk(dir.resolve(name)),
            new Node(name, Role.SUBSCRIBER, "z1", transport.address(), ""),
            new HttpDirectory(urls(), List.of(), null, scope.name()),
            new Subscription.Settings(
                TableSettings.defaults(),
                BulkSettings.defaults(),
                stream,
                ReplicaSettings.defaults()),
            Observer.NONE);
    opened.push(transport);
    return subscription.replica().table();
  }

  private static void awaitCount(Table table, long count) {
    until(() -> table.loaded() && table.position() == count);
    try (TableView view = table.newView().open()) {
      assertThat(view.get("k".getBytes(UTF_8)).tags().toMap()).containsEntry("n", "" + count);
    }
  }

  private List<String> tablesAt(String node) throws IOException {
    return new FileDisk(dir.resolve(node).resolve("tables")).folders();
  }

  /** What an origin tells a {@code Writer} of the frames that the table's hosts ask for. */
  private int askedMillis(int origin, String table) throws Exception {
    var write = new Submission("w" + UUID.randomUUID(), 1, List.of(List.of(Change.delete("k"))));
    var request =
        HttpRequest.newBuilder(URI.create(urls().get(origin) + "/v1/changes?table=" + table))
            .header("Content-Type", Submission.CONTENT_TYPE)
            .POST(HttpRequest.BodyPublishers.ofByteArray(write.toBytes()))
            .build();
    var response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
    return response.statusCode() == 200
        ? Confirmation.fromBytes(response.body()).askedMillis()
        : -1;
  }

  @Test
  void aHostThatAsksForShortFramesQuickensTheWritersOfItsTableAloneUntilItLeaves()
      throws Exception {
    create("ids?builds=false");
    create("ads?builds=false");
    subscribe("usual", "ads");
    // With no relay it follows one origin, and the others must hear that from their peer.
    subscribe("eager", "ids", StreamSettings.defaults().asking(Duration.ofMillis(1)));
    until(() ->
        askedMillis(0, "ids") == 1 && askedMillis(1, "ids") == 1 && askedMillis(2, "ids") == 1);
    until(() -> askedMillis(0, "ads") == 0);

    opened.pop().close();
    until(() -> askedMillis(0, "ids") == 0 && askedMillis(1, "ids") == 0);
  }

  @Test
  void tablesHaveTheirOwnLogsAndReachOnlyThoseWhoNameThemUntilTheyAreDropped() throws Exception {
    relay("all");
    relay("some", "ads");
    JsonNode firstIds = create("ids?builds=false").body.get("log_id");
    create("ads?builds=false");
    Table ids = subscribe("s1", "ids");
    Table ads = subscribe("s2", "ads");
    assertThat(count(1, "ids", 1, 3).body.get("last").asLong()).isEqualTo(3);
    assertThat(count(2, "ads", 1, 50_000).body.get("last").asLong()).isEqualTo(50_000);
    assertThat(count(0, "default", 1, 1).body.get("last").asLong()).isEqualTo(1);
    awaitCount(ids, 3);
    awaitCount(ads, 50_000);
    until(() -> tablesAt("all").size() == 2 && !tablesAt("some").isEmpty());
    assertThat(tablesAt("some")).containsExactly("ads");
    assertThat(dir.resolve("some/stream")).doesNotExist();

    assertThat(create("ids?builds=true").refusal()).isEqualTo("409 table_exists");
    assertThat(create("Ids?builds=true").refusal()).isEqualTo("400 bad_table");
    assertThat(count(1, "idz", 1, 1).refusal()).isEqualTo("404 no_such_table");
    assertThat(count(1, "", 2, 1).refusal()).isEqualTo("400 bad_table");
    assertThat(drop(1, "default").refusal()).isEqualTo("409 default_table");

    String drop = "ids?log_id=" + firstIds.asString();
    assertThat(drop(1, drop).status).isEqualTo(200);
    assertThat(count(2, "ids", 2, 1).refusal()).isEqualTo("404 no_such_table");
    for (String node : List.of("all", "o0", "o1", "o2")) {
      until(() -> tablesAt(node).size() == 1);
    }
    assertThat(create("ids?builds=false").body.get("log_id")).isNotEqualTo(firstIds);
    assertThat(drop(1, drop).status).as("a late retry").isEqualTo(200);
    assertThat(count(2, "ids", 1, 2).body.get("last").asLong()).isEqualTo(2);
    awaitCount(subscribe("s3", "ids"), 2);
    awaitCount(ids, 3);
  }

  @Test
  void tablesAndTheirCapsOutliveRestartsAndAnEmptyDisk() throws Exception {
    create("spend?builds=false&max_writer_rate=1");
    for (int retry = 0; retry < 4; retry++) {
      assertThat(count(retry % 3, "spend", 1, 1000).body.path("last").asLong(0)).isEqualTo(1000);
    }
    call(0, "POST", "/v1/tables/spend/limits?max_writer_rate=none&max_rate=1", "");
    Stream.of(origins).forEach(OriginNode::close);
    FileTrees.delete(dir.resolve("o2"));
    for (int i = 0; i < 3; i++) {
      startOrigin(i);
    }

    // Each leader lets a writer's first write through.
    long seq = 2;
    Answer answer = count(2, "spend", seq, 1000);
    while (answer.status == 200 && seq < 10) {
      answer = count(2, "spend", ++seq, 1000);
    }
    assertThat(answer.refusal()).isEqualTo("429 rate_limited");
    call(1, "POST", "/v1/tables/spend/limits?max_rate=none", "");
    assertThat(count(2, "spend", seq, 1000).body.get("last").asLong()).isEqualTo(seq * 1000);
    awaitCount(subscribe("s1", "spend"), seq * 1000);
  }

  @Test
  void aLeaderThatCannotOpenATableMakesWayAndGivesNoVerdict() throws Exception {
    call(0, "GET", "/v1/tables", "");
    int sick =
        await()
            .until(
                () ->
                    IntStream.range(0, 3)
                        .filter(
                            i -> call(i, "GET", "/v1/status", "").body.get("leader").asBoolean())
                        .findAny()
                        .orElse(-1),
                i -> i >= 0);
    int sound = (sick + 1) % 3;
    Path folder = dir.resolve("o" + sick).resolve("tables");
    FileTrees.delete(folder);
    Files.createFile(folder);

    call(sound, "POST", "/v1/tables/spend?builds=false", "");
    assertThat(count(sound, "spend", 1, 1).status).isEqualTo(200);
    var fleet = HttpRequest.newBuilder(URI.create(urls().get(sick) + "/v1/fleet")).build();
    assertThat(http.send(fleet, HttpResponse.BodyHandlers.ofString()).body())
        .contains("has not opened every table");

    Files.delete(folder);
    assertThat(count(sick, "spend", 2, 1).body.get("last").asLong()).isEqualTo(2);
    assertThat(call(sick, "GET", "/v1/fleet", "").body.get("tables")).hasSize(2);
  }

  @Test
  void writesAreCheckedAgainstTheLogBeforeTheFirstPublish() {
    create("early?builds=true");
    String put = "{\"op\":\"put\",\"key\":\"k\",\"tags\":{\"n\":\"paused\"}}";
    call(
        0,
        "POST",
        "/v1/changes?table=early",
        "{\"writer\":\"p\",\"seq\":1,\"changes\":[" + put + "]}");
    assertThat(count(1, "early", 1, 1).refusal()).isEqualTo("400 not_a_number");
  }

  @Test
  void theListOfTablesDoesNotChangeUnderATicketThatHasEnded() {
    create("kept?builds=false");
    String ticket = call(0, "POST", "/v1/table-tickets", "").body.get("ticket").asString();
    call(0, "DELETE", "/v1/table-tickets/" + ticket, "");
    for (String order : List.of("DELETE kept", "POST kept/limits", "POST other")) {
      String path = "/v1/tables/%s?ticket=%s".formatted(order.replaceAll(".* ", ""), ticket);
      assertThat(call(1, order.replaceAll(" .*", ""), path, "").refusal())
          .isEqualTo("409 ticket_ended");
    }
  }

  @Test
  void aDropLeavesNoOpenFileAndNoJournalThatWasSetAside() throws Exception {
    Path damaged = Files.writeString(dir.resolve("o1/journal/damaged-log-0"), "rows");
    List<String> names = IntStream.range(0, 8).mapToObj(i -> "t" + i).toList();
    names.forEach(name -> create(name + "?builds=false"));
    assertThat(openFilesOfOrigins()).isNotEmpty();
    names.forEach(name -> drop(0, name));
    for (String origin : peers.keySet()) {
      until(() -> tablesAt(origin).isEmpty());
    }
    // At once, as a collection of the heap would close them too.
    assertThat(openFilesOfOrigins()).isEmpty();
    until(() -> Files.notExists(damaged));
  }

  private List<String> openFilesOfOrigins() throws IOException {
    var open = new ArrayList<String>();
    try (var links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path link : links) {
        try {
          open.add(Files.readSymbolicLink(link).toString());
        } catch (NoSuchFileException _) {
          // It was closed meanwhile.
        }
      }
    }
    open.removeIf(file -> !file.startsWith(dir + "/o") || !file.contains("/tables/"));
    return open;
  }
}
