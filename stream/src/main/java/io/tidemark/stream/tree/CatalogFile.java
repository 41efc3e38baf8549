package io.tidemark.stream.tree;

import io.tidemark.core.Catalog;
import io.tidemark.core.Failures;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.version.VersionStates;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A catalog on disk, so that a node finds the tree again with every origin down. */
public final class CatalogFile {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);
  private static final Duration RETRY = Duration.ofSeconds(5);

  private final Env env;
  private final Disk disk;
  private final String name;
  private final Duration delay;
  private @Nullable Catalog unsaved;
  private CompletableFuture<Void> saves = CompletableFuture.completedFuture(null);
  private @Nullable Supplier<CompletableFuture<Void>> syncReplacedLog;
  private List<VersionStates.Run> undone = List.of();
  private boolean timerSet;
  private boolean atOnce;
  private boolean closed;

  /** Saves wait about the delay, so that a new catalog does not make a whole fleet sync at once. */
  public CatalogFile(Env env, Disk disk, String name, Duration delay) {
    this.name = name;
    this.env = env;
    this.disk = disk;
    this.delay = delay;
  }

  /** Gives nothing if the file is missing or cannot be read. */
  public CompletableFuture<Optional<Catalog>> load() {
    return env.offload(() -> Optional.ofNullable(disk.load(name)).map(Catalog::fromBytes))
        .exceptionally(failure -> {
          LOG.warn("starting without the catalog and log on disk: {}", Failures.describe(failure));
          return Optional.empty();
        });
  }

  /**
   * The next catalog is of another history. It is saved at once, but only when the log has been
   * replaced for good: a restart would take whatever it found beside that catalog for its log.
   */
  void saveNextAfter(Supplier<CompletableFuture<Void>> syncLog) {
    atOnce = true;
    syncReplacedLog = syncLog;
  }

  /**
   * News of a halt or a rollback does not wait: the next process must not start on that version.
   */
  public void save(Catalog catalog) {
    unsaved = catalog;
    List<VersionStates.Run> before = undone;
    undone = catalog.states().undone();
    if (atOnce || !undone.equals(before)) {
      atOnce = false;
      flush();
    } else {
      flushAfter(delay);
    }
  }

  /** Completes once the saves that have begun have been tried. */
  CompletableFuture<Void> saves() {
    return saves;
  }

  /** Saves without the usual wait. Never fails. */
  CompletableFuture<Void> sync() {
    flush();
    return saves;
  }

  /** Completes once what is unsaved has been tried. */
  CompletableFuture<Void> close() {
    flush();
    closed = true;
    return saves;
  }

  private void flushAfter(Duration wait) {
    if (!timerSet) {
      timerSet = true;
      env.loop()
          .schedule(
              env.jitter(wait),
              () -> {
                saves.thenRun(() -> {
                  timerSet = false;
                  flush();
                });
              });
    }
  }

  private void flush() {
    Catalog catalog = unsaved;
    if (catalog == null || closed) {
      return;
    }
    Supplier<CompletableFuture<Void>> syncLog = syncReplacedLog;
    saves =
        (syncLog == null ? saves : saves.thenCompose(_ -> syncLog.get()))
            .thenCompose(_ ->
                env.offload(() -> {
                  disk.save(name, catalog.toBytes());
                  return catalog;
                }))
            .handle((_, failure) -> {
              if (failure != null) {
                flushAfter(RETRY);
              } else if (catalog.equals(unsaved)) {
                unsaved = null;
                syncReplacedLog = null;
              }
              return null;
            });
  }
}
