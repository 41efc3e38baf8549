package io.tidemark.stream.history;

import io.tidemark.bulk.Bulk;
import io.tidemark.bulk.Chunks;
import io.tidemark.core.Batch;
import io.tidemark.core.Groups;
import io.tidemark.core.Limits;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.Compression;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Batches;
import io.tidemark.stream.log.Excerpts;
import io.tidemark.stream.log.Live;
import io.tidemark.stream.log.LogRanges.Stretch;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns stretches of a relay's log into chunks, for children far behind to trade among themselves.
 *
 * <p>A stretch is the batches that start within one multiple of a fixed length, and its chunks are
 * cut by size from its start. So every child gets the same manifest, from whichever relay. Where a
 * whole stretch is not yet there or not wanted, a crowd is given a half, down to a sixteenth. Each
 * {@link Selection} has stretches of its own, which hold its excerpts.
 */
public final class Sealer {
  private static final int FORMAT = 1;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long MAX_STRETCH_BYTES = 256 << 20;

  /** A chunk holds whole batches, and sealing makes several copies. Larger ones go in fragments. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  // These two count whole stretches. One of a selection counts as its share, and at least an
  // eighth.
  private static final int STRETCHES_KEPT = 32;
  private static final int MAX_AT_ONCE = 2;

  private static final int MAX_HALVINGS = 4;
  private static final Duration DISK_DEADLINE = Duration.ofSeconds(5);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(30);

  /** A stretch, and what is sealed of its batches. */
  private record Part(Stretch stretch, Selection selection) {
    double share() {
      return Math.max(1.0 / 8, (double) selection.groups().size() / Groups.COUNT);
    }
  }

  private final Env env;
  private final Live live;
  private final History history;
  private final Bulk bulk;
  private final long length;

  /** Least recently asked for first. */
  private final Map<Part, CompletableFuture<ChunkId>> stretches =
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
   * The manifest of the whole stretch that holds what follows the position; null if little of one
   * is wanted.
   */
  @Nullable CompletableFuture<ChunkId> seal(long after, long through, Selection wanted) {
    return around(after, through, wanted, 0).findFirst().map(this::seal).orElse(null);
  }

  /**
   * The same for a stretch of any length. A swarm is slower than direct answers until a crowd waits
   * for those, so without one this gives only what is sealed already.
   */
  @Nullable CompletableFuture<ChunkId> sealPart(
      long after, long through, Selection wanted, boolean crowded) {
    List<Part> fitting = around(after, through, wanted, MAX_HALVINGS).toList();
    return fitting.stream()
        .filter(stretches::containsKey)
        .findFirst()
        .or(() -> crowded ? fitting.stream().findFirst() : Optional.empty())
        .map(this::seal)
        .orElse(null);
  }

  /** The stretches that can be sealed and of which an eighth is wanted, longest first. */
  private Stream<Part> around(long after, long through, Selection wanted, int mostHalvings) {
    return IntStream.rangeClosed(0, mostHalvings)
        .mapToLong(halvings -> Math.max(1, length >> halvings))
        .mapToObj(size -> new Stretch(after - after % size, after - after % size + size))
        .filter(stretch -> stretch.after() >= live.logAfter() && stretch.through() <= live.head())
        .filter(stretch ->
            Math.min(through, stretch.through()) - after
                >= (stretch.through() - stretch.after()) / 8)
        .map(stretch -> new Part(stretch, wanted));
  }

  private @Nullable CompletableFuture<ChunkId> seal(Part part) {
    if (history.isDiskStalled()) {
      return null;
    }
    if (era != history.era()) {
      era = history.era();
      stretches.clear();
    }
    CompletableFuture<ChunkId> known = stretches.get(part);
    if (known != null || count(other -> !other.isDone()) >= MAX_AT_ONCE) {
      return known;
    }
    while (count(_ -> true) + part.share() > STRETCHES_KEPT) {
      stretches.remove(stretches.keySet().iterator().next());
    }
    var job = new Job(part);
    CompletableFuture<ChunkId> sealed = job.sealAfter(job.from);
    stretches.put(part, sealed);
    sealed.whenComplete((_, failure) -> {
      retain();
      env.workers().execute(job.writer::close);
      if (failure != null) {
        env.loop().schedule(RETRY_AFTER, () -> stretches.remove(part, sealed));
      }
    });
    return sealed;
  }

  private double count(Predicate<CompletableFuture<ChunkId>> which) {
    return stretches.entrySet().stream()
        .filter(each -> which.test(each.getValue()))
        .mapToDouble(each -> each.getKey().share())
        .sum();
  }

  /** Lets go of the stretches that start before the log that the origins keep. */
  public void trim() {
    if (stretches.keySet().removeIf(part -> part.stretch.after() < live.logAfter())) {
      retain();
    }
  }

  /** A chunk of these encoded batches. */
  static byte[] pack(Encoder batches) {
    var packed = new Encoder().u8(FORMAT);
    Compression.pack(batches.array(), batches.length(), packed);
    return packed.toBytes();
  }

  static List<Batch> unpack(byte[] chunk, Selection needed) {
    byte[] raw =
        Decoder.whole(
            chunk,
            in -> Compression.unpack(in.format("sealed log", FORMAT), 2 * Limits.BATCH_BYTES));
    return Decoder.whole(raw, in -> Batches.decodeVerified(in, needed));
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
    final Selection selection;
    final Chunks.Writer writer = bulk.write();
    final List<Manifest.Chunk> chunks = new ArrayList<>();
    final List<Batch> next = new ArrayList<>();
    long nextBytes;
    long totalBytes;

    Job(Part part) {
      this.from = part.stretch.after();
      this.to = part.stretch.through();
      this.selection = part.selection;
    }

    CompletableFuture<ChunkId> sealAfter(long position) {
      if (position >= to) {
        return onDisk(this::finish);
      }
      return history
          .read(position, to)
          .thenCompose(batches -> onDisk(() -> add(batches)))
          .thenCompose(this::sealAfter);
    }

    /** Fails if the disk hangs, so that the children who wait are answered directly. */
    <T> CompletableFuture<T> onDisk(Callable<T> work) {
      CompletableFuture<T> result = env.offload(work);
      Loop.Timer deadline =
          env.loop()
              .schedule(
                  DISK_DEADLINE,
                  () -> result.completeExceptionally(new IOException("the disk does not answer")));
      return result.whenComplete((_, _) -> deadline.cancel());
    }

    long add(List<Batch> batches) throws IOException {
      totalBytes += Batches.weight(batches);
      if (totalBytes > MAX_STRETCH_BYTES) {
        throw new IOException("the stretch is too large to seal");
      }
      for (Batch batch : batches) {
        if (batch.after() >= from) {
          if (Batches.weight(batch) > MAX_BATCH_BYTES) {
            throw new IOException("a batch is too large to seal");
          }
          next.add(selection.isWhole() ? batch : Excerpts.cut(batch, selection));
          nextBytes += Batches.weight(next.getLast());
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
      byte[] bytes = pack(raw);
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
