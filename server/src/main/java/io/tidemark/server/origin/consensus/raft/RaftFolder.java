package io.tidemark.server.origin.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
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
   * Checks every file and returns what they amount to. Reading takes no room, so that a member with
   * a full disk can still tell its peers how far it is.
   *
   * @param mayDiscard whether a damaged folder is set aside, to count as an empty disk
   */
  Standing inspect(boolean mayDiscard) throws IOException {
    try {
      return read();
    } catch (IOException | IllegalStateException e) {
      if (!mayDiscard) {
        throw new IOException("the Raft log in " + root + " cannot be read: " + e.getMessage(), e);
      }
      Path aside = root.resolve("damaged");
      LOG.warn(
          "The Raft log is damaged ({}): moving it to {} and starting empty",
          e.getMessage(),
          aside);
      FileUtils.deleteFully(aside);
      Files.move(group, aside);
      return read();
    }
  }

  /** Gives up this member's vote in the term, since it may have cast it and forgotten. */
  void abstainIn(long term) throws IOException {
    reached(Math.max(term, savedTerm()));
    Files.createDirectories(group.resolve(RaftStorageDirectory.STATE_MACHINE_DIR_NAME));
    Files.createDirectories(termFile.getParent());
    WholeFiles.write(
        termFile, ("term=" + knownTerm + "\nvotedFor=" + NOBODY + "\n").getBytes(UTF_8));
  }

  /** Notes a term that this member has been in, as the file may not have kept it. */
  void reached(long term) {
    knownTerm = Math.max(knownTerm, term);
  }

  /**
   * Ratis empties the term file when it changes terms on a full disk. The entries are unharmed. A
   * new process knows no term, and learns it from its peers, as with an old copy of the disk.
   */
  private long savedTerm() throws IOException {
    if (!Files.exists(termFile) || Files.size(termFile) == 0) {
      return 0;
    }
    var saved = new Properties();
    try (var in = Files.newInputStream(termFile)) {
      saved.load(in);
      return Long.parseLong(saved.getProperty("term"));
    } catch (IllegalArgumentException e) {
      throw new IOException(termFile.getFileName() + " holds no term", e);
    }
  }

  private Standing read() throws IOException {
    if (!Files.exists(termFile.getParent())) {
      return new Standing(knownTerm, EntryId.NONE);
    }
    // It is not initialized, which would write a lock file. The node's own lock covers the folder.
    RaftStorage storage =
        RaftStorage.newBuilder()
            .setDirectory(group.toFile())
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStorageFreeSpaceMin(SizeInBytes.ZERO)
            .build();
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
    long term = Math.max(knownTerm, savedTerm());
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
