package io.tidemark.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.core.io.Env;
import io.tidemark.stream.history.History;
import io.tidemark.stream.log.Live;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of {@link Feed} that is the same wherever the batches come from. */
abstract class LocalFeed implements Feed {
  abstract Live live();

  abstract History history();

  /** Safe on any thread. */
  @Override
  public final @Nullable Catalog catalog() {
    return live().catalog();
  }

  /** Safe on any thread. */
  @Override
  public final long head() {
    return live().head();
  }

  @Override
  public final CompletableFuture<List<Batch>> read(long after) {
    return history().readExactly(after);
  }

  @Override
  public final @Nullable Tick tickAt(long position) {
    return live().tickAt(position);
  }

  @Override
  public final List<StateDigest> agreedDigests() {
    return live().agreedDigests();
  }

  /** An origin asks the others, as it is its own table that is in doubt. */
  @Override
  public final CompletableFuture<ShardDigests> shardDigests(long version) {
    return history().shardDigests(version);
  }

  @Override
  public final Runnable listen(Runnable listener) {
    return live().listen(listener);
  }

  /** Runs an action on the loop, and gives its outcome. */
  static <T> CompletableFuture<T> onLoop(Env env, Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, env.loop()).thenCompose(outcome -> outcome);
  }
}
