package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class BackupSetTest extends SharedTableStory {
  @Test
  void aChangedListOfTablesIsRefused() throws IOException {
    run("table", "create", "later", "--max-rate", 90000);
    Path set = dir.resolve("set");
    run("backup", "--all-tables", "--to", set);
    run("restore", "--from", set, "--dry-run");
    Path list = set.resolve("tables.json");
    Files.writeString(list, Files.readString(list).replace("90000", "10000"));
    assertThat(origin.run("restore", "--from", set, "--dry-run").err()).contains("checksum");
  }

  @Test
  void aNewerSetServesAsErasuresAlthoughATableGotItsFirstVersionBetween() throws IOException {
    run("table", "create", "users");
    run("backup", "--all-tables", "--to", dir.resolve("older"));
    run("publish", build("users"), "--at", 0, "--table", "users");
    run("backup", "--all-tables", "--to", dir.resolve("newer"));
    run("restore", "--from", dir.resolve("older"), "--erasures", dir.resolve("newer"), "--dry-run");
  }

  @Test
  void aClusterThatAwaitsARestoreHoldsItsFeaturesBackForTheFormerFleet() throws IOException {
    try (var empty = OneOrigin.awaitingRestore(dir.resolve("empty"))) {
      Awaitility.await()
          .atMost(LIMIT)
          .untilAsserted(() ->
              assertThat(empty.call(Call.get("/v1/fleet")).path("features").toString())
                  .contains("or a restore"));
    }
  }
}
