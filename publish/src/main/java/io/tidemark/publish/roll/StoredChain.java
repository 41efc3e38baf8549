package io.tidemark.publish.roll;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.row.HeldChunk;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.origin.control.NotAllowedException;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.rows.RowSource;
import io.tidemark.publish.rows.Rows;
import io.tidemark.publish.work.Job;
import io.tidemark.publish.work.Weight;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A version as its stored chain gives it, at the last link's position or rolled on from there. It
 * holds no rows in memory.
 */
public final class StoredChain implements RowSource, Closeable {
  private final VersionChain chain;
  private final RollForward log;
  private final StoredChunks<HeldChunk> snapshot;
  private final List<StoredChunks<DeltaChunk>> deltas;

  /** The caller keeps the log held. Reads wait as part of {@code job}. */
  public StoredChain(RowSite site, VersionChain chain, Chunks.Fetch how, Job job)
      throws IOException {
    this.chain = chain;

    snapshot = new StoredChunks<>(site, chain.snapshot().manifest(), how, job, HeldChunk::unpack);
    deltas =
        chain.deltas().stream()
            .map(delta -> new StoredChunks<>(site, delta.manifest(), how, job, DeltaChunk::unpack))
            .toList();
    try {
      log = new RollForward(site, chain.snapshot().position());
    } catch (IOException e) {
      closeChunks();
      throw e;
    }
  }

  /** Opens a chain at exactly this position. */
  public static StoredChain at(RowSite site, VersionChain chain, long position, Job job)
      throws IOException {
    if (chain.last().position() > position) {
      throw new NotAllowedException(
          "version_moved", "a version was stored afresh meanwhile: try again");
    }
    var stored = new StoredChain(site, chain, Chunks.Fetch.TABLE, job);
    try {
      stored.rollTo(position, job);
      return stored;
    } catch (RuntimeException e) {
      stored.close();
      throw e;
    }
  }

  /**
   * Moves on to a position unless it is past it, and returns where it stands. It is called before
   * the first read, and never during one.
   */
  public long rollTo(long position, Job job) {
    long reached = Math.max(position, chain.last().position());
    log.extend(reached, job);
    return reached;
  }

  /**
   * The Unix second of the position that {@link #rollTo} returned; 0 if nothing tells it any more.
   */
  public long timeAt(long reached) {
    Cursors stored = (deltas.isEmpty() ? snapshot : deltas.getLast()).manifest().cursors();
    return stored != null && stored.position() == reached ? stored.time() : log.time();
  }

  @Override
  public Rows read(int partition, @Nullable Keys keys) {
    return read(partition, keys, (_, _, apply) -> apply.run());
  }

  /** Is shown the rows at each delta's position, and has the delta applied to them. */
  interface Onlooker {
    void at(int delta, Rows rows, Runnable apply);
  }

  Rows read(int partition, @Nullable Keys keys, Onlooker onlooker) {
    if (keys != null && keys.isEmpty()) {
      return new Rows(keys);
    }
    var replay =
        new Replay(
            partition, Rows.of(partition, snapshot.read(partition, keys), false, keys), onlooker);
    long[] fences = chain.deltas().stream().mapToLong(Transfer::position).toArray();
    log.stretch(partition, keys).forEachRun(fences, replay::take);
    replay.applyDeltasBefore(Long.MAX_VALUE);
    replay.sweepThrough(Long.MAX_VALUE);
    return replay.rows;
  }

  /** Applies the log to a partition, and each delta in its place there. */
  private final class Replay {
    private final int partition;
    private final Rows rows;
    private final Onlooker onlooker;
    private final List<Change> waiting = new ArrayList<>();
    private int next;
    private long swept;

    Replay(int partition, Rows rows, Onlooker onlooker) {
      this.onlooker = onlooker;
      this.partition = partition;
      this.rows = rows;
    }

    void take(List<Logged> piece) {
      for (Logged logged : piece) {
        applyDeltasBefore(logged.position());
        waiting.add(logged.change());
      }
      applyWaiting();
    }

    void applyDeltasBefore(long position) {
      while (next < deltas.size() && chain.deltas().get(next).position() < position) {
        applyWaiting();
        sweepThrough(chain.deltas().get(next).position());
        List<DeltaChunk> chunks = deltas.get(next).read(partition);
        onlooker.at(next++, rows, () -> chunks.forEach(chunk -> chunk.applyTo(partition, rows)));
      }
    }

    void sweepThrough(long position) {
      log.horizons().apply(partition, rows, swept, position);
      swept = position;
    }

    private void applyWaiting() {
      rows.apply(waiting);
      waiting.clear();
    }
  }

  /** Whether the last link to name one of these keys gives it a row. Needs no log. */
  public boolean storesAny(int partition, List<byte[]> keys) {
    Rows stored = Rows.of(partition, snapshot.read(partition), false, null);
    deltas.forEach(
        delta -> delta.read(partition).forEach(chunk -> chunk.applyKeysTo(partition, stored)));
    return keys.stream().anyMatch(key -> stored.get(EncodedRow.ofKey(key)) != null);
  }

  /** Reads every chunk, which mends what is damaged here and is refused if one is lost. */
  public void readBack() {
    snapshot.readBack();
    deltas.forEach(StoredChunks::readBack);
  }

  @Override
  public Weight weight() {
    Manifest.Table table =
        Objects.requireNonNull((deltas.isEmpty() ? snapshot : deltas.getLast()).manifest().table());
    return new Weight(table.rowBytes(), table.rows());
  }

  /** See {@link RollForward#weight}. */
  public Weight logWeight() {
    return log.weight();
  }

  @Override
  public void close() throws IOException {
    closeChunks();
    log.close();
  }

  private void closeChunks() {
    snapshot.close();
    deltas.forEach(StoredChunks::close);
  }
}
