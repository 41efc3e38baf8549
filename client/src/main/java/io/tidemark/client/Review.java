package io.tidemark.client;

import java.util.Optional;

/**
 * Looks at a new version before this subscriber switches to it. A veto by a canary halts the
 * rollout and returns the fleet to the table it had.
 *
 * <p>It is asked about every version that the subscriber would serve, also its first table and one
 * that {@code adopt} brings. So it must not count on the subscriber being ready.
 *
 * <p>It runs on a thread of its own while any old version is served. Throwing or returning null is
 * a veto. So is taking longer than a minute, after which the thread is interrupted. One that runs
 * out of memory has said nothing, and is asked again, until it has done so for a minute and at
 * least three times. A veto outlasts a restart, except one for lack of time or memory.
 */
@FunctionalInterface
public interface Review {
  /**
   * Returns the reason to refuse the version, or empty to accept it.
   *
   * @param staged the new version at a recent position; closed once this returns
   */
  Optional<String> veto(View staged);
}
