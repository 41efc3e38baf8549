package io.tidemark.load;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the files that take a followed path. The kernel queues these events while the process is
 * held up, so they show a file that no listing does. It sends none for another machine's changes,
 * so they are only ever a reason to ask.
 */
final class PathWatch implements Closeable {
  /**
   * @param arrivals how often a file took the path. Events that were lost count as two
   * @param edits how often one was renamed over another, or an editor's backup was made
   */
  record Counts(long arrivals, long edits) {
    static final Counts NONE = new Counts(0, 0);
  }

  private final Map<Path, WatchKey> keys = new HashMap<>();
  private final Set<Path> vacant = new HashSet<>();
  private @Nullable WatchService service;
  private long arrivals;
  private long edits;

  /**
   * The counts since the first call.
   *
   * @param paths the followed one, and those that it leads to
   * @param exactly whether to wait for the events that are on their way
   */
  Counts count(List<Path> paths, boolean exactly) {
    try {
      for (Path path : paths) {
        // A new link and the making of its target are one arrival.
        if (keys.containsKey(path)
            ? exactly
            : path.equals(paths.getFirst()) || Files.exists(path)) {
          // The JDK's thread answers a registration, and then hands on the events that it has read.
          register(path);
          keys.put(path, register(path));
        }
      }
      Set<WatchKey> polled = Set.copyOf(keys.values());
      polled.forEach(this::poll);
      keys.keySet().retainAll(paths);
      vacant.retainAll(paths);
      polled.stream().filter(key -> !keys.containsValue(key)).forEach(WatchKey::cancel);
    } catch (IOException noWatchLeft) {
      arrivals += 2;
    }
    return new Counts(arrivals, edits);
  }

  private WatchKey register(Path path) throws IOException {
    service = service != null ? service : path.getFileSystem().newWatchService();
    return path.resolveSibling("").register(service, ENTRY_CREATE, ENTRY_DELETE);
  }

  private void poll(WatchKey key) {
    for (WatchEvent<?> event : key.pollEvents()) {
      keys.keySet().stream()
          .filter(path -> key.equals(keys.get(path)))
          .forEach(path -> add(path, event));
    }
  }

  private void add(Path path, WatchEvent<?> event) {
    boolean created = event.kind().equals(ENTRY_CREATE);
    if (!(event.context() instanceof Path name)) {
      arrivals += 2;
    } else if (name.equals(path.getFileName())) {
      if (created) {
        arrivals++;
        edits += vacant.remove(path) ? 0 : 1;
      } else {
        vacant.add(path);
      }
    } else if (created && name.toString().startsWith(path.getFileName().toString())) {
      edits += LogFile.isBackup(name) ? 1 : 0;
    }
  }

  @Override
  public void close() throws IOException {
    if (service != null) {
      service.close();
    }
  }
}
