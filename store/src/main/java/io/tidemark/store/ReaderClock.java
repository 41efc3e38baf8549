package io.tidemark.store;

import io.tidemark.core.io.Clock;

/** An attached reader's time, through all its files. It falls only when the history changes. */
final class ReaderClock {
  private final Clock clock;
  private volatile ViewClock views;
  private volatile long log = FileLayout.DAMAGED;

  ReaderClock(Clock clock) {
    this.clock = clock;
    views = new ViewClock(clock);
  }

  /** Takes a state's times, and the {@linkplain FileSource#log log} of its file. */
  long seconds(FileState.Times times, long ofFile) {
    ViewClock own = views;
    long known = log;
    boolean changed = ofFile != known && ofFile != FileLayout.DAMAGED;
    if ((changed && known != FileLayout.DAMAGED) || own.isFarAheadOf(times)) {
      own = new ViewClock(clock);
      views = own;
    }
    if (changed) {
      log = ofFile;
    }
    own.atLeast(times.leastSeconds());
    return own.seconds(times.logLeadMillis());
  }
}
