package io.tidemark.publish.build;

import io.tidemark.core.ChunkId;
import io.tidemark.origin.control.Shipment;
import io.tidemark.origin.control.Versions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the other origins of a snapshot's instalments, so that they copy it while it is built. The
 * build never waits for this, and a failure costs only the head start. For the leading thread.
 */
final class PrefetchAnnouncer implements AutoCloseable {
  private final Versions versions;
  private final Shipment shipment = Shipment.draw(new SecureRandom());
  private final List<ChunkId> instalments = new ArrayList<>();
  private CompletableFuture<?> told = CompletableFuture.completedFuture(null);

  PrefetchAnnouncer(Versions versions) {
    this.versions = versions;
  }

  void add(ChunkId instalment) {
    instalments.add(instalment);
    tell(List.copyOf(instalments));
  }

  private void tell(List<ChunkId> all) {
    told = told.thenCompose(_ -> versions.sendAhead(shipment, all)).handle((_, _) -> true);
  }

  /** Completes once a majority has the finished manifests, of which the snapshot is the first. */
  CompletableFuture<Void> replicate(List<ChunkId> manifests) {
    return told.thenCompose(_ -> versions.replicate(shipment, manifests));
  }

  @Override
  public void close() {
    if (!instalments.isEmpty()) {
      tell(List.of());
    }
  }
}
