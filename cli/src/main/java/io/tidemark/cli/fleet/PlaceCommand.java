package io.tidemark.cli.fleet;

import io.tidemark.client.http.Origins;
import io.tidemark.transfer.TableSpec;
import java.io.IOException;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Moves a table from the origins to table servers. */
@Command(
    name = "place",
    description =
        "Move a table to table servers, for good, while it is in use. Returns once they have taken it over.",
    footer = {"", "Example:", "  tidemark table place users"})
final class PlaceCommand extends TableCommand.OnOne {

  @Override
  public Integer call() throws IOException {
    try (Origins origins = cluster.connectToCluster()) {
      JsonNode placed =
          TableSpec.place(
              origins,
              name,
              () ->
                  progress(
                      "waiting for the table servers to copy it, which goes on if this is stopped: see `tidemark table-servers list`"));
      return result(placed, "Table servers hold the table %s.".formatted(name));
    }
  }
}
