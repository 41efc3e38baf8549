package io.tidemark.stream.tree;

import io.tidemark.core.Node;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The parents that have failed lately, and when each may be tried again. */
final class Shunned {
  private static final Duration FIRST_WAIT = Duration.ofMillis(250);
  private static final int MOST_DOUBLINGS = 5;
  private static final int MOST_DOUBLINGS_IN_NEED = 2;

  /**
   * The waits are from the failure: the usual one, and that of a node with no parent that delivers.
   */
  private record Failure(int count, long atNanos, long untilNanos, long inNeedUntilNanos) {}

  private final Env env;
  private final Map<Node, Failure> failures = new HashMap<>();

  Shunned(Env env) {
    this.env = env;
  }

  /** Notes a failure, and returns how many there have been in a row. */
  int fail(Node node, Duration atLeast) {
    Failure last = failures.get(node);
    int count = last == null ? 0 : last.count();
    failures.put(
        node,
        new Failure(
            count + 1,
            env.clock().nanos(),
            until(Math.min(count, MOST_DOUBLINGS), atLeast),
            until(Math.min(count, MOST_DOUBLINGS_IN_NEED), atLeast)));
    return count + 1;
  }

  boolean has(Node node, long now, boolean inNeed) {
    Failure failure = failures.get(node);
    return failure != null && now < (inNeed ? failure.inNeedUntilNanos() : failure.untilNanos());
  }

  /** When it last failed; before all time if it has not. */
  long failedNanos(Node node) {
    Failure failure = failures.get(node);
    return failure == null ? Long.MIN_VALUE : failure.atNanos();
  }

  void forgive(Node node) {
    failures.remove(node);
  }

  void keepOnly(List<Node> nodes) {
    failures.keySet().retainAll(Set.copyOf(nodes));
  }

  private long until(int doublings, Duration atLeast) {
    return env.clock().nanos()
        + env.jitter(FIRST_WAIT.multipliedBy(1L << doublings).plus(atLeast)).toNanos();
  }
}
