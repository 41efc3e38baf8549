package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.http.Call;
import io.tidemark.core.Catalog;
import io.tidemark.core.Change;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Ann is erased before a backup and Bob after it. Then the origin loses both copies of its list.
 */
class LostErasureListTest extends TableStory {
  private final Set<String> lists = new HashSet<>();
  private Path backup;

  @BeforeEach
  void eraseAroundABackup() throws IOException {
    backup = dir.resolve("backup");
    done(publishAll());
    put("default", "first");
    run("backup", "--to", dir.resolve("early"));
    erase("ann");
    run("backup", "--to", backup);
    erase("bob");
    put("default", "later");
  }

  @Test
  void itIsRebuiltFromTheBackupAndTheLog() throws IOException {
    assertThat(done(repair(backup)).out()).contains("nothing was changed");
    loseTheList();
    assertThat(publishAll().code()).isNotZero();

    assertThat(done(repair(backup)).out()).contains("2 erased keys");
    done(publishAll());
    assertThat(String.join("", origin.rows())).contains("cat").doesNotContain("ann", "bob");
    await().atMost(LIMIT).until(() -> !origin.run("check").out().contains("erased keys"));
  }

  @Test
  void soItIsFromABackupBeforeAnyErasureAndWithNoChangeAfterTheLast() throws IOException {
    origin.awaitStrictRules();
    erase("dan");
    loseTheList();
    assertThat(done(repair(dir.resolve("early"))).out()).contains("3 erased keys");
    done(publishAll());
    assertThat(String.join("", origin.rows())).contains("cat").doesNotContain("ann", "bob");
  }

  @Test
  void notIfAnErasureMayBeInNeither() throws IOException {
    origin.close();
    origin = new OneOrigin(dir, Duration.ofSeconds(1));
    await()
        .atMost(LIMIT.multipliedBy(2))
        .until(
            () -> Catalog.fromBytes(origin.http().call(Call.get("/v1/catalog"))).logAfter() >= 3);
    loseTheList();
    assertThat(repair(backup).err()).contains("use a later backup");
  }

  @Test
  void norFromAnotherHistorysBackup() throws IOException {
    origin.close();
    Path twin = dir.resolve("twin");
    Files.createDirectory(twin);
    try (Stream<Path> files = Files.walk(dir.resolve("origin"))) {
      for (Path file : files.toList()) {
        Files.copy(file, twin.resolve(dir.relativize(file)));
      }
    }
    try (var other = new OneOrigin(twin)) {
      done(other.run("write", lines("{'op': 'erase', 'key': 'cat'}")));
      done(other.run("backup", "--to", twin.resolve("backup")));
    }
    origin = new OneOrigin(dir);
    erase("dan");
    put("default", "again");
    loseTheList();
    assertThat(repair(twin.resolve("backup")).err()).contains("this table's history");
    assertThat(done(repair(backup)).out()).contains("3 erased keys");
  }

  private Outcome repair(Path from) {
    return origin.run("restore", "--only-erasures", "--from", from);
  }

  private Outcome publishAll() throws IOException {
    long head = origin.head();
    String rows =
        Stream.of("ann", "bob", "cat")
            .map(key -> "{'key': '%s', 'tags': {'v': '%d'}}".formatted(key, head))
            .collect(Collectors.joining("\n"));
    return origin.run("publish", lines(rows), "--at", head, "--force");
  }

  /** Waits until the next list has its spare copy. */
  private void erase(String key) {
    write("default", List.of(Change.erase(key)));
    File spare = dir.resolve("origin/chunks/spare").toFile();
    await()
        .atMost(LIMIT)
        .ignoreExceptions()
        .until(() -> lists.addAll(Stream.of(spare.list()).map(LostErasureListTest::stem).toList()));
  }

  private static String stem(String file) {
    return file.replaceFirst("\\..*", "");
  }

  private void loseTheList() throws IOException {
    origin.close();
    try (Stream<Path> files = Files.walk(dir.resolve("origin/chunks"))) {
      for (Path file : files.toList()) {
        if (lists.contains(stem(file.getFileName().toString()))) {
          Files.delete(file);
        }
      }
    }
    origin = new OneOrigin(dir);
    await().atMost(LIMIT).until(() -> origin.run("check").out().contains("--only-erasures"));
  }
}
