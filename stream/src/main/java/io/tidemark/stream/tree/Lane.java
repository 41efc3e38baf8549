package io.tidemark.stream.tree;

import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * Children that get their frames together. News goes out at once if the lane has been idle, and
 * otherwise when its interval is up. A frame costs about the same whatever it holds, so the
 * interval grows with the number of children, to keep the lane within a share of its thread.
 */
final class Lane {
  /**
   * A child gets a frame at least this often, so that it can tell a quiet log from a dead parent.
   */
  static final Duration HEARTBEAT = Duration.ofMillis(150);

  private final Env env;
  private final long leastNanos;
  private final long mostNanos;
  private final long perChildNanos;
  private final LongUnaryOperator pace;
  private final Consumer<Collection<Child>> serve;
  private final Set<Child> members = new LinkedHashSet<>();
  private long servedNanos;
  private long gapNanos;
  private boolean woken;
  private boolean beating;

  /** {@code pace} is given the interval as each frame leaves, and may move the next. */
  Lane(
      Env env,
      Duration least,
      Duration most,
      Duration perChild,
      LongUnaryOperator pace,
      Consumer<Collection<Child>> serve) {
    this.env = env;
    this.leastNanos = least.toNanos();
    this.mostNanos = most.toNanos();
    this.perChildNanos = perChild.toNanos();
    this.pace = pace;
    this.serve = serve;
  }

  int size() {
    return members.size();
  }

  void add(Child child) {
    members.add(child);
    if (!beating) {
      beating = true;
      env.loop().schedule(HEARTBEAT, this::beat);
    }
  }

  void remove(Child child) {
    members.remove(child);
  }

  /** There is news. */
  void wake() {
    if (woken || members.isEmpty()) {
      return;
    }
    woken = true;
    long wait = servedNanos + gapNanos - env.clock().nanos();
    if (wait > 0) {
      env.loop().schedule(Duration.ofNanos(wait), this::serveAll);
    } else {
      env.loop().execute(this::serveAll);
    }
  }

  private void serveAll() {
    woken = false;
    servedNanos = env.clock().nanos();
    gapNanos =
        pace.applyAsLong(Math.max(leastNanos, Math.min(mostNanos, members.size() * perChildNanos)));
    serve.accept(members);
  }

  private void beat() {
    beating = !members.isEmpty();
    if (beating) {
      Duration left = HEARTBEAT.minusNanos(env.clock().nanos() - servedNanos);
      if (!left.isPositive()) {
        wake();
      }
      env.loop().schedule(left.isPositive() ? left : HEARTBEAT, this::beat);
    }
  }
}
