package io.tidemark.rig.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;

/** Runs short-lived programs. */
public final class Commands {
  private Commands() {}

  /** Runs a program to its end and returns its output; a failure carries its errors. */
  public static String run(List<String> command, String input) throws IOException {
    Process process = new ProcessBuilder(command).start();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var output = threads.submit(() -> new String(process.getInputStream().readAllBytes(), UTF_8));
      var errors = threads.submit(() -> new String(process.getErrorStream().readAllBytes(), UTF_8));
      try (OutputStream in = process.getOutputStream()) {
        in.write(input.getBytes(UTF_8));
      }
      try {
        if (process.waitFor() != 0) {
          throw new IOException(
              Path.of(command.getFirst()).getFileName() + " failed: " + errors.get().strip());
        }
        return output.get();
      } catch (InterruptedException | ExecutionException e) {
        process.destroyForcibly();
        throw new IOException("gave up on " + command.getFirst(), e);
      }
    }
  }

  public static String run(String... command) throws IOException {
    return run(List.of(command), "");
  }

  /** Sends a signal, by its name without SIG. */
  public static void signal(long pid, String signal) throws IOException {
    run("sh", "-c", "kill -s " + signal + " " + pid);
  }
}
