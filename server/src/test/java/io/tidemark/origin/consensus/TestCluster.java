package io.tidemark.origin.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.net.FileDisk;
import io.tidemark.net.FileTrees;
import io.tidemark.net.tls.Credentials;
import io.tidemark.simkit.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import tools.jackson.databind.JsonNode;

/** Members named a, b, c and so on that tests stop, start and tamper with. */
public final class TestCluster implements AutoCloseable {
  record Answer(int status, JsonNode json) {
    String error() {
      return json.path("error").asString("");
    }

    List<Long> positions() {
      assertThat(status).as("%s", json).isEqualTo(200);
      return List.of(json.get("first").asLong(), json.get("last").asLong());
    }
  }

  /** For the links between nodes, and not for HTTP, by member. */
  final Map<String, Credentials> credentials = new TreeMap<>();

  private final Path root;
  private final long snapshotBytes;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, Faults> faults = new TreeMap<>();
  private final Map<String, TestMember> running = new ConcurrentHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  TestCluster(Path root, int size, long snapshotBytes) {
    this.root = root;
    this.snapshotBytes = snapshotBytes;
    for (String name : List.of("a", "b", "c", "d", "e").subList(0, size)) {
      faults.put(name, new Faults());
      int port = Ports.three();
      nodes.put(
          name,
          new Node(name, Role.ORIGIN, "z1", "127.0.0.1:" + port, "http://127.0.0.1:" + (port + 2)));
    }
  }

  static TestCluster started(Path root, int size) throws IOException {
    return new TestCluster(root, size, ConsensusOptions.DEFAULT_SNAPSHOT_BYTES).startAll();
  }

  public static ConditionFactory soon() {
    return await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(30));
  }

  TestCluster startAll() throws IOException {
    for (String name : nodes.keySet()) {
      if (!running.containsKey(name)) {
        start(name);
      }
    }
    return awaitCaughtUp();
  }

  TestCluster awaitCaughtUp() {
    soon()
        .failFast(() -> running.values().forEach(m -> m.consensus.failed().getNow(null)))
        .untilAsserted(
            () -> running.values().forEach(m -> assertThat(m.consensus.waitingFor()).isNull()));
    return this;
  }

  TestMember start(String name, String... without) throws IOException {
    var member =
        new TestMember(
            options(name, without),
            folder(name),
            credentials.get(name),
            faults(name),
            this::isCaughtUp);
    running.put(name, member);
    return member;
  }

  /** Starts two that wait for the third, and then again with the waiver for the term printed. */
  void startWithout(String lost, String first, String second) throws IOException {
    Consensus one = start(first).consensus;
    Consensus other = start(second).consensus;
    var awaited = Pattern.compile(lost + " \\([^()]*\\), in term (\\d+)");
    String term =
        soon()
            .until(
                () ->
                    Stream.of(one, other)
                        .map(member -> awaited.matcher(String.valueOf(member.waitingFor())))
                        .map(said -> said.matches() ? said.group(1) : "")
                        .distinct()
                        .toList(),
                terms -> terms.size() == 1 && !terms.contains(""))
            .getFirst();
    stop(first, second);
    start(first, lost + "@" + term);
    start(second, lost + "@" + term);
  }

  private boolean isCaughtUp(String name) {
    TestMember member = running.get(name);
    return member != null && member.consensus.caughtUp();
  }

  private ConsensusOptions options(String name, String... without) {
    var peers = new TreeMap<String, String>();
    if (nodes.size() > 1) {
      nodes.forEach((peer, node) -> peers.put(peer, node.address()));
    }
    return new ConsensusOptions(
        nodes.get(name), peers, false, Set.of(without), 3, 1 << 20, snapshotBytes);
  }

  Faults faults(String name) {
    return faults.get(name);
  }

  /** Stops a member with no handing over. */
  void kill(String name) {
    member(name).consensus.stop().join();
    stop(name);
  }

  void stop(String... names) {
    Arrays.stream(names).map(running::remove).toList().parallelStream().forEach(TestCluster::close);
  }

  /** Has whoever leads hand over, until this member leads. */
  TestCluster lead(String name) {
    soon()
        .until(() -> {
          if (!leader().equals(name)) {
            member(leader()).consensus.handOver(name::equals, "a test asks").join();
          }
          return member(name).consensus.isLeader();
        });
    return this;
  }

  EntryId lastEntry(String name) {
    return stored(name).last();
  }

  /** Where the member's journal starts; 0 if that cannot be told just now. */
  long firstKeptIndex(String name) {
    try {
      return stored(name).base().index() + 1;
    } catch (UncheckedIOException changedMeanwhile) {
      return 0;
    }
  }

  /** From a copy of the member's journal, which opening might otherwise change. */
  Stored stored(String name) {
    Path copy = root.resolve("inspected");
    try {
      FileTrees.delete(copy);
      Files.createDirectory(copy);
      for (Path file : journalFiles(name, "")) {
        if (!file.endsWith("spare")) {
          Files.copy(file, copy.resolve(file.getFileName()));
        }
      }
      var opened = Journal.open(new FileDisk(copy), options(name).raft(), 0);
      opened.journal().close();
      return opened.stored();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves a stopped member's entries and log id, and no term or vote in either slot. */
  void forgetTermAndVote(String name) throws IOException {
    var opened = Journal.open(new FileDisk(journal(name)), options(name).raft(), 0);
    var blank = new DiskWrite.OfBallot(new Ballot(opened.stored().ballot().logId(), 0, null));
    try (Journal journal = opened.journal()) {
      journal.write(blank);
      journal.write(blank);
    }
  }

  private static void close(TestMember member) {
    try {
      member.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  void wipe(String name) throws IOException {
    FileTrees.delete(folder(name));
  }

  static void copy(Path from, Path to) throws IOException {
    try (var paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path).toString()));
      }
    }
  }

  Path journal(String name) {
    return folder(name).resolve("journal");
  }

  List<Path> journalFiles(String name, String prefix) throws IOException {
    try (var paths = Files.list(journal(name))) {
      return paths
          .filter(path -> path.getFileName().toString().startsWith(prefix))
          .sorted()
          .toList();
    }
  }

  TestMember member(String name) {
    return running.get(name);
  }

  Node node(String name) {
    return nodes.get(name);
  }

  List<String> running() {
    return running.keySet().stream().sorted().toList();
  }

  String leader() {
    return soon()
        .until(
            () -> running().stream().filter(name -> member(name).consensus.isLeader()).findAny(),
            Optional::isPresent)
        .get();
  }

  List<String> followers() {
    String leader = leader();
    return running().stream().filter(name -> !name.equals(leader)).toList();
  }

  List<String> urls() {
    return nodes.values().stream().map(Node::http).toList();
  }

  Writer writer() {
    return Writer.connect(urls());
  }

  /** Waits until every running member's log holds exactly these keys. */
  void awaitLog(List<String> keys) {
    for (TestMember member : running.values()) {
      soon().until(() -> member.consensus.caughtUp() && member.consensus.head() >= keys.size());
      assertThat(member.keys()).isEqualTo(keys);
    }
  }

  /** Posts JSON, written with single quotes. */
  Answer post(String name, String json) throws Exception {
    return send(
        request(name, "/v1/changes")
            .POST(HttpRequest.BodyPublishers.ofString(json.replace('\'', '"'))));
  }

  /** Deletes the keys in a numbered write, and sends it again for as long as that is asked for. */
  Answer write(String name, String writer, long seq, String... keys) {
    String json = deletes(writer, seq, keys);
    return soon().until(() -> post(name, json), answer -> answer.status < 429);
  }

  static String deletes(String writer, long seq, String... keys) {
    var changes = Arrays.stream(keys).map(key -> "{'op':'delete','key':'" + key + "'}").toList();
    return "{'writer':'%s','seq':%d,'changes':%s}".formatted(writer, seq, changes);
  }

  Answer get(String name, String path) throws Exception {
    return send(request(name, path));
  }

  private HttpRequest.Builder request(String name, String path) {
    return HttpRequest.newBuilder(URI.create(nodes.get(name).http() + path));
  }

  private Answer send(HttpRequest.Builder request) throws Exception {
    var response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    return new Answer(response.statusCode(), Json.mapper().readTree(response.body()));
  }

  @Override
  public void close() {
    http.close();
    faults.values().forEach(each -> each.ailment = Faults.Ailment.NONE);
    stop(running().toArray(String[]::new));
  }
}
