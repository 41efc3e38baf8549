package io.tidemark.core;

import java.util.Locale;

/**
 * A process's one budget of heap. Whatever sizes itself by the heap takes its share from here, and
 * the shares of each kind of process add up to less than the whole.
 *
 * <p>Each user of a share also keeps room for the largest single input. On an origin with 2 GiB or
 * less, that can be more than its share.
 */
public enum HeapShare {
  /** The recent log of all tables. */
  LOG_WINDOWS(8, 12.5, 12.5, 0),
  /** Log that waits for the disk. */
  LOG_BACKLOG(5, 12.5, 12.5, 0),
  /** The last blocks of all logs, while they are opened, and then log that waits for its turn. */
  LOG_OPENING(2, 6.25, 6.25, 0),
  LARGE_BATCHES(8, 100.0 / 6, 100.0 / 6, 0),
  HTTP_BODIES(10, 25, 25, 0),
  /** Raft's entries that are in no snapshot. */
  RAFT_BACKLOG(12.5, 0, 0, 0),
  /** Writes between their arrival and their outcome. */
  QUEUED_WRITES(18.75, 0, 0, 0),
  /** Saved writes that the tables do not show yet. */
  RECENT_WRITES(10, 0, 0, 0),
  /** The rows of builds and exports, and a list of erasures that is being read. */
  BUILDS(25, 0, 0, 0),
  WATCHES(0, 0, 25, 0),
  /** The prints of rows that the origins have, in {@code publish}. */
  FINGERPRINTS(0, 0, 0, 50),
  /** The pages and lines of files that are read. */
  FILES(0, 0, 0, 50);

  /** Who divides a heap. A table server is an origin in this. */
  public enum Owner {
    ORIGIN,
    RELAY,
    HOST,
    COMMAND
  }

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Set with each role's JVM flags, in {@code conf/jvm}. */
  private static final Owner OWN =
      Owner.valueOf(System.getProperty("tidemark.heap", "host").toUpperCase(Locale.ROOT));

  private final double origin;
  private final double relay;
  private final double host;
  private final double command;

  HeapShare(double origin, double relay, double host, double command) {
    this.origin = origin;
    this.relay = relay;
    this.host = host;
    this.command = command;
  }

  /** The whole, for a limit that is no share of it. */
  public static long heapBytes() {
    return HEAP_BYTES;
  }

  /** For one port's buffers. They lie outside the heap, where the JVM allows as much again. */
  public static long bufferBytes() {
    return HEAP_BYTES / 8;
  }

  public long bytes() {
    return of(HEAP_BYTES);
  }

  /** In a heap of this size. A process that plays another's part, as in a demo, takes its share. */
  public long of(long heapBytes) {
    double percent = percent(OWN) > 0 ? percent(OWN) : Math.max(origin, Math.max(host, command));
    return (long) (heapBytes * percent / 100);
  }

  double percent(Owner owner) {
    return switch (owner) {
      case ORIGIN -> origin;
      case RELAY -> relay;
      case HOST -> host;
      case COMMAND -> command;
    };
  }
}
