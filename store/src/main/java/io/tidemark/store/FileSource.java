package io.tidemark.store;

import io.tidemark.core.io.Clock;
import io.tidemark.store.file.FileLabel;
import io.tidemark.store.file.FileLayout;
import io.tidemark.store.file.TimeNamespace;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Pins;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/** The states of one shared file, for a process that only reads it. Safe on any thread. */
final class FileSource implements ViewSource {
  final MappedFile file;
  final long id;

  private final Clock clock;
  private final ReaderClock viewClock;
  private final FileNames names;
  private volatile @Nullable FileState last;

  /** Its collection unmaps a file that was never closed. Views hold this source for it. */
  @SuppressWarnings("FieldCanBeLocal")
  private final Arena lifetime = Arena.ofAuto();

  FileSource(int descriptor, FileLabel label, Clock clock, ReaderClock viewClock)
      throws IOException {
    MappedFile mapped = MappedFile.map(descriptor, false, label.limitBytes());
    file = mapped;
    id = label.id();
    this.clock = clock;
    this.viewClock = viewClock;
    names = new FileNames(file);
    MemorySegment.NULL.reinterpret(lifetime, _ -> mapped.close());
  }

  /** Whether another file may have its name by now, or none. */
  boolean mayBeSuperseded() {
    return Block.u8(file.origin + FileLayout.SUPERSEDED) != 0 || file.isClosed();
  }

  /** How many tables of its name were dropped before it; 0 if it does not say. */
  long drops() {
    long drops = FileLayout.load(file.origin + FileLayout.DROPS);
    return drops == FileLayout.DAMAGED ? 0 : drops;
  }

  @Override
  public @Nullable FileState newest() {
    FileState known = last;
    long step = FileLayout.load(file.origin + FileLayout.STEP);
    return known != null && known.step() == step && !file.isClosed() ? known : read(step);
  }

  /** Some bits of its log's id; {@link FileLayout#DAMAGED} if it does not say. */
  long log() {
    return FileLayout.load(file.origin + FileLayout.LOG);
  }

  /** Whether it is short of a version of this log that it knows of, and will get or pass. */
  boolean awaits(long otherLog, long version) {
    FileState state = soundState();
    long highest = FileLayout.load(file.origin + FileLayout.HIGHEST);
    return highest != FileLayout.DAMAGED
        && log() == otherLog
        && state != null
        && state.version() < version
        && version <= highest;
  }

  /** When it was last the head, on the machine's clock; 0 if it does not say. */
  long logFreshMillis() {
    long millis = FileLayout.load(file.origin + FileLayout.LOG_FRESH);
    return millis == FileLayout.DAMAGED ? 0 : millis;
  }

  /** Whether it has another log than this one, and was the head later. */
  boolean succeeds(long otherLog, long otherFreshMillis) {
    return otherLog != FileLayout.DAMAGED
        && log() != FileLayout.DAMAGED
        && log() != otherLog
        && logFreshMillis() > otherFreshMillis;
  }

  /** See {@link AttachedTable#logFreshAsOfNanos}. */
  long logFreshAsOfNanos() {
    FileState state = soundState();
    long millis = logFreshMillis();
    return state == null || millis == 0
        ? Table.UNKNOWN
        : ClockGaps.earliest(
            millis * 1_000_000 + TimeNamespace.OFFSET_NANOS, state.times().wallLeadMillis(), clock);
  }

  /** See {@link AttachedTable#isDraining}. */
  boolean isDraining() {
    long millis = FileLayout.load(file.origin + FileLayout.DRAINING_UNTIL);
    return millis != FileLayout.DAMAGED
        && millis != 0
        && clock.nanos() < millis * 1_000_000 + TimeNamespace.OFFSET_NANOS;
  }

  /** The newest state, unless it is damaged. */
  @Nullable FileState soundState() {
    try {
      return newest();
    } catch (DivergedException e) {
      return null;
    }
  }

  private @Nullable FileState read(long first) {
    for (long step = first, tried = -1; step != tried; ) {
      FileState state = FileState.read(file.origin, step);
      VarHandle.loadLoadFence();
      if (file.isClosed()) {
        return null;
      }
      if (state != null) {
        if (FileLayout.load(file.origin + FileLayout.SIZE) > file.bytes()) {
          file.catchUp();
        }
        last = state;
        return state;
      }
      tried = step;
      step = FileLayout.load(file.origin + FileLayout.STEP);
    }
    throw new DivergedException("the state of the shared table is damaged; it awaits repair");
  }

  @Override
  public @Nullable Pins pins() {
    return null;
  }

  @Override
  public boolean stillValid(long step) {
    VarHandle.loadLoadFence();
    return step >= FileLayout.load(file.origin + FileLayout.FLOOR) && !file.isClosed();
  }

  @Override
  public Names names() {
    return names;
  }

  @Override
  public long groups(ViewState state) {
    return ((FileState) state).groups();
  }

  @Override
  public long surelyFreshAsOfNanos(ViewState state) {
    return ClockGaps.earliest(
        state.freshAsOfNanos(), ((FileState) state).times().wallLeadMillis(), clock);
  }

  @Override
  public long seconds(ViewState state) {
    return viewClock.seconds(((FileState) state).times(), log());
  }

  @Override
  public long readableBytes() {
    return file.bytes();
  }

  /** What looks like damage may lie in a part of the file that is yet to be mapped. */
  @Override
  public void onDamage(ViewState state, int shard) {
    file.catchUp();
  }
}
