package io.tidemark.publish.build;

import io.tidemark.origin.control.Basis;
import io.tidemark.origin.control.Published;
import io.tidemark.origin.control.VersionHistory;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table that took the log in its order, and so shows what expired between two changes. It is
 * the live version, and never a later one, which may yet be vetoed. Safe on any thread.
 */
final class LiveTable implements Closeable {
  private final boolean exists;
  private final long now;

  /** Null if the build's base serves, or nothing expires. */
  private final @Nullable StoredChain stored;

  /** That of its last whole build; null if no counter is to be judged by it alone. */
  private final @Nullable Stamp stamp;

  /** {@code base} is the version that the build is compared with, or 0. */
  LiveTable(BuildSite site, Plan plan, long base, long position, boolean expiring, Job job)
      throws IOException {
    VersionHistory history = site.versions().history();
    Published live = base == 0 ? null : history.live().orElse(null);
    exists = live != null;
    now = site.sources().builtMillis(0) / 1000;
    Basis basis =
        live == null || plan.descent().copied()
            ? null
            : history.ancestry(live.number()).stream()
                .filter(build -> !build.isChangedOnly())
                .findFirst()
                .map(build -> build.terms().basis())
                .orElse(null);
    stamp = basis == null ? null : new Stamp(basis.at(), basis.offsets());
    // A new table may be the cure for a lost one, so it must not wait for that.
    stored =
        expiring
                && live != null
                && live.number() != base
                && live.chain() != null
                && !site.versions().hasLostChain(live.number())
            ? StoredChain.at(site, live.chain(), position, job)
            : null;
  }

  /** Before the first version there is only the log to go by. */
  boolean exists() {
    return exists;
  }

  /** In Unix seconds. A job may have dropped whatever has expired by then. */
  long now() {
    return now;
  }

  /** Whether it applied this change itself, so that no job has had a say in what came of it. */
  boolean took(Logged change) {
    return stamp != null && stamp.lacks(change);
  }

  /** The rows of at least these keys. */
  Rows read(int partition, Keys keys, @Nullable Rows base, RollForward log) {
    if (stored != null) {
      return stored.read(partition, keys);
    } else if (base != null) {
      return base;
    }
    var logged = new Rows(keys);
    log.apply(partition, List.of(logged), List.of(Stamp.at(0)));
    return logged;
  }

  @Override
  public void close() throws IOException {
    if (stored != null) {
      stored.close();
    }
  }
}
