package io.tidemark.cli.fleet;

import io.tidemark.api.status.TableList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import tools.jackson.databind.JsonNode;

/** Moves a table from the origins to table servers. */
@Command(
    name = "place",
    description =
        "Move a table to table servers, for good, while it is in use. Returns once they have taken it over.",
    footer = {"", "Example:", "  tidemark table place users"})
final class PlaceCommand extends TableCommand.OnOne {
  private static final Duration PAUSE = Duration.ofMillis(500);

  @Override
  public Integer call() throws IOException {
    Call place =
        Call.post(TableList.PATH + "/" + name + "/place")
            .patience(TableSpec.PATIENCE)
            .retryFor(TableSpec.PATIENCE);
    try (Origins origins = cluster.connectToCluster()) {
      for (boolean said = false; ; LockSupport.parkNanos(PAUSE.toNanos())) {
        try {
          JsonNode answer = Replies.tree(origins.call(place));
          if (Replies.as(TableList.Table.class, answer).onTableServers()) {
            return result(answer, "Table servers hold the table %s.".formatted(name));
          } else if (!said) {
            progress(
                "waiting for the table servers to copy it, which goes on if this is stopped: see `tidemark table-servers list`");
            said = true;
          }
        } catch (RefusedException e) {
          if (!e.code().equals("placement_moved")) {
            throw e;
          }
        }
      }
    }
  }
}
