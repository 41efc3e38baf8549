package io.tidemark.store;

import io.tidemark.core.io.Clock;
import io.tidemark.store.file.AgentFiles;
import io.tidemark.store.file.FileLabel;
import io.tidemark.store.memory.FileCalls;
import io.tidemark.store.memory.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A table that is read in place from the file in which another process {@linkplain SharedTables
 * keeps it}. It writes nothing to the file, takes no lock on it, and has no thread. Safe on any
 * thread.
 *
 * <p>It goes on serving the last state if the writer dies, and follows the next writer by itself.
 * The writer cannot see its views, so each expires a lifetime after its state was replaced.
 */
public final class AttachedTable implements AutoCloseable {
  /** How long the views of a file last after another has taken its place. */
  private static final long LINGER_NANOS = 10_000_000_000L;

  /** How often it makes sure that its file has not been deleted, and another made in its place. */
  private static final long CHECK_NANOS = 1_000_000_000;

  private final Path path;
  private final Clock clock;
  private final ReaderClock viewClock;
  private volatile @Nullable FileSource source;
  private volatile @Nullable FileSource former;
  private long replacedNanos;
  private volatile long checkedNanos;
  private volatile long lastTick;

  /** An earlier state must have been the head after this time, to be taken. */
  private volatile long declinedNanos = Long.MAX_VALUE;

  /** The last state of the file that it has, or had until the writer removed that. */
  private @Nullable FileState reached;

  private long reachedLog;
  private long reachedLogMillis;
  private long drops;
  private boolean closed;

  /**
   * Attaches to the file at a path, or to the one that will be there.
   *
   * @param clock must count from the machine's boot, as the writer's does
   * @throws IOException if the file that is there cannot be read
   */
  public AttachedTable(Path path, Clock clock) throws IOException {
    this.path = path;
    this.clock = clock;
    viewClock = new ReaderClock(clock);
    checkedNanos = clock.nanos();
    try {
      follow();
    } catch (NoSuchFileException e) {
      // Each view looks again.
    }
  }

  /**
   * Opens a view of the newest state.
   *
   * @param reused a view of this table's, which is closed, and is returned unless the file has been
   *     replaced
   * @throws NotReadyException if there is no file to read
   */
  public TableView open(@Nullable TableView reused) {
    if (reused != null) {
      reused.close();
    }
    long tick = clock.tick();
    if (tick != lastTick) {
      if (clock.nanos() - checkedNanos > CHECK_NANOS) {
        check();
      }
      lastTick = tick;
    }
    FileSource current = source;
    if (current == null || (current.mayBeSuperseded() && declinedNanos == Long.MAX_VALUE)) {
      try {
        current = follow();
      } catch (IOException e) {
        throw new NotReadyException(
            e instanceof NoSuchFileException
                ? "no table has been shared at " + path
                : String.valueOf(e.getMessage()));
      }
    }

    return (reused != null && reused.isOf(current) ? reused : new TableView(current)).open();
  }

  /**
   * When the writer last knew its position to be the head, whatever feeds lag; {@link
   * Table#UNKNOWN} if it does not say.
   */
  public long logFreshAsOfNanos() {
    FileSource current = source;
    return current == null ? Table.UNKNOWN : current.logFreshAsOfNanos();
  }

  /** Whether the writer has given notice that it will drop its rows, and has yet to recover. */
  public boolean isDraining() {
    FileSource current = source;
    return current != null && current.isDraining();
  }

  /** Reads this open file, which has lost its name, until another is at the path. */
  synchronized void startWith(int descriptor) throws IOException {
    var first = new FileSource(descriptor, FileLabel.read(descriptor, path), clock, viewClock);
    letGo();
    drops = first.drops();
    source = first;
  }

  /** Moves to the file at the path now, if that is another. */
  public synchronized void check() {
    checkedNanos = clock.nanos();
    if (checkedNanos - replacedNanos > LINGER_NANOS) {
      closeFormer();
    }
    try {
      FileSource current = source;
      if (current != null
          && (current.mayBeSuperseded() || Files.exists(path) || AgentFiles.rulesOut(path))) {
        follow();
      }
    } catch (IOException e) {
      // It goes on with the file that it has, whose staleness grows.
    }
  }

  /** Moves to the file that is at the path now. */
  private synchronized FileSource follow() throws IOException {
    if (closed) {
      throw new IOException("the table is closed");
    }
    FileSource current = source;
    reached = current == null ? reached : current.soundState();
    reachedLog = current == null ? reachedLog : current.log();
    reachedLogMillis = current == null ? reachedLogMillis : current.logFreshMillis();
    int descriptor;
    try {
      descriptor = FileCalls.open(path, false);
    } catch (NoSuchFileException e) {
      // The writer needs its memory, or the table was dropped.
      if (reached != null) {
        declinedNanos = reached.freshAsOfNanos();
      }
      letGo();
      throw e;
    }
    FileLabel label = FileLabel.read(descriptor, path);
    if (current != null && current.id == label.id()) {
      FileCalls.attempt("close", descriptor);
      return current;
    }
    FileSource next;
    try {
      next = new FileSource(descriptor, label, clock, viewClock);
    } catch (Space.NoAddressesException e) {
      if (current == null) {
        throw e;
      }
      letGo();
      return follow();
    }
    if (next.drops() > drops || next.succeeds(reachedLog, reachedLogMillis)) {
      letGo();
      current = null;
      reached = null;
    }
    drops = next.drops();
    if (wouldGoBack(reached, next)) {
      next.file.close();
      declinedNanos = Math.min(declinedNanos, clock.nanos());
      if (current == null) {
        throw new IOException("the table at " + path + " is behind the one that was there before");
      }
      return current;
    }
    declinedNanos = Long.MAX_VALUE;
    closeFormer();
    replacedNanos = clock.nanos();
    former = current;
    source = next;
    return next;
  }

  private boolean wouldGoBack(@Nullable FileState from, FileSource next) {
    FileState to = next.soundState();
    return from != null
        && (to == null
            || to.goesBackFrom(from, declinedNanos)
            || next.awaits(reachedLog, from.version()));
  }

  private synchronized void closeFormer() {
    FileSource old = former;
    former = null;
    if (old != null) {
      old.file.close();
    }
  }

  /** Unmaps the file until the next view, so as to keep no memory that its writer gives up. */
  public synchronized void letGo() {
    closeFormer();
    former = source;
    source = null;
    closeFormer();
  }

  /** Unmaps the file. Open views expire. */
  @Override
  public synchronized void close() {
    closed = true;
    letGo();
  }
}
