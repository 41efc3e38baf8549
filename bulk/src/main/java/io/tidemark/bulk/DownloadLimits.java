package io.tidemark.bulk;

import io.tidemark.core.Pace;
import io.tidemark.core.io.Clock;
import java.time.Duration;

/** The limits on what all of a node's downloads together have under way. */
final class DownloadLimits {
  /** Covers the wait in a busy neighbour's queue as well as the time on the wire. */
  static final Duration HORIZON = Duration.ofMillis(70);

  private final Clock clock;
  private final BulkThrottle backoff;
  private final RequestWindow window = new RequestWindow(HORIZON, 4);
  private final Pace budget;
  private final long mostMemoryBytes;
  private int blocks;
  private long bytes;
  private long memoryBytes;
  private boolean shortOfMemory;
  private Chunks.Fetch mostUrgent = Chunks.Fetch.BACKGROUND;

  DownloadLimits(Clock clock, BulkSettings settings, BulkThrottle backoff) {
    this.clock = clock;
    this.backoff = backoff;
    this.budget = settings.budget().fetching();
    this.mostMemoryBytes = settings.memoryBytes();
  }

  /** Starts a fresh count, as what is overdue no longer takes up room. */
  void recount() {
    blocks = 0;
    bytes = 0;
    memoryBytes = 0;
    shortOfMemory = false;
    mostUrgent = Chunks.Fetch.BACKGROUND;
  }

  /** Keeps the window for downloads of this urgency, as one has blocks under way. */
  void claim(Chunks.Fetch urgency) {
    mostUrgent = mostUrgent.atLeast(urgency);
  }

  void count(int moreBlocks, long moreBytes, long moreMemoryBytes) {
    blocks += moreBlocks;
    bytes += moreBytes;
    memoryBytes += moreMemoryBytes;
  }

  /** Whether no more urgent download has blocks under way. */
  boolean isTurnOf(Chunks.Fetch urgency) {
    return urgency.compareTo(mostUrgent) <= 0;
  }

  boolean hasRoom(Chunks.Fetch urgency) {
    return isTurnOf(urgency)
        && window.hasRoom(blocks, bytes, backoff.share(clock.nanos()), clock.nanos());
  }

  boolean hasBudget() {
    return budget.waitNanos(clock.nanos()) == 0;
  }

  boolean hasMemory(int chunkBytes) {
    boolean fits = memoryBytes + chunkBytes <= mostMemoryBytes;
    shortOfMemory |= !fits;
    return fits;
  }

  /** Whether a chunk has been held back since the last count. */
  boolean isShortOfMemory() {
    return shortOfMemory;
  }

  /** A block from another region takes no room in the window: see {@link LaneLimits}. */
  void requested(int blockBytes, boolean crosses) {
    if (!crosses) {
      count(1, blockBytes, 0);
    }
    budget.spend(blockBytes, clock.nanos());
  }

  void delivered(int blockBytes) {
    window.delivered(blockBytes, clock.nanos());
  }
}
