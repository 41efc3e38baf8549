package io.tidemark.cli.rehearsal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.LogLines;
import io.tidemark.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs the common commands against the rehearsal's origin. */
public final class Commands {
  private Commands() {}

  /** The arguments are the rehearsal's folder and the origin's URL. */
  public static void main(String[] args) throws IOException {
    LogLines.install();
    Path dir = Path.of(args[0]);
    Path table =
        Files.writeString(dir.resolve("table.jsonl"), "{\"key\":\"k\",\"tags\":{\"n\":\"1\"}}\n");
    Path changes =
        Files.writeString(
            dir.resolve("changes.jsonl"),
            "{\"op\":\"increment\",\"key\":\"k\",\"name\":\"n\",\"by\":1}\n");
    var cluster = Map.of("TIDEMARK_ORIGIN", args[1], "TIDEMARK_CREDENTIALS", dir + "/pki/admin");
    run(cluster, "--help");
    run(cluster, "publish", table.toString(), "--at", "0");
    run(cluster, "write", changes.toString(), "--name", "rehearsal");
    for (String words :
        List.of("get k", "cut --json", "cut list", "versions", "rollout status", "status")) {
      run(cluster, words.split(" "));
    }
    finish();
  }

  /** Tells {@link Origin} that it is no longer needed, and exits. */
  static void finish() {
    System.out.close();
    System.exit(0);
  }

  static void run(Map<String, String> environment, String... args) {
    var out = new PrintWriter(System.err, true, UTF_8);
    if (Main.run(environment, out, out, args) != 0) {
      throw new IllegalStateException(args[0] + " failed");
    }
  }
}
