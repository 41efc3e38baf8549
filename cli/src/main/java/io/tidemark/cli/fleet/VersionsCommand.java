package io.tidemark.cli.fleet;

import io.tidemark.api.status.VersionList;
import io.tidemark.api.status.Words;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Call;
import io.tidemark.transfer.Replies;
import java.io.IOException;
import java.time.temporal.ChronoUnit;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

@Command(
    description = "List the published versions. Those with a snapshot can be rolled back to.",
    footer = {"", "Example:", "  tidemark versions --json | jq '.versions[-1]'"})
public final class VersionsCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Override
  public Integer call() throws IOException {
    JsonNode answer = cluster.ask(Call.get("/v1/versions"));
    while (answer.path("committing").asBoolean(false)) {
      progress("waiting to see whether a build commits");
      answer = cluster.ask(Call.get("/v1/versions"));
    }
    List<VersionList.Entry> versions = Replies.as(VersionList.class, answer).versions();
    var table =
        new Columns(
            "VERSION", "STATE", "PUBLISHED", "BY", "ROWS", "SIZE", "SNAPSHOT", "DELTA", "NOTE");
    for (VersionList.Entry version : versions) {
      String restores =
          version.rollbackOf() == null ? "" : "restores version " + version.rollbackOf() + " ";
      table.add(
          version.version(),
          version.state(),
          version.published().truncatedTo(ChronoUnit.SECONDS),
          version.publisher(),
          Words.count(version.rows()),
          Words.bytes(version.rowBytes()),
          Columns.maybe(version.snapshotBytes(), Words::bytes),
          Columns.maybe(version.deltaBytes(), Words::bytes),
          (version.reverted() != null ? "reverts '" + version.reverted().writer() + "' " : restores)
              + version.note());
    }
    return result(
        answer,
        versions.isEmpty()
            ? "The table %s has no version yet.".formatted(cluster.table())
            : table.toString());
  }
}
