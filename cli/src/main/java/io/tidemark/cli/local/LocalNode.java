package io.tidemark.cli.local;

import io.tidemark.core.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid 0 before the first launch
 * @param started tells its process from a later one with the same number
 * @param jvm the files of {@code conf/jvm} that it runs with
 * @param args its command line after {@code tidemark}
 */
public record LocalNode(
    String name,
    String role,
    String zone,
    long pid,
    String dir,
    String http,
    @Nullable String resp,
    String log,
    String started,
    List<String> jvm,
    List<String> args) {
  // Fields of /proc/PID/stat, counted from the one after the program's name.
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TIME = 19;

  public boolean is(Role wanted) {
    return role.equals(wanted.word());
  }

  /** Starts its process in a session of its own, so that it outlives this command's terminal. */
  LocalNode launch() throws IOException {
    var command = new ArrayList<>(List.of("setsid"));
    command.addAll(Jvm.command(jvm));
    command.addAll(args);
    var builder =
        new ProcessBuilder(command)
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(Path.of(log).toFile()))
            .redirectErrorStream(true);
    // Flags meant for this command, such as TIDEMARK_CREDENTIALS, are not for its nodes.
    builder
        .environment()
        .keySet()
        .removeIf(key -> key.startsWith("TIDEMARK_") && !key.equals("TIDEMARK_LOG"));
    long launched = builder.start().pid();
    return new LocalNode(
        name, role, zone, launched, dir, http, resp, log, startOf(stat(launched)), jvm, args);
  }

  /**
   * A process that has been killed still holds its ports and its lock until its last thread ends.
   */
  public boolean alive() {
    List<String> stat = stat(pid);
    return !stat.isEmpty()
        && startOf(stat).equals(started)
        && !(stat.get(STATE).equals("Z") && stat.get(THREADS).equals("1"));
  }

  /** Asks it to leave. One that is frozen could not, and is killed. */
  void terminate() {
    if (stat(pid).stream().findFirst().orElse("").equals("T")) {
      kill();
    } else if (alive()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy);
    }
  }

  public void kill() {
    if (alive()) {
      ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
    }
  }

  /** The end of its log, to say why it stopped. */
  String lastWords() throws IOException {
    try (var lines = Files.lines(Path.of(log))) {
      return lines.filter(line -> !line.startsWith(" ")).reduce("", (_, last) -> last);
    } catch (NoSuchFileException e) {
      return "";
    }
  }

  private static String startOf(List<String> stat) {
    try {
      String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
      return stat.isEmpty() ? "" : boot + "/" + stat.get(START_TIME);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> stat(long pid) {
    try {
      String line = Files.readString(Path.of("/proc/" + pid + "/stat"));
      return List.of(line.substring(line.lastIndexOf(')') + 2).split(" "));
    } catch (IOException e) {
      return List.of(); // No such process.
    }
  }
}
