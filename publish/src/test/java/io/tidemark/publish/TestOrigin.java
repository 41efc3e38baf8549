package io.tidemark.publish;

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
import io.tidemark.core.ChunkId;
import io.tidemark.core.Point;
import io.tidemark.core.Write;
import io.tidemark.net.SystemClock;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.control.Hold;
import io.tidemark.origin.control.NewVersion;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.RefusedException;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Tenures;
import io.tidemark.origin.control.Terms;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.control.Versions;
import io.tidemark.origin.ledger.Premises;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.ErasureLedger;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.Stamp;
import io.tidemark.publish.build.ViewedRows;
import io.tidemark.publish.build.Workers;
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
import java.util.function.Predicate;

/** An origin without Raft: a log, chunks and real tables. Each version goes live as it commits. */
final class TestOrigin implements Versions, ErasureLedger, AutoCloseable {
  final MemoryLog log = new MemoryLog();
  final MemoryChunks chunks = new MemoryChunks();
  final List<Hold> holds = new ArrayList<>();
  final BuildSite site;

  /** Runs after each scan begins, so that changes arrive in the middle of a publish. */
  Runnable meanwhile = () -> {};

  /** Those of the latest commit, which a real ledger would have judged. */
  Premises premises;

  long spareBytes = Long.MAX_VALUE;
  Predicate<ChunkId> lost = _ -> false;

  private volatile Erasures erasures = Erasures.NONE;
  private final UUID logId = UUID.randomUUID();
  private final List<Published> published = new ArrayList<>();
  private final List<Table> tables = new ArrayList<>();

  TestOrigin(Path scratch) {
    var live = new ViewedRows(() -> tables.isEmpty() ? null : tables.getLast().newView());
    site =
        new BuildSite(
            this,
            log,
            chunks,
            live,
            new MemorySources(log.sources),
            this,
            log::lastChanges,
            scratch,
            new Workers(2));
  }

  void write(List<Write> writes) {
    Batch batch = log.append(writes);
    if (Write.anyErasure(writes)) {
      erasures =
          new Erasures(
              erasures.list(), erasures.keys(), erasures.listedAt(), batch.through(), List.of());
    }
    if (!tables.isEmpty()) {
      tables.getLast().apply(batch.changes(), batch.through());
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
    return new PublishRequest(
        "",
        stamp.at(),
        stamp.offsets(),
        null,
        List.of("t.jsonl line"),
        null,
        force,
        dryRun,
        false,
        false);
  }

  /** A dry run with every check but that on size. */
  static PublishRequest dryRun(Stamp stamp) {
    return new PublishRequest(
        "",
        stamp.at(),
        stamp.offsets(),
        null,
        List.of("t line"),
        null,
        Set.of(Guess.SIZE),
        true,
        false,
        false);
  }

  PublishResult publish(Model build, PublishRequest request) throws IOException {
    try (var publication = new Publication(site, request, new Job())) {
      var block = new UploadBlock(prints(publication), names(publication));
      long line = 0;
      for (var row : build.rows().entrySet()) {
        byte[] encoded = Model.encode(row.getKey(), row.getValue());
        block.add(0, ++line, encoded, encoded.length);
      }
      for (byte[] slice : block.pack()) {
        publication.add(slice);
      }
      return publication.finish(line, block.digest().toString());
    }
  }

  static UploadNames names(Publication publication) {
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
  static Fingerprints prints(Publication publication) {
    var prints = new Fingerprints();
    while (prints.partitions() < Partitions.COUNT) {
      prints.add(publication.prints(prints.partitions(), Duration.ofSeconds(1)));
    }
    return prints;
  }

  /** The table of a version, which takes changes for as long as it is the newest. */
  Table table(long version) {
    return tables.get((int) version - 1);
  }

  @Override
  public CompletableFuture<Long> sync() {
    return completedFuture(log.head());
  }

  @Override
  public Catalog catalog() {
    return new Catalog(logId, 1, List.of(), List.of(), published.size(), null, log.after, 0);
  }

  @Override
  public VersionHistory history() {
    return new VersionHistory(
        published.stream()
            .map(one ->
                version(
                    one.number(),
                    one.terms(),
                    one.snapshot(),
                    one.deltas(),
                    one.number() == published.size()))
            .toList());
  }

  private static Published version(
      long number,
      Terms terms,
      Catalog.Transfer snapshot,
      List<Catalog.Transfer> deltas,
      boolean live) {
    return new Published(
        number,
        terms,
        Point.NONE,
        0,
        0,
        0,
        snapshot,
        deltas,
        live ? Published.Status.LIVE : Published.Status.RETIRED,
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
            live == null ? null : live.snapshot(),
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
  public long spareBytes() {
    return spareBytes;
  }

  @Override
  public List<Hold> holds() {
    return holds;
  }

  @Override
  public Tenures tenures() {
    return Tenures.NONE;
  }

  @Override
  public CompletableFuture<Scan> scan(long version) {
    Scan scan = table(version).scan();
    meanwhile.run();
    return completedFuture(scan);
  }

  @Override
  public CompletableFuture<Void> sendAhead(Shipment shipment, List<ChunkId> instalments) {
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Void> replicate(Shipment shipment, List<ChunkId> manifests) {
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
      return CompletableFuture.failedFuture(new RefusedException("version_moved", "moved"));
    }
    var table = new Table(TableSettings.defaults(), SystemClock.INSTANCE);
    Stage stage = table.stage(version.number(), version.snapshot().position());
    chunks.read(version.snapshot().manifest()).forEach(stage::replace);
    switchOver(stage);
    tables.add(table);
    published.add(
        version(version.number(), version.terms(), version.snapshot(), version.deltas(), true));
    return completedFuture(published.getLast());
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
  }
}
