package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.history.History;
import io.tidemark.stream.log.LogRanges.Stretch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restarted subscriber read past a gap in a log that the origins have lost. Their history
 * still has what came before the fork, so it fills any gap at whose end it has the same hash chain.
 */
final class GapFill {
  /** After this long beside working origins, nobody has that log. */
  private static final long STALL_NANOS = Duration.ofSeconds(30).toNanos();

  /** A longer time between two offers was spent with no origin in reach. */
  private static final long OFFER_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final Clock clock;
  private final History history;
  private @Nullable Stretch gap;
  private boolean asking;
  private boolean pastTheFork;
  private long stalledNanos;
  private long offeredAtNanos;

  GapFill(Clock clock, History history) {
    this.clock = clock;
    this.history = history;
  }

  /** Whether this gap may yet be filled. Asked whenever a working history is on offer. */
  boolean awaits(Stretch first) {
    long now = clock.nanos();
    if (first.equals(gap)) {
      stalledNanos += Math.min(now - offeredAtNanos, OFFER_GAP_NANOS);
    } else {
      gap = first;
      pastTheFork = false;
      stalledNanos = 0;
    }
    offeredAtNanos = now;
    return !pastTheFork && stalledNanos < STALL_NANOS;
  }

  /** Has the awaited gap read from a node of another history, if the two share it. */
  void offer(Node other) {
    Stretch asked = gap;
    if (asking || asked == null) {
      return;
    }
    asking = true;
    history
        .shareWith(other, asked.through())
        .whenComplete((shared, failure) -> {
          asking = false;
          pastTheFork |= failure == null && !shared && asked.equals(gap);
        });
  }
}
