package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.sidecar.SidecarNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A name on the command line means what it says. */
class NamesTest extends TableStory {
  @Test
  void aSubscriberIsFoundByTheNameThatStatusShows() throws Exception {
    create("spend");
    try (SidecarNode node = sidecar("spend")) {
      String name = node.node().name();
      put("spend", "seven");
      await()
          .atMost(LIMIT)
          .untilAsserted(() ->
              assertThat(origin.run("get", "k", "--table", "spend", "--subscriber", name).out())
                  .contains("seven"));

      run("backup", "--all-tables", "--subscriber", name, "--to", dir.resolve("backup"));

      Outcome unknown = origin.run("get", "k", "--table", "spend", "--subscriber", "nobody");
      assertThat(unknown.err()).contains("no subscriber is called nobody");
      assertThat(unknown.code()).isOne();
    }
  }

  @Test
  void anOutputThatPromisesAnotherFormatIsRefused() {
    create("spend");
    long at = put("spend", "seven");
    for (String name : new String[] {"rows.parquet", "rows.CSV.gz"}) {
      Path file = dir.resolve(name);
      Outcome outcome = origin.run("export", "--table", "spend", "--at", at, "-o", file);
      assertThat(outcome.err()).contains("end it in .jsonl");
      assertThat(outcome.code()).isEqualTo(2);
      assertThat(file).doesNotExist();
    }
    for (String name : new String[] {"rows.json", "csv.jsonl", "rows.txt", "rows"}) {
      run("export", "--table", "spend", "--at", at, "-o", dir.resolve(name));
      assertThat(dir.resolve(name)).content().contains("seven");
    }
  }
}
