package io.tidemark.cli.fleet;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
    description =
        "Judge every table, or the one named, in one line. Exits 0 ok, 1 warning, 2 critical, 3 unknown.",
    footer = {"", "Example:", "  tidemark check --max-version-age 26h"})
public final class CheckCommand extends Action {
  private static final int UNKNOWN = 3;

  @Mixin ClusterOptions cluster;
  @Mixin FleetQuery query;

  @Override
  public Integer call() throws InterruptedException {
    cluster.urls(); // Wrong usage is not an unknown verdict.
    cluster.table();
    try (Origins origins = cluster.connect()) {
      JsonNode answer = query.ask(cluster, origins, 5);
      FleetStatus fleet = Replies.as(FleetStatus.class, answer);
      result(answer, FleetText.line(fleet));
      return fleet.verdict().ordinal();
    } catch (IOException | RuntimeException e) {
      String problem = Failures.describe(e);
      result(
          Map.of("verdict", "unknown", "message", problem), "UNKNOWN: " + Text.printable(problem));
      return UNKNOWN;
    }
  }
}
