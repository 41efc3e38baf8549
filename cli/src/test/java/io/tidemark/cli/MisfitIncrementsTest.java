package io.tidemark.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Subscriber;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A rollback brings back a value that the increments since were never checked against. */
class MisfitIncrementsTest extends TableStory {
  @ParameterizedTest
  @CsvSource({"100.0, 103", "9223372036854775807, 9223372036854775810", "abc, abc+3"})
  void theOriginAndEveryHostKeepTheValueAndTheSum(String restored, String sum) throws Exception {
    run("publish", build(restored), "--at", 0);
    try (Subscriber host = ready(holding("default"))) {
      run("publish", build("5"), "--at", 0, "--force", "--wait");
      write("default", List.of(Change.increment("k", "v", 1), Change.increment("k", "v", 2)));
      if (sum.contains("+")) {
        assertThat(origin.run("rollback").err()).contains("\"k\"", sum, "--allow-misfits");
        assertThat(value(origin, "default")).isEqualTo("8");
        run("rollback", "--allow-misfits", "--wait");
      } else {
        run("rollback", "--wait");
      }
      assertThat(value(origin, "default")).isEqualTo(sum);
      assertThat(value(host)).isEqualTo(sum);
    }
    try (Subscriber newcomer =
        ready(holding("default").name("new").directory(dir.resolve("new")))) {
      assertThat(value(newcomer)).isEqualTo(sum);
    }
  }

  private Path rows(String value, String others) throws IOException {
    return lines(
        IntStream.range(0, 20_000)
            .mapToObj(i -> "{'key': 'k%d', 'tags': {'v': '%s%d'}}\n".formatted(i, others, i))
            .collect(joining("", "", "{'key': 'k', 'tags': {'v': '%s'}}".formatted(value))));
  }

  @ParameterizedTest(name = "the build's other rows start with {0}")
  @ValueSource(strings = {"old", "rewritten"})
  void aRollbackPassesOnceTheTagIsOverwritten(String others) throws IOException {
    run("publish", rows("abc", "old"), "--at", 0, "--wait");
    run("publish", rows("5", others), "--at", 0, "--force", "--wait");
    write("default", List.of(Change.increment("k", "v", -1)));
    assertThat(origin.run("rollback").err()).contains("abc+-1");

    put("default", "abc");
    run("rollback", "--wait");
    assertThat(run("get", "k0").out()).contains("old0");
  }

  @Test
  void aRowThatWouldPassItsLimitIsNamed() throws IOException {
    String wide = "v".repeat(3 << 20);
    run("publish", build(wide), "--at", 0, "--wait");
    run("publish", build("narrow"), "--at", 0, "--force", "--wait");
    write("default", List.of(Change.setTags("k", Map.of("w", wide))));

    assertThat(origin.run("rollback").err()).contains("\"k\" would pass the limit");
  }

  @Test
  void aVersionInMemoryIsKnownToFitWhateverItsTextLooksLike() throws IOException {
    run("publish", rows("UTC+2", "old"), "--at", 0, "--wait");
    run("publish", rows("2", "old"), "--at", 0, "--force", "--wait");
    write("default", List.of(Change.increment("k0", "n", 1)));

    run("rollback", "--wait");
    assertThat(value(origin, "default")).isEqualTo("UTC+2");
  }

  @Test
  void textThatOnlyLooksLikeASumIsRestored() throws IOException {
    run("publish", build("UTC+2"), "--at", 0, "--wait");
    run("publish", build("2"), "--at", 0, "--force", "--wait");

    run("rollback", "--wait");
    assertThat(value(origin, "default")).isEqualTo("UTC+2");
  }
}
