package io.tidemark.peers;

import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.roles.Waits;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes of one run, known by their ports. They end with this JVM. */
final class Servers {
  static final String HOST = "127.0.0.1";

  private record Running(List<String> command, Process process) {}

  private final Path folder;
  private final @Nullable String cores;
  private final Map<Integer, Running> running = new ConcurrentHashMap<>();

  /** Servers run on these cores, or if there are none, on the caller's. */
  Servers(Path folder, @Nullable String cores) {
    this.folder = folder;
    this.cores = cores;
    Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
  }

  private void killAll() {
    running.values().forEach(each -> each.process().destroyForcibly());
    running.values().forEach(each -> each.process().onExit().join());
  }

  Path folder(int port) throws IOException {
    return Files.createDirectories(folder.resolve(Integer.toString(port)));
  }

  Path log(int port) {
    return folder.resolve(port + ".log");
  }

  void startServer(int port, List<String> command) throws IOException {
    Stream<String> prefix = cores == null ? Stream.of() : Stream.of("taskset", "-c", cores);
    start(port, Stream.concat(prefix, command.stream()).toList());
  }

  /** Starts a process on the caller's cores. */
  void start(int port, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .directory(folder(port).toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log(port).toFile()))
            .start();
    running.put(port, new Running(command, process));
  }

  /** Moves the calling thread to the servers' cores. Threads that it starts later follow it. */
  void joinServers() throws IOException {
    if (cores != null) {
      Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self")).getFileName();
      Commands.run("taskset", "-p", "-c", cores, thread.toString());
    }
  }

  void kill(int port) {
    running(port).process().destroyForcibly();
  }

  void freeze(int port) throws IOException {
    Commands.signal(running(port).process().pid(), "STOP");
  }

  /** Wakes a frozen server, or starts a killed one again. */
  void revive(int port) throws IOException {
    Running server = running(port);
    if (server.process().isAlive()) {
      Commands.signal(server.process().pid(), "CONT");
    } else {
      start(port, server.command());
    }
  }

  private Running running(int port) {
    return Objects.requireNonNull(running.get(port));
  }

  void await(String what, BooleanSupplier condition) {
    if (!Waits.until(Duration.ofMinutes(1), condition)) {
      throw new IllegalStateException("gave up waiting for " + what + "; see " + folder);
    }
  }
}
