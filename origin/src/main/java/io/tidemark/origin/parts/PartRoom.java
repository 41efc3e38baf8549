package io.tidemark.origin.parts;

import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.origin.control.Control;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One table's use of its server's {@link Capacity}. On the control loop. */
final class PartRoom {
  private static final long MEASURE_EVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Env env;
  private final Disk disk;
  private final Capacity capacity;
  private Capacity.Need need = new Capacity.Need(0, 0, 0, 0, 0);
  private long partBytes;
  private long freeDiskBytes;
  private long measureAtNanos;
  private boolean measuring;
  private boolean measured;
  private boolean closed;
  private volatile @Nullable String problem;

  PartRoom(Env env, Disk disk, Capacity capacity) {
    this.env = env;
    this.disk = disk;
    this.capacity = capacity;
    measureAtNanos = env.clock().nanos();
  }

  /** Takes the memory of a part, from an origin that knows it. */
  void partTakes(long bytes) {
    partBytes = bytes > 0 ? bytes : partBytes;
  }

  /** Notes what it holds now, of which some is being copied. */
  void holds(Control control, int parts, int joining) {
    need = Capacity.Need.of(control, parts, joining, partBytes);
    if (!closed) {
      capacity.note(this, need);
    }
    if (!measuring && env.clock().nanos() >= measureAtNanos) {
      measuring = true;
      env.offload(disk::freeBytes)
          .whenComplete((free, failure) -> {
            measuring = false;
            measured = true;
            measureAtNanos = env.clock().nanos() + MEASURE_EVERY_NANOS;
            freeDiskBytes = failure == null ? free : 0;
            long wanted = ServerRows.RESERVE_BYTES + need.parts() * need.snapshotBytes();
            problem =
                need.parts() == 0 || freeDiskBytes >= wanted
                    ? null
                    : "its disk has %d MiB free, and needs %d MiB for the next version"
                        .formatted(freeDiskBytes >> 20, wanted >> 20);
          });
    }
  }

  /** Null unless its disk is too full to build on. Safe on any thread. */
  @Nullable String problem() {
    return problem;
  }

  boolean claim() {
    boolean fits = !closed && capacity.claim(this, need, freeDiskBytes);
    need = fits ? need.plusOne() : need;
    return fits;
  }

  boolean isFull() {
    return !capacity.fitsAnother(this, need, freeDiskBytes);
  }

  /** Until its disk has been measured, it only acts as if it were. */
  boolean isKnownToBeFull() {
    return measured && isFull();
  }

  void close() {
    closed = true;
    capacity.forget(this);
  }
}
