package io.tidemark.bulk;

import io.tidemark.core.version.Manifest;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A manifest's chunks on their way to this node. It goes on, through any failure, until it is
 * complete or closed. Safe on any thread; futures complete on the bulk loop or a worker.
 */
public interface Download extends AutoCloseable {
  /** A chunk whose hash has been checked. */
  record Piece(Manifest.Chunk chunk, byte[] bytes) {}

  CompletableFuture<Manifest> manifest();

  /**
   * A wanted chunk that this download has not yet handed out, in any order; empty after the last.
   * Several calls may be open at once. Chunks come to the disk whether or not anyone takes them.
   * Without a working disk only a few wait in memory, and taking them sets the pace.
   */
  CompletableFuture<Optional<Piece>> next();

  /**
   * Completes once the manifest and every wanted chunk are durable here; fails if the disk does.
   */
  CompletableFuture<Void> stored();

  /** The share of the wanted bytes that have arrived, from 0 to 1. */
  double progress();

  /** Stops fetching and fails open futures. Stored chunks stay for as long as they are retained. */
  @Override
  void close();
}
