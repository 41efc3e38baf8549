package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Footprint;
import io.tidemark.core.version.SmallRows;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.writes.Headroom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the live table takes of a host that holds it whole, reckoned as a publish does. The memory
 * of this process would not do: it also holds other versions, gives little back at once, and has
 * nothing of a placed table. Safe on any thread.
 */
public final class TableSize {
  private static final long SAMPLE_MILLIS = 10_000;
  private static final int SAMPLES = 60;

  /** How much of a sampled figure is believed. */
  private static final double SAMPLE_TRUST = 0.9;

  /** How well the rows of a snapshot pack. */
  private record Packing(long rowBytes, long compactBytes, @Nullable SmallRows small) {
    /** Rows that came since may pack badly, so they count in full until the next snapshot. */
    long compact(long now) {
      return now >= rowBytes
          ? compactBytes + now - rowBytes
          : Math.round((double) now * compactBytes / rowBytes);
    }
  }

  private record Sample(long atMillis, long bytes) {}

  /** The size, and how much it has risen above its lowest in the last ten minutes. */
  public record Trend(long bytes, long grownBytes) {}

  private final ControlState state;
  private final TableRows rows;
  private final Chunks chunks;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  /** By snapshot. The live version goes by the last that it had until its own has been read. */
  private final Map<ChunkId, Packing> packings = new ConcurrentHashMap<>();

  private volatile @Nullable Packing ofLive;
  private CompletableFuture<?> reading = CompletableFuture.completedFuture(null);

  public TableSize(ControlState state, TableRows rows, Chunks chunks) {
    this.state = state;
    this.rows = rows;
    this.chunks = chunks;
  }

  /** For a chore. It does not block. */
  public synchronized void review(long nowMillis) {
    List<ChunkId> snapshots = ahead().map(TableSize::snapshotOf).toList();
    packings.keySet().retainAll(snapshots);
    if (reading.isDone()) {
      snapshots.stream()
          .filter(each -> !packings.containsKey(each))
          .findFirst()
          .ifPresent(this::read);
    }
    if (samples.isEmpty() || nowMillis - samples.getLast().atMillis >= SAMPLE_MILLIS) {
      live().ifPresent(size -> samples.add(new Sample(nowMillis, size.bytes())));
      if (samples.size() > SAMPLES) {
        samples.removeFirst();
      }
    }
  }

  private void read(ChunkId snapshot) {
    Download none = chunks.fetch(snapshot, Chunks.Fetch.LOCAL, _ -> false);
    reading =
        none.manifest()
            .thenAccept(read ->
                packings.put(
                    snapshot,
                    new Packing(
                        Objects.requireNonNull(read.table()).rowBytes(),
                        Footprint.compactBytes(read),
                        SmallRows.in(read))))
            .whenComplete((_, _) -> none.close());
  }

  /** The live version, and then those that are to follow it. */
  private Stream<Published> ahead() {
    return state.control().history().inService().stream().filter(each -> !each.status().stopped());
  }

  private static ChunkId snapshotOf(Published version) {
    return Objects.requireNonNull(version.snapshot()).manifest();
  }

  /** The counts of the live table; empty while it is not at hand. */
  public Optional<TableFigures> figures() {
    long live = state.liveVersion();
    return rows.figures().stream().filter(table -> table.version() == live).findAny();
  }

  /** Empty while the table is not at hand. */
  private Optional<Headroom.Size> live() {
    state
        .control()
        .history()
        .live()
        .map(TableSize::snapshotOf)
        .map(packings::get)
        .ifPresent(own -> ofLive = own);
    Packing packing = ofLive;
    TableFigures table = figures().orElse(null);
    if (packing == null || table == null) {
      return Optional.empty();
    }
    // Writes can put rows that pack badly in the place of others, with no more text.
    long sampled = rows.counts(table.version()).map(VersionCounts::packedBytes).orElse(0L);
    long compact = Math.max(packing.compact(table.rowBytes()), Math.round(SAMPLE_TRUST * sampled));
    return Optional.of(
        new Headroom.Size(
            Footprint.memoryBytes(table.rows(), compact, packing.small),
            Math.min(1, (double) compact / Math.max(1, table.rowBytes()))));
  }

  /** For a limit of size. Every write goes into the versions that have yet to go live, too. */
  public Optional<Headroom.Size> largest() {
    return live()
        .map(size ->
            new Headroom.Size(
                ahead()
                    .filter(each -> each.status() != Published.Status.LIVE)
                    .mapToLong(this::bytesAhead)
                    .reduce(size.bytes(), Math::max),
                size.packedShare()));
  }

  /** As it was published, until it has loaded. */
  private long bytesAhead(Published version) {
    Packing packing = packings.get(snapshotOf(version));
    Optional<VersionCounts> counts = rows.counts(version.number()).filter(each -> each.rows() > 0);
    return packing == null
        ? 0
        : Footprint.memoryBytes(
            counts.map(VersionCounts::rows).orElse(version.rows()),
            packing.compact(counts.map(VersionCounts::rowBytes).orElse(version.rowBytes())),
            packing.small);
  }

  public synchronized Optional<Trend> trend() {
    return live()
        .map(Headroom.Size::bytes)
        .map(now ->
            new Trend(now, now - samples.stream().mapToLong(Sample::bytes).reduce(now, Math::min)));
  }
}
