package io.tidemark.rig.fleet;

import io.tidemark.rig.history.Event;
import io.tidemark.rig.history.Event.Crashed;
import io.tidemark.rig.history.Recorder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** The process beside each agent that reads its table in place, and outlives it. */
final class AttachedReaders {
  private final Recorder recorder;
  private final Map<String, Process> byAgent = new ConcurrentHashMap<>();

  AttachedReaders(Recorder recorder) {
    this.recorder = recorder;
  }

  /** Starts an agent's reader, unless it has one. */
  void start(String agent, ProcessBuilder command) throws IOException {
    if (byAgent.containsKey(agent)) {
      return;
    }
    Process reader = command.start();
    byAgent.put(agent, reader);
    reader
        .onExit()
        .thenRun(() -> {
          if (reader.exitValue() != 0 && reader.equals(byAgent.get(agent))) {
            recorder.add(new Crashed(Event.now(), "the reader of " + agent));
          }
        });
  }

  /** Ends an agent's reader, if it has one, and waits until it has gone. */
  void end(String agent, Consumer<Process> how) {
    Process reader = byAgent.remove(agent);
    if (reader != null) {
      how.accept(reader);
      reader.onExit().join();
    }
  }

  long pid(String agent) {
    return Objects.requireNonNull(byAgent.get(agent)).pid();
  }

  boolean haveEnded() {
    return byAgent.values().stream().noneMatch(Process::isAlive);
  }

  void killAll() {
    List.copyOf(byAgent.keySet()).forEach(agent -> end(agent, Process::destroyForcibly));
  }
}
