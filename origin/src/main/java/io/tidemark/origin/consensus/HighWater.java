package io.tidemark.origin.consensus;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Failures;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which log this folder holds, and how far that had come. It is kept outside the journal, so that a
 * journal that is lost, cut short or of another log is noticed before anything is built on it or
 * deleted. For Raft's loop, once it is open.
 */
public final class HighWater {
  private static final Logger LOG = LoggerFactory.getLogger(HighWater.class);
  private static final String FILE = "high-water";
  private static final int FORMAT = 1;

  /** The last committed entry that was more than a tick, and the head after it. */
  record Mark(UUID logId, long index, long head) {
    /** All are of one length, and fit a sector, so that one overwrites another in place. */
    byte[] toBytes() {
      var out = new Encoder().u8(FORMAT).uuid(logId).i64(index).i64(head);
      return out.i64(Shards.hash(out.array(), 0, out.length())).toBytes();
    }

    /** Null if it is damaged. */
    static @Nullable Mark fromBytes(byte[] bytes) {
      int length = bytes.length - Long.BYTES;
      if (length <= 0
          || new Decoder(bytes, length, Long.BYTES).i64() != Shards.hash(bytes, 0, length)) {
        return null;
      }
      var in = new Decoder(bytes, 0, length).format("high-water mark", FORMAT);
      return new Mark(in.uuid(), in.i64(), in.i64());
    }
  }

  private final Env env;
  private final Disk disk;
  private final @Nullable Mark found;

  /** The logs whose data the folder held at the start. */
  private final Set<UUID> logs;

  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Mark wanted;
  private @Nullable Mark written;
  private boolean writing;
  private boolean failing;

  /**
   * Reads the mark, which blocks. A folder without one, as all before release 0.3.0 are, is known
   * by its tables.
   *
   * @throws MalformedException if the mark is of a later format
   */
  public HighWater(Env env, Disk member, Disk chunks) throws IOException {
    this.env = env;
    this.disk = member;
    this.found = read(member);
    this.logs = found == null ? Bulk.logsIn(chunks) : Set.of(found.logId);
  }

  private static @Nullable Mark read(Disk disk) throws IOException {
    byte[] bytes = disk.readUnlessBad(FILE, 512);
    return bytes == null ? null : Mark.fromBytes(bytes);
  }

  /** Why this folder must not be used for that log, or null. */
  @Nullable String objection(@Nullable UUID logId) {
    return logId == null || logs.isEmpty() || logs.contains(logId)
        ? null
        : "saved writes are missing: this folder holds data of log %s, but journal/ is of log %s. Nothing was deleted. Put the journal back, or, if the cluster was re-created, start on an empty folder"
            .formatted(logs.iterator().next(), logId);
  }

  /** What a leader lacks that has applied all its entries and come so far, or null. */
  @Nullable String shortfall(long index, long head) {
    return found == null || (index >= found.index && head >= found.head)
        ? null
        : "saved writes are missing: journal/ ends at entry %d and position %d, but this origin had saved entry %d and position %d. Put the journal back, or restore a backup into empty folders"
            .formatted(index, head, found.index, found.head);
  }

  /**
   * Writes the mark, and then runs the task, after those of earlier calls. A disk that fails does
   * not hold the task up: the journal has the entry, and the next call tries again.
   */
  void raise(@Nullable Mark mark, Runnable then) {
    wanted = mark;
    waiting.add(then);
    advance();
  }

  private void advance() {
    if (writing) {
      return;
    }
    List<Runnable> covered = List.copyOf(waiting);
    waiting.clear();
    Mark mark = wanted;
    if (mark == null || mark.equals(written)) {
      covered.forEach(Runnable::run);
      return;
    }
    writing = true;
    boolean first = written == null;
    env.offload(() -> write(mark, first))
        .whenComplete((_, failure) -> {
          if (failure == null) {
            written = mark;
          } else if (!failing) {
            LOG.warn("Could not note how far the log has come: {}", Failures.describe(failure));
          }
          failing = failure != null;
          // As a task of its own, so that a failure in it is not swallowed by the future.
          env.loop()
              .execute(() -> {
                covered.forEach(Runnable::run);
                writing = false;
                if (!waiting.isEmpty()) {
                  advance();
                }
              });
        });
  }

  private Mark write(Mark mark, boolean first) throws IOException {
    byte[] bytes = mark.toBytes();
    try (Disk.File file = disk.open(FILE)) {
      file.write(0, bytes, 0, bytes.length);
      if (first) {
        file.truncate(bytes.length);
      }
      file.syncData();
    }
    if (first) {
      disk.sync();
    }
    return mark;
  }
}
