package io.tidemark.publish.build;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.core.version.VersionChain;
import io.tidemark.publish.roll.StoredChain;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.util.function.Consumer;

/**
 * One step of a build, which a {@link Share} does for its groups. It and its results are records
 * that {@code Wire} can carry.
 *
 * @param <R> what it gives, any number of times
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Task<R>
    permits UploadTask,
        SnapshotTask,
        DeltaTask,
        RollTask,
        Task.Seal,
        Task.Gain,
        Task.Drop,
        Task.ReadBack {
  void run(Share share, RowSite site, Job job, Consumer<R> results) throws IOException;

  /** Makes one output of a {@link Piece} durable, under the manifest of all shares' chunks. */
  record Seal(int piece, int output, Manifest manifest) implements Task<ChunkId> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<ChunkId> results)
        throws IOException {
      results.accept(share.piece(piece).seal(output, manifest));
    }
  }

  /** See {@link Witness#gain}. */
  record Gain(int piece, long from, long to) implements Task<Digest> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Digest> results)
        throws IOException {
      results.accept(share.piece(piece).witness().gain(from, to, job));
    }
  }

  record Drop(int piece) implements Task<Void> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Void> results) throws IOException {
      share.drop(piece);
    }
  }

  /** See {@link StoredChain#readBack}. */
  record ReadBack(VersionChain chain) implements Task<Void> {
    @Override
    public void run(Share share, RowSite site, Job job, Consumer<Void> results) throws IOException {
      job.report("reading the stored version back", 0);
      share.stored(chain, site).readBack();
    }
  }
}
