package io.tidemark.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.core.codec.MalformedException;
import io.tidemark.store.FileState;
import io.tidemark.store.ResumePoint;
import io.tidemark.store.SharedTables;
import io.tidemark.store.TableFullException;
import io.tidemark.store.TableSettings;
import io.tidemark.store.memory.Block;
import io.tidemark.store.memory.FileCalls;
import io.tidemark.store.memory.MappedFile;
import io.tidemark.store.memory.Space;
import io.tidemark.store.memory.Tmpfs;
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
public final class SharedPath implements AutoCloseable {
  private static final int LOCK_EXCLUSIVE_AT_ONCE = 6;
  private static final long MAX_FILE_BYTES = 512L << 30;
  private static final long MIN_FILE_BYTES = 64 << 20;

  /** A file on a smaller tmpfs can grow this far, should that be enlarged. */
  private static final long ENLARGED_BYTES = 8L << 30;

  /** Users outside the file's group get no rights, whatever the umask. */
  static final FileAttribute<Set<PosixFilePermission>> MOST_RIGHTS =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----"));

  private final Path path;
  private final Path draft;
  private final int lock;
  private @Nullable Object fileKey;
  private boolean drafting;
  private boolean reusing;

  /** Whether the new file has lost its name to the one before, and so can never be shown. */
  private boolean abandoned;

  private boolean keepsPredecessor;
  private boolean closed;

  public SharedPath(Path path) throws IOException {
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
    lock = FileCalls.open(lockFile, true);
    try {
      FileCalls.call("flock", lock, LOCK_EXCLUSIVE_AT_ONCE);
    } catch (IOException e) {
      close();
      throw new IOException("another process is writing " + path, e);
    }
  }

  /** Twice the cap leaves room for free units that no slab fits into. */
  private long limitBytes(TableSettings settings, boolean isNew) throws IOException {
    long capBytes = Math.min(settings.memoryCapBytes(), MAX_FILE_BYTES);
    long limit = Math.clamp(2 * capBytes, MIN_FILE_BYTES, MAX_FILE_BYTES);
    long total = Files.getFileStore(path.toAbsolutePath().resolveSibling("")).getTotalSpace();
    if (total > 0) {
      limit = Math.min(limit, Math.max(total, isNew ? ENLARGED_BYTES : 0));
    }
    Tmpfs.Part tmpfs = settings.tmpfs();
    if (tmpfs != null) {
      // Giving up a few tables must not replace the files of all the others.
      limit = Math.min(limit, isNew ? tmpfs.addressBytes() : tmpfs.addressBytes() / 3 * 2);
    }
    return Math.max(Space.UNIT_BYTES, limit & -Space.UNIT_BYTES);
  }

  /** Whether the file was made for a lower memory cap, or for a smaller tmpfs. */
  public boolean isTooSmall(MappedFile file, TableSettings settings) {
    try {
      return file.limitBytes
          < Math.min(settings.memoryCapBytes(), limitBytes(settings, /* isNew= */ false));
    } catch (IOException e) {
      return false;
    }
  }

  /** Whether it was made for fewer tables, and would leave the others too few addresses. */
  private static boolean isTooLarge(MappedFile file, TableSettings settings) {
    Tmpfs.Part tmpfs = settings.tmpfs();
    return tmpfs != null && file.limitBytes > tmpfs.mostAddressBytes();
  }

  private static MappedFile map(Path file, boolean writable) throws IOException {
    int descriptor = FileCalls.open(file, writable);
    return MappedFile.map(descriptor, writable, FileLabel.read(descriptor, file).limitBytes());
  }

  public static @Nullable FileState lastStateOf(MappedFile file) {
    return FileState.read(file.origin, FileLayout.load(file.origin + FileLayout.STEP));
  }

  private static boolean isCutShort(MappedFile file) {
    return file.bytes() < FileLayout.load(file.origin + FileLayout.SIZE);
  }

  /** The last state of the file that is there; null if it has none that can be read. */
  public @Nullable LeftState leftState() {
    try (MappedFile file = map(path, false)) {
      FileState last = lastStateOf(file);
      return last == null ? null : ResumePoint.leftWith(last);
    } catch (IOException | MalformedException _) {
      return null;
    }
  }

  /** Maps the file that is there, if a table with this cap can go on in it. */
  public MappedFile openExisting(TableSettings settings) throws IOException {
    fileKey = keyOf(path);
    Files.deleteIfExists(draft);
    Set<PosixFilePermission> rights =
        Files.getPosixFilePermissions(path, LinkOption.NOFOLLOW_LINKS);
    if (!Files.isSymbolicLink(path) && rights.retainAll(MOST_RIGHTS.value())) {
      Files.setPosixFilePermissions(path, rights);
    }
    MappedFile file = map(path, true);
    boolean tooSmall = isTooSmall(file, settings);
    if (tooSmall || isCutShort(file)) {
      file.close();
      throw new IOException(tooSmall ? "it was made for a lower memory cap" : "it is cut short");
    } else if (isTooLarge(file, settings)) {
      file.close();
      throw new IOException("it was made for fewer tables");
    }
    // The last writer may have died between marking it and replacing it.
    Block.write(file.origin + FileLayout.SUPERSEDED, new byte[1], 0, 1);
    return file;
  }

  /** A new file, or one that was {@linkplain #giveUpPredecessor given up}, with its last state. */
  public MappedFile create(TableSettings settings) throws IOException {
    if (!Files.exists(path) && canReuse(draft, settings)) {
      drafting = true;
      reusing = true;
      abandoned = false;
      return map(draft, true);
    }
    Files.deleteIfExists(draft);
    var label =
        new FileLabel(
            limitBytes(settings, /* isNew= */ true),
            ThreadLocalRandom.current().nextLong(),
            FileLabel.thisBoot());
    long drops = Files.size(lockOf(path));
    drafting = true;
    MappedFile file =
        MappedFile.map(
            FileCalls.open(Files.createFile(draft, MOST_RIGHTS), true), true, label.limitBytes());
    try {
      file.grow();
    } catch (IOException e) {
      file.close();
      boolean hadPredecessor = !keepsPredecessor && Files.exists(path);
      if (giveUpPredecessor(settings) || hadPredecessor) {
        return create(settings);
      }
      throw new TableFullException("cannot create " + draft + ": " + e.getMessage());
    }
    byte[] encoded = label.encode();
    Block.write(file.origin, encoded, 0, encoded.length);
    FileLayout.store(file.origin + FileLayout.DROPS, drops);
    return file;
  }

  /** Deletes a new file that will not be shown. */
  public void dropDraft() throws IOException {
    Files.deleteIfExists(draft);
    drafting = false;
    keepsPredecessor = false;
  }

  public boolean isDraft() {
    return drafting;
  }

  public boolean hasHadNoReader() {
    return drafting && !reusing;
  }

  /** Puts a new file in place. */
  public void putInPlace() {
    if (drafting && !abandoned) {
      try {
        markSuperseded();
        fileKey = keyOf(draft);
        Files.move(draft, path, ATOMIC_MOVE);
        if (reusing) {
          mark(0);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      drafting = false;
    }
  }

  /** Throws if someone has deleted the file, as no reader could then attach. */
  public void requireInPlace() {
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
  public void delete() throws IOException {
    Files.deleteIfExists(draft);
    if (markSuperseded()) {
      Files.delete(path);
    }
  }

  /** The lock file outlasts every table of its name, and has a byte for each that was dropped. */
  public void countDrop() throws IOException {
    Files.write(lockOf(path), new byte[1], StandardOpenOption.APPEND, LinkOption.NOFOLLOW_LINKS);
  }

  public static Path lockOf(Path path) {
    return path.resolveSibling(path.getFileName() + ".lock");
  }

  /** From now on, a new file that lacks room does not take that of the one before. */
  public void keepPredecessor() {
    keepsPredecessor = true;
  }

  /**
   * Gives up the file before a new one, as both do not fit. An idle reader would keep the memory of
   * a deleted file, so if it can be used again it takes the new one's place instead.
   *
   * @return whether it has, so that the writer must start again
   */
  public boolean giveUpPredecessor(TableSettings settings) {
    try {
      if (!drafting || keepsPredecessor || !markSuperseded()) {
        return false;
      }
      reusing = canReuse(path, settings);
      if (reusing) {
        Files.move(path, draft, ATOMIC_MOVE);
        abandoned = true;
      } else {
        Files.delete(path);
      }
      return reusing;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean canReuse(Path old, TableSettings settings) {
    try (MappedFile file = map(old, true)) {
      return !Files.isSymbolicLink(old)
          && Block.u8(file.origin + FileLayout.SUPERSEDED) != 0
          && lastStateOf(file) != null
          && !isCutShort(file)
          && !isTooSmall(file, settings)
          && !isTooLarge(file, settings);
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Has its readers look at the path again, and says whether there is a file. Every layout has this
   * byte.
   */
  private boolean markSuperseded() throws IOException {
    return mark(1);
  }

  private boolean mark(int superseded) throws IOException {
    try (FileChannel old = FileChannel.open(path, WRITE, LinkOption.NOFOLLOW_LINKS)) {
      if (old.size() > FileLayout.SUPERSEDED) {
        old.write(ByteBuffer.wrap(new byte[] {(byte) superseded}), FileLayout.SUPERSEDED);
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
      if (drafting && !reusing) {
        // Or else the next writer does.
        boolean _ = draft.toFile().delete();
      }
      FileCalls.attempt("close", lock);
    }
  }
}
