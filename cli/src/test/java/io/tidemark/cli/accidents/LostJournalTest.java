package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lone origin has nobody to copy from, but its log shows how much it had saved. */
class LostJournalTest {
  @TempDir Path dir;

  @Test
  void aLoneOriginRefusesToStartWithLessThanItSavedUntilItsJournalIsBack() throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      NodeProcess origin = cluster.origins.getFirst();
      assertThat(cluster.write("w", 1, "first", "1")).isEqualTo(200);
      assertThat(cluster.write("w", 2, "newest", "2")).isEqualTo(200);
      origin.stop();
      Path journal = origin.dir.resolve("journal");
      Path kept = Files.move(journal, dir.resolve("kept"));

      assertRefuses(origin, 0);
      assertRefuses(origin, 0);

      // Rot from the newest write on cannot be told from a torn end.
      FileTrees.delete(journal);
      Files.createDirectory(journal);
      Files.copy(kept.resolve("ballot"), journal.resolve("ballot"));
      String segment = "log-000000000000";
      String entries = Files.readString(kept.resolve(segment), ISO_8859_1);
      Files.writeString(
          journal.resolve(segment), entries.substring(0, entries.indexOf("newest")), ISO_8859_1);
      assertRefuses(origin, 1);

      FileTrees.delete(journal);
      Files.move(kept, journal);
      assertThat(origin.start().awaitReady().get("/v1/status").get("head").asLong()).isEqualTo(2);
    }
  }

  private static void assertRefuses(NodeProcess origin, long head) throws Exception {
    Path output = Path.of(origin.dir + ".log");
    Files.delete(output);
    origin.start();
    soon().until(() -> !origin.isAlive() || Files.readString(output).contains("-> ready"));
    assertThat(output)
        .content()
        .doesNotContain("-> ready")
        .contains("journal/ ends at position " + head + ", but log/ holds changes through 2");
  }

  @Test
  void namedTablesShowThatAJournalIsMissingEvenWithoutTheMark() throws Exception {
    try (var cluster = new ProcessCluster(dir, 1).start()) {
      NodeProcess origin = cluster.origins.getFirst();
      cluster.run("table", "create", "kept", "--no-builds");
      origin.stop();
      for (String lost : List.of("journal", "member/high-water", "chunks", "log")) {
        FileTrees.delete(origin.dir.resolve(lost));
      }
      assertThat(origin.start().awaitExit()).isOne();
      assertThat(origin.log()).contains("tables/ holds tables");
    }
  }
}
