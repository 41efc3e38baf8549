package io.tidemark.stream.tree;

import io.tidemark.core.Role;
import java.time.Duration;

/**
 * All that differs between a relay and a subscriber as children. Relays are few and many depend on
 * each, so they may spend what thousands of subscribers may not. So may table servers.
 *
 * @param takesEveryCopy whether all its parents send it every batch, and not the primary alone
 * @param oneOfMany whether thousands do as it does, so that it turns to the origins only in need
 * @param dead how long a parent may be silent before it is dropped
 * @param rootedWait how long it believes parents that say it is the origins that have paused
 * @param longestTrialGap what the time between trials of other parents grows to
 */
record Habits(
    boolean takesEveryCopy,
    boolean oneOfMany,
    Duration dead,
    Duration rootedWait,
    Duration longestTrialGap) {
  static Habits of(Role role) {
    return role != Role.SUBSCRIBER
        ? new Habits(
            role == Role.RELAY,
            false,
            Duration.ofSeconds(2),
            Duration.ofMillis(500),
            Duration.ofSeconds(2))
        : new Habits(
            false, true, Duration.ofSeconds(5), Duration.ofSeconds(40), Duration.ofSeconds(30));
  }
}
