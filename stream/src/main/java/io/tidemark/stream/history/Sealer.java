package io.tidemark.stream.history;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.ChunkId;
import io.tidemark.core.Compression;
import io.tidemark.core.Decoder;
import io.tidemark.core.Encoder;
import io.tidemark.core.Limits;
import io.tidemark.core.Manifest;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Live;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns stretches of a relay's log into chunks, for children far behind to trade among themselves.
 *
 * <p>A stretch is the batches that start within one multiple of a fixed length, and its chunks are
 * cut by size from its start. So every child gets the same manifest, from whichever relay.
 */
public final class Sealer {
  private static final int FORMAT = 1;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long MOST_STRETCH_BYTES = 256 << 20;
  private static final int STRETCHES_KEPT = 32;
  private static final int MOST_AT_ONCE = 2;
  private static final Duration RETRY_AFTER = Duration.ofSeconds(30);

  private final Env env;
  private final Live live;
  private final History history;
  private final Bulk bulk;
  private final long length;

  /** By the position they start from, least recently asked for first. */
  private final Map<Long, CompletableFuture<ChunkId>> stretches =
      new LinkedHashMap<>(16, 0.75f, true);

  private int era;

  public Sealer(Env env, Live live, History history, Bulk bulk, StreamSettings settings) {
    this.env = env;
    this.live = live;
    this.history = history;
    this.bulk = bulk;
    this.length = settings.sealedChanges();
  }

  /**
   * The manifest that holds what follows the position; null if little of a whole stretch is wanted.
   */
  @Nullable CompletableFuture<ChunkId> seal(long after, long through) {
    long from = after - after % length;
    long to = from + length;
    if (Math.min(through, live.head()) < to || to - after < length / 8 || from < live.logAfter()) {
      return null;
    }
    if (era != history.era()) {
      era = history.era();
      stretches.clear();
    }
    CompletableFuture<ChunkId> known = stretches.get(from);
    if (known != null
        || stretches.values().stream().filter(stretch -> !stretch.isDone()).count()
            >= MOST_AT_ONCE) {
      return known;
    }
    if (stretches.size() == STRETCHES_KEPT) {
      stretches.remove(stretches.keySet().iterator().next());
    }
    var job = new Job(from, to);
    CompletableFuture<ChunkId> sealed = job.sealAfter(from);
    stretches.put(from, sealed);
    sealed.whenComplete((_, failure) -> {
      retain();
      env.workers().execute(job.writer::close);
      if (failure != null) {
        env.loop().schedule(RETRY_AFTER, () -> stretches.remove(from, sealed));
      }
    });
    return sealed;
  }

  static List<Batch> unpack(byte[] chunk) {
    byte[] raw =
        Decoder.whole(
            chunk,
            in -> Compression.unpack(in.format("sealed log", FORMAT), 2 * Limits.BATCH_BYTES));
    return Decoder.whole(raw, Batches::decodeVerified);
  }

  private void retain() {
    var manifests = new LinkedHashSet<ChunkId>();
    stretches.values().stream()
        .filter(stretch -> stretch.isDone() && !stretch.isCompletedExceptionally())
        .forEach(stretch -> manifests.add(stretch.join()));
    bulk.retain("sealed log", manifests);
  }

  /** The sealing of one stretch: reads on the loop and writes on workers, by turns. */
  private final class Job {
    final long from;
    final long to;
    final Chunks.Writer writer = bulk.write();
    final List<Manifest.Chunk> chunks = new ArrayList<>();
    final List<Batch> next = new ArrayList<>();
    long nextBytes;
    long totalBytes;

    Job(long from, long to) {
      this.from = from;
      this.to = to;
    }

    CompletableFuture<ChunkId> sealAfter(long position) {
      if (position >= to) {
        return env.offload(this::finish);
      }
      return history
          .read(position, to)
          .thenCompose(batches -> env.offload(() -> add(batches)))
          .thenCompose(this::sealAfter);
    }

    long add(List<Batch> batches) throws IOException {
      totalBytes += Batches.weight(batches);
      if (totalBytes > MOST_STRETCH_BYTES) {
        throw new IOException("the stretch is too large to seal");
      }
      for (Batch batch : batches) {
        if (batch.after() >= from) {
          next.add(batch);
          nextBytes += Batches.weight(batch);
        }
        if (nextBytes >= CHUNK_BYTES) {
          writeChunk();
        }
      }
      return batches.getLast().through();
    }

    ChunkId finish() throws IOException {
      if (!next.isEmpty()) {
        writeChunk();
      }
      return writer.finish(new Manifest(null, List.copyOf(chunks)));
    }

    void writeChunk() throws IOException {
      var raw = new Encoder((int) nextBytes).list(next, Batch::encode);
      var packed = new Encoder().u8(FORMAT);
      Compression.pack(raw.array(), raw.length(), packed);
      byte[] bytes = packed.toBytes();
      var chunk =
          new Manifest.Chunk(
              ChunkId.of(bytes),
              bytes.length,
              raw.length(),
              next.getFirst().after(),
              next.getLast().through());
      writer.add(chunk, bytes);
      chunks.add(chunk);
      next.clear();
      nextBytes = 0;
    }
  }
}
