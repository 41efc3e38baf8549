package io.tidemark.origin.consensus;

/**
 * Decides when a preferred member asks for the lead. Some faults show only in a leader, so one that
 * soon loses the lead waits twice as long before it asks again.
 */
final class LeadClaim {
  private static final int FIRST_WAIT_TICKS = 100;
  private static final int LONGEST_WAIT_TICKS = 6000;

  private int waitTicks = FIRST_WAIT_TICKS;
  private int fitTicks;
  private long ledTicks;

  /** Called at each tick. */
  boolean isDue(boolean leads, boolean fit) {
    if (!leads && ledTicks > 0) {
      waitTicks =
          ledTicks < LONGEST_WAIT_TICKS
              ? Math.min(2 * waitTicks, LONGEST_WAIT_TICKS)
              : FIRST_WAIT_TICKS;
    }
    ledTicks = leads ? ledTicks + 1 : 0;
    fitTicks = fit && !leads ? fitTicks + 1 : 0;
    if (fitTicks < waitTicks) {
      return false;
    }
    fitTicks = 0;
    return true;
  }
}
