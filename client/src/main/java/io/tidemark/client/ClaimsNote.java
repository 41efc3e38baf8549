package io.tidemark.client;

import io.tidemark.core.TableName;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.store.TableSettings;
import io.tidemark.store.memory.SharedCap;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What each table has claimed of a common memory cap, on the disk. After a restart, a table that
 * had filled the cap would otherwise take the room of those that are still loading.
 */
final class ClaimsNote {
  private static final Logger log = LoggerFactory.getLogger(ClaimsNote.class);
  private static final String FILE = "claims";
  private static final long SAVE_EVERY_NANOS = 1_000_000_000;

  /** A claim is noted again once it has changed by this share. */
  private static final int NOTABLE_SHARE = 64;

  private final Disk disk;
  private final Map<String, SharedCap.Share> shares = new HashMap<>();
  private volatile Map<String, Long> saved = Map.of();
  private @Nullable Thread saving;
  private long savedNanos = System.nanoTime();
  private boolean closed;

  ClaimsNote(Disk disk, Map<TableName, TableSettings> tables) {
    this.disk = disk;
    tables.forEach((name, settings) -> {
      SharedCap.Share share = settings.share();
      if (share != null) {
        shares.put(name.value(), share);
      }
    });
  }

  /** Reserves what each table had, or the same part of a cap that has been lowered since. */
  void reserve(long capBytes) {
    var noted = new HashMap<String, Long>();
    try {
      byte[] bytes = disk.load(FILE);
      for (var in = new Decoder(bytes == null ? new byte[0] : bytes); in.hasMore(); ) {
        noted.put(in.string(), in.varint());
      }
    } catch (IOException | MalformedException e) {
      log.warn("could not read what its tables had of the memory cap: {}", e.toString());
    }
    noted.keySet().retainAll(shares.keySet());
    double scale = Math.min(1, capBytes / noted.values().stream().mapToDouble(each -> each).sum());
    shares.forEach((name, share) -> share.reserve((long) (noted.getOrDefault(name, 0L) * scale)));
  }

  synchronized void saveIfDue() {
    if (!closed && System.nanoTime() - savedNanos > SAVE_EVERY_NANOS) {
      saveIfChanged();
    }
  }

  /** On a thread of its own, as the disk may hang. */
  private void saveIfChanged() {
    savedNanos = System.nanoTime();
    var claims = new HashMap<String, Long>();
    shares.forEach((name, share) -> claims.put(name, share.claimedBytes()));
    if ((saving == null || !saving.isAlive()) && claims.entrySet().stream().anyMatch(this::isNew)) {
      saving = Thread.ofPlatform().name("tidemark-claims").daemon().start(() -> save(claims));
    }
  }

  private boolean isNew(Map.Entry<String, Long> claim) {
    long noted = saved.getOrDefault(claim.getKey(), 0L);
    return Math.abs(claim.getValue() - noted) > noted / NOTABLE_SHARE;
  }

  private void save(Map<String, Long> claims) {
    var out = new Encoder();
    claims.forEach((name, bytes) -> out.string(name).varint(bytes));
    try {
      disk.save(FILE, out.toBytes());
      saved = claims;
    } catch (IOException e) {
      log.debug("could not note what its tables have of the memory cap", e);
    }
  }

  /** Saves for the last time. */
  synchronized void close() throws InterruptedException {
    closed = true;
    saveIfChanged();
    if (saving != null) {
      saving.join(Supervisor.LEAVE_TIME);
    }
  }
}
