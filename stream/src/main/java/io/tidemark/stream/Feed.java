package io.tidemark.stream;

import io.tidemark.core.Batch;
import io.tidemark.core.Catalog;
import io.tidemark.core.Tick;
import io.tidemark.core.digest.ShardDigests;
import io.tidemark.core.digest.StateDigest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The log as one node can reach it. A feed follows the live head on its own, whatever its readers
 * do, and fetches older stretches when they ask. Used from the stream's loop, where its listeners
 * run and its futures complete.
 *
 * <p>A feed follows whichever log the tree now offers, and forgets all it held if that log is
 * replaced or goes back. Readers compare log ids and chains with their own.
 */
public interface Feed {
  /** The newest catalog, perhaps remembered from disk; null before the first. */
  @Nullable Catalog catalog();

  /** The highest position known to be saved. */
  long head();

  /** Whether the log of the parent that gives the ticks ends at this position and chain. */
  default boolean parentEndsAt(long position, long chain) {
    return false;
  }

  /**
   * Some consecutive batches, about a megabyte at most unless one is larger, starting exactly after
   * a position at which a batch ends. They come from memory (the future is then already complete),
   * from disk or from upstream, and have passed their checksums. Each holds at least the node's
   * selection, so a slice reads them by group.
   *
   * <p>The list is empty if {@code after} is not below the head. The future fails, within a bounded
   * time, if no source could give them; the reader may ask again. It fails with {@link
   * InsideBatchException} if no batch of this log ends at {@code after}.
   */
  CompletableFuture<List<Batch>> read(long after);

  /** How far this node's own disk holds the log without a gap, from this position on. */
  default long heldThrough(long after) {
    return after;
  }

  /** Whether this node keeps the log on its disk, and that works at present. */
  default boolean logIsBeingWritten() {
    return false;
  }

  /** Where the log ends that an earlier process left on the disk; 0 if none is being read. */
  default long restoredHead() {
    return 0;
  }

  /** Lets the newest log after this position leave this node's disk, while that holds more. */
  default void shedLogAfter(long position, long keptBytes) {}

  /** A reader has found that this node's disk holds another history: reads none of it any more. */
  default void setFormerLogAside() {}

  /**
   * A reader is about to serve the history that is followed: the disk now keeps that one alone.
   * Never fails.
   */
  default CompletableFuture<Void> giveUpFormerLog() {
    return CompletableFuture.completedFuture(null);
  }

  /** The latest tick at or below this position, on this node's clock; null if there is none. */
  @Nullable Tick tickAt(long position);

  /** The agreed digests of the last few seconds, or the last of each version; oldest first. */
  List<StateDigest> agreedDigests();

  /** Asks an origin for a version's shard digests as it has them now. Fails in a bounded time. */
  CompletableFuture<ShardDigests> shardDigests(long version);

  /** The name of the parent that now delivers; null when cut off. An origin gives its own. */
  @Nullable String upstream();

  /**
   * Whether waiting would bring nothing: no origin serves this node, and the relays that it reaches
   * say that none serves them, and hold no more than the head.
   */
  default boolean nothingFresherInReach() {
    return false;
  }

  /** Calls the listener after any of the above has changed, until the returned action is run. */
  Runnable listen(Runnable listener);
}
