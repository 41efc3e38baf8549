package io.tidemark.store;

import io.tidemark.core.Digest;
import io.tidemark.core.Shards;
import io.tidemark.core.io.Clock;
import java.util.Arrays;

/** Shows a table's states to other processes, through its shared file. Belongs to the writer. */
final class Sharing {
  private static final long CHECK_NANOS = 1_000_000_000;

  final MappedFile file;
  final Floor floor;
  final NamesMirror names;
  final StoredTotals totals;
  final Bookmark bookmark;

  private final Engine engine;
  private final SharedPath path;
  private final Clock clock;

  /** For each directory, the first step that no longer used it. */
  private final long[] leftAt = new long[FileLayout.DIRECTORY_COUNT];

  private int directory;
  private boolean shown;
  private long checkedNanos;

  Sharing(Engine engine, SharedPath path, MappedFile file, Floor floor, Clock clock) {
    this.engine = engine;
    this.path = path;
    this.file = file;
    this.floor = floor;
    this.clock = clock;
    names = new NamesMirror(file, engine.dictionary, engine.allocator, engine.reclaimer);
    totals = new StoredTotals(file);
    bookmark = new Bookmark(engine);
  }

  /** Goes on from the last state that another writer published. */
  void inherit(FileState last) {
    directory = last.directory();
    Arrays.fill(leftAt, last.step());
    floor.inherit(last.step());
  }

  /** Goes on with its time for views, and returns when its state was surely fresh. */
  long inheritTimes(FileState.Times times) {
    engine.viewClock.set(times.logLeadMillis(), 0);
    engine.viewClock.atLeast(times.leastSeconds());
    return Pauses.earliest(times.freshAsOfNanos(), times.wallLeadMillis(), clock);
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
    FileLayout.store(
        entry,
        (offset(shard.index()) | (shard.refusesReads() ? FileState.REFUSED : 0)) ^ shard.number);
  }

  private long offset(long word) {
    return word == 0 ? 0 : Slot.shifted(word, -file.origin);
  }

  void publish(State state, Digest digest) {
    long wallLeadMillis = Pauses.skewMillis(clock);
    var times =
        new FileState.Times(
            engine.pauses.earliest(state.freshAsOfNanos()),
            wallLeadMillis,
            engine.viewClock.leadMillis(),
            engine.viewClock.knownSeconds());
    totals.write(state.shards(), state.step());
    new FileState(
            file.origin,
            state.step(),
            directory,
            state.version(),
            state.position(),
            state.rows(),
            engine.groups,
            times,
            digest,
            bookmark.placeAt(state.position(), file.origin))
        .publish();
    floor.onPublished(state.step());
    if (shown) {
      path.putInPlace();
    } else if (path.isDraft()) {
      floor.raiseTo(state.step()); // No other process can have a view.
    }
  }

  void show() {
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

  /** Now and then makes sure that readers can still find the file. */
  void checkPath() {
    if (clock.nanos() - checkedNanos > CHECK_NANOS) {
      checkedNanos = clock.nanos();
      path.requireInPlace();
    }
  }

  /** Says that memory is short. */
  void press() {
    floor.press();
    path.dropPredecessor();
  }
}
