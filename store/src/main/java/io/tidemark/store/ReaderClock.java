package io.tidemark.store;

import io.tidemark.core.io.Clock;
import io.tidemark.store.file.FileLayout;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/** An attached reader's time, through all its files. It falls only when the history changes. */
final class ReaderClock {
  private record History(long log, long adoptions, ViewClock views) {}

  private final Clock clock;
  private final AtomicReference<History> known;

  ReaderClock(Clock clock) {
    this.clock = clock;
    known = new AtomicReference<>(new History(FileLayout.DAMAGED, 0, new ViewClock(clock)));
  }

  /** Takes a state's times, and the {@linkplain FileSource#log log} of its file. */
  long seconds(FileState.Times times, long ofFile) {
    History was = Objects.requireNonNull(known.get());
    long log = ofFile == FileLayout.DAMAGED ? was.log : ofFile;
    long adoptions = times.logLeadMillis() == ViewClock.UNSET ? was.adoptions : times.adoptions();
    boolean restarts =
        (log != was.log && was.log != FileLayout.DAMAGED)
            || adoptions != was.adoptions
            || was.views.isFarAheadOf(times);
    ViewClock own = restarts ? new ViewClock(clock) : was.views;
    if ((restarts || log != was.log)
        && !known.compareAndSet(was, new History(log, adoptions, own))) {
      return seconds(times, ofFile);
    }
    own.atLeast(times.leastSeconds());
    return own.seconds(times.logLeadMillis());
  }
}
