package io.tidemark.store.file;

import io.tidemark.core.io.Clock;
import io.tidemark.store.memory.MappedFile;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The oldest step that other processes may read in a shared file. They tell the writer nothing, so
 * it rises with time alone, and they look at it after each read. Belongs to the writer.
 */
public final class Floor {
  /** How long their views last while memory is short. */
  static final long SHORT_LIFETIME_NANOS = 1_000_000_000;

  /** Of the steps within so long, only the last is remembered. */
  private static final long GRAIN_NANOS = 5_000_000;

  private record Published(long step, long atNanos) {}

  private final long address;
  private final Clock clock;
  private final long lifetimeNanos;
  private final Deque<Published> recent = new ArrayDeque<>();
  private long newest;
  private long step;
  private long pressedUntilNanos;

  public Floor(MappedFile file, Clock clock, long lifetimeNanos) {
    address = file.origin + FileLayout.FLOOR;
    this.clock = clock;
    this.lifetimeNanos = lifetimeNanos;
  }

  /** No valid view in another process has an earlier step. */
  public long step() {
    return newest == 0 ? Long.MAX_VALUE : step;
  }

  public long shortLifetimeNanos() {
    return Math.min(lifetimeNanos, SHORT_LIFETIME_NANOS);
  }

  /** Goes on from the floor that the last writer left, who had published this step. */
  public void inherit(long published) {
    newest = published;
    step = Math.min(FileLayout.load(address), published);
  }

  public void onPublished(long published) {
    long now = clock.nanos();
    if (!recent.isEmpty() && recent.getLast().atNanos / GRAIN_NANOS == now / GRAIN_NANOS) {
      recent.removeLast();
    }
    recent.add(new Published(published, now));
    newest = published;
    rise();
  }

  /** Says that memory is short. */
  public void press() {
    pressedUntilNanos = clock.nanos() + 2 * SHORT_LIFETIME_NANOS;
    rise();
  }

  /** Expires the views whose states were replaced a lifetime ago. */
  public void rise() {
    long now = clock.nanos();
    long lifetime = now < pressedUntilNanos ? shortLifetimeNanos() : lifetimeNanos;
    while (!recent.isEmpty() && now - recent.element().atNanos >= lifetime) {
      raiseTo(recent.remove().step);
    }
  }

  /** Expires the views of earlier steps, but never those of the newest. */
  public void raiseTo(long wanted) {
    step = Math.clamp(wanted, step, newest);
    FileLayout.store(address, step);
    VarHandle.fullFence();
  }
}
