package io.tidemark.net;

import org.jspecify.annotations.Nullable;

/**
 * Stops a {@link Transport} in someone else's process at its first failure, as an exit stops a
 * server: no later task, timer or frame meets what the failure left half changed. Safe on any
 * thread, and takes no memory to blow.
 */
public final class Fuse {
  private final Runnable onBlown;
  private final @Nullable Fuse main;
  private volatile @Nullable Throwable cause;

  /**
   * @param onBlown run once, perhaps with no heap left
   */
  public Fuse(Runnable onBlown) {
    this(onBlown, null);
  }

  private Fuse(Runnable onBlown, @Nullable Fuse main) {
    this.onBlown = onBlown;
    this.main = main;
  }

  /** A fuse for a part that can stop alone. It also counts as blown once this one is. */
  public Fuse branch() {
    return new Fuse(onBlown, this);
  }

  public synchronized void blow(Throwable failure) {
    if (cause == null) {
      cause = failure;
      onBlown.run();
    }
  }

  public boolean isBlown() {
    return cause() != null;
  }

  /** The first failure, or null. */
  public @Nullable Throwable cause() {
    return cause != null || main == null ? cause : main.cause();
  }
}
