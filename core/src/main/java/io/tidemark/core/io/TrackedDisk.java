package io.tidemark.core.io;

import java.io.IOException;
import java.util.List;
import java.util.Set;

/** A disk that keeps a set of the files that are open in it and below it. */
record TrackedDisk(Disk disk, Set<Disk.File> opened) implements Disk {
  @Override
  public File open(String name) throws IOException {
    File file = disk.open(name);
    opened.add(file);
    return new TrackedFile(file);
  }

  @Override
  public Disk folder(String name) {
    return new TrackedDisk(disk.folder(name), opened);
  }

  @Override
  public long place() {
    return disk.place();
  }

  @Override
  public List<String> list() throws IOException {
    return disk.list();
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
  public boolean exists(String name) throws IOException {
    return disk.exists(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    disk.delete(name);
  }

  @Override
  public void sync() throws IOException {
    disk.sync();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }

  private final class TrackedFile implements File {
    private final File file;

    TrackedFile(File file) {
      this.file = file;
    }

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
      file.write(position, bytes, offset, length);
    }

    @Override
    public void truncate(long size) throws IOException {
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void syncData() throws IOException {
      file.syncData();
    }

    @Override
    public void close() throws IOException {
      opened.remove(file);
      file.close();
    }
  }
}
