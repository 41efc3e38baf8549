package io.tidemark.net;

import org.jspecify.annotations.Nullable;

/**
 * Stops a {@link Transport} in someone else's process at its first failure, as an exit stops a
 * server: no later task, timer or frame meets what the failure left half changed. Safe on any
 * thread, and takes no memory to blow.
 */
public final class Fuse {
  private final Runnable onBlown;
  private volatile @Nullable Throwable cause;

  /**
   * @param onBlown run once, perhaps with no heap left
   */
  public Fuse(Runnable onBlown) {
    this.onBlown = onBlown;
  }

  public synchronized void blow(Throwable failure) {
    if (cause == null) {
      cause = failure;
      onBlown.run();
    }
  }

  public boolean isBlown() {
    return cause != null;
  }

  /** The first failure, or null. */
  public @Nullable Throwable cause() {
    return cause;
  }
}
