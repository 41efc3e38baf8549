package io.tidemark.core.io;

/** A node's clocks. Safe on any thread. */
public interface Clock {
  /** Monotonic time that keeps counting while the machine is suspended. Never negative. */
  long nanos();

  /**
   * A number that changes at least every few milliseconds. It is far cheaper than {@link #nanos},
   * which waits for every cache miss that is under way.
   */
  default long tick() {
    return nanos();
  }

  /** The time for which the calling thread has run. By default it is taken never to wait. */
  default long threadNanos() {
    return nanos();
  }

  /**
   * For each second that this machine's cores have lately run, how long they were lent to other
   * machines. A thread waits out that time even if it has a core to itself.
   */
  default double stolenPerRun() {
    return 0;
  }

  /**
   * Whether a core, and an eighth of all, has lately stood idle though this process was free to use
   * it. False if that is not known, as at the first of a series of calls.
   */
  default boolean hasSpareCore() {
    return false;
  }

  /** Wall time, which may be wrong by any amount and may jump. It never lowers staleness. */
  long wallMillis();

  /** Whether a time service has lately vouched for {@link #wallMillis}. */
  default boolean isSynchronised() {
    return false;
  }

  /** Names the span in which {@link #nanos} is one clock for every process. Empty if unknown. */
  default String bootId() {
    return "";
  }

  /** The time that a hardware clock has shown {@link #nanos} to have missed, in all. */
  default long missedMillis() {
    return 0;
  }
}
