package io.tidemark.origin.upgrade;

import io.tidemark.consensus.journal.Journal;
import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Disk;
import io.tidemark.origin.ledger.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a journal of the Raft log that release 0.1 left, with the same term, vote and indexes.
 *
 * <p>First it raises the format of that release's identity file, so that the release refuses the
 * folder and the old log can gain nothing that the journal lacks. The journal then appears in one
 * step. So after a crash anywhere, the next start does it all again or not at all.
 *
 * <p>Last it notes that the import is done. From then on the old log is out of date, and must not
 * take the place of a journal that is damaged or lost.
 */
public final class RatisImport {
  private static final Logger LOG = LoggerFactory.getLogger(RatisImport.class);
  private static final String IDENTITY = "identity";
  private static final String DONE = "imported";
  private static final int RELEASED_FORMAT = 1;
  private static final int IMPORTED_FORMAT = 2;

  private RatisImport() {}

  /**
   * Does nothing if there is or has been a journal, or if there is no old log.
   *
   * @param raft the old log's folder, which is only read
   * @param member the folder of the identity file
   * @throws IOException if the log is of other members, or is the only copy and damaged, or if the
   *     disk is full or fails
   */
  public static void run(
      Path raft, Disk member, Disk journal, Settings settings, RandomGenerator random)
      throws IOException {
    Path group = RatisLog.find(raft).orElse(null);
    if (group == null) {
      return;
    }
    boolean done = member.exists(DONE);
    if (!done && !Journal.exists(journal)) {
      requireMembers(member, settings);
      Stored state = read(group, settings);
      requireRoom(member, state, settings);
      try {
        member.save(IDENTITY, new Encoder().u8(IMPORTED_FORMAT).string(owner(settings)).toBytes());
        Journal.create(journal, settings, state, random);
      } catch (IOException e) {
        throw unfinished(e);
      }
      LOG.info("Imported the Raft log of release 0.1, through {}", state.last());
    }
    if (!done) {
      try {
        member.save(DONE, new byte[0]);
      } catch (IOException e) {
        throw unfinished(e);
      }
    }
    LOG.info("{} is no longer used: delete it once every origin is upgraded and ready", raft);
  }

  /** Before anything is changed, so that the old release can still open the folder. */
  private static void requireRoom(Disk disk, Stored state, Settings settings) throws IOException {
    long needed =
        state.snapshot().state().length()
            + state.entries().stream().mapToLong(entry -> entry.bytes().length + 16).sum()
            + 2L * settings.sizes().segmentBytes();
    long free = disk.freeBytes();
    if (free < needed) {
      throw new IOException(
          "the disk is too full to import the Raft log of release 0.1: that needs %d MiB, and %d are free. Nothing is lost: make room, and start again"
              .formatted(Math.ceilDiv(needed, 1 << 20), free >> 20));
    }
  }

  private static IOException unfinished(IOException e) {
    return new IOException(
        "the Raft log of release 0.1 could not be imported (%s). Nothing is lost: mend the disk or make room, and start again"
            .formatted(e.getMessage()),
        e);
  }

  private static Stored read(Path group, Settings settings) throws IOException {
    try {
      return convert(RatisLog.read(group));
    } catch (MalformedException e) {
      if (settings.members().size() == 1) {
        throw new IOException("the Raft log in " + group + " cannot be read: " + e.getMessage(), e);
      }
      LOG.warn("The Raft log in {} is damaged ({}): starting empty", group, e.getMessage());
      return Stored.EMPTY;
    }
  }

  private static Stored convert(RatisLog log) {
    RatisLog.Entry old = log.snapshot();
    Snapshot snapshot =
        old == null
            ? Snapshot.NONE
            : new Snapshot(new EntryId(old.term(), old.index()), Rope.of(old.bytes()));
    UUID stated = statedLogId(log);
    if (stated == null) {
      return Stored.EMPTY; // No write or command ever reached it.
    }
    String vote = RatisLog.NOBODY.equals(log.vote()) ? Ballot.NOBODY : log.vote();
    return new Stored(
        new Ballot(stated, log.term(), vote),
        snapshot,
        snapshot.last(),
        log.entries().stream().map(entry -> new LogEntry(entry.term(), entry.bytes())).toList());
  }

  /** A snapshot has the id after its format and index. Otherwise the first entry offers it. */
  private static @Nullable UUID statedLogId(RatisLog log) {
    if (log.snapshot() != null) {
      var in = new Decoder(log.snapshot().bytes());
      in.u8();
      in.varint();
      return in.optional(Decoder::uuid);
    }
    return log.entries().stream()
        .filter(entry -> entry.bytes().length > 0)
        .findFirst()
        .map(entry -> Decoder.whole(entry.bytes(), Entry::decode).logId())
        .orElse(null);
  }

  /** As in that release, a file that is missing or damaged objects to nothing. */
  private static void requireMembers(Disk member, Settings settings) throws IOException {
    byte[] saved;
    try {
      saved = member.load(IDENTITY);
    } catch (MalformedException e) {
      saved = null;
    }
    if (saved == null) {
      return;
    }
    var in = new Decoder(saved);
    in.format("origin identity", RELEASED_FORMAT, IMPORTED_FORMAT);
    String owner = in.string();
    if (!owner.equals(owner(settings))) {
      throw new IOException(
          "this folder belongs to %s, not to %s: start with the old --name and --peers, or use an empty folder"
              .formatted(owner, owner(settings)));
    }
  }

  private static String owner(Settings settings) {
    return settings.members().size() == 1
        ? "the one-member cluster " + settings.self()
        : "the cluster of " + String.join(", ", settings.members());
  }
}
