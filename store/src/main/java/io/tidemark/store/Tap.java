package io.tidemark.store;

import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue from a table's writer to one other thread, of what happens to the rows whose keys
 * have a prefix. The writer never waits for it.
 *
 * <p>Entries come in runs: a {@link Begin}, each {@link Step} after it, and an {@link End}. Between
 * two runs any row may have changed, and the reader compares their scans to find which.
 */
public final class Tap implements AutoCloseable {
  /**
   * Which state of the table an entry leads to.
   *
   * @param time that of a view which was opened just then
   */
  public record Mark(long version, long position, long time, long freshAsOfNanos) {}

  /** What the writer queues. */
  public sealed interface Entry {}

  /** The state from which the next steps go on. */
  public record Begin(TapScan state, Mark mark) implements Entry {}

  /** Rows that views showed all at once. Some may be as they were. */
  public record Step(List<Replaced> rows, Mark mark) implements Entry {}

  /** The state that the steps so far have led to, as {@link #requestRescan} asked. */
  public record Rescan(TapScan state, Mark mark) implements Entry {}

  /** The state that the run's steps have led to; null if it could not be captured. */
  public record End(@Nullable TapScan state) implements Entry {}

  /** A row on either side of a step. Null is no row. */
  public record Replaced(@Nullable RowCopy before, @Nullable RowCopy after) {}

  private record Queued(Entry entry, long bytes) {}

  final byte[] prefix;
  final long limitBytes;

  /**
   * The last state of the run under way, including steps with no row to queue; null between runs.
   */
  volatile @Nullable Mark reached;

  volatile boolean wantsRescan;

  /** Set by the reader, and cleared by the writer. */
  volatile boolean read;

  /** The writer's: since when the reader has left something waiting. */
  long unreadSinceNanos;

  private final Engine engine;
  private final State.Source published;
  private final Taps taps;
  private final Executor writer;
  private final Runnable wake;
  private final Queue<Queued> queue = new ConcurrentLinkedQueue<>();
  private final Queue<LocalScan> scans = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicReference<@Nullable String> ended = new AtomicReference<>();

  /**
   * What a reader wants of a table.
   *
   * @param limitBytes the heap that its queue may take
   * @param wake run by the writer when there is news, so it must not block
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Request(byte[] prefix, long limitBytes, Runnable wake) {}

  Tap(Engine engine, State.Source published, Taps taps, Request request, Executor writer) {
    this.engine = engine;
    this.published = published;
    this.taps = taps;
    this.writer = writer;
    prefix = request.prefix;
    limitBytes = request.limitBytes;
    wake = request.wake;
  }

  /** The next entry, or null if there is none for now. */
  public @Nullable Entry poll() {
    Queued next = queue.poll();
    // Ending empties the queue, so entries before this one may be missing.
    if (next == null || whyEnded() != null) {
      return null;
    }
    queuedBytes.addAndGet(-next.bytes);
    if (next.entry instanceof End && queue.isEmpty()) {
      onWriter(taps::tend); // The next run may have waited for room.
    }
    return next.entry;
  }

  /** Says that the reader is at work. A tap that holds rows for an idle one is ended. */
  public void noteReading() {
    if (!read) {
      read = true;
    }
  }

  /** Why no more entries will come, or null. */
  public @Nullable String whyEnded() {
    return ended.get();
  }

  /**
   * The latest state whose rows are those that the entries taken so far lead to. Null between runs,
   * and while entries wait.
   */
  public @Nullable Mark level() {
    State state = published.current;
    Mark last = reached;
    long time = time();
    if (last == null || !queue.isEmpty() || whyEnded() != null) {
      return null;
    }
    boolean newest =
        state != null && state.version() == last.version && state.position() == last.position;
    long fresh = state != null && newest ? state.freshAsOfNanos() : last.freshAsOfNanos;
    return new Mark(last.version, last.position, time, fresh);
  }

  /** The time of a view that is opened now. */
  public long time() {
    return engine.viewClock.seconds();
  }

  /** As {@link TableView#surelyFreshAsOfNanos}. Safe on any thread. */
  public long surelyFreshAsOfNanos(Mark mark) {
    return engine.pauses.earliest(mark.freshAsOfNanos);
  }

  /** Has the writer queue one {@link Rescan}. */
  public void requestRescan() {
    wantsRescan = true;
    onWriter(taps::tend);
  }

  void onWriter(Runnable task) {
    try {
      writer.execute(task);
    } catch (RejectedExecutionException e) {
      // The writer has stopped, so nothing more is queued.
    }
  }

  /** Lets go of all its rows and scans. Safe on any thread. */
  @Override
  public void close() {
    end("it was closed");
  }

  void end(String why) {
    ended.compareAndSet(null, why);
    queue.clear();
    for (LocalScan scan; (scan = scans.poll()) != null; ) {
      scan.close();
    }
    wake.run();
  }

  boolean wants(byte[] key) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  long roomBytes() {
    return limitBytes - queuedBytes.get();
  }

  void add(Entry entry, long bytes) {
    queuedBytes.addAndGet(bytes);
    queue.add(new Queued(entry, bytes));
    wake.run();
  }

  TapScan hold(LocalScan scan) {
    scans.add(scan);
    return new TapScan(engine, scan, prefix);
  }

  boolean holdsScans() {
    scans.removeIf(LocalScan::finished);
    return !scans.isEmpty();
  }

  void closeScans() {
    scans.forEach(LocalScan::close);
  }
}
