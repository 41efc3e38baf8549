package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FastClockTest {
  @Test
  void aLoneOriginDoesNotBelieveALongerOutageThanItMay(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      NodeProcess origin = cluster.origins.getFirst();
      origin.stop();
      // As after a reboot, only the wall clock knows the downtime.
      Files.deleteIfExists(origin.dir.resolve("member/boot-clock"));
      Path skew = Files.createFile(dir.resolve("skewed"));
      origin.main = SkewedMain.class;
      origin.jvmFlags.add("-D" + SkewedMain.FILE_PROPERTY + "=" + skew);
      origin.args.addAll(List.of("--max-downtime", "1d"));
      assertThat(origin.start().awaitExit()).isOne();
      assertThat(origin.log()).contains("Set the clock");

      Files.delete(skew);
      origin.start().awaitReady();
    }
  }
}
