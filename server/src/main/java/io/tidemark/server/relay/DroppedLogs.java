package io.tidemark.server.relay;

import io.tidemark.core.Failures;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs that a relay knows to be dropped, so that it takes none back from a relay that missed
 * the drop. For one thread. Blocks, and goes on in memory if the disk fails.
 */
final class DroppedLogs {
  private static final Logger LOG = LoggerFactory.getLogger(DroppedLogs.class);
  private static final String FILE = "dropped-logs";
  private static final int MOST = 10_000;

  private final Disk disk;
  private final SequencedSet<UUID> logs = new LinkedHashSet<>();
  private boolean unsaved;

  DroppedLogs(Disk disk) {
    this.disk = disk;
  }

  void load() {
    try {
      byte[] bytes = disk.load(FILE);
      if (bytes != null) {
        logs.addAll(Decoder.whole(bytes, in -> in.list(Decoder::uuid)));
      }
    } catch (IOException | MalformedException e) {
      LOG.warn("starting without the list of dropped tables: {}", Failures.describe(e));
    }
  }

  boolean has(UUID log) {
    return logs.contains(log);
  }

  void addAll(Set<UUID> dropped) {
    unsaved |= logs.addAll(dropped);
    while (logs.size() > MOST) {
      logs.removeFirst();
    }
    saveIfDue();
  }

  void saveIfDue() {
    try {
      if (unsaved) {
        disk.save(FILE, new Encoder().list(logs, (log, out) -> out.uuid(log)).toBytes());
        unsaved = false;
      }
    } catch (IOException e) {
      LOG.debug("could not note a dropped table: {}", Failures.describe(e));
    }
  }
}
