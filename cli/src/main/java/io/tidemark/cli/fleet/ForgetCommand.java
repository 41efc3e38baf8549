package io.tidemark.cli.fleet;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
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
    return result(
        cluster.ask(Call.post("/v1/forget").query("name", name)),
        Text.printable(name) + " no longer counts.");
  }
}
