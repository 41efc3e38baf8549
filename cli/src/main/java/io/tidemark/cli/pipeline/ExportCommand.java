package io.tidemark.cli.pipeline;

import io.tidemark.cli.Quantities;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the rows at a cut. */
@Command(
    name = "export",
    description = "Print the live version's rows exactly as they stood at a cut, as JSON Lines.",
    footer = {"", "Example:", "  tidemark export --stamp input/ --output input/rows.jsonl"})
public final class ExportCommand extends LinesCommand {
  @Option(names = "--at", paramLabel = "P", description = "The cut's position.")
  @Nullable Long at;

  @Option(
      names = "--at-time",
      paramLabel = "TIME",
      converter = Quantities.Past.class,
      description = "In place of a cut: the table as it was at this time, or this long ago.")
  @Nullable Instant atTime;

  @Override
  public Integer call() throws IOException {
    if (atTime != null && (at != null || stamp != null)) {
      throw usage("give --at-time or a cut, not both");
    } else if (atTime != null) {
      return print(Call.get("/v1/export").query("at_time", atTime.getEpochSecond()));
    }
    Long position = end(at, "--at");
    if (position == null || position < 0) {
      throw usage("give --stamp PATH, --at-time TIME, or --at with a position of 0 or more");
    }
    return print(Call.get("/v1/export").query("at", position));
  }
}
