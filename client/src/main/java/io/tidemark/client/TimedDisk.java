package io.tidemark.client;

import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A disk that knows how long its calls have been under way.
 *
 * @param calls when each thread began its call, shared by all folders and files
 */
record TimedDisk(Disk disk, Map<Thread, Long> calls) implements Disk {
  private interface Query<T> {
    T ask() throws IOException;
  }

  private interface Action {
    void run() throws IOException;
  }

  TimedDisk(Disk disk) {
    this(disk, new ConcurrentHashMap<>());
  }

  boolean hasCallOlderThan(Duration limit, long nowNanos) {
    return calls.values().stream().anyMatch(began -> nowNanos - began > limit.toNanos());
  }

  private <T> T ask(Query<T> query) throws IOException {
    try {
      calls.put(Thread.currentThread(), System.nanoTime());
      return query.ask();
    } finally {
      calls.remove(Thread.currentThread());
    }
  }

  private void run(Action action) throws IOException {
    var _ =
        ask(() -> {
          action.run();
          return true;
        });
  }

  @Override
  public Disk folder(String name) {
    return new TimedDisk(disk.folder(name), calls);
  }

  @Override
  public long place() {
    return disk.place();
  }

  @Override
  public List<String> folders() throws IOException {
    return ask(disk::folders);
  }

  @Override
  public void deleteFolder(String name) throws IOException {
    ask(() -> {
      disk.deleteFolder(name);
      return name;
    });
  }

  @Override
  public List<String> list() throws IOException {
    return ask(disk::list);
  }

  @Override
  public boolean exists(String name) throws IOException {
    return ask(() -> disk.exists(name));
  }

  @Override
  public File open(String name) throws IOException {
    return new TimedFile(ask(() -> disk.open(name)), this);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    run(() -> disk.rename(from, to));
  }

  @Override
  public void delete(String name) throws IOException {
    run(() -> disk.delete(name));
  }

  @Override
  public void sync() throws IOException {
    run(disk::sync);
  }

  @Override
  public long freeBytes() throws IOException {
    return ask(disk::freeBytes);
  }

  private record TimedFile(File file, TimedDisk timer) implements File {
    @Override
    public long size() throws IOException {
      return timer.ask(file::size);
    }

    @Override
    public void read(long position, byte[] into, int length) throws IOException {
      timer.run(() -> file.read(position, into, length));
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) throws IOException {
      timer.run(() -> file.write(position, bytes, offset, length));
    }

    @Override
    public void truncate(long size) throws IOException {
      timer.run(() -> file.truncate(size));
    }

    @Override
    public void sync() throws IOException {
      timer.run(file::sync);
    }

    @Override
    public void close() throws IOException {
      timer.run(file::close);
    }
  }
}
