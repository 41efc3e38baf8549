package io.tidemark.cli.pipeline;

import io.tidemark.client.http.Call;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the rows at a cut. */
@Command(
    name = "export",
    description = "Print the live version's rows exactly as they stood at a cut, as JSON Lines.",
    footer = {"", "Example:", "  tidemark export --at $P > rows.jsonl"})
public final class ExportCommand extends LinesCommand {
  @Option(names = "--at", required = true, paramLabel = "P", description = "The cut's position.")
  long position;

  @Override
  public Integer call() throws IOException {
    if (position < 0) {
      throw usage("--at must be 0 or more");
    }
    return print(Call.get("/v1/export").query("at", position));
  }
}
