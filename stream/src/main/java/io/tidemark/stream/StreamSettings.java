package io.tidemark.stream;

import io.tidemark.core.HeapShare;
import io.tidemark.core.Pace;
import io.tidemark.core.Role;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.log.Window;
import io.tidemark.stream.tree.Up;
import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The stream's tunables.
 *
 * @param windowBytes the recent log that a relay or origin keeps in memory, and as much again for
 *     older stretches that children asked for. A subscriber keeps a thirty-second of it
 * @param segmentBytes the size of one file of the log
 * @param diskBytes the log that a relay or subscriber keeps on disk. A relay passes it only for the
 *     log that newcomers need
 * @param frameInterval the least mean time between frames to a subscriber, which bounds what frames
 *     cost it. A shorter one makes every change fresher by as much, at 1 to 5% of a core for each
 *     hundred frames a second: see journal/batching.md
 * @param frameTimePerChild what each child adds to the time between frames, once that passes the
 *     least
 * @param patience how long a standby may be ahead, beyond the primary's interval, before a child
 *     switches to it
 * @param askedBytesPerSecond what a standby spends on children whose primary is late
 * @param historyBytesPerSecond what a parent spends on children that are catching up
 * @param sealedChanges the length of a stretch of log that is sealed for the bulk plane
 * @param askedInterval the time between frames that a subscriber asks for; zero for none
 * @param heapShareBytes the most that a window may take of a heap that other tables share
 * @param largeAnswers gives the budget for what a standby's answers take of the node's link
 * @param catchUp gives the same for children that are catching up
 * @param audience gives the count of the subscribers that the node's thread sends changes to
 */
public record StreamSettings(
    long windowBytes,
    long segmentBytes,
    long diskBytes,
    Duration frameInterval,
    Duration frameTimePerChild,
    Duration patience,
    long askedBytesPerSecond,
    long historyBytesPerSecond,
    long sealedChanges,
    Duration askedInterval,
    LongSupplier heapShareBytes,
    Supplier<Pace> largeAnswers,
    Supplier<Pace> catchUp,
    Supplier<SubscriberCount> audience) {

  public StreamSettings(
      long windowBytes,
      long segmentBytes,
      long diskBytes,
      Duration frameInterval,
      Duration frameTimePerChild,
      Duration patience,
      long askedBytesPerSecond,
      long historyBytesPerSecond,
      long sealedChanges) {
    this(
        windowBytes,
        segmentBytes,
        diskBytes,
        frameInterval,
        frameTimePerChild,
        patience,
        askedBytesPerSecond,
        historyBytesPerSecond,
        sealedChanges,
        Duration.ZERO,
        () -> Long.MAX_VALUE,
        () -> askBudget(askedBytesPerSecond),
        () -> new Pace(historyBytesPerSecond, Duration.ZERO),
        SubscriberCount::new);
  }

  /** The same for the tables of one node, which share the heap and one link. */
  public StreamSettings sharedBy(IntSupplier tables, long heapBytes) {
    Pace shared = newAskBudget();
    Pace history = catchUp.get();
    var all = new SubscriberCount();
    return sharing(tables, heapBytes, () -> shared, () -> history, () -> all);
  }

  /** The same for one of a subscriber's tables, which share the heap. */
  public StreamSettings sharingHeap(int tables, long heapBytes) {
    return sharing(() -> tables, heapBytes, largeAnswers, catchUp, audience);
  }

  private StreamSettings sharing(
      IntSupplier tables,
      long heapBytes,
      Supplier<Pace> answers,
      Supplier<Pace> history,
      Supplier<SubscriberCount> all) {
    return new StreamSettings(
        windowBytes,
        segmentBytes,
        diskBytes,
        frameInterval,
        frameTimePerChild,
        patience,
        askedBytesPerSecond,
        historyBytesPerSecond,
        sealedChanges,
        askedInterval,
        () -> {
          int count = tables.getAsInt();
          return count > 1 ? HeapShare.LOG_WINDOWS.of(heapBytes) / count : Long.MAX_VALUE;
        },
        answers,
        history,
        all);
  }

  public static StreamSettings defaults() {
    return new StreamSettings(
        32 << 20,
        16 << 20,
        4L << 30,
        Duration.ofMillis(20),
        Duration.ofNanos(50_000),
        Duration.ofMillis(80),
        16 << 20,
        32 << 20,
        1 << 17);
  }

  /** The same with other sizes, which lets a short log reach the rare paths. */
  public StreamSettings withSizes(long windowBytes, long segmentBytes, long sealedChanges) {
    return new StreamSettings(
        windowBytes,
        segmentBytes,
        diskBytes,
        frameInterval,
        frameTimePerChild,
        patience,
        askedBytesPerSecond,
        historyBytesPerSecond,
        sealedChanges,
        askedInterval,
        heapShareBytes,
        largeAnswers,
        catchUp,
        audience);
  }

  /** The longest {@link #frameInterval} that may be set. */
  public Duration longestFrameInterval() {
    return Duration.ofMillis(Up.LONGEST_INTERVAL_MILLIS);
  }

  public StreamSettings withFrames(Duration interval, Duration timePerChild) {
    return new StreamSettings(
        windowBytes,
        segmentBytes,
        diskBytes,
        interval,
        timePerChild,
        patience,
        askedBytesPerSecond,
        historyBytesPerSecond,
        sealedChanges,
        askedInterval,
        heapShareBytes,
        largeAnswers,
        catchUp,
        audience);
  }

  /** The same, for a subscriber that asks for frames this often. */
  public StreamSettings asking(Duration interval) {
    if (interval.compareTo(Duration.ofMillis(1)) < 0
        || interval.compareTo(longestFrameInterval()) > 0) {
      throw new IllegalArgumentException(
          "the frame interval must be from 1ms to %dms"
              .formatted(longestFrameInterval().toMillis()));
    }
    return new StreamSettings(
        windowBytes,
        segmentBytes,
        diskBytes,
        frameInterval,
        frameTimePerChild,
        patience,
        askedBytesPerSecond,
        historyBytesPerSecond,
        sealedChanges,
        interval,
        heapShareBytes,
        largeAnswers,
        catchUp,
        audience);
  }

  public Pace newAskBudget() {
    return askBudget(askedBytesPerSecond);
  }

  /** It saves enough for the burst of asks that a neighbour's failure brings. */
  private static Pace askBudget(long bytesPerSecond) {
    return new Pace(bytesPerSecond, Duration.ofSeconds(2));
  }

  /** The size of the window in a node of this role. */
  public long windowBytes(Role role) {
    return Math.min(
        role == Role.SUBSCRIBER ? windowBytes / 32 : windowBytes, heapShareBytes.getAsLong());
  }

  public Window newWindow(Clock clock, Role role) {
    return new Window(clock, () -> windowBytes(role), heapShareBytes);
  }
}
