package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Features;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a host out of service before its rows are dropped, and brings it back. It asks the origins
 * for a permit, withdraws its readiness for the notice, and is ready again once it has caught up.
 *
 * <p>A request is a random number, so no permit for an earlier process or drain can pass for its
 * own. It is reported until the host is ready again, and so long the origins keep its place.
 */
final class Drain {
  private static final Logger log = LoggerFactory.getLogger(Drain.class);

  private final ReplicaParts parts;

  /** An origin has no traffic to send away, and asks nobody. */
  private final boolean ofHost;

  private long request;
  private boolean wanted;
  private @Nullable CompletableFuture<Void> notice;

  Drain(ReplicaParts parts, Target target) {
    this.parts = parts;
    this.ofHost = target instanceof Target.ByRollout;
  }

  /** Whether a sound table may give way to a version. A review could then refuse that. */
  boolean isAllowed() {
    return ofHost && !parts.observer().reviews();
  }

  /** Is asked until the rows may be dropped. Has the replica woken when the notice is over. */
  boolean isComplete() {
    if (!ofHost || !parts.state().hasReaders()) {
      return true;
    }
    wanted = true;
    if (request == 0) {
      request = parts.env().random().nextLong() | 1;
      log.info("asking for a permit to drain, at position {}", parts.table().position());
      parts.wake().run();
    }
    if (!isPermitted()) {
      notice = null;
      return false;
    }
    if (!isWarned()) {
      log.info("ready -> draining at position {}", parts.table().position());
      parts.lifecycle().warned(true);
      parts.wake().run();
    }
    return notice != null && notice.isDone();
  }

  /** A tick comes after its catalog, so a recent one shows that the permit still stands. */
  private boolean isPermitted() {
    Catalog catalog = parts.feed().catalog();
    return catalog != null && catalog.permits().contains(request) && parts.recentTick() != null;
  }

  /** The rows are gone, or need not go after all. */
  void end() {
    wanted = false;
    notice = null;
  }

  /** The host has been shown how the table stands. A notice counts only from then. */
  void posted() {
    if (wanted && isWarned() && notice == null && isPermitted()) {
      notice = parts.env().after(parts.settings().drainNotice());
      notice.thenRun(parts.wake());
    }
  }

  /** Makes the host ready again, unless the drain goes on. It is as fresh as it can be for now. */
  void caughtUp() {
    if (isWarned() && !(wanted && isPermitted())) {
      log.info("draining -> ready at position {}", parts.table().position());
      notice = null;
      parts.lifecycle().warned(false);
    }
  }

  /** See {@link io.tidemark.core.Health#drainRequest}. */
  long request() {
    request = wanted || isWarned() ? request : 0;
    return request;
  }

  /** Whether it waits for a permit, which may take as long as the rollout. */
  boolean isWaiting() {
    return wanted && !isWarned();
  }

  private boolean isWarned() {
    return parts.state().readers().warned();
  }

  /** Empty unless it is under way. */
  String activity() {
    if (isWarned()) {
      return wanted
          ? "draining: it is about to drop its rows, as the next table fits only in their place"
          : "drained, to load a table in the place of its last";
    }
    Catalog catalog = parts.feed().catalog();
    boolean granting = catalog != null && catalog.features().contains(Features.RELEASE_5);
    return !wanted
        ? ""
        : "it waits for a permit to drain, as the next table fits only in the place of its rows"
            + (granting ? "" : ": the origins give none until every node is upgraded");
  }
}
