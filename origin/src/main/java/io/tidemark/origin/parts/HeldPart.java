package io.tidemark.origin.parts;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.control.Control;
import io.tidemark.origin.control.Placement;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import io.tidemark.origin.tables.ChunkKeeper;
import io.tidemark.origin.tables.OriginTables;
import io.tidemark.origin.tables.SweepStep;
import io.tidemark.origin.tables.VersionCounts;
import io.tidemark.origin.writes.FoundRow;
import io.tidemark.origin.writes.ViewRows;
import io.tidemark.origin.writes.WantedRow;
import io.tidemark.store.NotReadyException;
import io.tidemark.store.TableView;
import io.tidemark.stream.Follower;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One part on a table server: its excerpts of the log, its rows and its share of the chunks. */
final class HeldPart {
  /** An answer ends with the row that takes it past this. */
  private static final int ANSWER_BYTES = 1 << 20;

  private static final long NO_EPOCH = 0;

  final int index;
  final Follower feed;
  final OriginTables tables;
  private final ChunkKeeper keeper;
  private final Supplier<Control> control;

  /** By pin, the position that the part must not pass. On the stream's loop. */
  private final Map<Pin, Long> stops = new HashMap<>();

  /** That of the stream's catalog, if no rows have forked from it. */
  private volatile long epoch = NO_EPOCH;

  /** On the stream's loop. */
  private @Nullable Catalog compared;

  private long logKeptAfter;

  HeldPart(
      int index, TableServer.Loops loops, Follower feed, Bulk bulk, Supplier<Control> control) {
    this.feed = feed;
    this.index = index;
    this.control = control;
    Groups groups = Placement.groupsOf(index);
    tables = new OriginTables(loops.stream(), feed, bulk, groups, null, control);
    keeper = new ChunkKeeper(loops.control(), bulk, groups, nameOf(index), () -> {});
    loops.stream().loop().execute(() -> feed.listen(this::onNews));
  }

  static String nameOf(int index) {
    return "part-" + index;
  }

  @SuppressWarnings("ReferenceEquality") // It runs for every frame.
  private void onNews() {
    if (feed.catalog() != compared) {
      vouch();
    }
  }

  /** Compares the rows' history with the stream's. False if they have forked. On its loop. */
  boolean vouch() {
    Catalog catalog = feed.catalog();
    boolean forked = tables.hasForked();
    compared = catalog;
    epoch = catalog == null || forked ? NO_EPOCH : catalog.history().head().epoch();
    return !forked;
  }

  /** Whether its rows are known to be of the history that has this epoch. Safe on any thread. */
  boolean isOfEpoch(long asked) {
    return asked != NO_EPOCH && epoch == asked;
  }

  /** Fetches, loads and drops to match the control state. On the control loop. */
  void follow() {
    Control now = control.get();
    long oldest =
        now.history().inService().stream()
            .mapToLong(version -> Objects.requireNonNull(version.snapshot()).position())
            .min()
            .orElse(0);
    if (oldest != logKeptAfter) {
      logKeptAfter = oldest;
      feed.keepLogAfter(oldest);
    }
    keeper.keep(now);
    tables.reconcile(keeper.arriving(now.holds()));
  }

  Set<ChunkId> stored() {
    return keeper.intact();
  }

  /** Says nothing of its rows unless they are {@code vouched} for. */
  PartStatus standing(boolean vouched, long head, List<Long> marks) {
    if (!vouched) {
      return new PartStatus(
          index, false, 0, stored(), keeper.stalled(), List.of(), Map.of(), List.of(), null);
    }
    VersionHistory history = control.get().history();
    var anomalies = new TreeMap<Long, Long>();
    var counts = new ArrayList<VersionCounts>();
    for (Published version : history.inService()) {
      tables.counts(version.number()).ifPresent(counts::add);
    }
    counts.forEach(each -> anomalies.put(each.version(), each.misfits()));
    tables.counts(history.next()).ifPresent(counts::add);
    long position;
    try (TableView view = tables.openLive(0).orElse(null)) {
      position = view == null ? 0 : view.position();
    }
    return new PartStatus(
        index,
        tables.isLevel(head),
        position,
        stored(),
        keeper.stalled(),
        tables.figures(),
        anomalies,
        marks.stream()
            .flatMap(mark -> tables.digestsAt(mark, GroupDigests.ZERO.ends()).stream())
            .flatMap(this::vote)
            .toList(),
        tables.stagedLink().orElse(null),
        counts);
  }

  private Stream<PartStatus.Vote> vote(StateDigest digest) {
    List<Digest> all = digest.groups().runs();
    int each = Groups.COUNT / Placement.PARTS;
    return all.size() == Groups.COUNT
        ? Stream.of(
            new PartStatus.Vote(
                digest.version(), digest.position(), all.subList(index * each, (index + 1) * each)))
        : Stream.empty();
  }

  /** Empty unless it has that version, and has come that far. Safe on any thread. */
  Optional<ServerReply> find(Ask.Find ask) {
    if (ask.version() == 0) {
      return findUnpublished(ask);
    }
    return find(ask, () -> Optional.ofNullable(tables.viewOf(ask.version())).map(TableView::open))
        .or(() -> find(ask, () -> tables.openChecked(ask.version())));
  }

  private static Optional<ServerReply> find(Ask.Find ask, Supplier<Optional<TableView>> opener) {
    try (TableView view = opener.get().orElse(null)) {
      return view == null
              || view.position() < ask.atLeast()
              || !(view.version() == ask.version()
                  || (ask.orEarlier() && view.version() < ask.version()))
          ? Optional.empty()
          : Optional.of(find(view, ask.rows()));
    } catch (NotReadyException e) {
      return Optional.empty();
    }
  }

  /** As at an origin: in the rows that the log alone makes, or in none if it has given those up. */
  private Optional<ServerReply> findUnpublished(Ask.Find ask) {
    try (TableView view = tables.viewForWrites()) {
      if (view == null) {
        return Optional.of(
            new ServerReply.Found(
                Collections.nCopies(
                    ask.rows().size(), new FoundRow(ask.atLeast(), 0, 0, false, null))));
      }
      return view.open().position() < ask.atLeast()
          ? Optional.empty()
          : Optional.of(find(view, ask.rows()));
    }
  }

  static ServerReply find(TableView view, List<WantedRow> wanted) {
    var table = new ViewRows(view);
    var found = new ArrayList<FoundRow>();
    for (long bytes = 0; found.size() < wanted.size() && bytes < ANSWER_BYTES; ) {
      found.add(table.find(wanted.get(found.size())));
      byte[] tags = found.getLast().tags();
      bytes += tags == null ? 0 : tags.length;
    }
    return new ServerReply.Found(found);
  }

  /** A step ends with the part, as the shards after it are empty here. */
  CompletableFuture<ServerReply> nextSweep(Ask.NextSweep ask) {
    return tables
        .nextSweep(ask.firstShard(), ask.horizonSeconds())
        .thenApply(step -> step.orElseThrow(() -> new NotReadyException("it is loading")))
        .thenApply(step ->
            new ServerReply.Swept(
                new SweepStep(
                    Math.min(step.endShard(), Placement.firstShardOf(index + 1)), step.frees())));
  }

  /** On the stream's loop, as is {@link #release}. The lowest of all pins' stops holds. */
  void stopAt(Pin pin, long position) {
    stops.put(pin, position);
    tables.stopAt(Collections.min(stops.values()));
  }

  void release(Pin pin) {
    if (stops.remove(pin) != null) {
      tables.stopAt(stops.values().stream().reduce(Long.MAX_VALUE, Math::min));
    }
  }

  /** On the control loop. */
  CompletableFuture<Void> close() {
    keeper.close();
    return stop();
  }

  /** Frees the rows and ends the feed, but goes on retaining the chunks. */
  CompletableFuture<Void> stop() {
    return tables.close().thenCompose(_ -> feed.leave());
  }
}
