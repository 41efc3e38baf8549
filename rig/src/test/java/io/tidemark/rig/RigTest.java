package io.tidemark.rig;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.ClusterOptions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine.Model.CommandSpec;

class RigTest {
  @Test
  void theOriginsComeFromTheEnvironmentAndTheWorkloadDoesNot() {
    var environment = Map.of("TIDEMARK_ORIGIN", "http://127.0.0.1:7402", "TIDEMARK_RATE", "5");
    CommandSpec writes =
        Rig.commandLine(environment).parseArgs("writes").subcommand().commandSpec();

    var cluster = (ClusterOptions) writes.mixins().get("cluster").userObject();
    assertThat(cluster.urls()).containsExactly("http://127.0.0.1:7402");
    assertThat(writes.findOption("--rate").<Integer>getValue()).isZero();
  }
}
