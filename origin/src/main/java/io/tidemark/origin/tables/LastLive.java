package io.tidemark.origin.tables;

import io.tidemark.core.Catalog.Version;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note of the live version, so that a restart can load it while Raft catches up. It proves
 * nothing: one that is missing, damaged or out of date costs only that head start. For one thread.
 */
public final class LastLive {
  private static final Logger LOG = LoggerFactory.getLogger(LastLive.class);
  static final String FILE = "last-live";

  private final Disk disk;
  private final Executor workers;
  private @Nullable Version noted;
  private CompletableFuture<Void> saved = CompletableFuture.completedFuture(null);

  /** Reads the note, which blocks. */
  public LastLive(Disk disk, Executor workers) {
    this.disk = disk;
    this.workers = workers;
    try {
      byte[] bytes = disk.load(FILE);
      noted = bytes == null ? null : Version.read(FieldReader.of(bytes));
    } catch (IOException | MalformedException e) {
      LOG.debug("Could not read which version was live", e);
    }
  }

  @Nullable Version version() {
    return noted;
  }

  void note(Version live) {
    if (!live.equals(noted)) {
      noted = live;
      saved = saved.thenRunAsync(() -> save(live), workers);
    }
  }

  /** Leaves a restart nothing to load. */
  void forget() {
    noted = null;
    saved = saved.thenRunAsync(this::delete, workers);
  }

  private void delete() {
    try {
      disk.delete(FILE);
    } catch (IOException e) {
      LOG.debug("Could not delete the note of the live version", e);
    }
  }

  private void save(Version live) {
    try {
      disk.save(FILE, FieldWriter.toBytes(live::write));
    } catch (IOException e) {
      LOG.debug("Could not note which version is live", e);
    }
  }
}
