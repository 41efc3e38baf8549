package io.tidemark.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.publish.Fingerprints;
import io.tidemark.api.publish.Guess;
import io.tidemark.api.publish.Partitions;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.publish.PublishResult;
import io.tidemark.api.publish.UploadBlock;
import io.tidemark.api.publish.UploadNames;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.Point;
import io.tidemark.core.Write;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.VersionChain;
import io.tidemark.net.SystemClock;
import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.origin.control.Past;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RolledSnapshot;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.fleet.Continuity;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LiveRows;
import io.tidemark.publish.build.ViewedRows;
import io.tidemark.publish.erasure.ErasureLedger;
import io.tidemark.publish.log.Stamp;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.RoomClaims;
import io.tidemark.publish.work.Workers;
import io.tidemark.store.Scan;
import io.tidemark.store.Stage;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** An origin without Raft: a log, chunks and real tables. Each version goes live as it commits. */
final class TestOrigin implements Versions, ErasureLedger, AutoCloseable {
  final MemoryLog log = new MemoryLog();
  final MemoryChunks chunks = new MemoryChunks();
  final List<Hold> holds = new CopyOnWriteArrayList<>();
  final List<Cursors.Source> started = new ArrayList<>();
  final BuildSite site;
  final TestServers servers;

  /** Runs after each scan begins, so that changes arrive in the middle of a publish. */
  Runnable meanwhile = () -> {};

  /** Runs between a delta's build and its witness. */
  Runnable whileStaging = () -> {};

  /** Runs as a build's own origin loads it. */
  Runnable whileOnTrial = () -> {};

  final Set<String> shipments = ConcurrentHashMap.newKeySet();

  /** Those of the latest commit, which a real ledger would have judged. */
  Premises premises;

  /** Whether the version before the newest counts as being in memory. */
  boolean keepsPrevious;

  final AtomicLong largestReadBytes = new AtomicLong();

  /** Later versions stay rolling. */
  long lastLive = Long.MAX_VALUE;

  long nowMillis;
  Past past = Past.NONE;

  List<String> features = List.of(Features.RELEASE_5, Features.RELEASE_5_1);
  Tenures tenures = Tenures.NONE;

  long spareBytes = Long.MAX_VALUE;
  Predicate<ChunkId> lost = _ -> false;

  private volatile boolean hasDeadlines;
  private volatile Erasures erasures = Erasures.NONE;
  private final UUID logId = UUID.randomUUID();
  private final List<Published> published = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();

  TestOrigin(Path scratch) {
    var viewed = new ViewedRows(() -> tables.isEmpty() ? null : tables.getLast().newView());
    LiveRows live =
        (keys, wanted, atLeast, job) -> {
          LiveRows.State state = viewed.read(keys, wanted, atLeast, job);
          if (state != null) {
            largestReadBytes.accumulateAndGet(
                state.rows().values().stream().mapToLong(tags -> tags.encoded().length).sum(),
                Math::max);
          }
          return state;
        };
    servers = new TestServers(this, scratch.resolve("servers"));
    servers.divideAmong(Integer.getInteger("tidemark.testServers", 0));
    site =
        new BuildSite(
            this,
            log,
            chunks,
            live,
            new MemorySources(log.sources, () -> hasDeadlines, () -> nowMillis, started),
            this,
            log::lastChanges,
            scratch,
            new Workers(2),
            new RoomClaims(System::nanoTime),
            servers);
  }

  void write(List<Write> writes) {
    if (writes.stream().anyMatch(Write::hasDeadlines)) {
      hasDeadlines = true;
    }
    Batch batch = log.append(writes);
    if (Write.anyErasure(writes)) {
      erasures =
          new Erasures(
              erasures.list(), erasures.keys(), erasures.listedAt(), batch.through(), List.of());
    }
    if (!tables.isEmpty()) {
      tables.forEach(table -> table.apply(batch.changes(), batch.through()));
    }
  }

  void write(Change... changes) {
    write(List.of(Write.of(List.of(changes))));
  }

  static PublishRequest request(Stamp stamp, boolean force, boolean dryRun) {
    return request(stamp, force ? EnumSet.allOf(Guess.class) : Set.of(), dryRun);
  }

  static PublishRequest request(Stamp stamp, Set<Guess> force) {
    return request(stamp, force, false);
  }

  private static PublishRequest request(Stamp stamp, Set<Guess> force, boolean dryRun) {
    return PublishRequest.builder(stamp.at(), List.of("t.jsonl line"))
        .offsets(stamp.offsets())
        .force(force)
        .dryRun(dryRun)
        .build();
  }

  /** From a job that says by which second it dropped what had expired. */
  static PublishRequest request(Stamp stamp, long expiredBy) {
    return request(stamp, Set.of(Guess.SIZE), false, expiredBy, false);
  }

  static PublishRequest request(
      Stamp stamp, Set<Guess> force, boolean changedOnly, Long expiredBy, boolean liveCounters) {
    return request(stamp, null, force, changedOnly, expiredBy, liveCounters);
  }

  static PublishRequest request(
      Stamp stamp,
      String cut,
      Set<Guess> force,
      boolean changedOnly,
      Long expiredBy,
      boolean liveCounters) {
    return PublishRequest.builder(stamp.at(), List.of("t.jsonl line"))
        .offsets(stamp.offsets())
        .force(force)
        .cut(cut)
        .partial(changedOnly)
        .expiredBy(expiredBy)
        .liveCounters(liveCounters)
        .build();
  }

  /** A dry run with every check but that on size. */
  static PublishRequest dryRun(Stamp stamp) {
    return PublishRequest.builder(stamp.at(), List.of("t line"))
        .offsets(stamp.offsets())
        .force(Set.of(Guess.SIZE))
        .dryRun(true)
        .build();
  }

  /** Publishes just the rows in which a build differs from what it read at a position. */
  PublishResult publishChanges(Model read, Model build, long at) throws IOException {
    return publishChanges(read, build, at, EnumSet.allOf(Guess.class));
  }

  PublishResult publishChanges(Model read, Model build, long at, Set<Guess> force)
      throws IOException {
    Model changed = build.copy();
    changed.rows().entrySet().removeAll(read.rows().entrySet());
    return publish(
        changed,
        read.rows().keySet().stream().filter(key -> !build.rows().containsKey(key)).toList(),
        changedOnly(at, force));
  }

  static PublishRequest changedOnly(long at, Set<Guess> force) {
    return request(Stamp.at(at), force, true, null, false);
  }

  PublishResult publish(Model build, PublishRequest request) throws IOException {
    return publish(build, List.of(), request);
  }

  private PublishResult publish(Model build, List<String> deleted, PublishRequest request)
      throws IOException {
    return publishRows(
        build.rows().entrySet().stream()
            .map(row -> Model.encode(row.getKey(), row.getValue()))
            .toList(),
        deleted,
        request);
  }

  PublishResult publishRows(List<byte[]> rows, List<String> deleted, PublishRequest request)
      throws IOException {
    try (var publication = new TestPublication(site, request, new Job())) {
      var block = new UploadBlock(prints(publication), names(publication));
      long line = 0;
      for (byte[] encoded : rows) {
        block.add(0, ++line, encoded, encoded.length);
      }
      for (String key : deleted) {
        block.addDeletion(0, ++line, key.getBytes(UTF_8));
      }
      for (byte[] slice : block.pack()) {
        publication.add(slice);
      }
      return publication.finish(line, block.digest().toString(), block.excess().toString());
    }
  }

  static UploadNames names(TestPublication publication) {
    return new UploadNames(
        publication.nameCount(),
        list -> {
          try {
            publication.addNames(list);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /** Waits for all of them, so that every row which can be left out is. */
  static Fingerprints prints(TestPublication publication) {
    var prints = new Fingerprints();
    for (int next = 0; next < Partitions.COUNT; ) {
      next = prints.add(next, publication.prints(next, Duration.ofSeconds(1)));
    }
    return prints;
  }

  /** Leaves of the newest version's basis what release 0.4.0 records. */
  void asReleaseFour() {
    Published last = published.removeLast();
    Basis own = last.terms().basis();
    var terms =
        new Terms("", 0, false, false, new Basis(own.at(), own.offsets(), own.at(), own.files()));
    published.add(version(last.number(), terms, 0, last.rows(), last.chain(), last.deltas(), true));
  }

  /** The table of a version. */
  Table table(long version) {
    return tables.get((int) version - 1);
  }

  @Override
  public CompletableFuture<Long> sync() {
    return completedFuture(log.head());
  }

  @Override
  public Catalog catalog() {
    return new Catalog(logId, 1, List.of(), List.of(), published.size(), null, log.after, 0)
        .withFeatures(features);
  }

  @Override
  public VersionHistory history() {
    return new VersionHistory(
        published.stream()
            .map(one ->
                version(
                    one.number(),
                    one.terms(),
                    one.position(),
                    one.rows(),
                    one.chain(),
                    one.deltas(),
                    one.number() == Math.min(lastLive, published.size())))
            .toList());
  }

  /** As when a retired version can no longer be restored. */
  void dropChain(long number) {
    published.replaceAll(v ->
        v.number() != number
            ? v
            : version(v.number(), v.terms(), v.position(), v.rows(), null, v.deltas(), false));
  }

  private Published version(
      long number,
      Terms terms,
      long position,
      long rows,
      VersionChain chain,
      List<Catalog.Transfer> deltas,
      boolean live) {
    return new Published(
        number,
        terms,
        Point.NONE,
        0,
        position,
        rows,
        0,
        chain,
        deltas,
        live
            ? Published.Status.LIVE
            : number > lastLive ? Published.Status.ROLLING : Published.Status.RETIRED,
        0,
        "");
  }

  @Override
  public CompletableFuture<Hold> hold(
      String name, Hold.Kind kind, long position, long version, Duration lifetime) {
    Published live = version == Hold.LIVE ? history().live().orElseThrow() : null;
    var hold =
        new Hold(
            name,
            kind,
            position == Hold.HEAD ? log.head() : position,
            live == null ? 0 : live.number(),
            live == null ? null : live.chain(),
            List.of(),
            0,
            0);
    if (kind == Hold.Kind.CUT || kind == Hold.Kind.READ) {
      holds.add(hold);
    }
    return completedFuture(hold);
  }

  @Override
  public CompletableFuture<Void> release(String name) {
    shipments.remove(name);
    holds.removeIf(hold -> hold.kind() == Hold.Kind.REPLICATION && hold.name().equals(name));
    return completedFuture(null);
  }

  @Override
  public Erasures state() {
    return erasures;
  }

  @Override
  public CompletableFuture<?> list(Catalog.Transfer list, long keys) {
    erasures = new Erasures(list, keys, list.position(), erasures.last(), List.of());
    return completedFuture(null);
  }

  @Override
  public boolean isLost(ChunkId manifest) {
    return lost.test(manifest);
  }

  @Override
  public long adoptedMillis() {
    return 0;
  }

  @Override
  public Continuity continuity() {
    return new Continuity(0, 0, 0, 0);
  }

  @Override
  public Duration logRetention() {
    return Duration.ofDays(2);
  }

  @Override
  public long spareBytes() {
    return spareBytes;
  }

  @Override
  public List<Hold> holds() {
    return holds;
  }

  @Override
  public Past past() {
    return past;
  }

  @Override
  public Tenures tenures() {
    return tenures;
  }

  @Override
  public CompletableFuture<Scan> scan(long version, long atLeast) {
    Scan scan = table(version).scan();
    meanwhile.run();
    return completedFuture(scan);
  }

  @Override
  public CompletableFuture<Void> sendAhead(Shipment shipment, List<ChunkId> instalments) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> replicate(Shipment shipment, List<ChunkId> manifests, long base) {
    shipments.add(shipment.name());
    if (shipment.isRollback() && base == Hold.NO_VERSION) {
      holds.add(
          new Hold(shipment.name(), Hold.Kind.REPLICATION, log.head(), 0, null, manifests, 0, 0));
    }
    return completedFuture(null);
  }

  @Override
  public Shipment onTrialHere(Shipment shipment) {
    return shipment.triedBy("this");
  }

  @Override
  public CompletableFuture<?> tried(long number, Catalog.Transfer link) {
    whileOnTrial.run();
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<?> preload(long number, long position) {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<?> trial(Terms terms, Premises premises) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Published> commit(NewVersion version, Premises premises, String ticket) {
    this.premises = premises;
    if (version.number() != published.size() + 1) {
      return CompletableFuture.failedFuture(new NotAllowedException("version_moved", "moved"));
    }
    VersionChain chain = chainOf(version.link());
    tables.add(load(chain));
    published.add(
        version(
            version.number(),
            version.terms(),
            version.position(),
            version.rows(),
            chain,
            version.deltas(),
            true));
    past = past.with(version.number(), chain, log.head(), nowMillis, nowMillis);
    return completedFuture(published.getLast());
  }

  @Override
  public boolean canExtend(long version) {
    return !hasLostChain(version)
        && history().get(version).orElseThrow().chain().deltas().size() < VersionChain.MAX_DELTAS;
  }

  @Override
  public boolean isInMemory(long version) {
    return version >= published.size() - (keepsPrevious ? 1 : 0);
  }

  @Override
  public CompletableFuture<Staged> staged(long number, Catalog.Transfer delta) {
    whileStaging.run();
    try (Table next = load(chainOf(delta))) {
      var digest = new StateDigest(number, next.position(), next.digest());
      return completedFuture(new Staged(digest, table(delta.base()).digest()));
    }
  }

  private VersionChain chainOf(Catalog.Transfer link) {
    return link.base() == 0
        ? new VersionChain(link)
        : RolledSnapshot.under(link, holds)
            .findAny()
            .orElse(history().get(link.base()).orElseThrow().chain())
            .plus(link);
  }

  /** By the store's own staging, up to the head. */
  Table load(VersionChain chain) {
    var table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    for (Catalog.Transfer link : chain.links()) {
      if (link.base() != 0) {
        follow(table, link.position());
      }
      Stage stage =
          table.stage(chunks.manifests.get(link.manifest()).table().version(), link.position());
      chunks.read(link.manifest()).forEach(link.base() == 0 ? stage::replace : stage::overlay);
      switchOver(stage);
    }
    follow(table, log.head());
    return table;
  }

  private void follow(Table table, long through) {
    log.range(table.position(), through)
        .forEachRemaining(batch -> table.apply(batch.changes(), batch.through()));
  }

  static void switchOver(Stage stage) {
    for (boolean more = true; more; ) {
      more = stage.work(10_000);
    }
    stage.switchOver();
  }

  @Override
  public void close() {
    tables.forEach(Table::close);
    site.workers().close();
    servers.close();
  }
}
