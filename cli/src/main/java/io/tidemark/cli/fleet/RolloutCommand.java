package io.tidemark.cli.fleet;

import io.tidemark.api.status.RolloutStatus;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    description = "Show or steer the rollout of a new version.",
    footer = {
      "",
      "Examples:",
      "  tidemark publish tonight/ --at 1003 --hold",
      "  tidemark rollout status",
      "  tidemark rollout resume"
    })
public final class RolloutCommand extends Action {
  enum Verb {
    STATUS,
    PAUSE,
    RESUME
  }

  @Mixin ClusterOptions cluster;

  @Parameters(
      paramLabel = "status|pause|resume",
      arity = "0..1",
      description = "pause starts no further wave; resume also ends a --hold.")
  Verb verb = Verb.STATUS;

  @Override
  public Integer call() throws IOException {
    try (Origins origins = cluster.connect()) {
      if (verb != Verb.STATUS) {
        long version = Replies.tree(origins.call(Call.get("/v1/rollout"))).path("version").asLong();
        Ticket.once(
            origins,
            Call.post("/v1/rollout/" + verb.name().toLowerCase(Locale.ROOT))
                .query("version", version));
      }
      JsonNode answer = Replies.tree(origins.call(Call.get("/v1/rollout")));
      RolloutStatus rollout = Replies.as(RolloutStatus.class, answer);
      var lines = new ArrayList<>(List.of(FleetText.rollout(rollout)));
      if (!rollout.canaries().isEmpty()) {
        lines.add("canaries: " + String.join(", ", rollout.canaries()));
      }
      if (!rollout.waitingFor().isEmpty()) {
        lines.add("waiting for: " + FleetText.laggards(rollout));
      }
      if (!rollout.queued().isEmpty()) {
        lines.add("queued: " + rollout.queued());
      }
      lines.replaceAll(Text::printable);
      return result(answer, String.join("\n", lines));
    }
  }
}
