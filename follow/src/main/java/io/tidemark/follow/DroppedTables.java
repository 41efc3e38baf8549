package io.tidemark.follow;

import io.tidemark.api.status.Drops;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.transfer.backup.DropTransfer;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Copies the followed cluster's record of dropped tables, so that after a failover no subscriber
 * waits for one. It has a thread of its own, as a call may wait for a feature, and the log must
 * not.
 */
public final class DroppedTables implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final Origins followed;
  private final Origins origins;
  private final Consumer<String> progress;
  private Drops copied = Drops.NONE;
  private String told = "";
  private volatile boolean closed;

  public DroppedTables(Origins followed, Origins origins, Consumer<String> progress) {
    this.followed = followed;
    this.origins = origins;
    this.progress = progress;
  }

  /** Copies until it is closed. */
  public void start() {
    Thread.ofPlatform().name("dropped-tables").daemon().start(this::run);
  }

  private void run() {
    while (!closed) {
      try {
        copy();
      } catch (UnavailableException | RefusedException _) {
        // The copy of the log meets the same fault, and reports it.
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  /** Copies once. */
  public synchronized void copy() {
    if (!followed.table().equals(origins.table())) {
      return; // The clusters do not mean the same tables by their names.
    }
    Drops there = DropTransfer.read(followed).orElse(Drops.NONE);
    if (there.equals(copied) || !there.features().contains(Features.STRICT_RULES)) {
      return;
    }
    String why = DropTransfer.restore(origins, there).orElse("");
    if (why.isEmpty()) {
      copied = there;
    } else if (!why.equals(told)) {
      progress.accept(
          "this cluster cannot note that %s were dropped (%s)".formatted(there.names(), why));
    }
    told = why;
  }

  @Override
  public void close() {
    closed = true;
  }
}
