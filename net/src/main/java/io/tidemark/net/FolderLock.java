package io.tidemark.net;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a second node out of a folder. The system drops the lock when its process dies. */
public final class FolderLock implements Closeable {
  /**
   * Closing any descriptor of a file drops the process's lock, so a second try must not open it.
   */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final FileChannel channel;

  /** Another node holds the folder, as opposed to the disk being at fault. */
  public static final class InUseException extends IOException {
    private static final long serialVersionUID = 1L;

    InUseException(Path folder) {
      super(folder + " is in use by another node: stop it, or choose another folder");
    }
  }

  private FolderLock(Path folder, FileChannel channel) {
    this.folder = folder;
    this.channel = channel;
  }

  /** Locks the folder. If it is missing it is made, open to its owner alone. */
  public static FolderLock acquire(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      FileDisk.createDurably(path.toAbsolutePath());
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
    }
    Path folder = path.toRealPath();
    if (!HELD.add(folder)) {
      throw new InUseException(folder);
    }
    FileChannel channel = null;
    try {
      channel = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
      if (channel.tryLock() == null) {
        throw new InUseException(folder);
      }
      return new FolderLock(folder, channel);
    } catch (IOException e) {
      if (channel != null) {
        channel.close();
      }
      HELD.remove(folder);
      throw e;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      HELD.remove(folder);
    }
  }
}
