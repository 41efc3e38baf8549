package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.net.Urgency;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.ledger.SetAside;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.StoredErasures;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The leader's chore of folding the log's erasures into the stored list. For one thread. */
public final class ListKeeper {
  /** Rests this many times as long as a fold took, as each writes the whole list. */
  private static final int REST_FACTOR = 5;

  private final BuildSite site;
  private final Duration patience;
  private final Supplier<List<SetAside.Kept>> setAside;
  private final Function<List<Long>, CompletableFuture<?>> redact;
  private long levelNanos = System.nanoTime();
  private long restUntilNanos = levelNanos;

  /**
   * @param patience the longest that a few erasures wait to be listed
   * @param redact drops the copies of the set-aside records with these ids
   */
  public ListKeeper(
      BuildSite site,
      Duration patience,
      Supplier<List<SetAside.Kept>> setAside,
      Function<List<Long>, CompletableFuture<?>> redact) {
    this.site = site;
    this.patience = patience;
    this.setAside = setAside;
    this.redact = redact;
  }

  /** Folds once a publish would spend about as long on the log's erasures as on the list. */
  public void foldIfDue() throws InterruptedException, ExecutionException {
    Erasures state = site.erasures().state();
    long now = System.nanoTime();
    if (!state.unlisted()) {
      levelNanos = now;
    } else if (now - restUntilNanos >= 0
        && (state.last() - state.listedAt() > state.keys() / 8
            || now - levelNanos > patience.toNanos())) {
      var job = new Job();
      var folding = new FutureTask<>(() -> fold(state, job));
      Urgency.BULK.threads("erasures-").newThread(folding).start();
      try {
        folding.get();
      } finally {
        job.cancel();
      }
      levelNanos = System.nanoTime();
      restUntilNanos = levelNanos + Math.min(patience.toNanos(), REST_FACTOR * (levelNanos - now));
    }
  }

  private ErasureList fold(Erasures state, Job job) throws IOException {
    return store(
        seek -> new StoredErasures(site, job).watched(state, state.last(), seek),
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
