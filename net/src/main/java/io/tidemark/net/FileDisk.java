package io.tidemark.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A folder on the real disk. It reads and writes with no {@code FileChannel}, because interrupting
 * any thread that is inside one closes it for all the others. What it creates is open to its owner
 * alone.
 */
public final class FileDisk implements Disk {
  private final Path path;

  public FileDisk(Path path) {
    this.path = path.toAbsolutePath();
  }

  @Override
  public FileDisk folder(String name) {
    return new FileDisk(path.resolve(name));
  }

  @Override
  public long place() {
    return UUID.nameUUIDFromBytes((hostName() + ":" + path).getBytes(UTF_8))
        .getLeastSignificantBits();
  }

  /** The kernel's, since Java's own way asks DNS. */
  private static String hostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname"));
    } catch (IOException e) {
      return "";
    }
  }

  @Override
  public List<String> list() throws IOException {
    return entries(Files::isRegularFile);
  }

  @Override
  public List<String> folders() throws IOException {
    return entries(entry -> Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS));
  }

  @Override
  public void deleteFolder(String name) throws IOException {
    folder(name).clear();
    delete(name);
  }

  private List<String> entries(Predicate<Path> wanted) throws IOException {
    try (var entries = Files.list(path)) {
      return entries.filter(wanted).map(entry -> entry.getFileName().toString()).sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public boolean exists(String name) throws IOException {
    try {
      return Files.readAttributes(path.resolve(name), BasicFileAttributes.class).isRegularFile();
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  @Override
  public File open(String name) throws IOException {
    createDurably(path);
    Path file = OwnerOnly.createIfMissing(path.resolve(name));
    return new OpenFile(file, new RandomAccessFile(file.toFile(), "rw"), new AtomicLong());
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(path.resolve(from), path.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(path.resolve(name));
  }

  @Override
  public void sync() throws IOException {
    createDurably(path);
    syncFolder(path);
  }

  @Override
  public long freeBytes() throws IOException {
    createDurably(path);
    return path.toFile().getUsableSpace();
  }

  /** Makes a folder for its owner alone, unless it exists. */
  public static void createDurably(Path folder) throws IOException {
    createDurably(folder.toAbsolutePath(), OwnerOnly.FOLDER);
  }

  /** A synced file is lost with its folder unless the folder's own entry is synced too. */
  private static void createDurably(Path folder, FileAttribute<?>... mode) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent, new FileAttribute<?>[0]);
      Files.createDirectories(folder, mode);
      syncFolder(parent);
    }
  }

  private static void syncFolder(Path folder) throws IOException {
    // This kind of channel syncs on the calling thread and ignores interrupts.
    try (var channel = AsynchronousFileChannel.open(folder, READ)) {
      channel.force(true);
    }
  }

  private record OpenFile(Path path, RandomAccessFile file, AtomicLong unsyncedBytes)
      implements File {
    /** The JDK copies each call through a native buffer of its size, which malloc would keep. */
    private static final int SLICE_BYTES = 120 << 10;

    @Override
    public long size() throws IOException {
      return file.length();
    }

    @Override
    public void read(long position, byte[] bytes, int length) throws IOException {
      synchronized (file) {
        file.seek(position);
        for (int done = 0; done < length; done += SLICE_BYTES) {
          file.readFully(bytes, done, Math.min(SLICE_BYTES, length - done));
        }
      }
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      unsyncedBytes.addAndGet(length);
      synchronized (file) {
        file.seek(position);
        for (int done = 0; done < length; done += SLICE_BYTES) {
          file.write(bytes, offset + done, Math.min(SLICE_BYTES, length - done));
        }
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      synchronized (file) {
        file.setLength(Math.min(size, file.length()));
      }
    }

    @Override
    public void sync() throws IOException {
      long unsynced = unsyncedBytes.getAndSet(0);
      if (unsynced > 2 * Writeback.STEP_BYTES) {
        // Large files are only ever appended to.
        long end = size();
        Writeback.inSteps(path, Math.max(0, end - unsynced), () -> end + unsyncedBytes.get());
      }
      file.getFD().sync();
    }

    @Override
    public void syncData() throws IOException {
      unsyncedBytes.set(0);
      file.getChannel().force(false);
    }

    @Override
    public void close() throws IOException {
      synchronized (file) {
        file.close();
      }
    }
  }
}
