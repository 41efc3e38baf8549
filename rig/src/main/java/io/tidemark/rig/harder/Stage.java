package io.tidemark.rig.harder;

import java.util.Locale;

/** The parts of the run that have a target, in order, and its end. */
enum Stage {
  /** The large table is rewritten, a relay dies, and a fifth of the hosts start cold. */
  REWRITE,
  NO_RELAYS,
  NO_LEADERS_REGION,
  END;

  /** As the report and the timetable spell it. */
  String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
