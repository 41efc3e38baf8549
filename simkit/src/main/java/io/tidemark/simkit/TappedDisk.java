package io.tidemark.simkit;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.List;

/** A real or simulated disk whose every change first passes a tap, which may fail or hold it. */
public class TappedDisk implements Disk {
  public enum Step {
    /** Makes a file, or writes past its end. */
    GROW,
    CHANGE,
    SYNC
  }

  /** Runs before each step that creates, writes, renames, deletes or syncs. */
  public interface Tap {
    void before(Step step) throws IOException;
  }

  private final Disk disk;
  private final Tap tap;

  public TappedDisk(Disk disk, Tap tap) {
    this.disk = disk;
    this.tap = tap;
  }

  @Override
  public Disk folder(String name) {
    return new TappedDisk(disk.folder(name), tap);
  }

  @Override
  public List<String> folders() throws IOException {
    return disk.folders();
  }

  @Override
  public void deleteFolder(String name) throws IOException {
    disk.deleteFolder(name);
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list();
  }

  @Override
  public boolean exists(String name) throws IOException {
    return disk.exists(name);
  }

  @Override
  public File open(String name) throws IOException {
    if (!disk.exists(name)) {
      tap.before(Step.GROW);
    }
    return new TappedFile(disk.open(name), tap);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    tap.before(Step.CHANGE);
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    tap.before(Step.CHANGE);
    disk.delete(name);
  }

  @Override
  public void sync() throws IOException {
    tap.before(Step.SYNC);
    disk.sync();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  private record TappedFile(File file, Tap tap) implements File {
    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public void read(long position, byte[] into, int length) throws IOException {
      file.read(position, into, length);
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      tap.before(position + length > file.size() ? Step.GROW : Step.CHANGE);
      file.write(position, bytes, offset, length);
    }

    @Override
    public void truncate(long size) throws IOException {
      tap.before(Step.CHANGE);
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      tap.before(Step.SYNC);
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
