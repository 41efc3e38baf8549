package io.tidemark.origin.control;

import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Sighting;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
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

  private static final Duration DROP_PERIOD = Duration.ofMinutes(1);

  private final ControlSettings settings;
  private final LongSupplier wallMillis;
  private final LongUnaryOperator positionAt;
  private long nextDropMillis;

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
    NavigableSet<Long> loading =
        survey.heardNotable(Role.SUBSCRIBER).stream()
            .map(report -> report.health().loadingAt())
            .filter(position -> position >= control.logAfter())
            .collect(Collectors.toCollection(TreeSet::new));
    for (Hold hold : control.holds().all()) {
      Optional<Command> due =
          hold.kind() == Hold.Kind.DOWNLOAD
              ? tend(hold, loading.contains(hold.position()), now)
              : Optional.empty();
      if (due.isPresent()) {
        return due;
      }
    }
    Optional<Command> drop = dropOverdueDelta(control, now);
    if (drop.isPresent()) {
      return drop;
    }
    long retention = settings.logRetention().toMillis();
    var sweep = new Command.Sweep(oldThrough(now, retention, loading), retention);
    return Retention.sweep(control, sweep, now).equals(control)
        ? Optional.empty()
        : Optional.of(sweep);
  }

  /**
   * A rollout's deltas keep the log, and it may be stuck for ever. They give way to an erasure as
   * snapshots do, and hosts then take the version's snapshot.
   */
  private Optional<Command> dropOverdueDelta(Control control, long now) {
    Duration retention = settings.logRetention();
    long overdue = now - retention.plus(new ErasureTimes(retention).snapshot()).toMillis();
    return control.releases().rolling().stream()
        .flatMap(version -> version.deltas().stream())
        .filter(delta -> control.erasures().firstAfter(delta.position()).orElse(now) < overdue)
        .<Command>map(delta -> new Command.DropDelta(delta.manifest()))
        .findFirst();
  }

  /**
   * Renews a download's hold while it is used, and ends an unused one that outlasts the retention.
   */
  private Optional<Command> tend(Hold hold, boolean used, long now) {
    long age = now - hold.takenMillis();
    long lifetime = Holds.DOWNLOAD_LIFETIME.toMillis();
    if (!used) {
      // One that has been renewed rides out a gap in its user's reports.
      boolean renewed = hold.expiresMillis() > hold.takenMillis() + lifetime;
      return !renewed
              && age > Math.max(Sighting.SILENCE.toMillis(), settings.logRetention().toMillis())
          ? Optional.of(new Command.Release(hold.name()))
          : Optional.empty();
    }
    return hold.expiresMillis() - now < lifetime / 2 && age < MAX_LOAD.toMillis()
        ? Optional.of(
            new Command.TakeHold(
                hold.name(), hold.kind(), hold.position(), Hold.NO_VERSION, List.of(), lifetime))
        : Optional.empty();
  }

  /**
   * Moves in steps, since each one sends a new catalog to the whole fleet. 0 leaves the log alone.
   */
  private long oldThrough(long now, long retention, NavigableSet<Long> loading) {
    if (now < nextDropMillis) {
      return 0;
    }
    nextDropMillis = now + Math.min(DROP_PERIOD.toMillis(), retention / 4);
    long old = positionAt.applyAsLong(now - retention);
    return loading.isEmpty() || loading.first() >= old
        ? old
        : positionAt.applyAsLong(now - retention - MAX_LOAD.toMillis());
  }
}
