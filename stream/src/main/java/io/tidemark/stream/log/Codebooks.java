package io.tidemark.stream.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import io.tidemark.core.io.Env;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A parent's {@link Codebook}: learns one from the newest of the log, learns again as the traffic
 * goes on, and moves children to it a few at a time. Used on the loop.
 */
public final class Codebooks {
  private static final Logger LOG = LoggerFactory.getLogger(Codebooks.class);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  /** Names come and go. Learning this often costs a parent 0.1% of a core, and a link 140 B/s. */
  private static final Duration LEARN_EVERY = Duration.ofMinutes(1);

  /**
   * Sent to thousands of children at once, a codebook would hold up the frames behind it. A round
   * of frames brings it to one child for each so many milliseconds of its interval.
   */
  private static final int MILLIS_A_CHILD = 2;

  private final Env env;
  private final Window window;
  private long handedOutUntilNanos = Live.NEVER;
  private Codebook newest = Codebook.NONE;
  private long learntThrough;
  private boolean resting;

  public Codebooks(Env env, Window window) {
    this.env = env;
    this.window = window;
  }

  /**
   * The codebook for a child that has this one. If it is another, the child must be sent it before
   * any batches that it codes.
   */
  @SuppressWarnings("ReferenceEquality")
  public Codebook next(Codebook held, int intervalMillis) {
    if (!resting) {
      look();
    }
    if (held == newest) {
      return held;
    }
    long now = env.clock().nanos();
    if (handedOutUntilNanos > now) {
      return held;
    }
    handedOutUntilNanos =
        Math.max(handedOutUntilNanos, now - MILLISECONDS.toNanos(intervalMillis))
            + MILLISECONDS.toNanos(MILLIS_A_CHILD);
    return newest;
  }

  private void look() {
    resting = true;
    // A head below what was learnt belongs to another log.
    long after = Math.max(window.after(), learntThrough <= window.head() ? learntThrough : 0);
    boolean enough = after < window.head() && window.bytesAfter(after) >= Codebook.SAMPLE_BYTES;
    env.loop().schedule(enough ? env.jitter(LEARN_EVERY) : LOOK_EVERY, () -> resting = false);
    if (enough) {
      learntThrough = window.head();
      List<Batch> sample = window.newest(Codebook.SAMPLE_BYTES);
      env.compute(() -> Codebook.learn(sample))
          .whenComplete((learnt, failure) -> {
            if (failure == null) {
              newest = learnt.orElse(newest);
            } else {
              LOG.warn("no codebook could be learnt: {}", Failures.describe(failure));
            }
          });
    }
  }
}
