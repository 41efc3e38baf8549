package io.tidemark.cli.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedRollbackTest {
  @Test
  void aRollbackThatCannotBeBuiltSaysWhyAndWorksOnceThatIsMended(@TempDir Path dir)
      throws IOException {
    try (var origin = new OneOrigin(dir)) {
      for (int night = 1; night <= 2; night++) {
        Path table = Files.writeString(dir.resolve("t.csv"), "key,v\nu," + night + "\n");
        assertThat(origin.run("publish", table, "--at", 0, "--wait").code()).isZero();
      }
      Path scratch = dir.resolve("origin/scratch");
      await().ignoreExceptions().until(() -> Files.deleteIfExists(scratch));
      Files.createFile(scratch);

      var failed = origin.run("rollback");
      assertThat(failed.code()).isNotZero();
      assertThat(failed.err()).contains("nothing was rolled back", "scratch");

      Files.delete(scratch);
      assertThat(origin.run("rollback").out()).contains("Version 3 restores version 1");
    }
  }
}
