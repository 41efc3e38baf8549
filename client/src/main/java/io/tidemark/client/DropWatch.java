package io.tidemark.client;

import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.Catalog;
import io.tidemark.core.Health;
import io.tidemark.stream.Directory;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A directory that learns whether the log which a host holds was dropped. Only the origins' record
 * of that very log's drop counts: ones that have lost their disks lack the table too, or have
 * another of its name, and then hosts have its last copies.
 *
 * <p>No "no" is final, as an origin may lag. For the same reason, an origin that names the log ends
 * the questions only while the host is live or has no table.
 */
final class DropWatch implements Directory {
  private static final Duration ASK_EVERY = Duration.ofSeconds(5);

  private final HttpDirectory origins;
  private final String node;
  private final boolean droppable;
  private volatile @Nullable UUID followed;
  private volatile @Nullable UUID droppedLog;
  private volatile boolean nameDropped;
  private volatile boolean lookedUp;

  // The supervisor's.
  private @Nullable UUID served;
  private boolean dropped;
  private CompletableFuture<?> question = CompletableFuture.completedFuture(null);
  private long askedNanos;

  DropWatch(HttpDirectory origins, String node, boolean droppable) {
    this.node = node;
    this.origins = origins;
    this.droppable = droppable;
  }

  /** Names the log that attached readers have, until the host serves one itself. */
  void readersHave(@Nullable UUID log) {
    served = served == null ? log : served;
  }

  /** Takes the health of the table that is shown, and asks the origins if that is due. */
  void review(Health health, long nowNanos) {
    served = health.logId() == null ? served : health.logId();
    UUID held = held();
    dropped |= held != null && held.equals(droppedLog);
    boolean due =
        lookedUp
            || (health.state() != Health.State.LIVE && nowNanos - askedNanos > ASK_EVERY.toNanos());
    boolean stale = health.state() != Health.State.LIVE && health.logId() != null;
    if (droppable
        && due
        && question.isDone()
        && origins.lastAnswer() != null
        && (confirmed() == null || stale)) {
      lookedUp = false;
      askedNanos = nowNanos;
      question =
          held == null
              ? origins.isNameDropped(node).thenAccept(gone -> nameDropped = gone)
              : origins
                  .isDropped(held, node)
                  .thenAccept(gone -> droppedLog = gone ? held : droppedLog);
    }
  }

  /** A host that awaits adoption follows another log than it serves. */
  private @Nullable UUID held() {
    return served == null ? followed : served;
  }

  /** The catalog of the log that is held, if the origins gave it when last asked. */
  private @Nullable Catalog confirmed() {
    HttpDirectory.Answer answer = origins.lastAnswer();
    Catalog catalog = answer == null ? null : answer.catalog();
    return catalog != null && catalog.logId().equals(held()) ? catalog : null;
  }

  boolean isDropped() {
    return dropped;
  }

  /** Whether it holds no log, and has heard that the last table of its name was dropped. */
  boolean isNameDropped() {
    return nameDropped && held() == null;
  }

  /** Whether the origins have a version of the table. */
  boolean isPublished() {
    Catalog catalog = confirmed();
    return catalog != null && !catalog.versions().isEmpty();
  }

  /** Whether the origins have the table, but no version of it. */
  boolean awaitsFirstPublish() {
    Catalog catalog = confirmed();
    return catalog != null && catalog.versions().isEmpty();
  }

  @Override
  public CompletableFuture<Catalog> lookup() {
    return origins.lookup().whenComplete((_, _) -> lookedUp = true);
  }

  @Override
  public CompletableFuture<Catalog> lookup(UUID log) {
    return origins.lookup(log).whenComplete((_, _) -> lookedUp = true);
  }

  @Override
  public void remember(Catalog catalog) {
    followed = catalog.logId();
    origins.remember(catalog);
  }

  @Override
  public boolean isHearsay() {
    return origins.isHearsay();
  }
}
