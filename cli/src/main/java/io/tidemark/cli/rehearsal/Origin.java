package io.tidemark.cli.rehearsal;

import io.tidemark.cli.LogLines;
import io.tidemark.cli.local.Jvm;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs an origin in this process, and {@link Nodes}, {@link Host} and {@link Commands} in others.
 */
public final class Origin {
  private Origin() {}

  /** The arguments are an empty folder to work in, and the start of the caches' paths. */
  public static void main(String[] args) throws Exception {
    LogLines.install();
    Path dir = Path.of(args[0]);
    Commands.run(Map.of(), "credentials", "--shared", "--out", dir.resolve("pki").toString());
    var alone = OriginOptions.of(Map.of()).withTimes(Duration.ofHours(1), Duration.ofMillis(1));
    String url = OriginNode.start(Nodes.options(dir, "origin", List.of()), alone).node().http();
    String output = "-XX:AOTCacheOutput=" + args[1];
    List<Process> others =
        List.of(
            // Linking ahead would load every role's classes into each node.
            launch(Nodes.class, "command", dir, url, output + "-nodes.new", "-XX:-AOTClassLinking"),
            // A short drill then makes as much code hot as a real load does.
            launch(
                Host.class,
                "subscriber",
                dir,
                url,
                output + "-host.new",
                "-XX:CompileThresholdScaling=0.1"),
            launch(Commands.class, "command", dir, url, output + "-commands.new"));
    for (Process other : others) {
      other.getInputStream().readAllBytes(); // It ends early, so all write their caches at once.
    }
    System.exit(0); // The folder is thrown away, so there is nothing to leave cleanly.
  }

  private static Process launch(Class<?> main, String role, Path dir, String url, String... flags)
      throws IOException {
    var builder = new ProcessBuilder(Jvm.command(List.of(role), List.of(flags), main));
    builder.command().addAll(List.of(dir.toString(), url));
    return builder.redirectError(Redirect.INHERIT).start();
  }
}
