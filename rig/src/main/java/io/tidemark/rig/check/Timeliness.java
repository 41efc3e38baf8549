package io.tidemark.rig.check;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Read;
import io.tidemark.rig.history.Event.Refused;
import io.tidemark.rig.history.Trace;
import java.util.ArrayList;
import java.util.List;

/** Changes must arrive in time, and a subscriber must own up when they have not. */
final class Timeliness {
  private static final long FRESH_MICROS = 5_000_000;

  private Timeliness() {}

  static List<String> lateChanges(Evidence evidence) {
    return evidence.freshness().windows().values().stream()
        .filter(window -> window.p99Micros() > FRESH_MICROS)
        .map(window ->
            "a change due in second %d took %d ms to reach 99%%"
                .formatted(window.second(), window.p99Micros() / 1000))
        .toList();
  }

  /**
   * A state stopped being the head no later than when the next change was acknowledged. That gives
   * a floor under its true staleness, which a report must not fall below.
   */
  static List<String> dishonestReads(Evidence evidence) {
    var found = new ArrayList<String>();
    for (Trace subscriber : evidence.history().subscribers()) {
      for (Read read : subscriber.all(Read.class)) {
        long overtaken = evidence.model().log().savedByMicros(read.position() + 1);
        long floorMillis =
            overtaken > read.micros()
                ? 0
                : (read.micros() - overtaken - subscriber.clockErrorMicros()) / 1000;
        if (read.stalenessMillis() != Event.UNKNOWN && read.stalenessMillis() < floorMillis) {
          found.add(
              "%s: reported %d ms of staleness at position %d, which was at least %d ms stale"
                  .formatted(
                      evidence.place(subscriber.name(), read.micros()),
                      read.stalenessMillis(),
                      read.position(),
                      floorMillis));
        }
      }
      for (Refused refused : subscriber.all(Refused.class)) {
        if (!evidence.rotten(subscriber, refused.micros())) {
          found.add(
              evidence.place(subscriber.name(), refused.micros())
                  + ": stopped serving: "
                  + refused.reason());
        }
      }
    }
    return found;
  }
}
