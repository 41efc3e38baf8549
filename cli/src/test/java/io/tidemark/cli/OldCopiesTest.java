package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins start from one disk, so they have one log id and two histories. */
class OldCopiesTest {
  @TempDir Path dir;
  OneOrigin lost;
  OneOrigin copy;

  private static String row(String key) {
    return "{\"key\":\"%s\",\"tags\":{\"n\":\"1\"}}\n".formatted(key);
  }

  private static void write(OneOrigin origin, Change... changes) {
    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(List.of(changes)).join();
    }
  }

  private static Change add(String key) {
    return Change.increment(key, "n", 1);
  }

  private static Outcome ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
    return outcome;
  }

  @BeforeEach
  void fork() throws IOException {
    Path first = Files.createDirectory(dir.resolve("lost"));
    try (var origin = new OneOrigin(first, row("ann") + row("bob") + row("carl"))) {
      write(origin, add("shared"));
      ok(origin.run("cut", "--stamp", dir.resolve("before")));
    }
    try (Stream<Path> files = Files.walk(first)) {
      for (Path file : files.toList()) {
        Files.copy(file, dir.resolve("copy").resolve(first.relativize(file)));
      }
    }
    lost = new OneOrigin(first);
    copy = new OneOrigin(dir.resolve("copy"));
  }

  @AfterEach
  void stop() {
    lost.close();
    copy.close();
  }

  @Test
  void aStampCountsOnlyInTheHistoryThatItWasCutFrom() throws IOException {
    write(lost, add("ann"));
    Path input = dir.resolve("input");
    ok(lost.run("cut", "--stamp", input));
    ok(lost.run("export", "--stamp", input, "--output", input.resolve("rows.jsonl")));
    write(copy, add("bob"), add("carl"));

    for (Outcome refused :
        List.of(
            copy.run("publish", input, "--force"),
            copy.run("export", "--stamp", input),
            copy.run("log", "--after", 0, "--stamp", input),
            copy.run("log", "--after-stamp", input))) {
      assertThat(refused.err()).contains("went back to older copies");
    }
    assertThat(ok(copy.run("log", "--after-stamp", dir.resolve("before"))).out()).hasLineCount(2);
    ok(lost.run("publish", input));
  }
}
