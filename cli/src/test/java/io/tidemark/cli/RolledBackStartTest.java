package io.tidemark.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source counts on ten rows in turn. A build starts it, and is rolled back. */
class RolledBackStartTest {
  @TempDir Path dir;

  private static String rows(int count) {
    return IntStream.range(0, 10)
        .mapToObj(i -> "{\"key\":\"k%d\",\"tags\":{\"n\":\"%d\"}}\n".formatted(i, count))
        .collect(joining());
  }

  private void publish(OneOrigin origin, int records) throws IOException {
    Path build = Files.writeString(dir.resolve("night.jsonl"), rows(records / 10));
    Path offsets =
        Files.writeString(dir.resolve("offsets.json"), "{\"t-0\": %d}".formatted(records - 1));
    Outcome outcome = origin.run("publish", build, "--at-offsets", offsets, "--wait");
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  @Test
  void theAuditPassesTheBuildThatBringsItsFirstRecordsAgain() throws IOException {
    String changes =
        IntStream.range(40, 400)
            .mapToObj(i ->
                "{'op':'increment','key':'k%d','name':'n','by':1,'offset':%d}".formatted(i % 10, i))
            .collect(joining(","));
    try (var origin = new OneOrigin(dir, rows(0))) {
      publish(origin, 40);
      origin.write(
          "{'source':'t-0','after':39,'through':399,'changes':[%s]}"
              .formatted(changes)
              .replace('\'', '"'));
      assertThat(origin.run("rollback", "--wait").code()).isZero();
      assertThat(origin.run("set-aside").out()).contains("t-0", "rolled_back");

      publish(origin, 200);
      assertThat(origin.rows()).containsExactlyInAnyOrderElementsOf(rows(40).lines().toList());
    }
  }
}
