package io.tidemark.cli;

import com.github.luben.zstd.util.Native;
import io.tidemark.formats.Json;
import io.tidemark.net.Sockets;
import io.tidemark.net.tls.Credentials;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Initialises the libraries that a call to a cluster needs, each on a thread of its own, while the
 * command line is parsed. One after another they would take most of a short command's time.
 */
final class LibraryPreload {
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();

  void begin(boolean tls) {
    LoggerFactory.getILoggerFactory(); // It complains if two threads are the first to ask.
    start(() -> Json.mapper().readTree(Json.bytes(Map.of("a", 1))));
    start(() -> {
      Sockets.stop(Sockets.loops("head-start", 1));
      if (tls) {
        Credentials.loadLibrary();
      }
    });
    if (tls) {
      start(Credentials::loadCurve);
    }
  }

  /** After a loss of power, writes wait for all of this. */
  void beginOrigin(boolean tls) {
    begin(tls);
    start(Native::load);
  }

  private void start(Runnable task) {
    tasks.add(CompletableFuture.runAsync(task, Thread.ofPlatform().daemon()::start));
  }

  /**
   * Two threads that initialise one library's classes can deadlock, so the command waits. It meets
   * any failure again for itself.
   */
  void await() {
    tasks.forEach(task -> task.exceptionally(_ -> null).join());
  }
}
