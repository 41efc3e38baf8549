package io.tidemark.replica;

/** What loading the table and replaying the log take on this host, as far as it has seen. */
final class Costs {
  /** Until measured: those of rows of 1 KB on four cores. */
  private static final double LOAD_NANOS_A_BYTE = 1;

  private static final double NANOS_A_CHANGE = 2000;

  /** The guess weighs as much as so many changes, and measurements fade after ten times that. */
  private static final double GUESS_CHANGES = 500_000;

  /** A smaller load measures only the compiler. */
  private static final long LEAST_LOAD_BYTES = 100_000_000;

  /** Placing rows takes about this part of the time of unpacking them. */
  private static final int PLACING_SHARE = 3;

  /** A shorter replay is not worth a checkpoint. */
  private static final double LEAST_REPLAY_NANOS = 2e9;

  /** At 2,000 changes a second, this keeps a day's checkpoints and log under 100 GB. */
  private static final int MOST_BYTES_A_CHANGE = 530;

  /** Weighs time against bytes: a download at 200 Mbit/s. */
  private static final double BYTES_A_NANO = 0.025;

  private double loadNanosPerByte = LOAD_NANOS_A_BYTE;
  private double storedShare = 1;
  private double replayNanos = GUESS_CHANGES * NANOS_A_CHANGE;
  private double replayedChanges = GUESS_CHANGES;

  /** A snapshot has been loaded, for this processor time of workers. */
  void loaded(long rowBytes, long workerNanos) {
    if (rowBytes >= LEAST_LOAD_BYTES && workerNanos > 0) {
      loadNanosPerByte = wallNanos(workerNanos) / (double) rowBytes;
    }
  }

  /** A stage has been replayed in a pass, for this processor time of workers. */
  void replayedOnWorkers(long changes, long workerNanos) {
    replayed(changes, (long) wallNanos(workerNanos));
  }

  /** How long work takes on idle cores, of which the loop does its share alone. */
  private static double wallNanos(long workerNanos) {
    long loopNanos = workerNanos / PLACING_SHARE;
    int cores = Math.min(Runtime.getRuntime().availableProcessors(), ChunkUnpacker.MOST_AHEAD);
    return Math.max((double) loopNanos, (double) (loopNanos + workerNanos) / cores);
  }

  /** A snapshot or checkpoint of rows of this size took so much of the disk. */
  void stored(long rowBytes, long storedBytes) {
    storedShare = rowBytes < LEAST_LOAD_BYTES ? 1 : (double) storedBytes / (double) rowBytes;
  }

  /**
   * The loop has applied so many of its own groups' changes of a backlog in this processor time.
   */
  void replayed(long changes, long nanos) {
    double kept = Math.min(1, 10 * GUESS_CHANGES / replayedChanges);
    replayNanos = replayNanos * kept + (double) nanos;
    replayedChanges = replayedChanges * kept + (double) changes;
  }

  /**
   * Whether replaying so many changes would take half as long as loading the table. After a
   * restart, in cold code, it takes up to twice that.
   */
  boolean isWorthACheckpoint(long changes, long rowBytes, long memoryBytes) {
    return changes * MOST_BYTES_A_CHANGE > storedBytes(rowBytes, memoryBytes)
        && replayNanos(changes) > Math.max(LEAST_REPLAY_NANOS, loadNanos(rowBytes) / 2);
  }

  /** About what a checkpoint of such a table takes of the disk. */
  long storedBytes(long rowBytes, long memoryBytes) {
    return Math.min((long) (storedShare * (double) rowBytes), memoryBytes);
  }

  /** Whether a table of this size loads noticeably sooner from an image than from a download. */
  boolean isWorthAnImage(long rowBytes) {
    return loadNanos(rowBytes) > LEAST_REPLAY_NANOS;
  }

  static double downloadNanos(long bytes) {
    return bytes / BYTES_A_NANO;
  }

  static long bytesDownloadedIn(double nanos) {
    return (long) (nanos * BYTES_A_NANO);
  }

  double loadNanos(long rowBytes) {
    return loadNanosPerByte * (double) rowBytes;
  }

  double replayNanos(long changes) {
    return replayNanos / replayedChanges * (double) changes;
  }
}
