package io.tidemark.simkit;

import io.tidemark.core.io.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** One folder of a simulated disk. */
class SimFolder implements Disk {
  final Volume volume;
  private final String prefix;

  SimFolder(Volume volume, String prefix) {
    this.volume = volume;
    this.prefix = prefix;
  }

  @Override
  public Disk folder(String name) {
    return new SimFolder(volume, prefix + name + "/");
  }

  @Override
  public List<String> list() throws IOException {
    volume.use(0);
    return volume.files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(path -> path.substring(prefix.length()))
        .filter(name -> !name.contains("/"))
        .toList();
  }

  @Override
  public List<String> folders() throws IOException {
    volume.use(0);
    return volume.files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(path -> path.substring(prefix.length()))
        .filter(name -> name.contains("/"))
        .map(name -> name.substring(0, name.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void deleteFolder(String name) throws IOException {
    folder(name).clear();
  }

  @Override
  public boolean exists(String name) throws IOException {
    volume.use(0);
    return volume.files.containsKey(prefix + name);
  }

  @Override
  public File open(String name) throws IOException {
    volume.use(0);
    Content content = volume.files.get(prefix + name);
    if (content == null) {
      content = new Content();
      volume.changed(prefix, volume.bind(prefix + name, content));
    }
    return new Handle(content);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    volume.use(0);
    Content content = volume.files.get(prefix + from);
    if (content == null) {
      throw new NoSuchFileException(prefix + from);
    }
    Runnable restoreSource = volume.bind(prefix + from, null);
    Runnable restoreTarget = volume.bind(prefix + to, content);
    volume.changed(
        prefix,
        () -> {
          restoreTarget.run();
          restoreSource.run();
        });
  }

  @Override
  public void delete(String name) throws IOException {
    volume.use(0);
    if (volume.files.containsKey(prefix + name)) {
      volume.changed(prefix, volume.bind(prefix + name, null));
    }
  }

  @Override
  public void sync() throws IOException {
    volume.use(0);
    volume.sync(prefix);
  }

  @Override
  public long freeBytes() throws IOException {
    volume.use(0);
    return volume.freeBytes();
  }

  private final class Handle implements File {
    private final Content content;
    private boolean closed;

    Handle(Content content) {
      this.content = content;
    }

    @Override
    public long size() throws IOException {
      use(0);
      return content.size();
    }

    @Override
    public void read(long position, byte[] into, int length) throws IOException {
      use(length);
      if (position + length > content.size()) {
        throw new EOFException("read past the end of the file");
      }
      if (content.isSpoiled(position, length)) {
        throw new IOException("Input/output error");
      }
      System.arraycopy(content.read((int) position, length), 0, into, 0, length);
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      use(length);
      long growth = position + length - content.size();
      long free = volume.capacityBytes == Volume.PLENTY_BYTES ? growth : volume.freeBytes();
      int fits = (int) Math.max(0, length - Math.max(0, growth - free));
      if (fits > 0) {
        content.write(Math.toIntExact(position), bytes, offset, fits);
      }
      if (fits < length) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public void truncate(long size) throws IOException {
      use(0);
      content.truncate((int) Math.min(size, content.size()));
    }

    @Override
    public void sync() throws IOException {
      use(0);
      if (volume.failsSyncs && content.isDirty()) {
        content.failSync();
        throw new IOException("Input/output error");
      }
      content.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void use(long bytes) throws IOException {
      if (closed) {
        throw new ClosedChannelException();
      }
      volume.use(bytes);
    }
  }
}
