package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** No command reports success for what did not reach the place that its user named. */
class PathsAndOutputTest {
  private static final String URL = "gs://bucket/x";

  @TempDir Path dir;

  /** A command line for each argument that the help calls a file or folder. */
  private static void withUrls(CommandLine command, String words, List<String> lines) {
    for (ArgSpec argument : command.getCommandSpec().args()) {
      if (argument.paramLabel().matches("(JAR\\|)?(DIR|FILE|PATH)")) {
        String flag = argument instanceof OptionSpec option ? option.longestName() + " " : "";
        lines.add(words + " " + flag + URL);
        if (Arrays.stream(argument.converters()).noneMatch(StorePaths.class::isInstance)) {
          lines.add(words + " " + flag + "s3://bucket/x");
        }
      }
    }
    command.getSubcommands().forEach((name, sub) -> withUrls(sub, words + " " + name, lines));
  }

  @Test
  void everyLocalPathRefusesAUrl() {
    var lines = new ArrayList<String>();
    Main.commands().forEach((name, type) -> withUrls(new CommandLine(type), name, lines));
    assertThat(lines).contains("backup --to " + URL, "cut --stamp " + URL, "publish " + URL);
    for (String line : lines) {
      // The unknown flag keeps a command that took the URL from running.
      Outcome outcome = Outcome.of(Map.of(), (line + " --unknown").split(" "));
      String url = line.substring(line.lastIndexOf(' ') + 1);
      assertThat(outcome.err()).as(line).contains("'" + url + "' is a URL");
      assertThat(outcome.code()).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {URL, "ABFS://b/x", "dbfs:/x", "hdfs:///x", "file:///tmp/x"})
  void soDoesOneFromTheEnvironment(String url) {
    Outcome outcome = Outcome.of(Map.of("TIDEMARK_FROM", url), "restore", "--dry-run");
    assertThat(outcome.err()).contains("is a URL");
    assertThat(outcome.code()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"./s3:/x", "/s3://x", "at-12:00/x", "c:x"})
  void aColonAloneMakesNoUrl(String path) {
    assertThat(Outcome.of(Map.of(), "restore", "--dry-run", "--from", path).code()).isOne();
  }

  @Test
  void aCommandWhoseOutputIsLostExitsWithOne() throws IOException {
    try (var origin = new OneOrigin(dir)) {
      for (String line : List.of("cut --json", "cut -q", "status --json", "versions", "--help")) {
        try (var full = new PrintStream(new FileOutputStream("/dev/full"))) {
          var err = new StringWriter();
          int code =
              Main.run(
                  Map.of("TIDEMARK_ORIGIN", origin.url()),
                  new PrintWriter(full, true, StandardCharsets.UTF_8),
                  new PrintWriter(err),
                  line.split(" "));
          assertThat(code).as(line).isOne();
          assertThat(err.toString()).contains("standard output is closed or full");
        }
      }
    }
  }
}
