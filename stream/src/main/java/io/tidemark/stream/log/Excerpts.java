package io.tidemark.stream.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchId;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Limits;
import io.tidemark.core.Selection;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Cuts batches for a node's children, and keeps each excerpt while it is asked for. So a batch is
 * read once, and cut once for each {@link Selection}, however many children there are. Large
 * batches are cut by a worker, one at a time. Used on the loop.
 */
public final class Excerpts {
  /** So much takes about a millisecond to read and cut. */
  public static final int ON_LOOP_BYTES = 256 << 10;

  /** Longer than a round, and than the time between two fragments to a slow child. */
  private static final Duration KEEP_UNUSED = Duration.ofSeconds(1);

  private static final class Entry {
    final Batch source;
    final Map<Selection, CompletableFuture<Batch>> cuts = new HashMap<>();

    /** Of a large batch, those that its next job will cut. */
    final Map<Selection, CompletableFuture<Batch>> queued = new LinkedHashMap<>();

    /** Kept only for a small one. */
    @Nullable BatchIndex index;

    long bytes;
    long usedNanos;

    Entry(Batch source) {
      this.source = source;
    }
  }

  private final Env env;
  private final LongSupplier limitBytes;

  /** Least recently used first. */
  private final LinkedHashMap<BatchId, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private CompletableFuture<?> jobs = completedFuture(null);
  private long bytes;
  private boolean sweeping;

  /** Like a {@link Window}, it may pass its limit by the largest batch. */
  public Excerpts(Env env, LongSupplier limitBytes) {
    this.env = env;
    this.limitBytes = limitBytes;
  }

  /**
   * Exactly what is wanted of a batch, or all of one that has no excerpts. Safe on any thread.
   *
   * @throws MalformedException if the batch lacks some of that, or fails its chain
   */
  public static Batch cut(Batch batch, Selection wanted) {
    return cut(batch, BatchIndex.ifItHasExcerpts(batch), wanted);
  }

  private static Batch cut(Batch batch, @Nullable BatchIndex index, Selection wanted) {
    return index == null ? batch : index.excerpt(wanted).repacked();
  }

  /** The same, shared among all who ask. It is complete at once unless the batch is large. */
  public CompletableFuture<Batch> of(Batch batch, Selection wanted) {
    Entry entry = entries.computeIfAbsent(BatchId.of(batch), _ -> new Entry(batch));
    entry.usedNanos = env.clock().nanos();
    CompletableFuture<Batch> cut = entry.cuts.get(wanted);
    if (cut == null) {
      cut = isLarge(entry.source) ? cutLater(entry, wanted) : cutNow(entry, wanted);
      entry.cuts.put(wanted, cut);
      sweepSoon();
    }
    return cut;
  }

  /**
   * The excerpts of the leading batches that fit this size, and of the first in any case. A worker
   * cuts them, as old log is seldom wanted by two children at once.
   */
  public CompletableFuture<List<Batch>> ofOld(List<Batch> batches, Selection wanted, int maxBytes) {
    return env.compute(() -> {
      var cuts = new ArrayList<Batch>();
      long taken = 0;
      for (int i = 0; i < batches.size() && taken < maxBytes && !isLarge(batches.get(i)); i++) {
        cuts.add(cut(batches.get(i), wanted));
        taken += Batches.weight(cuts.getLast());
      }
      return cuts;
    });
  }

  /** The same for those that are at hand, or quick to cut: none while the first is being cut. */
  public List<Batch> ofRecent(List<Batch> batches, Selection wanted, int maxBytes) {
    var cuts = new ArrayList<Batch>(batches.size());
    long taken = 0;
    for (Batch batch : batches) {
      CompletableFuture<Batch> cut = of(batch, wanted);
      if (!cut.isDone() || cut.isCompletedExceptionally()) {
        break;
      }
      taken += Batches.weight(cut.resultNow());
      if (taken > maxBytes && !cuts.isEmpty()) {
        break;
      }
      cuts.add(cut.resultNow());
    }
    return cuts;
  }

  public static boolean isLarge(Batch batch) {
    return batch.rawLength() > ON_LOOP_BYTES;
  }

  private CompletableFuture<Batch> cutNow(Entry entry, Selection wanted) {
    try {
      if (entry.index == null) {
        BatchIndex index = BatchIndex.ifItHasExcerpts(entry.source);
        entry.index = index;
        weigh(entry, index == null ? 0 : index.heapBytes());
      }
      Batch cut = cut(entry.source, entry.index, wanted);
      weigh(entry, Batches.weight(cut));
      return completedFuture(cut);
    } catch (MalformedException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Batch> cutLater(Entry entry, Selection wanted) {
    if (entry.queued.isEmpty()) {
      // The rest of the round adds its selections first.
      jobs = jobs.thenComposeAsync(_ -> cutQueued(entry), env.loop());
    }
    return entry.queued.computeIfAbsent(wanted, _ -> new CompletableFuture<>());
  }

  private CompletableFuture<?> cutQueued(Entry entry) {
    var asked = new LinkedHashMap<>(entry.queued);
    entry.queued.clear();
    return env.compute(() -> BatchIndex.ifItHasExcerpts(entry.source))
        .thenCompose(index -> {
          var all = new ArrayList<CompletableFuture<?>>();
          asked.forEach((wanted, result) ->
              all.add(
                  env.compute(() -> cut(entry.source, index, wanted))
                      .thenAccept(cut -> {
                        entry.usedNanos = env.clock().nanos();
                        weigh(entry, Batches.weight(cut));
                        result.complete(cut);
                      })));
          return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new));
        })
        .exceptionally(failure -> {
          asked.values().forEach(result -> result.completeExceptionally(failure));
          return null;
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private void weigh(Entry entry, long more) {
    if (entries.get(BatchId.of(entry.source)) == entry) {
      entry.bytes += more;
      bytes += more;
    }
    while (bytes > limitBytes.getAsLong() + Limits.BATCH_BYTES && entries.size() > 1) {
      bytes -= entries.pollFirstEntry().getValue().bytes;
    }
  }

  private void sweepSoon() {
    if (!sweeping && !entries.isEmpty()) {
      sweeping = true;
      env.loop().schedule(KEEP_UNUSED.dividedBy(4), this::sweep);
    }
  }

  private void sweep() {
    long since = env.clock().nanos() - KEEP_UNUSED.toNanos();
    while (!entries.isEmpty() && entries.firstEntry().getValue().usedNanos < since) {
      bytes -= entries.pollFirstEntry().getValue().bytes;
    }
    sweeping = false;
    sweepSoon();
  }
}
