package io.tidemark.publish.build;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.Catalog.Transfer;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A stored snapshot, rolled forward to a position. It holds no rows in memory. */
public final class RolledSnapshot implements Closeable {
  private final StoredSnapshot stored;
  private final RollForward log;
  private final List<Stamp> stamp;

  /** The caller keeps the log held. Reads wait as part of {@code job}. */
  public RolledSnapshot(BuildSite site, Transfer snapshot, Chunks.Fetch how, Job job)
      throws IOException {
    stored = new StoredSnapshot(site, snapshot.manifest(), how, job);
    try {
      log = new RollForward(site, snapshot.position());
    } catch (IOException e) {
      stored.close();
      throw e;
    }
    stamp = List.of(Stamp.at(snapshot.position()));
  }

  /** Moves on to a position, unless it is there or past it. No read may be under way. */
  public void rollTo(long position, Job job) {
    log.extend(position, job);
  }

  /** Safe on any thread. */
  public Rows read(int partition) {
    Rows rows = stored.read(partition);
    log.apply(partition, List.of(rows), stamp);
    return rows;
  }

  /** About how large the rows are together. */
  public long bytes() {
    return stored.bytes();
  }

  @Override
  public void close() throws IOException {
    stored.close();
    log.close();
  }
}
