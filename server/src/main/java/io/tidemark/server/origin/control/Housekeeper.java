package io.tidemark.server.origin.control;

import io.tidemark.core.Role;
import io.tidemark.server.origin.fleet.Sighting;
import io.tidemark.server.origin.fleet.Survey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/** Renews the holds of subscribers that are still loading, and sweeps up what nothing needs. */
final class Housekeeper implements Decider {
  /** A subscriber that never finishes loading must not keep the log for ever. */
  private static final Duration MAX_LOAD = Duration.ofHours(6);

  private final ControlSettings settings;
  private final LongSupplier wallMillis;
  private final LongUnaryOperator positionAt;

  /** {@code positionAt} gives the end of the last batch saved before a wall time. */
  Housekeeper(ControlSettings settings, LongSupplier wallMillis, LongUnaryOperator positionAt) {
    this.settings = settings;
    this.wallMillis = wallMillis;
    this.positionAt = positionAt;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    if (survey.listened().compareTo(Sighting.SILENCE) <= 0) {
      return Optional.empty();
    }
    long now = wallMillis.getAsLong();
    TreeSet<Long> loading =
        survey.heard(Role.SUBSCRIBER).stream()
            .map(report -> report.health().loadingAt())
            .filter(position -> position >= control.logAfter())
            .collect(Collectors.toCollection(TreeSet::new));
    long lifetime = Holds.DOWNLOAD_LIFETIME.toMillis();
    for (Hold hold : control.holds().all()) {
      if (hold.kind() == Hold.Kind.DOWNLOAD
          && loading.contains(hold.position())
          && hold.expiresMillis() - now < lifetime / 2
          && now - hold.takenMillis() < MAX_LOAD.toMillis()) {
        return Optional.of(
            new Command.TakeHold(
                hold.name(), hold.kind(), hold.position(), Hold.NO_VERSION, List.of(), lifetime));
      }
    }
    long retention = settings.logRetention().toMillis();
    long oldThrough = positionAt.applyAsLong(now - retention);
    if (!loading.isEmpty() && loading.first() < oldThrough) {
      long overdue = positionAt.applyAsLong(now - retention - MAX_LOAD.toMillis());
      oldThrough = Math.max(overdue, control.logAfter());
    }
    var sweep = new Command.Sweep(oldThrough, retention);
    return Retention.sweep(control, sweep, now).equals(control)
        ? Optional.empty()
        : Optional.of(sweep);
  }
}
