package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog;
import io.tidemark.core.Groups;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.digest.GroupDigests;
import io.tidemark.core.io.Env;
import io.tidemark.core.row.UnpackedChunk;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.ImageWriter;
import io.tidemark.store.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Writes a state as a snapshot, chunk by chunk on workers, while the table moves on. */
public final class SnapshotWriter {
  /** Says whether a snapshot of this size has room. It may block. */
  public interface Allowance {
    boolean fits(long bytes) throws IOException;
  }

  private final ExactState state;
  private final Groups held;
  private final @Nullable ImageWriter image;
  private final Chunks.Writer writer;
  private final Env paced;
  private final Allowance allowance;
  private long bytes;
  private final List<Manifest.Chunk> chunks = new ArrayList<>();
  private final CompletableFuture<Catalog.Transfer> result = new CompletableFuture<>();

  private SnapshotWriter(
      ExactState state,
      Groups held,
      @Nullable ImageWriter image,
      Chunks.Writer writer,
      Env paced,
      Allowance allowance) {
    this.held = held;
    this.allowance = allowance;
    this.state = state;
    this.image = image;
    this.writer = writer;
    this.paced = paced;
  }

  /**
   * Writes the snapshot and closes the scan. The future completes on the loop once it is durable,
   * and fails if memory does not match the kept digests. The caller closes the writer, after it has
   * retained the manifest.
   *
   * @param cores the share of one core to use
   */
  public static CompletableFuture<Catalog.Transfer> write(
      Env env, ExactState state, Chunks.Writer writer, double cores) {
    return write(env, state, writer, cores, _ -> true);
  }

  /** The same, but it fails as soon as it no longer fits. */
  public static CompletableFuture<Catalog.Transfer> write(
      Env env, ExactState state, Chunks.Writer writer, double cores, Allowance allowance) {
    Env paced = new Pacer(env, cores).paced(env);
    return new SnapshotWriter(state, Groups.ALL, null, writer, paced, allowance).start();
  }

  /** As {@link #write}, for a snapshot that stays on its machine, or an image of memory. */
  static CompletableFuture<Catalog.Transfer> checkpoint(
      Env env,
      ExactState state,
      Groups held,
      boolean asImage,
      Chunks.Writer writer,
      double cores,
      Allowance allowance) {
    ImageWriter image = asImage ? new ImageWriter(state.scan()) : null;
    return new SnapshotWriter(
            state, held, image, writer, new Pacer(env, cores).paced(env), allowance)
        .start();
  }

  private CompletableFuture<Catalog.Transfer> start() {
    proceed();
    return result.whenComplete((transfer, error) -> state.scan().close());
  }

  private void proceed() {
    paced
        .offload(this::writeNext)
        .whenComplete((finished, error) -> {
          if (error != null) {
            result.completeExceptionally(error);
          } else {
            finished.ifPresentOrElse(result::complete, this::proceed);
          }
        });
  }

  private Optional<Catalog.Transfer> writeNext() throws IOException {
    Scan scan = state.scan();
    UnpackedChunk rows = image == null ? scan.next() : image.next();
    if (rows != null && !held.shards().get(rows.firstShard(), rows.endShard()).isEmpty()) {
      chunks.add(writer.add(rows));
      bytes += chunks.getLast().bytes();
      if (!allowance.fits(bytes)) {
        throw new IOException("the origins' disks have too little room for it");
      }
      return Optional.empty();
    }
    var table =
        new Manifest.Table(
            state.logId(),
            scan.version(),
            0,
            scan.position(),
            state.chain(),
            scan.digest(),
            scan.rows(),
            scan.rowBytes(),
            GroupDigests.ofShards(scan.shardDigests()),
            held);
    List<Digest> shards = scan.shardDigests();
    chunks.replaceAll(chunk -> chunk.digestedFrom(shards));
    if (image != null) {
      chunks.add(writer.add(image.names()));
    }
    var manifest = new Manifest(table, chunks, state.cursors());
    return Optional.of(
        new Catalog.Transfer(writer.finish(manifest), 0, scan.position(), manifest.bytes()));
  }
}
