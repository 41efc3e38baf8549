package io.tidemark.store;

import static io.tidemark.store.memory.Space.MEMORY;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.tidemark.core.digest.Digest;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.file.TimeNamespace;
import io.tidemark.store.layout.BlockChecksum;
import io.tidemark.store.memory.Slot;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * A state as a shared file's ring has it.
 *
 * @param origin where this process has mapped the file
 * @param directory which of the file's directories lists its shards
 * @param groups a bit for each group of shards that is held
 */
public record FileState(
    long origin,
    long step,
    int directory,
    long version,
    long position,
    long rows,
    long groups,
    Times times,
    Digest digest,
    Place place)
    implements ViewState {
  private static final int WORDS = 16;
  public static final int BYTES = WORDS * Long.BYTES;

  /** In the word for an index, says that the shard refuses reads. */
  static final long REFUSED = Slot.TOMBSTONE;

  /** In place of that word, says that it does because the rows were dropped to load others. */
  static final long EMPTIED = REFUSED | Slot.PAGED;

  /**
   * The writer's times, by this process's monotonic clock. The file has them by the machine's.
   *
   * @param wallLeadMillis by how much the wall clock led that clock: see {@link ClockGaps}
   * @param logLeadMillis by how much the log's time did: see {@link ViewClock}
   * @param leastSeconds the earliest time that a view may have
   * @param adoptions how often the time has started again, with another history's
   */
  record Times(
      long freshAsOfNanos,
      long wallLeadMillis,
      long logLeadMillis,
      long leastSeconds,
      long adoptions) {
    /** The same, by a clock that is so far ahead. */
    Times shifted(long nanos) {
      long millis = nanos / 1_000_000;
      return new Times(
          freshAsOfNanos == Table.UNKNOWN ? Table.UNKNOWN : freshAsOfNanos + nanos,
          wallLeadMillis - millis,
          logLeadMillis == ViewClock.UNSET ? ViewClock.UNSET : logLeadMillis - millis,
          leastSeconds,
          adoptions);
    }
  }

  /** The writer's {@link ResumePoint}. */
  record Place(long chain, long noteOffset, long tickEpoch) {}

  /** Puts it in the ring, and then names it as the newest. */
  void publish() {
    Times stored = times.shifted(-TimeNamespace.OFFSET_NANOS);
    long[] words = {
      step,
      directory | times.adoptions << Integer.SIZE,
      version,
      position,
      rows,
      groups,
      stored.freshAsOfNanos,
      stored.wallLeadMillis,
      stored.logLeadMillis,
      stored.leastSeconds,
      digest.high(),
      digest.low(),
      place.chain,
      place.noteOffset,
      place.tickEpoch,
      0
    };
    words[WORDS - 1] = BlockChecksum.ofWords(words, WORDS - 1);
    MemorySegment.copy(words, 0, MEMORY, JAVA_LONG, origin + FileLayout.state(step), WORDS);
    FileLayout.store(origin + FileLayout.STEP, step);
  }

  /** A copy of a step's state, or null if it is damaged or a later one has taken its place. */
  public static @Nullable FileState read(long origin, long step) {
    var words = new long[WORDS];
    MemorySegment.copy(MEMORY, JAVA_LONG, origin + FileLayout.state(step), words, 0, WORDS);
    if (words[0] != step || words[WORDS - 1] != BlockChecksum.ofWords(words, WORDS - 1)) {
      return null;
    }
    return new FileState(
        origin,
        step,
        (int) words[1] & (FileLayout.DIRECTORY_COUNT - 1),
        words[2],
        words[3],
        words[4],
        words[5],
        new Times(words[6], words[7], words[8], words[9], words[1] >>> Integer.SIZE)
            .shifted(TimeNamespace.OFFSET_NANOS),
        new Digest(words[10], words[11]),
        new Place(words[12], words[13], words[14]));
  }

  @Override
  public long freshAsOfNanos() {
    return times.freshAsOfNanos;
  }

  /** An earlier state does not, if it has been the head since then, as after an adoption. */
  boolean goesBackFrom(FileState other, long sinceNanos) {
    return (position < other.position || version < other.version) && freshAsOfNanos() <= sinceNanos;
  }

  /** The word for a shard's index, which may say {@link #REFUSED}. */
  long listedIndex(int shard) {
    return FileLayout.loadUnchecked(origin + FileLayout.entry(directory, shard)) ^ shard;
  }

  /** The same, unless the writer has dropped its rows. */
  long requireRows(int shard) {
    long listed = listedIndex(shard);
    if (listed == EMPTIED) {
      throw new NotReadyException("the agent has dropped its rows, to load others in their place");
    }
    return listed;
  }

  @Override
  public long index(int shard) {
    return placed(requireRows(shard));
  }

  @Override
  public long buckets(int shard) {
    return placed(
        FileLayout.loadUnchecked(origin + FileLayout.entry(directory, shard) + Long.BYTES) ^ shard);
  }

  /** Turns a listed word's offset in the file into an address. */
  long placed(long listed) {
    if (listed != 0 && (Slot.kind(listed) != 0 || Slot.hash(listed) == 0)) {
      throw ViewState.refusal();
    }
    return listed == 0 ? 0 : Slot.shifted(listed, origin);
  }
}
