package io.tidemark.publish.build;

import io.tidemark.store.Scan;

/** The states that are pinned in this process. Safe on any thread. */
public interface Scans {
  /** The scan of a pin that has this shard. It throws if there is none. */
  Scan of(long pin, int shard);
}
