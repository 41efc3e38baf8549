package io.tidemark.consensus;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.List;

/** A folder whose calls can be made to fail at any step, as if the machine had stopped there. */
public final class FaultyDisk implements Disk {
  private final Disk disk;
  private int stepsLeft = -1;
  private boolean forGood;
  private boolean tripped;

  public FaultyDisk(Disk disk) {
    this.disk = disk;
  }

  /** Lets so many changes or syncs pass, and fails the next, or all from there on. */
  public void failAfter(int steps, boolean forGood) {
    this.stepsLeft = steps;
    this.forGood = forGood;
  }

  /** Whether it has stopped for good. */
  public boolean isTripped() {
    return tripped;
  }

  public void mend() {
    stepsLeft = -1;
    tripped = false;
  }

  private void step() throws IOException {
    if (tripped || stepsLeft-- == 0) {
      tripped = forGood;
      throw new IOException("Input/output error");
    }
  }

  @Override
  public Disk folder(String name) {
    throw new UnsupportedOperationException();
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
    File file = disk.open(name);
    return new File() {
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
        step();
        file.write(position, bytes, offset, length);
      }

      @Override
      public void truncate(long size) throws IOException {
        step();
        file.truncate(size);
      }

      @Override
      public void sync() throws IOException {
        step();
        file.sync();
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public void rename(String from, String to) throws IOException {
    step();
    disk.rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    step();
    disk.delete(name);
  }

  @Override
  public void sync() throws IOException {
    step();
    disk.sync();
  }

  @Override
  public long freeBytes() throws IOException {
    return disk.freeBytes();
  }
}
