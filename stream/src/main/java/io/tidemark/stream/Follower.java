package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.core.Node;
import io.tidemark.core.ShardDigests;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stream. Starts when made. Beside catalog, head and upstream, Feed's methods are for
 * the loop; the rest for any thread.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Follower implements Feed {
  public Follower(
      Env env, Disk disk, Node self, Directory directory, Bulk bulk, StreamSettings settings) {}

  @Override
  public @Nullable Catalog catalog() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long head() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<List<Batch>> read(long after) {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable Tick tickAt(long position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<StateDigest> agreedDigests() {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<ShardDigests> shardDigests(long version) {
    throw new UnsupportedOperationException();
  }

  @Override
  public @Nullable String upstream() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Runnable listen(Runnable listener) {
    throw new UnsupportedOperationException();
  }

  /** The supplier is called on the loop, a few times a second. */
  public void report(Supplier<Health> health) {
    throw new UnsupportedOperationException();
  }

  public void keepLogAfter(long position) {
    throw new UnsupportedOperationException();
  }

  public @Nullable String problem() {
    throw new UnsupportedOperationException();
  }

  /** Tells the origins that this node is going, then closes. */
  public CompletableFuture<Void> leave() {
    throw new UnsupportedOperationException();
  }

  /** Completes once the log is written out. */
  public CompletableFuture<Void> close() {
    throw new UnsupportedOperationException();
  }
}
