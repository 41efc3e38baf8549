package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Failures;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.Scan;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A snapshot of another history, of which only the chunks that differ from the served table are
 * fetched. The others are made from its rows, and never reach the disk.
 */
final class AdoptionDownload implements Download {
  private static final Logger LOG = LoggerFactory.getLogger(AdoptionDownload.class);

  /** A smaller table is fetched whole in a moment, and is then a checkpoint too. */
  private static final long MIN_TABLE_BYTES = 8 << 20;

  private final ReplicaParts parts;
  private final ChunkId id;
  private final Scan served;
  private final List<Digest> digests;
  private final Download differing;
  private final CompletableFuture<Queue<Manifest.Chunk>> equal;
  private final Queue<Download> fallbacks = new ConcurrentLinkedQueue<>();
  private volatile boolean partial;
  private boolean closed;

  AdoptionDownload(ReplicaParts parts, ChunkId id, Predicate<Manifest.Chunk> wanted) {
    this.parts = parts;
    this.id = id;
    served = parts.table().scan();
    digests = served.shardDigests();
    differing = parts.chunks().fetch(id, Chunks.Fetch.TABLE, wanted.and(chunk -> !isHeld(chunk)));
    equal =
        differing
            .manifest()
            .thenApply(manifest -> {
              var held = manifest.chunks().stream().filter(wanted.and(this::isHeld)).toList();
              partial = !held.isEmpty();
              return new ConcurrentLinkedQueue<>(held);
            });
  }

  /** Whether a step that continues no table could take rows from the served one. */
  static boolean suits(ReplicaParts parts, Step step) {
    return step.kind() == Step.Kind.SNAPSHOT
        && parts.table().loaded()
        && parts.table().rowBytes() >= MIN_TABLE_BYTES
        && !parts.state().diverged();
  }

  private boolean isHeld(Manifest.Chunk chunk) {
    return chunk.digest() != null
        && chunk.from() < chunk.to()
        && chunk.to() <= digests.size()
        && chunk.equals(chunk.digestedFrom(digests));
  }

  /** Whether the disk will lack some of the snapshot. Known once a chunk has been taken. */
  boolean isPartial() {
    return partial;
  }

  @Override
  public CompletableFuture<Optional<Piece>> next() {
    return equal.thenComposeAsync(
        left -> {
          Manifest.Chunk chunk = left.poll();
          return chunk == null ? differing.next() : make(chunk);
        },
        parts.env().loop());
  }

  /** Rows that turn out to have rotted are fetched after all. */
  private CompletableFuture<Optional<Piece>> make(Manifest.Chunk chunk) {
    return CompletableFuture.supplyAsync(
            () ->
                Optional.of(
                    new Piece(chunk, served.hold((int) chunk.from(), (int) chunk.to()).pack())),
            parts.budget()::work)
        .exceptionallyComposeAsync(
            failure -> closed ? CompletableFuture.failedFuture(failure) : fetch(chunk, failure),
            parts.env().loop());
  }

  private CompletableFuture<Optional<Piece>> fetch(Manifest.Chunk chunk, Throwable why) {
    LOG.info(
        "fetching shards {} to {} after all: {}", chunk.from(), chunk.to(), Failures.describe(why));
    Download one = parts.chunks().fetch(id, Chunks.Fetch.TABLE, chunk::equals);
    fallbacks.add(one);
    return one.next();
  }

  @Override
  public CompletableFuture<Manifest> manifest() {
    return differing.manifest();
  }

  @Override
  public CompletableFuture<Void> stored() {
    return differing.stored();
  }

  @Override
  public double progress() {
    return differing.progress();
  }

  @Override
  public void close() {
    served.close();
    differing.close();
    parts
        .env()
        .loop()
        .execute(() -> {
          closed = true;
          fallbacks.forEach(Download::close);
        });
  }
}
