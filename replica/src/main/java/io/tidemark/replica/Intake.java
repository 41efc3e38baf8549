package io.tidemark.replica;

import io.tidemark.bulk.Download;
import io.tidemark.core.RowChunk;
import io.tidemark.core.io.Env;
import io.tidemark.store.PreparedChunk;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a download's chunks and unpacks them on workers, a few ahead of whoever stages them. */
final class Intake {
  private final Env env;
  private final Download download;
  private final Pacer pacer;
  private final Runnable wake;
  private final Consumer<Throwable> failed;
  private final ArrayDeque<PreparedChunk> unpacked = new ArrayDeque<>();
  private int underWay;
  private boolean ended;

  Intake(Env env, Download download, Pacer pacer, Runnable wake, Consumer<Throwable> failed) {
    this.env = env;
    this.download = download;
    this.pacer = pacer;
    this.wake = wake;
    this.failed = failed;
  }

  /** The next chunk, or null if none is at hand; {@code wake} runs when that changes. */
  @Nullable PreparedChunk poll() {
    PreparedChunk chunk = unpacked.poll();
    int ahead = pacer.unlimited() ? 8 : 2;
    while (!ended && underWay + unpacked.size() < ahead) {
      underWay++;
      download
          .next()
          .thenComposeAsync(this::unpack, env.loop())
          .whenCompleteAsync(this::arrived, env.loop());
    }
    return chunk;
  }

  private CompletableFuture<Optional<PreparedChunk>> unpack(Optional<Download.Piece> piece) {
    return pacer.offload(() -> piece.map(it -> PreparedChunk.of(RowChunk.unpack(it.bytes()))));
  }

  private void arrived(Optional<PreparedChunk> chunk, @Nullable Throwable error) {
    if (error != null) {
      ended = true;
      failed.accept(error);
      return;
    }
    underWay--;
    chunk.ifPresentOrElse(unpacked::add, () -> ended = true);
    wake.run();
  }

  /** Whether every chunk has been handed out. */
  boolean exhausted() {
    return ended && underWay == 0 && unpacked.isEmpty();
  }
}
