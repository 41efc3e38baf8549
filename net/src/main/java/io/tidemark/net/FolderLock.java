package io.tidemark.net;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.core.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a second node out of a folder. The system drops the lock when its process dies. */
public final class FolderLock implements Closeable {
  /**
   * Closing any descriptor of a file drops the process's lock, so a second try must not open it.
   * Each held folder is noted as a system property with this prefix, which all class loaders see.
   */
  private static final String HELD = "tidemark.locked:";

  /**
   * What nodes keep, which an earlier release or a copy may have left open to all. The folder
   * itself and the rest of what it holds keep their modes: it may be a volume's root or a home, and
   * not ours to change.
   */
  private static final List<String> ENTRIES =
      List.of(
          "lock",
          "checkpoint",
          "checkpoint.new",
          "served",
          "chunks",
          "log",
          "stream",
          "member",
          "raft",
          "journal",
          "tables",
          "scratch");

  private static final Logger log = LoggerFactory.getLogger(FolderLock.class);

  private final Path folder;
  private final FileChannel channel;

  /** Another node holds the folder, as opposed to the disk being at fault. */
  public static final class InUseException extends IOException {
    private static final long serialVersionUID = 1L;

    InUseException(Path folder) {
      super(folder + " is in use by another node: stop it, or choose another folder");
    }

    InUseException(Path folder, Role owner) {
      super(
          "%s holds the data of %s: choose another folder, or empty this one"
              .formatted(folder, owner == Role.ORIGIN ? "an origin" : "a subscriber"));
    }
  }

  private FolderLock(Path folder, FileChannel channel) {
    this.folder = folder;
    this.channel = channel;
  }

  /** Locks the folder, which is made if missing, and closes a node's data in it to other users. */
  public static FolderLock acquire(Path path) throws IOException {
    FileDisk.createDurably(path);
    Path folder = path.toRealPath();
    if (System.setProperty(HELD + folder, "") != null) {
      throw new InUseException(folder);
    }
    FileChannel channel = null;
    try {
      channel = FileChannel.open(folder.resolve("lock"), Set.of(CREATE, WRITE), OwnerOnly.FILE);
      if (channel.tryLock() == null) {
        throw new InUseException(folder);
      }
      restrict(folder);
      return new FolderLock(folder, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      System.clearProperty(HELD + folder);
      throw e;
    }
  }

  /** The same for a node of this role, which would destroy the data of another kind of node. */
  public static FolderLock acquire(Path path, Role role) throws IOException {
    FolderLock lock = acquire(path);
    Role owner = null;
    try {
      owner = NodeFiles.otherOwner(new FileDisk(path), role);
    } catch (IOException e) {
      log.warn("could not look through {}: {}", path, e.toString());
    }
    if (owner != null) {
      lock.close();
      throw new InUseException(path, owner);
    }
    return lock;
  }

  private static void restrict(Path folder) {
    for (String name : ENTRIES) {
      try {
        OwnerOnly.restrict(folder.resolve(name));
      } catch (NoSuchFileException e) {
        // Each kind of node has only some of them.
      } catch (IOException e) {
        log.warn("other users may be able to read {}: {}", folder.resolve(name), e.toString());
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      System.clearProperty(HELD + folder);
    }
  }
}
