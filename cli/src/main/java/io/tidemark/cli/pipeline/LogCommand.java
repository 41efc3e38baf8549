package io.tidemark.cli.pipeline;

import io.tidemark.cli.StorePaths;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a range of the log. */
@Command(
    name = "log",
    description = "Print the changes in a range of the log, in order, as JSON Lines.",
    footer = {
      "",
      "Example:",
      "  tidemark log --after-stamp yesterday/ --stamp input/ > changes.jsonl"
    })
public final class LogCommand extends LinesCommand {
  @Option(names = "--after", paramLabel = "A", description = "Start just after this position.")
  @Nullable Long typedAfter;

  @Option(
      names = "--after-stamp",
      paramLabel = "PATH",
      converter = StorePaths.class,
      description = "Start just after the cut of this stamp file, or of the one in this folder.")
  @Nullable Path afterStamp;

  @Option(
      names = "--through",
      paramLabel = "B",
      description = "End with this position. Default: the head.")
  @Nullable Long typedThrough;

  @Option(
      names = "--positions",
      description = "Add each change's position, writer, source and offset.")
  boolean positions;

  @Override
  public Integer call() throws IOException {
    if ((typedAfter == null) == (afterStamp == null)) {
      throw usage("give one of --after A and --after-stamp PATH");
    }
    long after =
        afterStamp != null ? position(afterStamp, "after_") : Objects.requireNonNull(typedAfter);
    Long through = end(typedThrough, "--through");
    if (after < 0 || (through != null && through < after)) {
      throw usage("--after must be 0 or more, and --through no less than that");
    }
    return print(
        Call.get("/v1/log")
            .query("after", after)
            .query("through", through)
            .query("positions", positions));
  }
}
