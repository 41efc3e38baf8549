package io.tidemark.stream.tree;

import io.tidemark.core.Pace;
import io.tidemark.core.io.Env;
import io.tidemark.stream.StreamSettings;
import io.tidemark.stream.log.Window;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers the children that ask this node, their standby, for late batches.
 *
 * <p>Answers are paid from a budget. A neighbour's failure is one burst of asks, which ends as its
 * children move, and the savings cover that. Asks that go on mean that every parent is late, and
 * more copies would only make it worse: past the budget they get no reply, which also keeps the
 * child from asking again at once.
 */
final class Asks {
  /** A small frame costs the thread about as much as one of this size. */
  private static final long MIN_CHARGE_BYTES = 4 << 10;

  /** A child that lacks more has a full link, and a second copy would only add to its load. */
  private static final long MAX_ANSWER_BYTES = 256 << 10;

  private final Env env;
  private final Window window;
  private final Frames frames;
  private final Pace budget;

  /** Shared with the node's other tables. A quiet table's answers are too small to need it. */
  private final Pace largeAnswers;

  private final Set<Child> waiting = new LinkedHashSet<>();
  private boolean due;

  Asks(Env env, Window window, Frames frames, StreamSettings settings) {
    this.env = env;
    this.window = window;
    this.frames = frames;
    this.budget = settings.newAskBudget();
    this.largeAnswers = settings.largeAnswers().get();
  }

  /** The child wants what follows its cursor, as soon as there is any. */
  void add(Child child) {
    waiting.add(child);
    if (child.cursor < window.head()) {
      wake();
    }
  }

  void remove(Child child) {
    waiting.remove(child);
  }

  /** There is news. */
  void wake() {
    if (!due && !waiting.isEmpty()) {
      due = true;
      env.loop().execute(this::answerAll);
    }
  }

  private void answerAll() {
    due = false;
    long now = env.clock().nanos();
    for (Child child : List.copyOf(waiting)) {
      if (child.cursor < window.head() && child.hasRoom()) {
        waiting.remove(child);
        if (budget.waitNanos(now) == 0) {
          budget.spend(answer(child, now), now);
        }
      }
    }
    frames.endRound();
  }

  /** Returns the bytes to charge. */
  private long answer(Child child, long now) {
    long bytes = frames.bytesAfter(child);
    boolean large = bytes > MIN_CHARGE_BYTES;
    if (large && largeAnswers.waitNanos(now) > 0) {
      return 0;
    }
    if (bytes > MAX_ANSWER_BYTES) {
      frames.sendHead(child);
      return MIN_CHARGE_BYTES;
    }
    frames.sendBatches(child);
    largeAnswers.spend(large ? bytes : 0, now);
    return Math.max(bytes, MIN_CHARGE_BYTES);
  }
}
