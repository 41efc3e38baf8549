package io.tidemark.origin.control;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Role;
import io.tidemark.origin.fleet.Survey;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;

/** Lets the subscribers of a former log in wave by wave, and closes the door behind them. */
final class AdoptionPilot implements Decider {
  private static final Duration MAX_OPEN = Duration.ofHours(1);

  private final ControlSettings settings;
  private final Stopwatch inStep = new Stopwatch();

  AdoptionPilot(ControlSettings settings) {
    this.settings = settings;
  }

  @Override
  public Optional<Command> decide(Control control, UUID logId, Survey survey) {
    int step = control.adoptStep();
    Duration elapsed = inStep.unchanged(step, survey.nowNanos());
    if (step == 0) {
      return Optional.empty();
    }
    Catalog catalog = control.catalog(logId, 0, EpochHistory.NONE);
    boolean last = step == Wave.LAST_STEP;
    // A host holds up only its own wave, but the door stays open for all.
    double waitedFor = last ? 0 : Wave.share(step - 1);
    boolean loading =
        survey.heard(Role.SUBSCRIBER).stream()
            .filter(report -> Audience.awaitsAdoption(report.health(), logId))
            .map(report -> report.node().name())
            .anyMatch(name -> catalog.adopts(name) && !catalog.adopts(name, waitedFor));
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
}
