package io.tidemark.stream.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Failures;
import io.tidemark.core.Selection;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.core.io.LogRoom;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log on disk, written behind the stream by workers. A failing disk leaves gaps and a {@link
 * #problem}, and never holds the stream up. Safe on any thread; futures complete on the loop.
 */
public final class BatchLog {
  private static final Logger LOG = LoggerFactory.getLogger(BatchLog.class);
  private static final Duration WRITE_EVERY = Duration.ofMillis(500);
  private static final long STALLED_NANOS = Duration.ofSeconds(3).toNanos();

  /** Longer, as a problem wakes an operator. */
  private static final long HUNG_NANOS = Duration.ofSeconds(10).toNanos();

  private static final String INTERIM = "interim-";
  private static final long WRITE_AT_BYTES = 512 << 10;
  private static final long MAX_WAITING_BYTES = 16 << 20;
  private static final long MAX_WAITING_DURABLE_BYTES = 256 << 20;

  /** Blocking work on the segments. */
  private interface Job<T> {
    T run(Segments segments) throws IOException;
  }

  /** The same, with no result. */
  private interface Step {
    void run(Segments segments) throws IOException;
  }

  /** The log that is held, and what must be done to the files before its first use. */
  private record Target(Segments segments, Step opening) {}

  private final Env env;
  private final Disk disk;
  private final long segmentBytes;
  private final boolean durable;
  private final Selection selection;

  /** Held across disk access, so never taken on the loop. */
  private final Object diskLock = new Object();

  /** The segments whose files are open; guarded by the disk lock. */
  private @Nullable Segments opened;

  private volatile Target current;
  private volatile @Nullable String problem;

  // Guarded by this.
  private @Nullable String interimName;
  private List<Batch> waiting = new ArrayList<>();
  private final DiskBacklog backlog;
  private int jobs;
  private long movedNanos;
  private boolean timerSet;
  private boolean writerSent;
  private boolean closed;

  /** A durable log keeps batches that it failed to write, and tries them again. */
  public BatchLog(Env env, Disk disk, StreamSettings settings, boolean durable) {
    this(env, disk, settings, durable, Selection.WHOLE);
  }

  /** The same for batches that hold at least this. Files that may hold less are deleted. */
  public BatchLog(
      Env env, Disk disk, StreamSettings settings, boolean durable, Selection selection) {
    this.selection = selection;
    this.env = env;
    this.disk = disk;
    this.segmentBytes = settings.segmentBytes();
    this.backlog =
        new DiskBacklog(
            durable ? MAX_WAITING_DURABLE_BYTES : MAX_WAITING_BYTES, settings.heapShareBytes());
    this.durable = durable;
    this.current = target("none", _ -> {});
    this.opened = current.segments();
  }

  /**
   * From now on holds the log of this name, with its files if they are kept. Others are deleted.
   */
  public synchronized void become(String logName, boolean keep) {
    start(target(logName, log -> log.open(keep)));
    interimName = null;
  }

  /**
   * Makes its files durable and leaves them be, and starts an empty interim log beside them. A
   * restart finds only the former, unless the interim log has been {@linkplain #promote promoted}.
   */
  public synchronized void setAside() {
    Target former = current;
    List<Batch> unwritten = waiting;
    boolean worthKeeping = interimName == null;
    interimName = INTERIM + Long.toHexString(env.random().nextLong());
    start(
        target(
            interimName,
            _ -> {
              if (worthKeeping) {
                putAway(former, unwritten);
              }
              Segments.delete(disk, name -> name.startsWith(INTERIM));
            }));
    flush();
  }

  private static void putAway(Target former, List<Batch> unwritten) throws IOException {
    Segments log = former.segments();
    if (!log.wasOpened()) {
      former.opening().run(log);
    }
    log.write(unwritten);
    log.sync();
    log.close();
  }

  /** Deletes the log that was set aside, and gives the interim log this name. */
  public synchronized void promote(String logName) {
    String interim = Objects.requireNonNull(interimName);
    interimName = null;
    current = target(logName, log -> log.takeOver(interim));
    sync();
  }

  private Target target(String logName, Step opening) {
    return new Target(new Segments(disk, logName, selection, segmentBytes, durable), opening);
  }

  private synchronized void start(Target empty) {
    current = empty;
    waiting = new ArrayList<>();
    backlog.set(0);
  }

  /** The positions that are written. */
  public LogRanges held() {
    return current.segments().held();
  }

  public long bytes() {
    return current.segments().bytes();
  }

  /** Why the last write failed, or that the disk hangs; null if neither. */
  public @Nullable String problem() {
    return stillNanos() > HUNG_NANOS
        ? "the log cannot be written: the disk does not answer"
        : problem;
  }

  /** Whether work has waited for the disk for seconds, and none has ended. */
  public boolean isStalled() {
    return stillNanos() > STALLED_NANOS;
  }

  private synchronized long stillNanos() {
    return jobs == 0 ? 0 : env.clock().nanos() - movedNanos;
  }

  private synchronized void onJobSent() {
    if (jobs++ == 0) {
      movedNanos = env.clock().nanos();
    }
  }

  private synchronized void onJobDone() {
    jobs--;
    movedNanos = env.clock().nanos();
  }

  private <T> CompletableFuture<T> offload(Callable<T> work) {
    onJobSent();
    return env.offload(() -> {
      try {
        return work.call();
      } finally {
        onJobDone();
      }
    });
  }

  /** Whether the batch after this position waits to be written. */
  public synchronized boolean isQueued(long after) {
    return waiting.stream().anyMatch(batch -> batch.after() <= after && after < batch.through());
  }

  /** Queues batches to be written. If the disk is too far behind they are left as a gap. */
  public synchronized void add(List<Batch> batches) {
    if (closed || backlog.isFull()) {
      return;
    }
    waiting.addAll(batches);
    backlog.set(backlog.bytes() + Batches.weight(batches));
    arrangeWrite();
  }

  /** Writes what is queued. */
  public CompletableFuture<Void> flush() {
    return change(_ -> {});
  }

  /** Writes what is queued, and makes everything written durable. */
  public CompletableFuture<Void> sync() {
    return change(Segments::sync);
  }

  /** Some batches after the position; none if it is not written or was damaged. */
  public CompletableFuture<List<Batch>> read(long after, long through) {
    return offload(() -> onDisk(log -> log.read(after, through, Batches.READ_BYTES)));
  }

  /** As {@link #read}, but may fail with a {@link NoRoomException}. */
  public CompletableFuture<List<Batch>> readIfRoom(long after, long through) {
    LogRoom.Share share = env.loop().logRoom();
    // A read may have to pass one large block to reach the next, and must not queue for both.
    var admitted = new AtomicBoolean();
    LongPredicate room =
        bytes -> {
          if (admitted.get()) {
            share.keep(bytes, env.clock().nanos());
            return true;
          }
          boolean taken = share.take(bytes, env.clock().nanos());
          admitted.set(taken && bytes > LogRoom.SMALL_BYTES);
          return taken;
        };
    return offload(() -> onDisk(log -> log.read(after, through, Batches.READ_BYTES, room)));
  }

  /** As {@link #read}, on the caller's thread, and including what is queued. */
  public List<Batch> readBlocking(long after, long through) throws IOException {
    if (!held().hasAfter(after)) {
      writeThen(_ -> {});
    }
    return onDisk(log -> log.read(after, through, Batches.READ_BYTES));
  }

  /** Opens the files, and gives the last undamaged batch in them. Blocks. */
  public Optional<Batch> lastBlocking() throws IOException {
    return onDisk(Segments::last);
  }

  /** The last batch end before the first batch that was saved at or after this time. Blocks. */
  public long positionAt(long wallMillis) throws IOException {
    if (!Thread.currentThread().isVirtual()) {
      return findPositionAt(wallMillis);
    }
    // Every table asks each second, so a disk that hangs would pin all the carrier threads.
    var found = new FutureTask<>(() -> findPositionAt(wallMillis));
    env.workers().execute(found);
    try {
      return found.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IOException(Failures.describe(Objects.requireNonNull(e.getCause())), e);
    }
  }

  private long findPositionAt(long wallMillis) throws IOException {
    writeThen(_ -> {});
    return onDisk(log -> log.positionAt(wallMillis));
  }

  /** Deletes the oldest segments that end by one position, and by another while over the size. */
  public CompletableFuture<Void> trim(long through, long ifLargeThrough, long largeBytes) {
    // Nothing is written first: on a full disk, this is what makes room.
    return offload(() -> {
      synchronized (diskLock) {
        open(current).trim(through, ifLargeThrough, largeBytes);
      }
      return null;
    });
  }

  /** Deletes the newest segments after a position, while over the size. */
  public CompletableFuture<Void> shed(long after, long keptBytes) {
    return change(log -> log.shed(after, keptBytes));
  }

  /** Leaves a gap in place of a file that has another chain at this position. */
  public CompletableFuture<Void> expect(long position, long chain) {
    return change(log -> log.expect(position, chain));
  }

  /** Checks one more segment for damage. */
  public CompletableFuture<Void> scrubNext() {
    return change(Segments::scrubNext);
  }

  /** Writes what is queued and closes the files. */
  public CompletableFuture<Void> close() {
    synchronized (this) {
      closed = true;
    }
    return change(Segments::close);
  }

  private CompletableFuture<Void> change(Step step) {
    return offload(() -> {
      writeThen(step);
      return null;
    });
  }

  private synchronized void arrangeWrite() {
    if (!needsWriter()) {
      return;
    }
    if (backlog.bytes() >= WRITE_AT_BYTES && problem == null) {
      sendWriter();
    } else if (!timerSet) {
      timerSet = true;
      env.loop().schedule(WRITE_EVERY, this::onTimer);
    }
  }

  private synchronized boolean needsWriter() {
    return (!waiting.isEmpty() || problem != null) && !writerSent && !closed;
  }

  private synchronized void onTimer() {
    timerSet = false;
    if (needsWriter()) {
      sendWriter();
    }
  }

  private synchronized void sendWriter() {
    writerSent = true;
    onJobSent();
    env.workers()
        .execute(() -> {
          try {
            writeThen(_ -> {});
          } catch (IOException e) {
            LOG.debug("writing the log failed, which its problem now says", e);
          } finally {
            onWriterDone();
          }
        });
  }

  private synchronized void onWriterDone() {
    writerSent = false;
    onJobDone();
    arrangeWrite();
  }

  private void writeThen(Step step) throws IOException {
    synchronized (diskLock) {
      Target target;
      List<Batch> batches;
      synchronized (this) {
        target = current;
        batches = List.copyOf(waiting);
      }
      boolean written = false;
      try {
        open(target).write(batches);
        written = true;
        step.run(target.segments());
        setProblem(null);

      } catch (IOException e) {
        setProblem("the log cannot be written to disk: " + e.getMessage());
        throw e;
      } finally {
        // Even a disposable log keeps one batch to try again, to notice when the disk is back.
        int kept = written ? 0 : durable ? batches.size() : Math.min(1, batches.size());
        dequeue(target, batches.subList(0, batches.size() - kept));
        arrangeWrite();
      }
    }
  }

  private synchronized void dequeue(Target target, List<Batch> batches) {
    if (target.equals(current)) {
      waiting.subList(0, batches.size()).clear();
      backlog.set(backlog.bytes() - Batches.weight(batches));
    }
  }

  private <T> T onDisk(Job<T> job) throws IOException {
    synchronized (diskLock) {
      return job.run(open(current));
    }
  }

  private Segments open(Target target) throws IOException {
    Segments previous = opened;
    Segments segments = target.segments();
    if (!segments.equals(previous)) {
      opened = null;
      if (previous != null) {
        previous.close();
      }
      target.opening().run(segments);
      opened = segments;
    }
    return segments;
  }

  private void setProblem(@Nullable String now) {
    if (now != null && problem == null) {
      LOG.warn("{}", now);
    } else if (now == null && problem != null) {
      LOG.info("the log is being written to disk again");
    }
    problem = now;
  }
}
