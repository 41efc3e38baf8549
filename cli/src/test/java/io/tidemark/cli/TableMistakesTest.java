package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Refusals that must point to the right cure. */
class TableMistakesTest extends SharedTableStory {
  @Test
  void forgetSaysHowToForgetAHostInOneTable() throws Exception {
    create("kept", "left");
    try (var _ = ready(holding("kept"))) {
      await()
          .atMost(LIMIT)
          .untilAsserted(() ->
              assertThat(origin.run("forget", "host").err())
                  .contains("still reports", "table kept", "--table"));
    }
  }

  @Test
  void aStampMayBeOfAnotherTable() throws IOException {
    run("table", "create", "a");
    Path folder = dir.resolve("nightly");
    run("cut", "--table", "a", "--stamp", folder);
    Files.move(build("c"), folder.resolve("part.jsonl"));
    assertThat(origin.run("publish", folder).err()).contains("check --table");
  }

  @Test
  void anExportToAFolderIsWrongUsage() {
    create("a");
    Outcome export = origin.run("export", "--table", "a", "--at", 1, "-o", dir);
    assertThat(export.err()).contains("is a folder");
    assertThat(export.code()).isEqualTo(2);
  }

  @Test
  void aPinOfANamedTableAlsoGuardsTheListOfTables() {
    create("pinned");
    Outcome drop =
        origin.run(
            "table", "drop", "pinned", "--yes", "--table", "pinned", "--log-id", new UUID(1, 2));
    assertThat(drop.err()).contains("another cluster");

    String own =
        origin.call(Call.get("/v1/status").query("table", "pinned")).get("log_id").asString();
    run("table", "drop", "pinned", "--yes", "--table", "pinned", "--log-id", own);
  }
}
