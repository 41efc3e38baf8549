package io.tidemark.stream;

import java.time.Duration;

/**
 * The subscribers of all of a node's busy tables, each counted once for each table, as one thread
 * sends all their frames. A table is busy in a period in which it has sent a change. On that
 * thread.
 */
public final class SubscriberCount {
  private static final long PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final OriginLoad load = new OriginLoad();
  private long period;
  private int soFar;
  private int last;

  /** One table's part. */
  public final class Part {
    private long countedIn = Long.MIN_VALUE;
    private int own;
    private int others;

    public void onChangeSent(int subscribers, long nanos) {
      advance(nanos);
      if (countedIn != period) {
        others = Math.max(0, last - (countedIn == period - 1 ? own : 0));
        countedIn = period;
        own = subscribers;
        soFar += subscribers;
      }
    }

    /** Those of the other tables, in the period before this one's last change. */
    public int ofOtherTables() {
      return others;
    }
  }

  /** At an origin, what they all cost. Safe on any thread. */
  public OriginLoad load() {
    return load;
  }

  public Part join() {
    return new Part();
  }

  private void advance(long nanos) {
    long now = Math.floorDiv(nanos, PERIOD_NANOS);
    if (now != period) {
      last = now == period + 1 ? soFar : 0;
      soFar = 0;
      period = now;
    }
  }
}
