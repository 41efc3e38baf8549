package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.io.Env;
import io.tidemark.stream.log.Live;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Picks further parents to try while none of the connected ones delivers: two others, then one
 * higher, and so on, ever more slowly. A stall that soon follows another goes on at the pace
 * reached. While a parent is rooted it is the origins that have paused, and no other will do
 * better, so a subscriber looks only now and then, in case that parent is mistaken.
 */
final class Scouting {
  /** Trouble is over once it has stayed away for this long. */
  static final long CALM_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long RELAY_ROOTED_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration ROOTED_GAP = Duration.ofSeconds(40);
  private static final Duration FIRST_GAP = Duration.ofMillis(400);
  private static final int MOST_RELAY_DOUBLINGS = 5;
  private static final int MOST_SUBSCRIBER_DOUBLINGS = 7;
  private static final int ROUND = 3;

  private final Env env;
  private final Role role;
  private final long rootedWaitNanos;
  private int tries;
  private long triedNanos = Live.NEVER;
  private long nextNanos;

  Scouting(Env env, Role role) {
    this.env = env;
    this.role = role;
    // Relays are few, so their looking around costs little.
    this.rootedWaitNanos =
        role == Role.RELAY ? RELAY_ROOTED_WAIT_NANOS : env.jitter(ROOTED_GAP).toNanos();
  }

  /** Whether a node that last had a new batch or tick then should try another parent now. */
  boolean isCalledFor(long newsNanos, boolean rooted, long now) {
    boolean stalled = now - newsNanos > (rooted ? rootedWaitNanos : Parent.SILENT_NANOS);
    if (!stalled && (role == Role.RELAY || now - triedNanos > CALM_NANOS)) {
      tries = 0;
      nextNanos = 0;
    }
    return stalled && (!rooted || role == Role.RELAY || now - triedNanos > rootedWaitNanos);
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
    triedNanos = now;
    int most = role == Role.RELAY ? MOST_RELAY_DOUBLINGS : MOST_SUBSCRIBER_DOUBLINGS;
    nextNanos = now + env.jitter(FIRST_GAP.multipliedBy(1L << Math.min(round, most))).toNanos();
    return next;
  }
}
