package io.tidemark.publish.roll;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.publish.build.RowSite;
import io.tidemark.publish.rows.Keys;
import io.tidemark.publish.work.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot or a delta from the chunk store by partition, and keeps it from being deleted
 * meanwhile. Safe on any thread.
 *
 * @param <T> an opened chunk
 */
public final class StoredChunks<T> implements AutoCloseable {
  /** Workers are never many partitions apart. */
  private static final int CACHED = 3;

  private final RowSite site;
  private final ChunkId id;
  private final Chunks.Fetch how;
  private final Job job;
  private final Function<byte[], T> open;
  private final Download whole;

  /** The latest chunks that cover several partitions. */
  private final SequencedMap<Manifest.Chunk, FutureTask<T>> wide = new LinkedHashMap<>();

  public StoredChunks(
      RowSite site, ChunkId id, Chunks.Fetch how, Job job, Function<byte[], T> open) {
    this.site = site;
    this.id = id;
    this.how = how;
    this.job = job;
    this.open = open;
    whole = site.chunks().fetch(id, how, site.groups()::overlaps);
  }

  public static Manifest manifest(RowSite site, ChunkId id, Job job) {
    try (Download none = site.chunks().fetch(id, Chunks.Fetch.TABLE, _ -> false)) {
      return job.awaitPartOf(id, site.versions(), none.manifest());
    }
  }

  Manifest manifest() {
    return job.awaitPartOf(id, site.versions(), whole.manifest());
  }

  /** Waits until every chunk has been read and has passed its hash. */
  void readBack() {
    try (Download all = site.chunks().fetch(id, how, site.groups()::overlaps)) {
      manifest().chunks().stream()
          .filter(site.groups()::overlaps)
          .forEach(_ -> job.awaitPartOf(id, site.versions(), all.next()));
    }
  }

  /** The chunks that overlap a partition, in order. */
  public List<T> read(int partition) {
    return read(partition, null);
  }

  /** Those of them that may hold any of these keys, or with null all. */
  public List<T> read(int partition, @Nullable Keys keys) {
    int first = partition * Partitions.SHARDS;
    int end = first + Partitions.SHARDS;
    List<Manifest.Chunk> overlapping =
        manifest().chunks().stream()
            .filter(chunk -> chunk.from() < end && chunk.to() > first)
            .toList();
    long reached = overlapping.isEmpty() ? first : Math.min(first, overlapping.getFirst().from());
    for (Manifest.Chunk chunk : overlapping) {
      Decoder.require(chunk.from() == reached, "a table's chunks skip a shard");
      reached = chunk.to();
    }
    Decoder.require(reached >= end, "a table's chunks end early");
    return overlapping.stream()
        .filter(chunk -> keys == null || keys.anyIn(chunk.from(), chunk.to()))
        .map(chunk -> chunk.from() < first || chunk.to() > end ? cached(chunk) : fetch(chunk))
        .toList();
  }

  private T cached(Manifest.Chunk chunk) {
    FutureTask<T> task;
    synchronized (wide) {
      task = wide.computeIfAbsent(chunk, _ -> new FutureTask<>(() -> fetch(chunk)));
      if (wide.size() > CACHED) {
        wide.pollFirstEntry();
      }
    }
    task.run();
    return job.await(task);
  }

  private T fetch(Manifest.Chunk chunk) {
    try (Download one = site.chunks().fetch(id, how, chunk::equals)) {
      return open.apply(job.awaitPartOf(id, site.versions(), one.next()).orElseThrow().bytes());
    }
  }

  @Override
  public void close() {
    whole.close();
  }
}
