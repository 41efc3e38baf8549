package io.tidemark.store;

import io.tidemark.core.Shards;
import io.tidemark.core.digest.Digest;
import io.tidemark.core.io.Clock;
import io.tidemark.store.file.FileLabel;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.file.Floor;
import io.tidemark.store.file.LeftState;
import io.tidemark.store.file.SharedPath;
import io.tidemark.store.file.TimeNamespace;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.FileSlabs;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Slot;
import io.tidemark.store.memory.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Shows a table's states to other processes, through its shared file. Belongs to the writer. */
final class Sharing {
  private static final long CHECK_NANOS = 1_000_000_000;
  private static final long LOG_MASK = (1L << 44) - 1;

  final MappedFile file;
  final Floor floor;
  final NamesMirror names;
  final StoredTotals totals;
  final ResumePoint bookmark;

  private final Engine engine;
  private final FileSlabs slabs;
  private final SharedPath path;
  private final Clock clock;
  private final byte[] label;

  /** For each directory, the first step that no longer used it. */
  private final long[] leftAt = new long[FileLayout.DIRECTORY_COUNT];

  /** What a reused file had. Readers that never let go of it see no state until one is shown. */
  private @Nullable FileState wiped;

  private int directory;
  private long adoptions;
  private boolean shown;
  private long checkedNanos;

  Sharing(Engine engine, SharedPath path, FileSlabs slabs, Floor floor, Clock clock) {
    this.engine = engine;
    this.path = path;
    this.slabs = slabs;
    this.file = slabs.file;
    this.floor = floor;
    this.clock = clock;
    label = storedLabel();
    names = new NamesMirror(file, engine.dictionary, engine.allocator, engine.reclaimer);
    totals = new StoredTotals(file);
    bookmark = new ResumePoint(engine);
  }

  private byte[] storedLabel() {
    var stored = new byte[FileLabel.BYTES];
    Block.read(file.origin, stored, 0, stored.length);
    return stored;
  }

  /** Goes on from the last state that another writer published. */
  void inherit(FileState last) {
    directory = last.directory();
    Arrays.fill(leftAt, last.step());
    floor.inherit(last.step());
  }

  /** Goes on with its time for views, and returns when its state was surely fresh. */
  long inheritTimes(FileState.Times times) {
    adoptions = times.adoptions();
    engine.viewClock.set(times.logLeadMillis(), 0);
    engine.viewClock.atLeast(times.leastSeconds());
    return ClockGaps.earliest(times.freshAsOfNanos(), times.wallLeadMillis(), clock);
  }

  /** Takes the place of a file that could not be taken over, and that readers still have. */
  void displace(@Nullable LeftState left) {
    bookmark.displacing(left);
    adoptions = left == null ? 0 : left.adoptions();
  }

  /** Has readers forget the time of their earlier views, from the next state on. */
  void restartTime() {
    adoptions++;
  }

  /** Moves on to a directory that no valid view reads, in which every shard must then be listed. */
  void turnDirectory() {
    bookmark.onSwitch();
    leftAt[directory] = engine.reclaimer.step();
    directory = (directory + 1) % leftAt.length;
    floor.raiseTo(leftAt[directory]);
    for (int shard = 0; shard < Shards.COUNT; shard++) {
      totals.beforeAltering(shard);
    }
  }

  /** The buckets go first, as readers ask for them second. */
  void list(Shard shard) {
    long entry = file.origin + FileLayout.entry(directory, shard.number);
    FileLayout.store(entry + Long.BYTES, offset(shard.buckets()) ^ shard.number);
    long index = offset(shard.index());
    long refusal = engine.emptied ? FileState.EMPTIED : index | FileState.REFUSED;
    FileLayout.store(entry, (shard.refusesReads() ? refusal : index) ^ shard.number);
  }

  private long offset(long word) {
    return word == 0 ? 0 : Slot.shifted(word, -file.origin);
  }

  FileState.Times times(long freshAsOfNanos) {
    long wallLeadMillis = ClockGaps.skewMillis(clock);
    return new FileState.Times(
        engine.pauses.earliest(freshAsOfNanos),
        wallLeadMillis,
        engine.viewClock.leadMillis(),
        engine.viewClock.knownSeconds(),
        adoptions);
  }

  void publish(State state, Digest digest) {
    totals.write(state.shards(), state.step());
    var next =
        new FileState(
            file.origin,
            state.step(),
            directory,
            state.version(),
            state.position(),
            state.rows(),
            engine.groups,
            times(state.freshAsOfNanos()),
            digest,
            bookmark.placeAt(state.position(), file.origin));
    if (wiped != null && shown && !next.goesBackFrom(wiped, wiped.freshAsOfNanos())) {
      wiped = null;
    }
    if (wiped == null) {
      next.publish();
    }
    floor.onPublished(state.step());
    if (shown && wiped == null) {
      path.putInPlace();
    } else if (path.isDraft()) {
      floor.raiseTo(state.step()); // No other process can have a view.
    }
  }

  /** Expires every view of a file that had this state, and then makes it as good as new. */
  void wipe(FileState last) {
    wiped = last;
    long unused = last.step() + 1;
    floor.inherit(unused);
    floor.raiseTo(unused);
    engine.reclaimer.continueAfter(unused);
    Space.MEMORY
        .asSlice(file.origin + FileLayout.entry(0, 0), file.bytes() - FileLayout.entry(0, 0))
        .fill((byte) 0);
  }

  void logFreshAsOf(long nanos) {
    storeTime(FileLayout.LOG_FRESH, nanos);
  }

  void drainingUntil(long nanos) {
    storeTime(FileLayout.DRAINING_UNTIL, nanos);
  }

  private void storeTime(int offset, long nanos) {
    long millis = nanos == Table.UNKNOWN ? 0 : (nanos - TimeNamespace.OFFSET_NANOS) / 1_000_000;
    FileLayout.store(file.origin + offset, Math.max(0, millis));
  }

  void describeLog(UUID logId, long highestVersion) {
    FileLayout.store(file.origin + FileLayout.LOG, logId.getLeastSignificantBits() & LOG_MASK);
    FileLayout.store(file.origin + FileLayout.HIGHEST, highestVersion);
  }

  boolean isShown() {
    return shown;
  }

  void show() {
    if (!shown && path.hasHadNoReader()) {
      slabs.trim(); // An earlier load may have filled it, and failed.
    }
    shown = true;
  }

  /**
   * Writes anew, or checks, what the file has of a shard beside its rows, and a share of the rest.
   */
  void scrub(Shard shard, int shares) {
    shard.list();
    floor.raiseTo(0);
    FileLayout.store(file.origin + FileLayout.SIZE, file.bytes());
    names.scrub(shard.number, shares);
  }

  /** Now and then makes sure that readers can still open the file, and that it still suits. */
  void checkPath() {
    if (clock.nanos() - checkedNanos > CHECK_NANOS) {
      checkedNanos = clock.nanos();
      path.requireInPlace();
      if (!Arrays.equals(label, storedLabel())) {
        Block.write(file.origin, label, 0, label.length);
      }
      FileMove.stopWriterIfDue(engine, path);
    }
  }

  /** Says that the file cannot grow. */
  void press() {
    floor.press();
    engine.allowance.onRefused();
    engine.allowance.measure();
    boolean byTmpfs = engine.settings.tmpfs() == null || engine.allowance.isLimitedByTmpfs();
    if (byTmpfs && path.giveUpPredecessor(engine.settings)) {
      String why = "the tmpfs has no room for two files of the table, so it is loaded into the old";
      throw new UncheckedIOException(why, new IOException(why));
    }
  }
}
