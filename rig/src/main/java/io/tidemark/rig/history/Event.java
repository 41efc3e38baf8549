package io.tidemark.rig.history;

/**
 * One observation. Every component is a {@code long} or a {@code String}, and the first is the
 * time, which lets one small codec serve them all.
 */
public sealed interface Event {
  /** Stands for a staleness that was reported as unknown. */
  long UNKNOWN = -1;

  /** The hash of a read that was answered "not held". */
  long NOT_HELD = -1;

  long micros();

  /** This machine's monotonic time, which all its processes share. */
  static long now() {
    return System.nanoTime() / 1000;
  }

  /** Opens the trace of one process. */
  record Started(long micros, String role, String name) implements Event {}

  /**
   * The driver's parameters.
   *
   * @param subscribers how many must finish the run
   * @param subscriberMbit the cap on a subscriber's link, or 0
   */
  record Run(long micros, long seed, long rows, String shape, long subscribers, long subscriberMbit)
      implements Event {}

  /**
   * A round trip to the driver.
   *
   * @param offsetMicros the driver's monotonic clock less ours, to within half the round trip
   * @param wallOffsetMillis the same for the wall clocks
   */
  record ClockSample(long micros, long offsetMicros, long roundTripMicros, long wallOffsetMillis)
      implements Event {}

  /** A step of the driver's script began. */
  record Phase(long micros, String name) implements Event {}

  /**
   * A write was acknowledged. It held {@code count} operations of the workload, numbered from
   * {@code operation}, that were due at even intervals between the two scheduled times.
   */
  record Saved(
      long micros,
      long operation,
      long count,
      long first,
      long last,
      long firstDueMicros,
      long lastDueMicros)
      implements Event {}

  /**
   * A publish was accepted. Its table was version {@code base} at position {@code cut}, with churn.
   *
   * @param base 0 for the workload's initial table
   * @param whole 1 if churned rows were rewritten whole
   * @param snapshotBytes as it travels; 0 if not known
   * @param deltaBytes the same for the delta from the base
   */
  record Built(
      long micros,
      long startedMicros,
      long version,
      long base,
      long cut,
      long night,
      long churnPerMillion,
      long whole,
      long snapshotBytes,
      long deltaBytes)
      implements Event {}

  /**
   * What the log says of one change, in a run whose tags expire.
   *
   * @param time its write's, in Unix seconds
   * @param deadline that of its tags, or 0
   * @param sweep 1 if it is a sweep, which nobody has sent
   */
  record Logged(long micros, long position, long time, long deadline, long sweep)
      implements Event {}

  /** The views of the reads that follow had this time, in Unix seconds. */
  record ViewTime(long micros, long seconds) implements Event {}

  /** A subscriber said that it was ready. */
  record Ready(long micros) implements Event {}

  /** This process was told to hold one slice of the table. */
  record Holds(long micros, long slice, long slices) implements Event {}

  /** A subscriber's reads began to show this position. */
  record Visible(long micros, long position) implements Event {}

  /** A subscriber's reads began to show this version. */
  record Switched(long micros, long version) implements Event {}

  /**
   * One row as a subscriber gave it. The time was taken before asking, and the answer came {@code
   * tookMicros} later.
   */
  record Read(
      long micros,
      long tookMicros,
      long version,
      long position,
      long stalenessMillis,
      long key,
      long hash)
      implements Event {}

  /**
   * A subscriber's whole table, as the sum of its rows' hashes. It is timed as a {@link Read} is.
   */
  record Contents(long micros, long tookMicros, long version, long position, long hash)
      implements Event {}

  /** A subscriber that had been ready would not answer a read. */
  record Refused(long micros, String reason) implements Event {}

  /** What a process has used since it started, or holds now. */
  record Usage(
      long micros,
      long cpuMillis,
      long memoryKib,
      long threads,
      long descriptors,
      long diskKib,
      long bulkSent,
      long bulkReceived,
      long snapshotLoads)
      implements Event {}

  /**
   * What a process and its machine lacked in the span that ends now.
   *
   * @param waitedMicros the longest that any one urgent thread was ready to run, but had no core
   * @param busyPercent of the cores that the process may use
   * @param stolenPercent of the same, taken by the host of a virtual machine
   * @param diskPercent of the span, in which some thread of the machine waited for a disk
   * @param memoryPercent the same for memory
   */
  record Shortage(
      long micros,
      long spanMicros,
      long waitedMicros,
      long busyPercent,
      long stolenPercent,
      long diskPercent,
      long memoryPercent)
      implements Event {
    public long waitedMillisPerSecond() {
      return waitedMicros * 1000 / Math.max(1, spanMicros);
    }
  }

  /** A fault was injected into the named node, or into {@link Outage#EVERYONE}. */
  record Fault(long micros, String node, String kind) implements Event {}

  /** The faults in this node were lifted. */
  record Healed(long micros, String node) implements Event {}

  /** A process ended although nobody ended it. */
  record Crashed(long micros, String node) implements Event {}

  /** Something that must happen did not, within a generous time. */
  record Stalled(long micros, String what) implements Event {}

  /** This trace's {@link Visible} events give only the longest wait of each stretch. */
  record Thinned(long micros) implements Event {}
}
