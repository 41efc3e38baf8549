package io.tidemark.server.origin.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ratis's files, while no Ratis server has them open. */
final class RaftFolder {
  static final RaftGroupId GROUP =
      RaftGroupId.valueOf(UUID.nameUUIDFromBytes("tidemark".getBytes(UTF_8)));

  private static final Logger LOG = LoggerFactory.getLogger(RaftFolder.class);

  /** No member may have this name, so the vote of a term is spent. */
  private static final String NOBODY = "(nobody)";

  private final Path root;
  private final Path group;
  private final Path termFile;
  private long knownTerm;

  RaftFolder(Path root) {
    this.root = root;
    this.group = root.resolve(GROUP.getUuid().toString());
    this.termFile = group.resolve("current/raft-meta");
  }

  /**
   * Checks every file and returns what they amount to.
   *
   * @param mayDiscard whether a damaged folder is set aside, to count as an empty disk
   */
  Standing inspect(boolean mayDiscard) throws IOException {
    mendTerm();
    try (RaftStorage storage = open()) {
      return read(storage);
    } catch (IOException | IllegalStateException e) {
      if (!mayDiscard) {
        throw new IOException("the Raft log in " + root + " cannot be read: " + e.getMessage(), e);
      }
      requireRoom();
      Path aside = root.resolve("damaged");
      LOG.warn(
          "The Raft log is damaged ({}): moving it to {} and starting empty",
          e.getMessage(),
          aside);
      FileUtils.deleteFully(aside);
      Files.move(group, aside);
    }
    try (RaftStorage storage = open()) {
      return read(storage);
    }
  }

  /** Gives up this member's vote in the term, since it may have cast it and forgotten. */
  void abstainIn(long term) throws IOException {
    try (RaftStorage storage = open()) {
      long own = storage.getMetadataFile().getMetadata().getTerm();
      writeTerm(Math.max(own, term));
    }
  }

  /** Notes a term that this member has been in, as the file may not have kept it. */
  void reached(long term) {
    knownTerm = Math.max(knownTerm, term);
  }

  private void writeTerm(long term) throws IOException {
    reached(term);
    WholeFiles.write(
        termFile, ("term=" + knownTerm + "\nvotedFor=" + NOBODY + "\n").getBytes(UTF_8));
  }

  /**
   * Ratis empties the term file when it changes terms on a full disk. The entries are unharmed. A
   * new process knows no term, and learns it from its peers, as with an old copy of the disk.
   */
  private void mendTerm() throws IOException {
    if (Files.exists(termFile) && Files.size(termFile) == 0) {
      writeTerm(knownTerm);
      LOG.warn("The Raft term file was empty, as a full disk leaves it, and was written again");
    }
  }

  /** Opening the folder writes a lock file, so a full disk would otherwise pass for damage. */
  private void requireRoom() throws IOException {
    Path probe = root.resolve("probe");
    WholeFiles.write(probe, new byte[1]);
    Files.delete(probe);
  }

  private RaftStorage open() throws IOException {
    Files.createDirectories(group);
    RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(group.toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build();
    storage.initialize();
    return storage;
  }

  private static Standing read(RaftStorage storage) throws IOException {
    var snapshots = new SimpleStateMachineStorage();
    snapshots.init(storage);
    var snapshot = snapshots.getLatestSnapshot();
    EntryId last = EntryId.NONE;
    long reached = -1;
    if (snapshot != null) {
      Snapshots.read(snapshot);
      last = new EntryId(snapshot.getTerm(), snapshot.getIndex());
      reached = snapshot.getIndex();
    }
    for (LogSegmentPath segment : LogSegmentPath.getLogSegmentPaths(storage)) {
      List<EntryId> entries = entries(segment);
      if (!entries.isEmpty()) {
        if (entries.getFirst().index() > reached + 1) {
          throw new IOException("entries are missing before " + segment.getPath().getFileName());
        }
        reached = Math.max(reached, entries.getLast().index());
        last = last.max(entries.getLast());
      }
    }
    long term = storage.getMetadataFile().getMetadata().getTerm();
    return new Standing(Math.max(term, last.term()), last);
  }

  private static List<EntryId> entries(LogSegmentPath segment) throws IOException {
    String name = segment.getPath().getFileName().toString();
    boolean open = name.contains("inprogress");
    var entries = new ArrayList<EntryId>();
    LogSegment.readSegmentFile(
        segment.getPath().toFile(),
        segment.getStartEnd(),
        RatisProperties.ENTRY_LIMIT,
        open ? CorruptionPolicy.WARN_AND_RETURN : CorruptionPolicy.EXCEPTION,
        null,
        entry -> entries.add(new EntryId(entry.getTerm(), entry.getIndex())));
    if (!open && (entries.isEmpty() || !name.endsWith("-" + entries.getLast().index()))) {
      throw new IOException(name + " is cut short");
    }
    return entries;
  }
}
