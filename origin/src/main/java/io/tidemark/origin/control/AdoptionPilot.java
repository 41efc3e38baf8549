package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.Role;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.origin.fleet.Survey;
import io.tidemark.stream.Report;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;

/** Lets the subscribers of a former log in wave by wave, and closes the door behind them. */
final class AdoptionPilot implements Decider {
  private static final Duration MAX_OPEN = Duration.ofHours(1);

  private final ControlSettings settings;
  private final Supplier<EpochHistory> history;
  private final Stopwatch inStep = new Stopwatch();

  AdoptionPilot(ControlSettings settings, Supplier<EpochHistory> history) {
    this.history = history;
    this.settings = settings;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    int step = control.adoptStep();
    Duration elapsed = inStep.unchanged(step, survey.nowNanos());
    if (step == 0) {
      return Optional.empty();
    }
    Catalog catalog = control.catalog(logId, 0, history.get());
    boolean last = step == Wave.LAST_STEP;
    // A host holds up only its own wave, but the door stays open for all.
    double waitedFor = last ? 0 : Wave.share(step - 1);
    boolean loading =
        survey.heard(Role.SUBSCRIBER).stream()
            .filter(report -> Audience.awaitsAdoption(report.health(), logId))
            .filter(report -> isInvited(report, catalog))
            .anyMatch(report -> !catalog.adopts(report.node().name(), waitedFor));
    Duration wait;
    if (last) {
      wait = loading ? MAX_OPEN : settings.patience();
    } else {
      wait = loading ? settings.patience() : settings.waveInterval();
    }
    return elapsed.compareTo(wait) >= 0
        ? Optional.of(new Command.Adopt(step, last ? 0 : step + 1))
        : Optional.empty();
  }

  private static boolean isInvited(Report report, Catalog catalog) {
    Health health = report.health();
    UUID held = Objects.requireNonNullElse(health.logId(), catalog.logId());
    return catalog.invites(
        report.node().name(),
        new HeldState(held, health.history(), health.version(), health.position()));
  }
}
