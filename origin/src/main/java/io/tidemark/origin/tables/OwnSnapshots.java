package io.tidemark.origin.tables;

import io.tidemark.bulk.Chunks;
import io.tidemark.consensus.raft.Message.Commit;
import io.tidemark.core.io.Env;
import io.tidemark.replica.ExactState;
import io.tidemark.replica.SnapshotWriter;
import java.util.concurrent.CompletableFuture;

/** Writes snapshots from the origin's own memory. */
public record OwnSnapshots(OriginVersions versions, Chunks chunks, CutRoom room, Env env)
    implements Snapshots {
  @Override
  public CompletableFuture<?> cut(long version, Runnable started, Commit commit) {
    return versions
        .exactState(version, 0)
        .thenComposeAsync(
            state -> {
              started.run();
              return write(state, commit).whenComplete((_, _) -> state.scan().close());
            },
            env.loop());
  }

  private CompletableFuture<?> write(ExactState state, Commit commit) {
    return env.offload(room::allowance)
        .thenCompose(allowance -> {
          Chunks.Writer writer = chunks.write();
          return SnapshotWriter.write(env, state, writer, 1, allowance)
              .thenCompose(commit::apply)
              .whenCompleteAsync((_, _) -> writer.close(), env.workers());
        });
  }
}
