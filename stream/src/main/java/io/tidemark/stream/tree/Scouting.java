package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks further parents to try while none of the connected ones delivers: two others, then one
 * higher, and so on, ever more slowly. It waits longer while a parent still hears from an origin,
 * as then it is most likely the origins that have paused, and no parent will do better.
 */
final class Scouting {
  private static final Duration FIRST_GAP = Duration.ofMillis(400);
  private static final int MOST_DOUBLINGS = 5;
  private static final int ROUND = 3;

  private final Env env;
  private final long rootedWaitNanos;
  private int tries;
  private long nextNanos;

  Scouting(Env env, Role role) {
    this.env = env;
    // Relays are few, so their looking around costs little.
    this.rootedWaitNanos = Duration.ofMillis(role == Role.RELAY ? 500 : 3000).toNanos();
  }

  /**
   * Whether a node that has had no new batch or tick for this long should look for other parents.
   */
  boolean isCalledFor(long staleNanos, boolean rooted) {
    boolean stalled = staleNanos > (rooted ? rootedWaitNanos : Parent.SILENT_NANOS);
    if (!stalled) {
      tries = 0;
      nextNanos = 0;
    }
    return stalled;
  }

  /** The next to try, of those that are free; null if there is none or it is too soon. */
  @Nullable Node next(Candidates candidates, Predicate<Node> free, long now) {
    if (now < nextNanos) {
      return null;
    }
    List<Node> others = candidates.usual().stream().filter(free).toList();
    List<Node> higher = candidates.lastResort().stream().filter(free).toList();
    int round = tries / ROUND;
    boolean goHigher = !higher.isEmpty() && (others.isEmpty() || tries % ROUND == ROUND - 1);
    Node next =
        goHigher
            ? higher.get(round % higher.size())
            : others.isEmpty() ? null : others.get((tries - round) % others.size());
    tries++;
    nextNanos =
        now + env.jitter(FIRST_GAP.multipliedBy(1L << Math.min(round, MOST_DOUBLINGS))).toNanos();
    return next;
  }
}
