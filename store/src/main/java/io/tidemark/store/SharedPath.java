package io.tidemark.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.core.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The right to write the shared table at a path, which one process has at a time.
 *
 * <p>A new file is written under another name until it is shown. So readers go on with the one
 * before it, and never find one that is not ready.
 */
final class SharedPath implements AutoCloseable {
  private static final int LOCK_EXCLUSIVE_AT_ONCE = 6;
  private static final long MAX_FILE_BYTES = 512L << 30;
  private static final long MIN_FILE_BYTES = 64 << 20;

  /** Users outside the file's group get no rights, whatever the umask. */
  private static final FileAttribute<Set<PosixFilePermission>> MOST_RIGHTS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));

  private final Path path;
  private final Path draft;
  private final int lock;
  private @Nullable Object fileKey;
  private boolean drafting;
  private boolean closed;

  SharedPath(Path path) throws IOException {
    this.path = path;
    draft = path.resolveSibling(path.getFileName() + SharedTables.DRAFT_SUFFIX);
    Path lockFile = lockOf(path);
    try {
      // Whoever can open it can lock it, so readers must not.
      Files.createFile(
          lockFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    } catch (FileAlreadyExistsException e) {
      // It stays for good.
    }
    lock = Libc.open(lockFile, true);
    try {
      Libc.call("flock", lock, LOCK_EXCLUSIVE_AT_ONCE);
    } catch (IOException e) {
      close();
      throw new IOException("another process is writing " + path, e);
    }
  }

  /** Twice the cap leaves room for free units that no slab fits into. */
  private long limitBytes(long capBytes) throws IOException {
    long wanted =
        Math.clamp(2 * Math.min(capBytes, MAX_FILE_BYTES), MIN_FILE_BYTES, MAX_FILE_BYTES);
    long total = Files.getFileStore(path.toAbsolutePath().resolveSibling("")).getTotalSpace();
    return Math.max(
        Space.UNIT_BYTES, (total > 0 ? Math.min(wanted, total) : wanted) & -Space.UNIT_BYTES);
  }

  /** The last state of the file that is there; null if it has none that can be read. */
  @Nullable LeftState leftState() {
    try {
      int descriptor = Libc.open(path, false);
      try (MappedFile file =
          MappedFile.map(descriptor, false, FileLabel.read(descriptor, path).limitBytes())) {
        FileState last =
            FileState.read(file.origin, FileLayout.load(file.origin + FileLayout.STEP));
        return last == null ? null : Bookmark.leftWith(last);
      }
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  /** Maps the file that is there, if a table with this cap can go on in it. */
  MappedFile openExisting(long capBytes) throws IOException {
    Files.deleteIfExists(draft);
    long neededBytes = Math.min(capBytes, limitBytes(capBytes));
    fileKey = keyOf(path);
    Set<PosixFilePermission> rights =
        Files.getPosixFilePermissions(path, LinkOption.NOFOLLOW_LINKS);
    if (!Files.isSymbolicLink(path) && rights.retainAll(MOST_RIGHTS.value())) {
      Files.setPosixFilePermissions(path, rights);
    }
    int descriptor = Libc.open(path, true);
    MappedFile file =
        MappedFile.map(descriptor, true, FileLabel.read(descriptor, path).limitBytes());
    if (file.limitBytes < neededBytes
        || file.bytes() < FileLayout.load(file.origin + FileLayout.SIZE)) {
      file.close();
      throw new IOException(
          file.limitBytes < neededBytes ? "it was made for a lower memory cap" : "it is cut short");
    }
    // The last writer may have died between marking it and replacing it.
    Block.write(file.origin + FileLayout.SUPERSEDED, new byte[1], 0, 1);
    return file;
  }

  MappedFile create(long capBytes) throws IOException {
    var label =
        new FileLabel(
            limitBytes(capBytes), ThreadLocalRandom.current().nextLong(), FileLabel.thisBoot());
    long drops = Files.size(lockOf(path));
    drafting = true;
    MappedFile file =
        MappedFile.map(
            Libc.open(Files.createFile(draft, MOST_RIGHTS), true), true, label.limitBytes());
    try {
      file.grow();
    } catch (IOException e) {
      file.close();
      dropPredecessor();
      throw new IOException("cannot create " + draft + ": " + e.getMessage(), e);
    }
    byte[] encoded = label.encode();
    Block.write(file.origin, encoded, 0, encoded.length);
    FileLayout.store(file.origin + FileLayout.DROPS, drops);
    return file;
  }

  boolean isDraft() {
    return drafting;
  }

  /** Puts a new file in place. */
  void putInPlace() {
    if (drafting) {
      try {
        markSuperseded();
        fileKey = keyOf(draft);
        Files.move(draft, path, ATOMIC_MOVE);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      drafting = false;
    }
  }

  /** Throws if someone has deleted the file, as no reader could then attach. */
  void requireInPlace() {
    try {
      if (!drafting && !keyOf(path).equals(fileKey)) {
        throw new NoSuchFileException(path.toString());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the shared table " + path + " has been deleted", e);
    }
  }

  private static Object keyOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** Deletes the table. Its readers then let go of it. */
  void delete() throws IOException {
    Files.deleteIfExists(draft);
    if (markSuperseded()) {
      Files.delete(path);
    }
  }

  /** The lock file outlasts every table of its name, and has a byte for each that was dropped. */
  void countDrop() throws IOException {
    Files.write(lockOf(path), new byte[1], StandardOpenOption.APPEND, LinkOption.NOFOLLOW_LINKS);
  }

  static Path lockOf(Path path) {
    return path.resolveSibling(path.getFileName() + ".lock");
  }

  /** Gives up the file before a new one, as both do not fit. Its readers then let go of it. */
  void dropPredecessor() {
    try {
      if (drafting && markSuperseded()) {
        Files.delete(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Has its readers look at the path again, and says whether there is a file. Every layout has this
   * byte.
   */
  private boolean markSuperseded() throws IOException {
    try (FileChannel old = FileChannel.open(path, WRITE, LinkOption.NOFOLLOW_LINKS)) {
      if (old.size() > FileLayout.SUPERSEDED) {
        old.write(ByteBuffer.wrap(new byte[] {1}), FileLayout.SUPERSEDED);
      }
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      if (drafting) {
        // Or else the next writer does.
        boolean _ = draft.toFile().delete();
      }
      Libc.attempt("close", lock);
    }
  }
}
