package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    description = "Stop counting a silent relay or subscriber. It counts again if it reports.",
    footer = {"", "Example:", "  tidemark forget bidder-4711"})
public final class ForgetCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "NAME")
  String name;

  @Override
  public Integer call() throws IOException {
    try (Origins origins = cluster.connect()) {
      byte[] answer = origins.call(Call.post("/v1/forget").query("name", name));
      return result(Replies.tree(answer), Text.printable(name) + " no longer counts.");
    }
  }
}
