package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.fleet.FleetWatch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the leader's deciders, and proposes what they decide. One round at a time. */
public final class DeciderRunner {
  /** A round takes 2 to 3 microseconds a node, so this keeps it to a tenth of a core. */
  private static final long PAUSE_NANOS_PER_NODE = 25_000;

  /** Tables with nothing going on share that tenth, but each has a round at least this often. */
  private static final long QUIET_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  private final ControlState state;
  private final CommandSender proposer;
  private final FleetWatch watch;
  private final Supplier<List<Decider>> fresh;
  private List<Decider> deciders = List.of();
  private long lastRoundNanos = Long.MIN_VALUE / 2;
  private volatile boolean decided;

  /**
   * {@code positionAt} gives the end of the last batch saved before a wall time, and {@code
   * isWhole} whether some origin has all of a manifest on disk.
   */
  public DeciderRunner(
      ControlState state,
      CommandSender proposer,
      FleetWatch watch,
      ControlSettings settings,
      LongSupplier wallMillis,
      LongUnaryOperator positionAt,
      Predicate<ChunkId> isWhole,
      LongFunction<OptionalLong> anomalies,
      Drained drained) {
    this.state = state;
    this.proposer = proposer;
    this.watch = watch;
    this.fresh =
        () ->
            Decider.all(
                settings,
                wallMillis,
                positionAt,
                isWhole,
                anomalies,
                state::catalogHistory,
                state::features,
                drained);
  }

  /** Makes the decisions that are due. They may read the disk, so this is not for a loop. */
  public CompletableFuture<?> decide(boolean leader, int tables) {
    CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    if (!leader || !watch.current()) {
      deciders = List.of();
      return round;
    }
    long now = watch.survey().nowNanos();
    long pauseNanos = PAUSE_NANOS_PER_NODE * state.control().roster().nodes().size();
    boolean quiet = !decided && state.control().rollingVersion() == 0;
    long sharedNanos = quiet ? Math.min(pauseNanos * tables, QUIET_PAUSE_NANOS) : 0;
    if (now - lastRoundNanos < Math.max(pauseNanos, sharedNanos)) {
      return round;
    }
    lastRoundNanos = now;
    decided = false;
    if (deciders.isEmpty()) {
      deciders = fresh.get();
    }
    for (Decider decider : deciders) {
      round = round.thenCompose(_ -> ask(decider));
    }
    return round;
  }

  private CompletableFuture<?> ask(Decider decider) {
    ControlState.Applied applied = state.applied();
    Catalog catalog = applied.catalog();
    Optional<Command> due =
        catalog == null
            ? Optional.empty()
            : decider.decide(applied.control(), catalog.logId(), watch.survey());
    due.ifPresent(_ -> decided = true);
    return due.isPresent() ? proposer.propose(due.get()) : CompletableFuture.completedFuture(null);
  }
}
