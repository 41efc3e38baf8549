package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.AgentStory.InMemory;
import io.tidemark.cli.OneOrigin;
import io.tidemark.cli.TableStory;
import io.tidemark.core.Change;
import io.tidemark.net.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void anOldSharedFileDoesNotReplaceALaterStateOnTheDisk(
      @TempDir(factory = InMemory.class) Path share) throws Exception {
    run("table", "create", "users");
    run("publish", build("monday"), "--at", 0, "--table", "users");
    ready(holding("users").directory(dir.resolve("earlier")).share(share)).close();
    run("publish", build("tuesday"), "--at", 0, "--table", "users", "--force", "--wait");
    try (Subscriber _ = ready(holding("users"))) {
      await().atMost(LIMIT).until(() -> Files.exists(dir.resolve("host/tables/users/checkpoint")));
    }
    origin.close();
    origin = origin.replacedBy(dir.resolve("empty"));
    run("table", "create", "users");

    try (Subscriber agent = ready(holding("users").share(share))) {
      assertThat(value(agent.table("users"))).isEqualTo("tuesday");
    }
  }

  @Test
  void aHostThatWaitsForAFirstPublishTrimsItsLog() throws Exception {
    origin.close();
    origin = new OneOrigin(dir.resolve("brief"), Duration.ofSeconds(1));
    run("table", "create", "users");
    try (Subscriber _ = holding("users").start()) {
      await()
          .atMost(LIMIT)
          .ignoreExceptions()
          .until(() -> put("users", "v") > 0 && !logFiles().isEmpty());
      String first = logFiles().getFirst().replaceAll("_[^_]+$", "");
      write("users", List.of(Change.erase("gone")));

      await()
          .atMost(LIMIT.multipliedBy(2))
          .pollInterval(Duration.ofSeconds(1))
          .until(() ->
              put("users", "v") > 0
                  && logFiles().stream().noneMatch(name -> name.startsWith(first)));
    }
  }

  private List<String> logFiles() throws IOException {
    return new FileDisk(dir.resolve("host/tables/users/log"))
        .list().stream().filter(name -> name.endsWith(".log")).toList();
  }
}
