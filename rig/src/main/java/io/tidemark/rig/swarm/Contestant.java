package io.tidemark.rig.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Role;
import io.tidemark.rig.swarm.Shape.Fate;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** A node's process, as the benchmark commands it. */
final class Contestant {

  /** The answer to {@code report}, and the processor time used since the start. */
  record Report(
      long bytesSent,
      long crcSum,
      long medianMicros,
      long p99Micros,
      long worstMicros,
      Duration cpu) {}

  final Role role;
  final Fate fate;
  private final Process process;
  private final BufferedReader answers;
  private final BufferedWriter commands;
  private Duration cpuAtStart = Duration.ZERO;

  Contestant(Role role, Fate fate, List<String> command) throws IOException {
    this.role = role;
    this.fate = fate;
    this.process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    this.answers = process.inputReader(UTF_8);
    this.commands = process.outputWriter(UTF_8);
  }

  void tell(String command) throws IOException {
    commands.write(command + "\n");
    commands.flush();
  }

  /** Waits for a line that starts with the word, and returns the rest. */
  String expect(String word) throws IOException {
    String line = answers.readLine();
    if (line == null || !line.startsWith(word)) {
      throw new IOException("expected '" + word + "' from a " + role.word() + ", got: " + line);
    }
    return line.substring(word.length()).strip();
  }

  void markStart() {
    cpuAtStart = cpu();
  }

  Report report() throws IOException {
    Duration cpu = cpu().minus(cpuAtStart);
    tell("report");
    long[] numbers = Arrays.stream(expect("").split(" ", -1)).mapToLong(Long::parseLong).toArray();
    return new Report(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4], cpu);
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  private Duration cpu() {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }
}
