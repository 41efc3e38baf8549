package io.tidemark.origin.control;

import java.util.Optional;

/**
 * Moves the start of the log past a gap that no origin can fill, once no table in service needs
 * what was there. Holds from before the gap end with it, as nothing can be built from them.
 */
public final class GapCloser {
  private GapCloser() {}

  /** The next step; none if the gap is still needed, or is behind the log's start already. */
  public static Optional<Command> decide(Control control, long gapEnd, long nowMillis) {
    Holds sound = control.holds().without(hold -> hold.logAfter() < gapEnd);
    var freed =
        new Control(
            control.roster(),
            control.releases(),
            sound,
            control.logAfter(),
            control.adoption(),
            control.erasures(),
            control.past());
    var sweep = new Command.Sweep(gapEnd, 0);
    if (gapEnd <= control.logAfter()
        || Retention.sweep(freed, sweep, nowMillis).logAfter() < gapEnd) {
      return Optional.empty();
    }
    return control.holds().all().stream()
        .filter(hold -> hold.logAfter() < gapEnd)
        .<Command>map(hold -> new Command.Release(hold.name()))
        .findFirst()
        .or(() -> Optional.of(sweep));
  }
}
