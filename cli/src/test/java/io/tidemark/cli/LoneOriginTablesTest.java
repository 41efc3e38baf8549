package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.net.FileTrees;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoneOriginTablesTest extends TableStory {
  @Test
  void aLoneOriginRefusesAJournalThatLacksANamedTablesWrite() throws Exception {
    create("spend");
    Path journal = dir.resolve("origin/journal");
    Path older = Files.createDirectory(dir.resolve("older"));
    origin.close();
    try (var files = Files.list(journal)) {
      for (Path file : files.toList()) {
        Files.copy(file, older.resolve(file.getFileName()));
      }
    }
    origin = origin.replacedBy(dir);
    put("spend", "later");
    origin.close();
    Files.move(journal, dir.resolve("whole"));
    Files.move(older, journal);

    Path log = dir.resolve("origin.log");
    Process refused =
        Launcher.launch(
            List.of(
                "origin",
                "--name=origin",
                "--dir=" + dir.resolve("origin"),
                "--listen=127.0.0.1:0",
                "--http=127.0.0.1:0"),
            log);
    try {
      assertThat(refused.waitFor(LIMIT)).isTrue();
    } finally {
      refused.destroyForcibly().waitFor();
    }
    assertThat(log).content().contains("but this origin had saved entry");

    FileTrees.delete(journal);
    Files.move(dir.resolve("whole"), journal);
    origin = origin.replacedBy(dir);
    assertThat(value(origin, "spend")).isEqualTo("later");
  }

  @Test
  void anErasureInAllTablesHoldsForTheDefaultTablesFirstBuild() throws Exception {
    create("spend");
    run("write", lines("{'op': 'erase', 'key': 'k'}"), "--all-tables");

    run(
        "publish",
        lines("{'key': 'k', 'tags': {'v': '1'}}\n{'key': 'other', 'tags': {}}"),
        "--at",
        0);

    assertThat(origin.rows()).singleElement().asString().contains("other");
  }
}
