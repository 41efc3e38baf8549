package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.net.Urgency;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.ledger.SetAside;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.LogLease;
import io.tidemark.publish.work.Job;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's chore of folding the log's erasures into the stored list. For one thread. */
public final class ListKeeper {
  /** Rests this many times as long as a fold took, as each writes the whole list. */
  private static final int REST_FACTOR = 5;

  private final BuildSite site;
  private final LongSupplier head;
  private final Duration patience;
  private final Supplier<List<SetAside.Kept>> setAside;
  private final Function<List<Long>, CompletableFuture<?>> redact;
  private long levelNanos = System.nanoTime();
  private long restUntilNanos = levelNanos;
  private @Nullable Lag noted;

  /** The sources that were behind the last erasure when a stored list was last brought level. */
  private record Lag(@Nullable Transfer list, Set<String> behind) {}

  /**
   * @param patience the longest that a few erasures wait to be listed
   * @param redact drops the copies of the set-aside records with these ids
   */
  public ListKeeper(
      BuildSite site,
      LongSupplier head,
      Duration patience,
      Supplier<List<SetAside.Kept>> setAside,
      Function<List<Long>, CompletableFuture<?>> redact) {
    this.site = site;
    this.head = head;
    this.patience = patience;
    this.setAside = setAside;
    this.redact = redact;
  }

  /**
   * Folds once a publish would spend about as long on the log's erasures as on the list. Between
   * folds, notes the end of each backlog while the log still shows what it held.
   */
  public void foldIfDue() throws InterruptedException, ExecutionException {
    Erasures state = site.erasures().state();
    long now = System.nanoTime();
    boolean rested = now - restUntilNanos >= 0;
    if (!state.unlisted()) {
      levelNanos = now;
      if (rested && mayBeReplaced(state)) {
        var lag = new Lag(state.list(), site.sources().behind(state.last()).keySet());
        if (!lag.equals(noted)) {
          run(job -> noteBacklogs(lag.behind(), job));
          noted = lag;
        }
      }
    } else if (rested
        && (state.last() - state.listedAt() > state.keys() / 8
            || now - levelNanos > patience.toNanos())) {
      run(job -> fold(state, state.last(), job));
    }
  }

  private boolean mayBeReplaced(Erasures state) {
    Transfer list = state.list();
    return list != null
        && state.last() > 0
        && !site.versions().isLost(list.manifest())
        && head.getAsLong() > state.listedAt();
  }

  private interface Work {
    void run(Job job) throws IOException;
  }

  private void run(Work work) throws InterruptedException, ExecutionException {
    long start = System.nanoTime();
    var job = new Job();
    var running =
        new FutureTask<>(() -> {
          work.run(job);
          return job;
        });
    Urgency.BULK.threads("erasures-").newThread(running).start();
    try {
      running.get();
    } finally {
      job.cancel();
    }
    levelNanos = System.nanoTime();
    restUntilNanos = levelNanos + Math.min(patience.toNanos(), REST_FACTOR * (levelNanos - start));
  }

  /** At the head, as only a later list replaces the stored one. */
  private void noteBacklogs(Set<String> behind, Job job) throws IOException {
    long position = job.await(site.versions().sync());
    Erasures state = site.erasures().state();
    ErasureList list = new StoredErasures(site, job).at(state, 0, _ -> {});
    if (!state.unlisted()
        && !list.erasureHistory().watches().isEmpty()
        && !list.erasureHistory().behind().equals(behind)) {
      try (var _ = new LogLease(site, job)) {
        fold(state, position, job);
      }
    }
  }

  private void fold(Erasures state, long position, Job job) throws IOException {
    store(
        seek -> new StoredErasures(site, job).watched(state, position, seek),
        /* repairs= */ false,
        job);
  }

  /** The copies go first, as the keys are known only until the list lets the log go. */
  ErasureList store(Function<Consumer<byte[]>, ErasureList> maker, boolean repairs, Job job)
      throws IOException {
    var stored = new StoredErasures(site, job);
    List<SetAside.Kept> kept = setAside.get();
    var mentions = new Mentions(kept.stream().map(SetAside.Kept::record));
    ErasureList list = maker.apply(mentions::seek);
    List<Long> ids =
        kept.stream().filter(one -> mentions.names(one.record())).map(SetAside.Kept::id).toList();
    if (!ids.isEmpty()) {
      job.await(redact.apply(ids));
    }
    stored.replace(list, repairs);
    return list;
  }
}
