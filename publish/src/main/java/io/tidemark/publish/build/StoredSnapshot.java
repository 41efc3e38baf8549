package io.tidemark.publish.build;

import io.tidemark.api.publish.Partitions;
import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Decoder;
import io.tidemark.core.HeldChunk;
import io.tidemark.core.Manifest;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads a snapshot from the chunk store, and keeps it from being deleted meanwhile. */
public final class StoredSnapshot implements RowSource, AutoCloseable {
  private final BuildSite site;
  private final ChunkId id;
  private final Chunks.Fetch how;
  private final Job job;
  private final Download whole;

  /** A small table's chunk covers many partitions, which are read one after another. */
  private volatile HeldChunk last = new HeldChunk(0, 0, List.of());

  public StoredSnapshot(BuildSite site, ChunkId id, Job job) {
    this(site, id, Chunks.Fetch.TABLE, job);
  }

  StoredSnapshot(BuildSite site, ChunkId id, Chunks.Fetch how, Job job) {
    this.how = how;
    this.site = site;
    this.id = id;
    this.job = job;
    whole = site.chunks().fetch(id, how, _ -> true);
  }

  Manifest manifest() {
    return job.awaitPartOf(id, site.versions(), whole.manifest());
  }

  @Override
  public Supplier<Rows> take(int partition) {
    return () -> read(partition);
  }

  /** Safe on any thread. */
  Rows read(int partition) {
    int first = partition * Partitions.SHARDS;
    int end = first + Partitions.SHARDS;
    HeldChunk recent = last;
    if (recent.firstShard() <= first && end <= recent.endShard()) {
      return Rows.of(partition, List.of(recent), false);
    }
    List<HeldChunk> overlapping = fetch(chunk -> chunk.from() < end && chunk.to() > first);
    int reached =
        overlapping.isEmpty() ? first : Math.min(first, overlapping.getFirst().firstShard());
    for (HeldChunk chunk : overlapping) {
      Decoder.require(chunk.firstShard() == reached, "a snapshot's chunks skip a shard");
      reached = chunk.endShard();
    }
    Decoder.require(reached >= end, "a snapshot's chunks end early");
    if (reached > end) {
      last = overlapping.getLast();
    }
    return Rows.of(partition, overlapping, false);
  }

  private List<HeldChunk> fetch(Predicate<Manifest.Chunk> wanted) {
    try (Download download = site.chunks().fetch(id, how, wanted)) {
      return manifest().chunks().stream()
          .filter(wanted)
          .map(_ ->
              HeldChunk.unpack(
                  job.awaitPartOf(id, site.versions(), download.next()).orElseThrow().bytes()))
          .sorted(Comparator.comparingInt(HeldChunk::firstShard))
          .toList();
    }
  }

  @Override
  public long bytes() {
    return Objects.requireNonNull(manifest().table()).rowBytes();
  }

  @Override
  public void close() {
    whole.close();
  }
}
