package io.tidemark.bulk;

import io.tidemark.core.version.Manifest;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One caller's download. Its public methods hand over to the loop, which owns the rest. */
final class OpenDownload implements Download {
  private final SwarmHost site;
  private final Chunks.Fetch how;
  private final Predicate<Manifest.Chunk> filter;
  private final CompletableFuture<Manifest> manifest = new CompletableFuture<>();
  private final Deque<CompletableFuture<Optional<Piece>>> takers = new ArrayDeque<>();
  private final List<CompletableFuture<Void>> storers = new ArrayList<>();
  private final BitSet wanted = new BitSet();
  private final BitSet untaken = new BitSet();
  private final BitSet reading = new BitSet();
  private final BitSet arrived = new BitSet();
  private @Nullable Holdings holdings;
  private boolean selected;
  private boolean securing;
  private long wantedBytes;
  private long arrivedBytes;
  private volatile boolean read;
  private volatile double progress;
  private volatile @Nullable Exception end;

  OpenDownload(SwarmHost site, Chunks.Fetch how, Predicate<Manifest.Chunk> filter) {
    this.site = site;
    this.how = how;
    this.filter = filter;
  }

  @Override
  public CompletableFuture<Manifest> manifest() {
    return manifest.copy();
  }

  @Override
  public CompletableFuture<Optional<Piece>> next() {
    read = true;
    return enqueue(takers);
  }

  @Override
  public CompletableFuture<Void> stored() {
    return enqueue(storers);
  }

  @Override
  public double progress() {
    return progress;
  }

  @Override
  public void close() {
    if (end == null) {
      site.env.loop().execute(this::abandon);
    }
  }

  void attach(Holdings source) {
    if (end == null) {
      holdings = source;
      source.add(this);
    }
  }

  Chunks.Fetch urgency() {
    return how;
  }

  boolean isRemote() {
    return how != Chunks.Fetch.LOCAL;
  }

  /** Whether a caller has ever asked for a chunk. */
  boolean isRead() {
    return read;
  }

  /** Whether a caller is waiting for a chunk. */
  boolean isAwaited() {
    return !takers.isEmpty();
  }

  BitSet wanted() {
    return wanted;
  }

  BitSet untaken() {
    return untaken;
  }

  /** Hands a chunk to a waiting caller while it is still in memory. */
  void offer(int index, byte[] bytes) {
    while (holdings != null && untaken.get(index) && !reading.get(index) && !takers.isEmpty()) {
      arrive(holdings, index);
      untaken.set(
          index, !takers.remove().complete(Optional.of(new Piece(holdings.chunk(index), bytes))));
    }
  }

  /** Answers whatever can be answered. */
  void advance(@Nullable Manifest known) {
    Holdings source = holdings;
    if (source == null || end != null) {
      return;
    }
    if (known != null && !selected && !select(known)) {
      return;
    }
    BitSet atHand = source.atHand();
    if (!isRemote()
        && (!selected
            || !ChunkSets.minus(storers.isEmpty() ? untaken : wanted, atHand).isEmpty())) {
      fail(
          new IOException(
              Objects.requireNonNullElse(
                  site.disk.problem(), "a chunk or its manifest is missing or damaged on disk")));
      return;
    }
    if (selected) {
      ChunkSets.minus(ChunkSets.both(wanted, atHand), arrived).stream()
          .forEach(index -> arrive(source, index));
      handOut(source, ChunkSets.minus(ChunkSets.both(untaken, atHand), reading));
    }
    secure(source);
  }

  void abandon() {
    fail(new CancellationException("the download was closed"));
  }

  private <T> CompletableFuture<T> enqueue(Collection<CompletableFuture<T>> queue) {
    Exception ended = end;
    if (ended != null) {
      return CompletableFuture.failedFuture(ended);
    }
    var future = new CompletableFuture<T>();
    site.env
        .loop()
        .execute(() -> {
          Exception endedSince = end;
          if (endedSince != null) {
            future.completeExceptionally(endedSince);
          } else {
            queue.add(future);
            Optional.ofNullable(holdings).ifPresent(Holdings::changed);
          }
        });
    return future;
  }

  private boolean select(Manifest known) {
    try {
      for (int i = 0; i < known.chunks().size(); i++) {
        if (filter.test(known.chunks().get(i))) {
          wanted.set(i);
          wantedBytes += known.chunks().get(i).bytes() + 1;
        }
      }
    } catch (RuntimeException e) {
      fail(e);
      return false;
    }
    untaken.or(wanted);
    selected = true;
    progress = wanted.isEmpty() ? 1 : 0;
    manifest.complete(known);
    return true;
  }

  private void arrive(Holdings source, int index) {
    if (!arrived.get(index)) {
      arrived.set(index);
      arrivedBytes += source.chunk(index).bytes() + 1;
      progress = (double) arrivedBytes / wantedBytes;
    }
  }

  private void handOut(Holdings source, BitSet ready) {
    while (untaken.isEmpty() && !takers.isEmpty()) {
      takers.remove().complete(Optional.empty());
    }
    ready.stream()
        .limit(Math.max(0, takers.size() - reading.cardinality()))
        .forEach(index -> {
          reading.set(index);
          source.read(
              index,
              bytes -> {
                reading.clear(index);
                if (bytes != null) {
                  offer(index, bytes);
                }
                source.changed();
              });
        });
  }

  private void secure(Holdings source) {
    if (storers.isEmpty() || securing) {
      return;
    }
    String problem = site.disk.problem();
    if (selected && isStored(source)) {
      securing = true;
      source.secure(
          wanted,
          failure -> {
            securing = false;
            if (failure != null || isStored(source)) {
              answerStorers(failure);
            }
            source.changed();
          });
    } else if (problem != null) {
      answerStorers(new IOException(problem));
    }
  }

  private boolean isStored(Holdings source) {
    return ChunkSets.minus(wanted, source.stored()).isEmpty();
  }

  private void answerStorers(@Nullable Exception failure) {
    for (CompletableFuture<Void> storer : storers) {
      if (failure == null) {
        storer.complete(null);
      } else {
        storer.completeExceptionally(failure);
      }
    }
    storers.clear();
  }

  private void fail(Exception reason) {
    if (end == null) {
      end = reason;
      if (holdings != null) {
        holdings.remove(this);
      }
      manifest.completeExceptionally(reason);
      takers.forEach(taker -> taker.completeExceptionally(reason));
      takers.clear();
      answerStorers(reason);
    }
  }
}
