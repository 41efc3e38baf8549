package io.tidemark.load;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Times how long something has stayed the same. */
final class Spell {
  private final LongSupplier nanos;
  private @Nullable Object state;
  private long sinceNanos;

  Spell(LongSupplier nanos) {
    this.nanos = nanos;
  }

  boolean hasLasted(Object now, Duration least) {
    if (!now.equals(state)) {
      state = now;
      sinceNanos = nanos.getAsLong();
    }
    return nanos.getAsLong() - sinceNanos >= least.toNanos();
  }

  boolean hasBegun() {
    return state != null;
  }

  void end() {
    state = null;
  }
}
