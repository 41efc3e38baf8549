package io.tidemark.rig.fleet;

import java.util.Collections;
import java.util.StringJoiner;

/** Named scripts, each following the first load and a steady spell. */
enum Scenario {
  HEALTHY(""),
  HALF_RELAYS("kill-half-relays+wait:10s,heal+wait:5s"),
  ALL_RELAYS("kill-all-relays+wait:20s,heal+wait:50s,freeze-all-relays+wait:20s,heal+wait:20s"),
  RELAY_RESTARTS("restart-relays"),
  ZONE_CUT("cut-zone+wait:60s,heal+level"),
  DROPPED_OFFSETS("build:10,freeze-subscribers:THIRD+publish+wait:60s+heal"),
  DEPLOY("deploy"),
  DEPLOY_EMPTY("deploy:empty"),
  BURST("burst:100000:10s,wait:10s"),
  /** Needs namespaces and three zones. Only the deploy with empty disks may load a snapshot. */
  HARD_DAY(
      "deploy:3,deploy:empty:3,restart-relays,cut-zone+wait:20s,heal+level,"
          + "burst:20000:10s,burst:100000:10s,level"),
  /** Needs {@code --kafka}. The throttle is a quarter of the default traffic. */
  CONNECTOR_FAULTS(
      "kill-connector+wait:10s,heal-connector+wait:10s,freeze-connector+wait:10s,heal-connector+wait:10s,"
          + "throttle-connector:60000+wait:20s,heal-connector+wait:10s"),
  /** Needs namespaces. Each fault has two phases, as the fleet should be well again within 2 s. */
  SICK_ORIGINS(eachOriginInTurn()),
  SOAK(
      String.join(
          ",", Collections.nCopies(20, "build:10,publish+kill-relay+wait:2s+heal,steady:STEADY")));

  private final String steps;

  Scenario(String steps) {
    this.steps = steps;
  }

  private static String eachOriginInTurn() {
    var steps = new StringJoiner(",");
    for (Ailments.Ailment ailment : Ailments.Ailment.values()) {
      for (int origin = 1; origin <= 3; origin++) {
        steps.add("%s:%d+wait:2s,wait:6s,heal+wait:10s".formatted(ailment.action(), origin));
      }
    }
    return steps.toString();
  }

  String steps(int subscribers, String steady) {
    return steps.replace("THIRD", Integer.toString(subscribers / 3)).replace("STEADY", steady);
  }
}
