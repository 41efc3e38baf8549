package io.tidemark.peers;

import io.tidemark.net.FileTrees;
import io.tidemark.rig.cluster.Commands;
import io.tidemark.rig.history.Recorder;
import io.tidemark.rig.history.Trace;
import io.tidemark.rig.roles.ShortageMeter;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A node that is a process. */
abstract class Program implements Node {
  final Path folder;
  final Path log;
  private final Setup setup;
  private final Place place;
  private volatile @Nullable Process process;
  private volatile boolean killed;

  Program(Setup setup, Place place) {
    this.setup = setup;
    this.place = place;
    folder = setup.work.resolve(place.name()).toAbsolutePath();
    log = setup.out.resolve(place.name() + ".log");
  }

  /** Prepares the folder for a start, and spells the command. It may wait for other nodes. */
  abstract List<String> command() throws IOException;

  /** Called at each start of a server, to record what it uses or lacks. */
  void started(long pid, Recorder trace) {
    ShortageMeter.follow(pid, trace::add);
  }

  @Override
  public Place place() {
    return place;
  }

  boolean alive() {
    Process now = process;
    return now != null && now.isAlive();
  }

  @Override
  public void run() throws IOException {
    if (alive() && !killed) {
      signal("CONT");
      return;
    }
    stop();
    killed = false;
    Files.createDirectories(folder);
    Process started =
        new ProcessBuilder(command())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    process = started;
    if (!place.role().equals(Trace.SUBSCRIBER)) {
      started(started.pid(), setup.trace(place.role(), place.name()));
    }
  }

  @Override
  public void freeze() throws IOException {
    signal("STOP");
  }

  private void signal(String name) throws IOException {
    Commands.signal(Objects.requireNonNull(process).pid(), name);
  }

  @Override
  public void stop() {
    Process now = process;
    if (now != null) {
      now.destroy();
      now.onExit().join();
    }
  }

  @Override
  public void kill() {
    Process now = process;
    if (now != null) {
      killed = true;
      now.destroyForcibly();
    }
  }

  @Override
  public void wipe() throws IOException {
    stop();
    FileTrees.delete(folder);
  }
}
