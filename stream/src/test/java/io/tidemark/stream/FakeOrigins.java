package io.tidemark.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Node;
import io.tidemark.core.PlainLayout;
import io.tidemark.core.Role;
import io.tidemark.core.Shards;
import io.tidemark.core.Tags;
import io.tidemark.core.Tick;
import io.tidemark.core.Write;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Plane;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.simkit.SimHost;
import io.tidemark.simkit.Simulation;
import io.tidemark.simkit.TappedLink;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Stands in for Raft and the control state: saves batches, ticks, and keeps the catalog. */
final class FakeOrigins implements Directory, ReportListener {
  private static final Duration COMMIT = Duration.ofMillis(5);

  final Map<String, OriginFeed> feeds = new LinkedHashMap<>();
  final Map<String, Report> reports = new TreeMap<>();
  final Map<Long, Report> bases = new HashMap<>();
  int heartbeats;
  long basesMissed;
  List<String> features = List.of();

  /** The log, and the true time at which each batch was saved. */
  final List<Batch> log = new ArrayList<>();

  final List<Long> savedNanos = new ArrayList<>();
  UUID logId = new UUID(0, 1);
  boolean paused;

  /** Whether it saves batches as release 0.4.1 does. */
  boolean plain;

  boolean answering = true;
  Supplier<Catalog> lookedUp = this::catalog;
  int changesPerStep = 20;
  int lookups;
  int messagesSent;
  int linksAccepted;

  /** Stamps the batches. */
  LongUnaryOperator logMillis = nanos -> nanos / 1_000_000;

  int shardDigestCalls;

  private final Simulation sim;
  private final StreamSettings settings;
  private final Map<String, Node> nodes = new TreeMap<>();
  private long revision;
  private long logAfter;
  private List<Catalog.Version> versions = List.of();

  FakeOrigins(Simulation sim, StreamSettings settings) {
    this.sim = sim;
    this.settings = settings;
    step(0);
  }

  OriginFeed start(Node node) {
    return start(node, sim.host(node.name()).env(), "log");
  }

  OriginFeed start(Node node, Env world, String folder) {
    return start(node, world, folder, settings);
  }

  OriginFeed start(Node node, Env world, String folder, StreamSettings own) {
    SimHost host = sim.host(node.name());
    try {
      Env env =
          TappedLink.around(
              world,
              (plane, _) -> {
                linksAccepted += plane == Plane.STREAM ? 1 : 0;
                return plane == Plane.STREAM;
              },
              (message, link) -> {
                messagesSent++;
                link.send(message);
              });
      var feed = new OriginFeed(env, host.disk().folder(folder), node, Tree.bulk(host, node), own);
      feed.onReports(this);
      feed.onShardDigests(version -> {
        shardDigestCalls++;
        var digests = new ShardDigests(1, head(), Collections.nCopies(Shards.COUNT, Digest.ZERO));
        return CompletableFuture.completedFuture(Optional.of(digests).filter(_ -> version == 1));
      });
      feed.serving(true);
      feeds.put(node.name(), feed);
      nodes.put(node.name(), node);
      publish();
      return feed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long head() {
    return log.isEmpty() ? 0 : log.getLast().through();
  }

  long chain() {
    return log.isEmpty() ? Batch.FIRST_CHAIN : log.getLast().chain();
  }

  /** The true time. */
  long unixMillis() {
    return 1_800_000_000_000L + sim.nanos() / 1_000_000;
  }

  List<Node> members() {
    return catalog().nodes(Role.ORIGIN);
  }

  void save(int changes, int valueBytes) {
    var list = new ArrayList<Change>();
    for (int i = 0; i < changes; i++) {
      var value = new byte[valueBytes];
      sim.random().nextBytes(value);
      list.add(
          Change.setTags(
              ("user-" + sim.random().nextInt(1000)).getBytes(UTF_8),
              new Tags.Builder().put(new byte[] {'t'}, value).build()));
    }
    long millis = logMillis.applyAsLong(sim.nanos());
    var contents = new Batch.Contents(List.of(Write.of(list)), Cursors.none(0));
    var batch =
        plain
            ? PlainLayout.batch(head(), chain(), millis, contents)
            : Batch.of(head(), chain(), millis, contents);
    log.add(batch);
    savedNanos.add(sim.nanos());
    running().forEach((_, feed) -> feed.append(batch));
  }

  /** The origin goes on serving what it has, and learns of nothing more. */
  void cutOff(String name) {
    feeds.remove(name);
  }

  /** Names a snapshot at the head, which nobody holds: only its position matters to the stream. */
  void snapshotAtHead() {
    snapshotAtHead(new ChunkId(1, 2, 3, 4));
  }

  void snapshotAtHead(ChunkId manifest) {
    versions =
        List.of(new Catalog.Version(1, new Catalog.Transfer(manifest, 0, head(), 0), List.of()));
    publish();
  }

  void dropThrough(long position) {
    logAfter = position;
    publish();
    running().forEach((_, feed) -> feed.dropThrough(position));
  }

  /** Goes back to the first batches, as after a restore, and with them to an early catalog. */
  void goBack(int batches, UUID id) {
    log.subList(batches, log.size()).clear();
    savedNanos.subList(batches, savedNanos.size()).clear();
    logId = id;
    revision = 0;
    nodes.values().removeIf(node -> node.role() == Role.RELAY);
  }

  Catalog catalog() {
    return new Catalog(
            logId,
            revision,
            List.copyOf(nodes.values()),
            versions,
            versions.size(),
            null,
            logAfter,
            0)
        .withFeatures(features);
  }

  void publish() {
    revision++;
    Catalog catalog = catalog();
    running().forEach((_, feed) -> feed.catalog(catalog));
  }

  @Override
  public CompletableFuture<Catalog> lookup() {
    lookups++;
    return answering
        ? CompletableFuture.completedFuture(lookedUp.get())
        : CompletableFuture.failedFuture(new IOException("no origin answers"));
  }

  private Map<String, OriginFeed> running() {
    var up = new LinkedHashMap<>(feeds);
    up.keySet().removeIf(name -> !sim.host(name).isUp());
    return up;
  }

  @Override
  public void onReports(List<Report> arrived) {
    arrived.forEach(report -> bases.put(Heartbeat.processOf(report), report));
    keep(arrived);
  }

  @Override
  public void onHeartbeats(List<Heartbeat> beats) {
    for (Heartbeat beat : beats) {
      heartbeats++;
      Report basis = bases.get(beat.process());
      if (basis != null && basis.sequence() == beat.basis()) {
        keep(List.of(beat.completing(basis)));
      } else {
        basesMissed++;
      }
    }
  }

  @Override
  public long basesMissed() {
    return basesMissed;
  }

  private void keep(List<Report> arrived) {
    for (Report report : arrived) {
      Node node = report.node();
      reports.merge(node.name(), report, (old, next) -> next.supersedes(old) ? next : old);
      if (node.role() == Role.RELAY
          && (report.leaving()
              ? nodes.remove(node.name()) != null
              : nodes.put(node.name(), node) == null)) {
        publish();
      }
    }
  }

  /** Every 10 ms a batch; every 100 ms, out of step with the others, a tick from each origin. */
  private void step(int count) {
    sim.schedule(Duration.ofMillis(10), () -> step(count + 1));
    if (paused) {
      return;
    }
    if (changesPerStep > 0 && !feeds.isEmpty()) {
      save(changesPerStep, 8);
    }
    running()
        .forEach((name, feed) -> {
          SimHost host = sim.host(name);
          if (Math.floorMod(count + 3 * name.hashCode(), 10) == 0 && !host.isPaused()) {
            long stamp = host.clock().nanos();
            long millis = unixMillis();
            sim.schedule(
                COMMIT, () -> feed.tick(new Tick(head(), chain(), stamp).withTime(millis)));
          }
        });
  }
}
