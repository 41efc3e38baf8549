package io.tidemark.cli.node;

import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.HttpDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** How a relay or subscriber finds the relays when no origin can name them. Mix it in. */
final class RelayOptions {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(
      names = "--relay",
      paramLabel = "URL[,URL...]",
      description =
          "The HTTP addresses of a few relays, or of a load balancer for them. With these, a new node starts while every origin is down.")
  @Nullable List<String> relays;

  List<String> urls(ClusterOptions cluster) {
    try {
      return HttpDirectory.relayUrls(
          relays == null ? List.of() : relays, cluster.credentialsFolder() != null);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), "--relay: " + e.getMessage(), e);
    }
  }
}
