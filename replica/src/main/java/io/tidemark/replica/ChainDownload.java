package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Manifest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The downloads of all that one step loads. They run side by side. */
final class ChainDownload {
  private final List<Transfer> links;
  private final List<Download> downloads;
  private final CompletableFuture<List<Manifest>> manifests;

  ChainDownload(Chunks chunks, Step step, Chunks.Fetch how) {
    links = step.links();
    downloads =
        links.stream().map(link -> chunks.fetch(link.manifest(), how, step::wants)).toList();
    List<CompletableFuture<Manifest>> each = downloads.stream().map(Download::manifest).toList();
    manifests = all(each).thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  Download link(int number) {
    return downloads.get(number);
  }

  CompletableFuture<List<Manifest>> manifests() {
    return manifests;
  }

  /**
   * What a snapshot of the largest version on the way would be like, to forecast memory by. The
   * manifests must have come.
   */
  Manifest forecast() {
    List<Manifest> all = manifests.resultNow();
    Manifest first = all.getFirst();
    Manifest.Table largest =
        all.stream()
            .map(manifest -> Objects.requireNonNull(manifest.table()))
            .max(Comparator.comparingLong(Manifest.Table::rowBytes))
            .orElseThrow();
    var chunks = new ArrayList<>(first.chunks());
    // The deltas add no more than they hold, and no more than the rows have grown.
    long grownBytes = largest.rowBytes() - Objects.requireNonNull(first.table()).rowBytes();
    for (Manifest delta : all.subList(1, all.size())) {
      for (int i = 0; i < delta.chunks().size() && grownBytes > 0; i++) {
        chunks.add(delta.chunks().get(i));
        grownBytes -= chunks.getLast().rawBytes();
      }
    }
    return new Manifest(largest, chunks);
  }

  /** As {@link Download#stored}. */
  CompletableFuture<Void> stored() {
    return all(downloads.stream().map(Download::stored).toList());
  }

  /** As {@link Download#progress}. */
  double progress() {
    double arrived = 0;
    double total = 0;
    for (int i = 0; i < links.size(); i++) {
      long bytes = Math.max(1, links.get(i).bytes());
      arrived += bytes * downloads.get(i).progress();
      total += bytes;
    }
    return arrived / total;
  }

  void close() {
    downloads.forEach(Download::close);
  }
}
