package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstVersionTest {
  @Test
  void aNewTableFindsRoomAlthoughItHasNoFolderYet(@TempDir Path dir) throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      NodeProcess origin = cluster.origins.getFirst();
      cluster.run("table", "create", "spend", "--no-builds");
      soon().until(() -> !origin.get("/v1/versions?table=spend").path("versions").isEmpty());
      assertThat(origin.log()).doesNotContain("too little room");
    }
  }
}
