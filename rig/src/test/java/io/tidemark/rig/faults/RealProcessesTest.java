package io.tidemark.rig.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.rig.Rig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A quick share of {@code bin/rig faults}, on loopback so that it needs no privileges. */
class RealProcessesTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aClusterUnderLoadKeepsEveryPromiseThroughTwoRounds() {
    System.out.println("seed 1; traces and logs are in " + folder);
    int exit =
        Rig.commandLine()
            .execute(
                "faults",
                "--seed=1",
                "--rounds=2",
                "--rate=50",
                "--network=loopback",
                "--kinds=kill,freeze,wipe,restore,corrupt",
                "--patience=3m",
                "--out=" + folder.resolve("out"),
                "--work=" + folder.resolve("work"));
    assertThat(exit).as("the exit code; this test's output names the broken promise").isZero();
  }
}
