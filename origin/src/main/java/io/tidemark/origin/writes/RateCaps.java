package io.tidemark.origin.writes;

import io.tidemark.core.Write;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.directory.RateLimits;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds a table and each of its writers to their {@link RateLimits}, at the leader. Each may run a
 * second ahead of its cap. A write of any size is taken while there is any room, and paid for by
 * the wait that follows. While that wait is long, small writes may use half of the cap. Safe on any
 * thread.
 */
public final class RateCaps {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONG_WAIT_NANOS = 10 * SECOND_NANOS;
  private static final String WHOLE_TABLE = "";
  private static final String SMALL_WRITES = "small";

  private final Clock clock;

  /** When each will have paid for all that it has written. */
  private final Map<String, Long> paidAtNanos = new HashMap<>();

  private RateLimits limits = RateLimits.NONE;
  private long sweptNanos;

  public RateCaps(Clock clock) {
    this.clock = clock;
    sweptNanos = clock.nanos();
  }

  /** Passes the write on, unless that would break a cap. A write that is refused costs nothing. */
  public CompletableFuture<Outcome> submit(
      Proposal.Save save,
      RateLimits now,
      Function<Proposal.Save, CompletableFuture<Outcome>> next) {
    String writer = writerOf(save.claim());
    if (writer == null) {
      return next.apply(save);
    }
    long changes = Write.count(save.parts());
    Outcome refusal = take(writer, changes, now);
    return refusal != null
        ? CompletableFuture.completedFuture(refusal)
        : next.apply(save)
            .whenComplete((outcome, _) -> {
              if (outcome instanceof Outcome.Refused) {
                charge(writer, -changes);
              }
            });
  }

  /** Null for a copy, whose writes the followed cluster has held to its own caps. */
  private static @Nullable String writerOf(IdempotencyKey claim) {
    return switch (claim) {
      case IdempotencyKey.Numbered numbered -> "writer " + numbered.writer();
      case IdempotencyKey.Offsets offsets -> "source " + offsets.source();
      case IdempotencyKey.Resolve resolve -> "source " + resolve.source();
      case IdempotencyKey.Marked marked -> "load " + marked.name();
      case IdempotencyKey.Copied _ -> null;
    };
  }

  private synchronized @Nullable Outcome take(String writer, long changes, RateLimits wanted) {
    long now = clock.nanos();
    if (!wanted.equals(limits)) {
      limits = wanted;
      paidAtNanos.clear();
    } else if (now - sweptNanos > SECOND_NANOS) {
      sweptNanos = now;
      paidAtNanos.values().removeIf(paid -> paid < now);
    }
    boolean overtakes =
        owed(WHOLE_TABLE, now) > LONG_WAIT_NANOS
            && changes <= limits.table()
            && owed(SMALL_WRITES, now) < SECOND_NANOS;
    if (owed(WHOLE_TABLE, now) >= SECOND_NANOS && !overtakes) {
      return refusal("this table", limits.table());
    } else if (owed(writer, now) >= SECOND_NANOS) {
      return refusal("each writer of this table", limits.writer());
    } else if (overtakes) {
      charge(SMALL_WRITES, 2 * changes, limits.table());
    }
    charge(writer, changes);
    return null;
  }

  private long owed(String payer, long now) {
    return paidAtNanos.getOrDefault(payer, now) - now;
  }

  private synchronized void charge(String writer, long changes) {
    charge(WHOLE_TABLE, changes, limits.table());
    charge(writer, changes, limits.writer());
  }

  private void charge(String payer, long changes, long cap) {
    if (cap > 0) {
      long now = clock.nanos();
      long from = Math.max(now, paidAtNanos.getOrDefault(payer, now));
      paidAtNanos.put(payer, from + changes * SECOND_NANOS / cap);
    }
  }

  private static Outcome refusal(String who, long cap) {
    return new Outcome.Refused(
        Outcome.Reason.RATE_LIMITED,
        "%s is capped at %d changes a second; send the same write again shortly"
            .formatted(who, cap));
  }
}
