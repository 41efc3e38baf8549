package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.TableStory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LastCopiesTest extends TableStory {
  @Test
  void aHostDeletesOnlyItsOwnFilesOfTablesThatItGaveUpThoughAnotherHasNoVersion() throws Exception {
    create("spend", "ids");
    run("table", "create", "users");
    List<Path> others =
        Stream.of("log/bidder.txt", "chunks/words.index", "tables/a/prices.csv")
            .map(dir.resolve("host")::resolve)
            .toList();
    for (Path file : others) {
      Files.createDirectories(file.getParent());
      Files.writeString(file, "the service's");
    }
    try (Subscriber _ = ready(holding("spend", "ids"))) {
      await().atMost(LIMIT).until(() -> Files.exists(dir.resolve("host/tables/ids/log/catalog")));
    }

    try (Subscriber _ = holding("spend", "users").start()) {
      await().atMost(LIMIT).until(() -> !Files.exists(dir.resolve("host/tables/ids")));
    }

    assertThat(others).allMatch(Files::exists);
  }

  @Test
  void aHostRefusesTheFolderOfAStoppedOrigin() throws Exception {
    create("spend");
    origin.close();

    assertThatThrownBy(() -> holding("spend").directory(dir.resolve("origin")).start().close())
        .hasMessageContaining("holds the data of an origin");

    origin = origin.replacedBy(dir);
    assertThat(value(origin, "spend")).isEqualTo("spend");
  }
}
