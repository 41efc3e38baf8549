package io.tidemark.peers;

import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** The processes of one run, known by their ports. They end with this JVM. */
final class Servers {
  static final String HOST = "127.0.0.1";

  private final Path folder;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();

  Servers(Path folder) {
    this.folder = folder;
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
  }

  Path folder(int port) throws IOException {
    return Files.createDirectories(folder.resolve(Integer.toString(port)));
  }

  void start(int port, List<String> command) throws IOException {
    processes.put(
        port,
        new ProcessBuilder(command)
            .directory(folder(port).toFile())
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve(port + ".log").toFile())
            .start());
  }

  void signal(int port, String signal) throws IOException {
    Commands.signal(Objects.requireNonNull(processes.get(port)).pid(), signal);
  }

  void await(String what, BooleanSupplier condition) {
    if (!Waits.until(Duration.ofMinutes(2), condition)) {
      throw new IllegalStateException("gave up waiting for " + what + "; see " + folder);
    }
  }
}
