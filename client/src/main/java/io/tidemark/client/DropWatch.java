package io.tidemark.client;

import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.stream.Directory;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A directory that learns whether the log which it is asked about was dropped. Only the origins'
 * record of the drop counts: ones that have lost their disks lack the table too, and then hosts
 * have its last copies.
 */
final class DropWatch implements Directory {
  private final HttpDirectory origins;
  private final boolean droppable;
  private volatile @Nullable UUID held;
  private volatile boolean dropped;
  private final AtomicBoolean nameDropped = new AtomicBoolean();

  DropWatch(HttpDirectory origins, boolean droppable) {
    this.origins = origins;
    this.droppable = droppable;
  }

  boolean isDropped() {
    return dropped;
  }

  /** Whether, holding no log, it has newly heard that the last table of its name was dropped. */
  boolean takeNameDropped() {
    return nameDropped.getAndSet(false);
  }

  /** For the next table of this name, which no late answer about this one may reach. */
  DropWatch next() {
    return new DropWatch(origins, droppable);
  }

  boolean wantsLog() {
    return droppable && held == null;
  }

  /** Names the table's log, for a subscription that has stopped or has lost its own log files. */
  void watch(@Nullable UUID log) {
    if (log != null) {
      held = log;
    }
  }

  @Override
  public CompletableFuture<Catalog> lookup() {
    return checked(origins.lookup(), held);
  }

  @Override
  public CompletableFuture<Catalog> lookup(UUID log) {
    return checked(origins.lookup(log), log);
  }

  @Override
  public void remember(Catalog catalog) {
    origins.remember(catalog);
  }

  private CompletableFuture<Catalog> checked(
      CompletableFuture<Catalog> lookup, @Nullable UUID log) {
    if (!droppable) {
      return lookup;
    }
    return lookup.whenComplete((found, _) -> {
      if (log == null) {
        if (found == null) {
          var _ = origins.isNameDropped().thenAccept(nameDropped::set);
        }
      } else if (found == null || !found.logId().equals(log)) {
        var _ =
            origins
                .isDropped(log)
                .thenAccept(gone -> {
                  if (gone) {
                    dropped = true;
                  }
                });
      }
    });
  }
}
