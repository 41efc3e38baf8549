package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.bulk.Download;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Groups;
import io.tidemark.core.version.ChunkId;
import io.tidemark.core.version.Manifest;
import io.tidemark.store.ImageNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** The downloads of all that one step loads. They run side by side. */
final class ChainDownload {
  private final Chunks bulk;
  private final boolean local;
  private final Groups groups;
  private final List<Transfer> links;
  private final List<Download> downloads;
  private final CompletableFuture<List<Manifest>> manifests;

  /** {@code adopts} says that the step continues no table, and that the served rows will stay. */
  ChainDownload(ReplicaParts parts, Step step, Chunks.Fetch how, Groups groups, boolean adopts) {
    this.bulk = parts.chunks();
    this.local = how == Chunks.Fetch.LOCAL;
    this.groups = groups;
    links = step.links();
    Predicate<Manifest.Chunk> wanted = chunk -> step.wants(chunk) && groups.overlaps(chunk);
    boolean reuses = adopts && how == Chunks.Fetch.TABLE && AdoptionDownload.suits(parts, step);
    downloads =
        links.stream()
            .map(link ->
                reuses && link.equals(step.transfer())
                    ? new AdoptionDownload(parts, link.manifest(), wanted)
                    : parts.chunks().fetch(link.manifest(), how, wanted))
            .toList();
    List<CompletableFuture<Manifest>> each = downloads.stream().map(Download::manifest).toList();
    manifests = all(each).thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  private static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** See {@link AdoptionDownload#isPartial}. */
  boolean isPartial() {
    return downloads.getFirst() instanceof AdoptionDownload first && first.isPartial();
  }

  List<ChunkId> ids() {
    return links.stream().map(Transfer::manifest).toList();
  }

  Groups groups() {
    return groups;
  }

  Download link(int number) {
    return downloads.get(number);
  }

  /** Whether a link is an image of this node's memory. The manifests must have come. */
  boolean isImage(int number) {
    return ImageNames.areIn(manifests.resultNow().get(number));
  }

  /** Whether a link holds whole shards, and is no delta. The manifests must have come. */
  boolean isSnapshot(int number) {
    return Objects.requireNonNull(manifests.resultNow().get(number).table()).base() == 0;
  }

  /** The names of a link that is an image, which only this node's disk has. */
  CompletableFuture<byte[]> namesOf(int number) {
    Download names =
        bulk.fetch(links.get(number).manifest(), Chunks.Fetch.LOCAL, ImageNames::areIn);
    return names
        .next()
        .thenApply(piece -> piece.orElseThrow().bytes())
        .whenComplete((_, _) -> names.close());
  }

  CompletableFuture<List<Manifest>> manifests() {
    return manifests;
  }

  /**
   * What a snapshot of the largest version on the way would be like, to forecast memory by. The
   * manifests must have come.
   */
  Manifest forecast() {
    List<Manifest> all = manifests.resultNow().stream().map(this::sliced).toList();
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

  /** The same for the first link alone. */
  Manifest snapshot() {
    return sliced(manifests.resultNow().getFirst());
  }

  /** About what a manifest of these groups alone would be like. Only its sizes count. */
  private Manifest sliced(Manifest manifest) {
    Manifest.Table of = Objects.requireNonNull(manifest.table());
    BitSet shards = groups.shards();
    var chunks = new ArrayList<Manifest.Chunk>();
    for (Manifest.Chunk chunk : manifest.chunks()) {
      long held = shards.get((int) chunk.from(), (int) chunk.to()).cardinality();
      long all = of.held().shards().get((int) chunk.from(), (int) chunk.to()).cardinality();
      int bytes = (int) (chunk.rawBytes() * held / Math.max(1, all));
      chunks.add(
          new Manifest.Chunk(
              chunk.id(), chunk.bytes(), bytes, chunk.from(), chunk.to(), null, chunk.small()));
    }
    long rows = of.rows() * groups.size() / of.held().size();
    long rowBytes = of.rowBytes() * groups.size() / of.held().size();
    return new Manifest(
        new Manifest.Table(
            of.logId(),
            of.version(),
            of.base(),
            of.position(),
            of.chain(),
            of.digest(),
            rows,
            rowBytes),
        chunks);
  }

  /** As {@link Download#stored}. */
  CompletableFuture<Void> stored() {
    // An image was durable before any file named it. To make sure would read and write it again.
    return local
        ? manifests.thenCompose(
            _ -> isImage(0) ? CompletableFuture.completedFuture(null) : allStored())
        : allStored();
  }

  private CompletableFuture<Void> allStored() {
    return all(downloads.stream().map(Download::stored).toList());
  }

  /** About how much of it has come from other nodes. */
  long arrivedBytes() {
    return (long)
        (progress() * (double) groups.shareOf(links.stream().mapToLong(Transfer::bytes).sum()));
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
