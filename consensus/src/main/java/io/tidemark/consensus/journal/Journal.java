package io.tidemark.consensus.journal;

import io.tidemark.consensus.raft.Ballot;
import io.tidemark.consensus.raft.DiskWrite;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.LogEntry;
import io.tidemark.consensus.raft.Settings;
import io.tidemark.consensus.raft.Snapshot;
import io.tidemark.consensus.raft.Stored;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.MalformedException;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.io.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A member's files. Every call blocks. A snapshot, the spare and one other write may be under way
 * at once.
 */
public final class Journal implements Closeable {
  private static final String SNAPSHOT = "snapshot";
  private static final String SET_ASIDE = "damaged-";

  /**
   * A journal, and what it holds.
   *
   * @param settings those given, but with no founders if the journal was made under others
   * @param damage why its files were set aside, or null
   */
  public record Opened(
      Journal journal, Settings settings, Stored stored, @Nullable String damage) {}

  private final Disk disk;
  private final JournalFiles segments;
  private BallotFile.Slot slot;
  private boolean exists;

  /** Whether the files were read, and may hold what a failed sync never wrote. */
  private boolean doubted;

  private Journal(Disk disk, Settings settings, BallotFile.Slot slot, boolean exists) {
    this.disk = disk;
    this.segments = new JournalFiles(disk, slot.salt(), settings.sizes().segmentBytes());
    this.slot = slot;
    this.exists = exists;
    this.doubted = exists;
  }

  /** Whether the folder holds a journal, and not just what an unfinished {@link #create} left. */
  public static boolean exists(Disk disk) throws IOException {
    return disk.exists(BallotFile.NAME);
  }

  /**
   * Makes a journal that holds this state, where none {@link #exists}. After a crash it exists
   * whole or not at all.
   */
  public static void create(Disk disk, Settings settings, Stored state, RandomGenerator random)
      throws IOException {
    if (exists(disk)) {
      throw new IOException("there is a journal here already");
    }
    for (String name : contents(disk)) {
      disk.delete(name);
    }
    try (Journal journal = blank(disk, settings, random.nextLong())) {
      if (state.snapshot().last().index() >= 0) {
        journal.save(state.snapshot());
      }
      List<LogEntry> entries = state.entries();
      EntryId previous = state.base();
      for (int from = 0, to = 0; from < entries.size(); from = to) {
        for (long bytes = 0; to < entries.size() && bytes < settings.sizes().segmentBytes(); to++) {
          bytes += entries.get(to).bytes().length + 1;
        }
        EntryId last = entries.get(to - 1).idAt(state.base().index() + to);
        journal.segments.append(
            new DiskWrite.OfEntries(
                previous, entries.subList(from, to), Math.min(state.commit(), last.index())));
        previous = last;
      }
      disk.sync();
      journal.save(state.ballot());
    }
  }

  private static Journal blank(Disk disk, Settings settings, long salt) {
    var slot = new BallotFile.Slot(0, salt, settings.members(), Ballot.NONE);
    return new Journal(disk, settings, slot, false);
  }

  /**
   * Reads the journal, which needs no room. If it is damaged and there are peers to copy from, its
   * files are set aside and it counts as empty.
   *
   * <p>What was read is durable only once a ballot has been written since.
   *
   * @param salt a random number, in case the journal is new
   * @throws DamageException if a lone member's journal is damaged
   * @throws OtherMembersException if it was made for other members
   * @throws MalformedException if it is of a later format
   * @throws IOException if the disk fails, which may pass
   */
  public static Opened open(Disk disk, Settings settings, long salt) throws IOException {
    try {
      return read(disk, settings, salt);
    } catch (DamageException e) {
      if (settings.members().size() == 1) {
        throw e;
      }
      setAside(disk);
      return new Opened(blank(disk, settings, salt), settings, Stored.EMPTY, e.getMessage());
    }
  }

  private static Opened read(Disk disk, Settings settings, long salt) throws IOException {
    if (!exists(disk)) {
      if (!contents(disk).isEmpty()) {
        throw new DamageException("the ballot is missing");
      }
      return new Opened(blank(disk, settings, salt), settings, Stored.EMPTY, null);
    }
    disk.sync();
    BallotFile.Slot slot = BallotFile.read(disk);
    var journal = new Journal(disk, settings, slot, true);
    var chain = new Chain();
    journal.segments.read(chain);
    Stored stored = chain.finish(slot.ballot(), readSnapshot(disk));
    if (slot.members().equals(settings.members())) {
      return new Opened(journal, settings, stored, null);
    }
    if (!stored.hasMembers() && !slot.members().isEmpty() && !settings.members().isEmpty()) {
      throw new OtherMembersException(slot.members(), settings.members());
    }
    return new Opened(journal, settings.withoutFounders(), stored, null);
  }

  private static Snapshot readSnapshot(Disk disk) throws IOException {
    try {
      byte[] bytes = disk.load(SNAPSHOT);
      return bytes == null
          ? Snapshot.NONE
          : Positional.read(
              bytes,
              0,
              bytes.length,
              in -> new Snapshot(in.message(1, Snapshot.Header::read), Rope.of(in.bytes(2))),
              Positional::snapshot);
    } catch (MalformedException e) {
      throw new DamageException("the snapshot is damaged");
    }
  }

  private static List<String> contents(Disk disk) throws IOException {
    return disk.list().stream()
        .filter(name -> name.equals(SNAPSHOT) || JournalFiles.isSegment(name))
        .toList();
  }

  /**
   * Renames the files of a journal that is not open, so that the folder counts as empty. The ballot
   * goes first, so that a crash half-way leaves a folder that is damaged.
   */
  public static void setAside(Disk disk) throws IOException {
    if (exists(disk)) {
      discardDamaged(disk);
      disk.rename(BallotFile.NAME, SET_ASIDE + BallotFile.NAME);
      disk.sync();
    }
    for (String name : contents(disk)) {
      disk.rename(name, SET_ASIDE + name);
    }
    disk.sync();
  }

  /** Deletes the files that were set aside. They are never read again. */
  public static void discardDamaged(Disk disk) throws IOException {
    for (String name : disk.list()) {
      if (name.startsWith(SET_ASIDE)) {
        disk.delete(name);
      }
    }
  }

  /**
   * Has the next entries start a new file, so that the present one can be purged. Does not block.
   */
  public void endSegment() {
    segments.endSoon();
  }

  /** After a failure any part of it may be on disk, and nothing earlier is harmed. */
  public void write(DiskWrite write) throws IOException {
    switch (write) {
      case DiskWrite.OfBallot next -> {
        confirm();
        save(next.ballot());
      }
      case DiskWrite.OfEntries next -> segments.append(next);
      case DiskWrite.OfSnapshot next -> {
        save(next.snapshot());
        segments.purge(next.purgeThrough());
      }
    }
  }

  /** The newer slot goes first, as the next ballot overwrites the only other. */
  private void confirm() throws IOException {
    if (doubted) {
      BallotFile.write(disk, slot);
      segments.confirm();
      doubted = false;
    }
  }

  private void save(Ballot ballot) throws IOException {
    var next = new BallotFile.Slot(slot.serial() + 1, slot.salt(), slot.members(), ballot);
    if (exists) {
      BallotFile.write(disk, next);
    } else {
      BallotFile.create(disk, next);
    }
    exists = true;
    slot = next;
  }

  private void save(Snapshot snapshot) throws IOException {
    var out = new Encoder();
    Positional.beginFields(out)
        .message(1, snapshot.header()::write)
        .header(2, snapshot.state().length());
    disk.save(SNAPSHOT, out.toBytes(), snapshot.state());
  }

  /** Does not block. */
  public boolean hasSpare() {
    return segments.hasSpare();
  }

  /** Takes the room for the next segment. Without it, a segment grows as it is written. */
  public void prepareSpare() throws IOException {
    segments.prepareSpare();
  }

  @Override
  public void close() throws IOException {
    segments.close();
  }
}
