package io.tidemark.publish.merge;

import io.tidemark.publish.build.Plan;
import io.tidemark.publish.build.Question;
import io.tidemark.publish.work.Job;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The Unix second by which a job judged what had expired. Leaving out a tag that had expired by
 * then changes nothing, and leaving out any other removes it. Safe on any thread.
 *
 * <p>If the job does not say, it is the time of the publish, unless its files show an earlier one:
 * a job that kept a tag did not filter by a later time. In a whole build only a tag that had
 * expired at the stamp counts so, as a long job may read the clock anew for each row.
 */
final class JobTime {
  private final Plan plan;
  private final Job job;
  private final @Nullable Long said;
  private final long stamped;
  private final long now;
  private volatile @Nullable Long earliestDeadline;

  /** {@code stamped} is the time of the last change that the build has. */
  JobTime(Plan plan, long stamped, long now, Job job) {
    this.plan = plan;
    this.job = job;
    this.stamped = stamped;
    this.now = now;
    said = plan.descent().expiredBy();
  }

  /** The time of the publish, given the log's. */
  long now(long logTime) {
    return Math.max(logTime, now);
  }

  /** The earliest that it can be. The job ran after all that it read. */
  long atLeast() {
    return said == null ? stamped : Math.max(stamped, said);
  }

  /** Unless the job has said, this reads its files once. */
  private long get(long logTime) {
    long latest = now(logTime);
    if (said != null || latest <= stamped) {
      return Math.min(latest, atLeast());
    }
    long kept = earliestDeadline();
    return kept <= stamped || plan.isChangedOnly() ? Math.clamp(kept - 1, stamped, latest) : latest;
  }

  /** Whether the job has said that it drops no expired tags. */
  boolean dropsNone() {
    return said != null && said == 0;
  }

  /** Whether only a guess at the job's time shows that it had reached this deadline. */
  boolean isGuessedPast(long deadline, long logTime) {
    return said == null && deadline > stamped && hadPassed(deadline, logTime);
  }

  /** Whether a tag can have expired since the stamp, and the job has not said by when. */
  boolean isOpen(long logTime) {
    return said == null && logTime > stamped;
  }

  boolean hadPassed(long deadline, long logTime) {
    return !stillHeld(time -> deadline > time, logTime);
  }

  /**
   * Whether something that ends at some time still held then. It reads the files only if need be.
   */
  boolean stillHeld(LongPredicate holdsAt, long logTime) {
    return holdsAt.test(now(logTime)) || (holdsAt.test(atLeast()) && holdsAt.test(get(logTime)));
  }

  private long earliestDeadline() {
    Long known = earliestDeadline;
    return known != null ? known : read();
  }

  private synchronized long read() {
    Long known = earliestDeadline;
    if (known != null) {
      return known;
    }
    long earliest = plan.lead().ask(new Question.EarliestDeadline(stamped), job);
    earliestDeadline = earliest;
    return earliest;
  }
}
