package io.tidemark.stream.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import io.tidemark.core.Groups;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A parent's {@link Codebook}s: learns one from the newest of the log, learns again as the traffic
 * goes on, and moves children to it a few at a time. Each slice gets its own once there is enough
 * to learn from, as it has other busy keys, and proofs. Used on the loop.
 */
public final class Codebooks {
  private static final Logger LOG = LoggerFactory.getLogger(Codebooks.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Names come and go. Learning this often costs a parent 0.1% of a core, and a link 140 B/s. */
  private static final Duration LEARN_EVERY = Duration.ofMinutes(1);

  /** More slices than this are each learnt less often, so that their cost has a bound. */
  private static final int SLICES_A_TURN = 4;

  /**
   * Sent to thousands of children at once, a codebook would hold up the frames behind it. A round
   * of frames brings it to one child for each so many milliseconds of its interval.
   */
  private static final int MILLIS_A_CHILD = 2;

  /** A slice's is learnt from at least so much of its own changes. More gains nothing. */
  private static final int SLICE_SAMPLE_BYTES = 64 << 10;

  private final Env env;
  private final Window window;
  private final Map<Selection, Learner> learners = new HashMap<>();
  private long handedOutUntilNanos = Live.NEVER;

  public Codebooks(Env env, Window window) {
    this.env = env;
    this.window = window;
  }

  /**
   * The codebook for a child that has this one. If it is another, the child must be sent it before
   * any batches that it codes.
   */
  @SuppressWarnings("ReferenceEquality")
  public Codebook next(Codebook held, Selection selection, int intervalMillis) {
    Codebook newest = newest(selection);
    if (newest == Codebook.NONE) {
      newest = newest(Selection.WHOLE);
    }
    long now = env.clock().nanos();
    if (held == newest || handedOutUntilNanos > now) {
      return held;
    }
    handedOutUntilNanos =
        Math.max(handedOutUntilNanos, now - MILLISECONDS.toNanos(intervalMillis))
            + MILLISECONDS.toNanos(MILLIS_A_CHILD);
    return newest;
  }

  private Codebook newest(Selection selection) {
    Learner learner = learners.get(selection);
    if (learner == null) {
      learner = new Learner(selection);
      learners.put(selection, learner);
    }
    if (!learner.resting) {
      learner.look();
    }
    return learner.newest;
  }

  private final class Learner {
    private final Selection selection;
    private final int parts;
    private Codebook newest = Codebook.NONE;
    private long learntThrough;
    private long looks;
    private boolean resting;

    Learner(Selection selection) {
      this.selection = selection;
      parts = Groups.COUNT / selection.groups().size();
    }

    void look() {
      resting = true;
      looks++;
      // A head below what was learnt belongs to another log.
      long after = Math.max(window.after(), learntThrough <= window.head() ? learntThrough : 0);
      long bytes = Math.max(Codebook.SAMPLE_BYTES, (long) parts * SLICE_SAMPLE_BYTES);
      boolean enough = after < window.head() && window.bytesAfter(after) >= bytes;
      int turns = selection.isWhole() ? 1 : Math.ceilDiv(learners.size(), SLICES_A_TURN);
      Duration rest = enough ? env.jitter(LEARN_EVERY.multipliedBy(turns)) : LOOK_EVERY;
      env.loop().schedule(rest, this::wake);
      if (enough) {
        learntThrough = window.head();
        List<Batch> sample = window.newest(bytes);
        env.compute(() -> Codebook.learn(selected(sample)))
            .whenComplete((learnt, failure) -> {
              if (failure == null) {
                newest = learnt.orElse(newest);
              } else {
                LOG.warn("no codebook could be learnt: {}", Failures.describe(failure));
              }
            });
      }
    }

    /** A slice that no child takes any more is forgotten. */
    private void wake() {
      resting = false;
      if (!selection.isWhole()) {
        long seen = looks;
        env.loop()
            .schedule(
                LEARN_EVERY,
                () -> {
                  if (looks == seen) {
                    learners.remove(selection, this);
                  }
                });
      }
    }

    /** Large batches are never coded, and are dear to cut. */
    private List<Batch> selected(List<Batch> sample) {
      return selection.isWhole()
          ? sample
          : sample.stream()
              .filter(batch -> !Excerpts.isLarge(batch))
              .map(batch -> Excerpts.cut(batch, selection))
              .toList();
    }
  }
}
