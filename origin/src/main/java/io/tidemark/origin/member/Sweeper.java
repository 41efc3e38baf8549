package io.tidemark.origin.member;

import io.tidemark.core.Shards;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.tables.SweepStep;
import io.tidemark.origin.tables.TableRows;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Goes round the leader's live table a few shards at a time, and logs a sweep of those that hold an
 * expired tag. A round takes under 45 minutes, and a table with no such tag logs nothing.
 */
final class Sweeper {
  static final Duration PAUSE = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final int MOST_STEPS = 8;

  private final TableRows tables;
  private final Consensus consensus;
  private int nextShard;
  private long lookedMillis;

  /** Members start at different shards, so that all are reached however often the lead moves. */
  Sweeper(TableRows tables, Consensus consensus, long seed) {

    this.tables = tables;
    this.consensus = consensus;
    nextShard = new SplittableRandom(seed).nextInt(Shards.COUNT);
  }

  /** An idle table's chores run less often, so each then makes up for several. */
  CompletableFuture<?> step() {
    if (consensus.isTimeHeld()) {
      return CompletableFuture.completedFuture(null);
    }
    long now = consensus.unixMillis();
    int steps = Math.clamp((now - lookedMillis) / PAUSE.toMillis(), 1, MOST_STEPS);
    lookedMillis = now;
    return sweepFirstDue(steps);
  }

  private CompletableFuture<?> sweepFirstDue(int steps) {
    int first = nextShard;
    return tables
        .nextSweep(first, consensus.unixMillis() / 1000)
        .thenCompose(step -> {
          step.ifPresent(taken -> nextShard = taken.endShard() % Shards.COUNT);
          if (step.filter(SweepStep::frees).isPresent()) {
            return consensus
                .submit(new Proposal.Sweep(first, step.get().endShard()), PATIENCE)
                .thenRun(() -> {});
          }
          return steps > 1
              ? sweepFirstDue(steps - 1).thenRun(() -> {})
              : CompletableFuture.completedFuture(null);
        });
  }
}
