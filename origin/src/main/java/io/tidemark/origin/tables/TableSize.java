package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Footprint;
import io.tidemark.origin.control.ControlState;
import io.tidemark.origin.control.Published;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the live table takes of a host that holds it whole, reckoned as a publish does. The memory
 * of this process would not do: it also holds other versions, gives little back at once, and has
 * nothing of a placed table. Safe on any thread.
 */
public final class TableSize {
  private static final long SAMPLE_MILLIS = 10_000;
  private static final int SAMPLES = 60;

  /** How well the rows of a snapshot pack. */
  private record Packing(ChunkId manifest, long rowBytes, long compactBytes) {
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
  private volatile @Nullable Packing packing;
  private CompletableFuture<?> reading = CompletableFuture.completedFuture(null);

  public TableSize(ControlState state, TableRows rows, Chunks chunks) {
    this.state = state;
    this.rows = rows;
    this.chunks = chunks;
  }

  /** For a chore. It does not block. */
  public synchronized void review(long nowMillis) {
    Transfer snapshot = state.control().history().live().map(Published::snapshot).orElse(null);
    Packing known = packing;
    if (snapshot != null
        && reading.isDone()
        && (known == null || !known.manifest.equals(snapshot.manifest()))) {
      Download none = chunks.fetch(snapshot.manifest(), Chunks.Fetch.LOCAL, _ -> false);
      reading =
          none.manifest()
              .thenAccept(read ->
                  packing =
                      new Packing(
                          snapshot.manifest(),
                          Objects.requireNonNull(read.table()).rowBytes(),
                          Footprint.compactBytes(read)))
              .whenComplete((_, _) -> none.close());
    }
    if (samples.isEmpty() || nowMillis - samples.getLast().atMillis >= SAMPLE_MILLIS) {
      bytes().ifPresent(bytes -> samples.add(new Sample(nowMillis, bytes)));
      if (samples.size() > SAMPLES) {
        samples.removeFirst();
      }
    }
  }

  /** The counts of the live table; empty while it is not at hand. */
  public Optional<TableFigures> figures() {
    long live = state.liveVersion();
    return rows.figures().stream().filter(table -> table.version() == live).findAny();
  }

  /** Empty while the table is not at hand. */
  public OptionalLong bytes() {
    Packing known = packing;
    TableFigures table = figures().orElse(null);
    return known == null || table == null
        ? OptionalLong.empty()
        : OptionalLong.of(Footprint.memoryBytes(table.rows(), known.compact(table.rowBytes())));
  }

  public synchronized Optional<Trend> trend() {
    return bytes().stream()
        .mapToObj(now ->
            new Trend(now, now - samples.stream().mapToLong(Sample::bytes).reduce(now, Math::min)))
        .findAny();
  }
}
