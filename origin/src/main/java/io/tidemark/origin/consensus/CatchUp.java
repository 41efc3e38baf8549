package io.tidemark.origin.consensus;

import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.origin.ledger.ReplicatedState;
import io.tidemark.stream.OriginFeed;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when this member may serve: it has applied a tick that it stamped itself, so it has seen
 * the head, and its log has no gap since its tables' snapshots. A Raft snapshot holds no changes,
 * so restoring one may leave a gap, which the peers fill. Safe on any thread.
 */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private final OriginFeed feed;
  private final Supplier<List<Node>> peers;
  private long gaps;
  private long gapsFilled;
  private long droppedThrough;
  private boolean filling;
  private boolean caughtUp;
  private boolean heldBack;
  private String setback = "";
  private @Nullable String problem;

  CatchUp(OriginFeed feed, Supplier<List<Node>> peers) {
    this.feed = feed;
    this.peers = peers;
  }

  synchronized void onGap() {
    gaps++;
    fallBehind("the leader sent a Raft snapshot");
  }

  /** Keeps this member out of service for as long as there is a reason. */
  synchronized void holdBack(@Nullable String reason) {
    heldBack = reason != null;
    if (reason != null) {
      fallBehind(reason);
    }
  }

  private void fallBehind(String reason) {
    if (caughtUp) {
      LOG.warn("Caught up -> catching up: {}", reason);
      setback = " (" + reason + ")";
      caughtUp = false;
      feed.serving(false);
    }
  }

  /** Ticks come ten times a second, so they also pace the retries of a fill. */
  synchronized void onOwnTick(ReplicatedState state, long head, long chain) {
    if (isLogWhole()) {
      serve(head);
    } else {
      fill(state.logAfter(), state.replaysAfter(), head, chain);
    }
  }

  /** Has the peers fill the gap, unless they are at it. */
  synchronized void fill(long logAfter, long neededAfter, long head, long chain) {
    // This makes room for the rest. It is safe in a replay, as the position never falls.
    if (logAfter > droppedThrough) {
      droppedThrough = logAfter;
      feed.dropThrough(logAfter);
    }
    if (!filling) {
      filling = true;
      long gapsBefore = gaps;
      feed.fill(logAfter, neededAfter, head, chain, peers.get())
          .whenComplete((_, failure) -> onFill(gapsBefore, failure));
    }
  }

  private synchronized void onFill(long gapsBefore, @Nullable Throwable failure) {
    filling = false;
    if (failure == null) {
      gapsFilled = gapsBefore;
      problem = null;
    } else {
      if (problem == null) {
        LOG.warn(
            "Could not copy the log from the other origins, and will go on trying: {}",
            Failures.describe(failure));
      }
      problem = Failures.describe(failure);
    }
  }

  private void serve(long head) {
    if (!caughtUp && !heldBack) {
      LOG.info("Catching up -> caught up at position {}", head);
      caughtUp = true;
      feed.serving(true);
    }
  }

  synchronized boolean isLogWhole() {
    return gapsFilled == gaps;
  }

  synchronized boolean isCaughtUp() {
    return caughtUp;
  }

  /** Null once caught up. */
  synchronized @Nullable String waitingFor() {
    if (caughtUp) {
      return null;
    }
    return filling || problem != null
        ? "a copy of the log from its peers" + (problem == null ? "" : " (" + problem + ")")
        : "a leader, and its entries" + setback;
  }
}
