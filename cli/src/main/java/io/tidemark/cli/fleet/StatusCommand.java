package io.tidemark.cli.fleet;

import io.tidemark.api.status.FleetStatus;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.transfer.Replies;
import java.io.Console;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Show the fleet: a verdict, totals and the worst nodes.",
    footer = {
      "",
      "Examples:",
      "  tidemark status --watch",
      "  tidemark status --json | jq '.subscribers[] | select(.state != \"live\")'"
    })
public final class StatusCommand extends Action {
  private static final Duration REFRESH = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Mixin ClusterOptions cluster;
  @Mixin FleetQuery query;

  @Option(names = "--watch", description = "Show it again every second, until interrupted.")
  boolean watch;

  @Option(
      names = "--worst",
      paramLabel = "N",
      description = "How many subscribers to list. Default: 5, or all with --json.")
  @Nullable Integer worst;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (worst != null && worst < 0) {
      throw usage("--worst must not be negative");
    }
    try (Origins origins = cluster.connect()) {
      if (!watch) {
        return show(origins, "");
      }
      boolean terminal =
          Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
      String before = terminal ? CLEAR_SCREEN : "\n";
      while (!out().checkError()) {
        try {
          show(origins, before);
        } catch (UnavailableException e) {
          String problem = Failures.describe(e);
          result(
              Map.of("error", "unavailable", "message", problem),
              before + "UNKNOWN: " + Text.printable(problem));
        }
        Thread.sleep(REFRESH);
      }
      return 0;
    }
  }

  private int show(Origins origins, String before) throws IOException, InterruptedException {
    int listed = Objects.requireNonNullElse(worst, json() ? Integer.MAX_VALUE : 5);
    JsonNode fleet = query.ask(cluster, origins, listed);
    return result(
        fleet,
        json() ? "" : before + FleetText.whole(Replies.as(FleetStatus.class, fleet), listed));
  }
}
