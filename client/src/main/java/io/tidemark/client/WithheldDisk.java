package io.tidemark.client;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A disk that acts as a broken one while a failed life may still write to it.
 *
 * @param free once true, it stays so
 */
record WithheldDisk(Disk disk, BooleanSupplier free) implements Disk {
  private Disk ifFree() throws IOException {
    if (!free.getAsBoolean()) {
      throw new IOException("a call to the disk from before the reload has not returned");
    }
    return disk;
  }

  @Override
  public Disk folder(String name) {
    return new WithheldDisk(disk.folder(name), free);
  }

  @Override
  public long place() {
    return disk.place();
  }

  @Override
  public List<String> folders() throws IOException {
    return ifFree().folders();
  }

  @Override
  public void deleteFolder(String name) throws IOException {
    ifFree().deleteFolder(name);
  }

  @Override
  public List<String> list() throws IOException {
    return ifFree().list();
  }

  @Override
  public boolean exists(String name) throws IOException {
    return ifFree().exists(name);
  }

  @Override
  public File open(String name) throws IOException {
    return ifFree().open(name);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    ifFree().rename(from, to);
  }

  @Override
  public void delete(String name) throws IOException {
    ifFree().delete(name);
  }

  @Override
  public void sync() throws IOException {
    ifFree().sync();
  }

  @Override
  public long freeBytes() throws IOException {
    return ifFree().freeBytes();
  }
}
