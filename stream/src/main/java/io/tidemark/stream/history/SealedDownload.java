package io.tidemark.stream.history;

import io.tidemark.bulk.Download;
import io.tidemark.core.Batch;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes the chunks of a sealed stretch from the bulk plane, one at a time, and unpacks them. */
final class SealedDownload {
  private static final Duration CHUNK_DEADLINE = Duration.ofSeconds(5);

  /** For a disk that hangs. On a node that is merely busy, direct answers would be no quicker. */
  private static final Duration STORE_DEADLINE = Duration.ofSeconds(30);

  /** How long the chunks stay on offer to siblings that are catching up too. */
  private static final Duration SHARE_FOR = Duration.ofSeconds(20);

  private final Env env;
  private final Download download;
  private final Selection needed;
  private final Function<List<Batch>, CompletableFuture<Void>> store;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  private SealedDownload(
      Env env,
      Download download,
      Selection needed,
      Function<List<Batch>, CompletableFuture<Void>> store) {
    this.env = env;
    this.download = download;
    this.needed = needed;
    this.store = store;
  }

  /** Completes on the loop once every chunk is stored, and fails if they stop coming. */
  static CompletableFuture<Void> run(
      Env env,
      Download download,
      Selection needed,
      Function<List<Batch>, CompletableFuture<Void>> store) {
    var sealed = new SealedDownload(env, download, needed, store);
    sealed.done.whenComplete((_, failure) ->
        env.loop().schedule(failure == null ? SHARE_FOR : Duration.ZERO, download::close));
    sealed.takeNext();
    return sealed.done;
  }

  private void takeNext() {
    within(CHUNK_DEADLINE, download.next(), "no chunk came in time")
        .thenCompose(piece ->
            piece.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : within(
                        STORE_DEADLINE,
                        unpackAndStore(piece.get()),
                        "the disk took no chunk in time")
                    .thenApply(_ -> true))
        .whenComplete((more, failure) -> {
          if (failure != null) {
            done.completeExceptionally(failure);
          } else if (more && !done.isDone()) {
            takeNext();
          } else {
            done.complete(null);
          }
        });
  }

  private CompletableFuture<Void> unpackAndStore(Download.Piece piece) {
    return env.compute(() -> Sealer.unpack(piece.bytes(), needed)).thenCompose(store);
  }

  /** The step's outcome, on the loop. If that comes late, the whole download fails. */
  private <T> CompletableFuture<T> within(Duration limit, CompletableFuture<T> step, String late) {
    Loop.Timer deadline =
        env.loop().schedule(limit, () -> done.completeExceptionally(new IOException(late)));
    return step.whenCompleteAsync((_, _) -> deadline.cancel(), env.loop());
  }
}
