package io.tidemark.origin.control;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Features;
import io.tidemark.core.version.ChunkId;
import io.tidemark.origin.fleet.Survey;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * One of the leader's jobs, without I/O. It keeps only timers, which a new leader starts afresh.
 */
interface Decider {
  /** The command that is due now, if any. */
  Optional<Command> decide(Control control, UUID logId, Survey survey);

  /** The roster comes first, so that a rollout never takes a fleet that is joining for none. */
  static List<Decider> all(
      ControlSettings settings,
      LongSupplier wallMillis,
      LongUnaryOperator positionAt,
      Predicate<ChunkId> isWhole,
      LongFunction<OptionalLong> anomalies,
      Supplier<EpochHistory> history,
      Supplier<List<String>> features,
      Drained drained) {
    return List.of(
        new RosterKeeper(settings),
        new RolloutPilot(settings, isWhole, anomalies),
        new DrainPilot(
            settings, wallMillis, () -> features.get().contains(Features.RELEASE_5), drained),
        new EarlyStaging(settings),
        new AdoptionPilot(settings, history),
        new Housekeeper(settings, wallMillis, positionAt));
  }
}
