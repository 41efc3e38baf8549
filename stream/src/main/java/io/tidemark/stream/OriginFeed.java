package io.tidemark.stream;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Node;
import io.tidemark.core.ShardDigests;
import io.tidemark.core.StateDigest;
import io.tidemark.core.Tick;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An origin's durable log, and the root of the stream. Beside catalog, head and upstream, Feed's
 * methods are for the loop; the rest for any thread.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class OriginFeed implements Feed {
  /** Opens the log, which blocks. */
  public OriginFeed(Env env, Disk disk, Node self, Bulk bulk, StreamSettings settings)
      throws IOException {}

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

  /** Append every applied batch, replayed ones too. */
  public void append(Batch batch) {
    throw new UnsupportedOperationException();
  }

  public void tick(Tick tick) {
    throw new UnsupportedOperationException();
  }

  public void agreed(StateDigest digest) {
    throw new UnsupportedOperationException();
  }

  /** Also passed on to Bulk. */
  public void catalog(Catalog catalog) {
    throw new UnsupportedOperationException();
  }

  public void serving(boolean caughtUp) {
    throw new UnsupportedOperationException();
  }

  /** Completes once all appended so far is durable; fails if the disk does. */
  public CompletableFuture<Void> sync() {
    throw new UnsupportedOperationException();
  }

  /**
   * Copies what the disk lacks of this range from peers, and syncs. Fails in a bounded time without
   * progress.
   */
  public CompletableFuture<Void> fill(long after, long through, List<Node> peers) {
    throw new UnsupportedOperationException();
  }

  public void dropThrough(long position) {
    throw new UnsupportedOperationException();
  }

  /** The disk holds nothing at or before this position. */
  public long after() {
    throw new UnsupportedOperationException();
  }

  public long bytes() {
    throw new UnsupportedOperationException();
  }

  /**
   * Blocks. A batch end at or before which everything was saved before this time; errs early, by up
   * to a segment.
   */
  public long positionAt(long wallMillis) {
    throw new UnsupportedOperationException();
  }

  /**
   * For workers: blocks, and throws UncheckedIOException. Starts with the batch that contains after
   * + 1.
   */
  public Iterator<Batch> batches(long after, long through) {
    throw new UnsupportedOperationException();
  }

  public int children() {
    throw new UnsupportedOperationException();
  }

  public @Nullable String problem() {
    throw new UnsupportedOperationException();
  }

  /** Called on the loop. */
  public void onReports(Consumer<List<Report>> consumer) {
    throw new UnsupportedOperationException();
  }

  /** Called on the loop with a version. */
  public void onShardDigests(LongFunction<@Nullable ShardDigests> source) {
    throw new UnsupportedOperationException();
  }

  public CompletableFuture<Void> close() {
    throw new UnsupportedOperationException();
  }
}
