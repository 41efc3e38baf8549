package io.tidemark.store.memory;

import io.tidemark.core.MemoryUse;
import io.tidemark.core.io.Clock;
import io.tidemark.store.TableSettings;
import io.tidemark.store.file.FileLayout;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one table may take: the least of its own cap, its share of the process's, and its share of
 * the tmpfs. The writer changes it, and any thread may ask.
 *
 * <p>A table that starts, or that gives up rows to load others, takes less than it soon will. Its
 * room is then <em>reserved</em> until it has been at the head again.
 */
public final class Allowance {
  private static final long MEASURE_EVERY_NANOS = 100_000_000;

  private final TableSettings settings;
  private final @Nullable MappedFile file;
  private final Tmpfs.@Nullable Part tmpfs;
  private final SharedCap.Share[] shares;
  private final Clock clock;
  private volatile long heapBytes;
  private long measuredNanos;
  private long measuredFileBytes;
  private long reservedNanos;
  private boolean reserved;

  public Allowance(TableSettings settings, @Nullable MappedFile file, Clock clock) {
    this.settings = settings;
    this.file = file;
    this.clock = clock;
    tmpfs = file == null ? null : settings.tmpfs();
    shares =
        Stream.of(settings.share(), tmpfs == null ? null : tmpfs.share)
            .filter(Objects::nonNull)
            .toArray(SharedCap.Share[]::new);
    reserve(0);
    take(0, 0);
    measure();
  }

  public long capBytes() {
    return tmpfs == null
        ? settings.capBytes()
        : Math.min(settings.capBytes(), mostFileBytes() - FileLayout.SLABS + heapBytes);
  }

  public MemoryUse use(long usedBytes) {
    SharedCap.Share limit = tmpfs != null && isLimitedByTmpfs() ? tmpfs.share : settings.share();
    return limit == null ? new MemoryUse(usedBytes, capBytes()) : limit.use(usedBytes, capBytes());
  }

  /** The table's settings, with the cap as of now. */
  public TableSettings now() {
    return settings.withMemoryCapBytes(Math.max(1, capBytes()));
  }

  private long fileBytes() {
    return file == null ? 0 : file.bytes();
  }

  /** How large the tmpfs lets the file grow. */
  public long mostFileBytes() {
    return tmpfs == null
        ? Long.MAX_VALUE
        : Math.min(tmpfs.share.capBytes(), fileBytes() + tmpfs.freeBytes()) & -Space.UNIT_BYTES;
  }

  public boolean sharesTmpfs() {
    return tmpfs != null && tmpfs.isOneOfSeveral();
  }

  public boolean isLimitedByTmpfs() {
    return mostFileBytes() < settings.capBytes();
  }

  /** Its free units may be too scattered for a slab, so a file can outgrow what the table takes. */
  boolean letsFileGrow() {
    SharedCap.Share share = settings.share();
    return fileBytes() < mostFileBytes() && (share == null || fileBytes() < share.capBytes());
  }

  /** Notes what the table takes, and how much of that is on the heap. */
  public void take(long bytes, long onHeap) {
    if (heapBytes != onHeap) {
      heapBytes = onHeap;
    }
    for (SharedCap.Share share : shares) {
      share.take(bytes, fileBytes());
    }
    if (tmpfs != null && fileBytes() != measuredFileBytes) {
      measure();
    }
  }

  public void measure() {
    if (tmpfs != null) {
      measuredNanos = clock.nanos();
      measuredFileBytes = fileBytes();
      tmpfs.measure();
    }
  }

  public void measureIfDue() {
    if (tmpfs != null && clock.nanos() - measuredNanos >= MEASURE_EVERY_NANOS) {
      measure();
    }
  }

  /** Keeps what it has claimed, or this much if that is more. */
  public void reserve(long bytes) {
    reserved = true;
    reservedNanos = clock.nanos();
    for (SharedCap.Share share : shares) {
      share.reserve(bytes);
    }
  }

  /** The table is whole, and was at the head at this time. */
  public void onFresh(long nanos) {
    if (reserved && nanos >= reservedNanos) {
      reserved = false;
      Stream.of(shares).forEach(SharedCap.Share::endReservation);
    }
  }

  public void onRefused() {
    SharedCap.Share limit = tmpfs != null && isLimitedByTmpfs() ? tmpfs.share : settings.share();
    if (limit != null) {
      limit.onRefused(clock.nanos());
    }
  }

  /** Whether others lack room, or will have to use the last so many bytes of the tmpfs. */
  public boolean isWantedByOthers(long lastBytes) {
    boolean scarce = tmpfs != null && sharesTmpfs() && tmpfs.freeBytes() < lastBytes;
    return !reserved
        && (scarce || Stream.of(shares).anyMatch(share -> share.othersLackRoom(clock.nanos())));
  }
}
