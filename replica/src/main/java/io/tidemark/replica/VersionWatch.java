package io.tidemark.replica;

import io.tidemark.core.Catalog;
import io.tidemark.core.Tick;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether the origins have lost a version that was open to this host. A publish does not move the
 * log's chain, so that cannot tell. But within one history, a catalog always lists a version as
 * high as any that was open before.
 */
final class VersionWatch {
  /** How long ticks must go on beside such a catalog, since one from a disk may just be old. */
  private static final long STEADY_NANOS = Duration.ofSeconds(3).toNanos();

  private final long publishedMillis;
  private Catalog.@Nullable Transfer snapshot;
  private @Nullable Tick firstDoubt;
  private boolean lost;

  /** For a version of which only the number is known. */
  VersionWatch() {
    this(0);
  }

  /** See {@link Catalog.Version#publishedMillis}. */
  VersionWatch(long publishedMillis) {
    this.publishedMillis = publishedMillis;
  }

  /** Takes a catalog of the served log, and the newest tick if that is recent. */
  void note(long version, Catalog catalog, @Nullable Tick tick) {
    long theirs = catalog.version(version).map(Catalog.Version::publishedMillis).orElse(0L);
    if (publishedMillis != 0 && theirs != 0) {
      lost = theirs != publishedMillis;
      firstDoubt = null;
      return;
    }
    Catalog.Transfer listed = catalog.version(version).map(Catalog.Version::snapshot).orElse(null);
    // The next build takes a lost number again, so only the same snapshot lifts the verdict.
    if (listed != null && (!lost || listed.equals(snapshot))) {
      snapshot = listed;
      lost = false;
    }
    if (tick == null || catalog.versions().stream().anyMatch(each -> each.number() >= version)) {
      firstDoubt = null;
    } else if (firstDoubt == null) {
      firstDoubt = tick;
    } else if (tick.atNanos() - firstDoubt.atNanos() > STEADY_NANOS) {
      lost = true;
    }
  }

  boolean isLost() {
    return lost;
  }
}
