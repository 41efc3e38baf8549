package io.tidemark.load;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static java.nio.file.StandardWatchEventKinds.ENTRY_DELETE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.WatchEvent;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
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

  private final Path path;
  private @Nullable WatchService service;
  private @Nullable WatchKey key;
  private boolean vacant;
  private long arrivals;
  private long edits;

  PathWatch(Path path) {
    this.path = path;
  }

  /**
   * The counts since the first call.
   *
   * @param exactly whether to wait for the events that are on their way
   */
  Counts count(boolean exactly) {
    try {
      if (key == null || exactly) {
        // The JDK's thread answers a registration, and then hands on the events that it has read.
        register();
        key = register();
      }
      key.pollEvents().forEach(this::add);
    } catch (IOException noWatchLeft) {
      arrivals += 2;
    }
    return new Counts(arrivals, edits);
  }

  private WatchKey register() throws IOException {
    service = service != null ? service : path.getFileSystem().newWatchService();
    return path.resolveSibling("").register(service, ENTRY_CREATE, ENTRY_DELETE);
  }

  private void add(WatchEvent<?> event) {
    boolean created = event.kind().equals(ENTRY_CREATE);
    if (!(event.context() instanceof Path name)) {
      arrivals += 2;
    } else if (name.equals(path.getFileName())) {
      arrivals += created ? 1 : 0;
      edits += created && !vacant ? 1 : 0;
      vacant = !created;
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
