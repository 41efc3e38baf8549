package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A publish says what it does to the tags, and refuses plain ruin. */
class RuinedBuildsTest extends TableStory {
  private Path table(int rows, String tags) throws IOException {
    return lines(
        IntStream.range(0, rows)
            .mapToObj(i ->
                "{'key': 'u%d', 'tags': {'pad': '%s', %s}}"
                    .formatted(i, "x".repeat(1000), tags.replace("#", "" + i)))
            .collect(Collectors.joining("\n")));
  }

  @Test
  void aSampleOfALargeBuildShowsItsRuin() throws IOException {
    assertThat(run("publish", table(20_000, "'consent': '1', 'score': '#'"), "--at", 0).out())
        .contains("consent: gained by about 20,000 rows");
    Path ruined = table(20_000, "'score': '0'");

    Outcome refused = origin.run("publish", ruined, "--at", 0);

    assertThat(refused.code()).isOne();
    assertThat(refused.err())
        .contains(
            "\"consent\" would vanish in 20,000 rows",
            "\"score\" would fall from many values to one",
            "--force=content");
    assertThat(run("publish", ruined, "--at", 0, "--force=content", "--dry-run").out())
        .contains("consent: lost by about 20,000 rows", "\"consent\": \"1\" -> none");
  }

  @Test
  void aJobMayResetACounterAndDropYesterdays() throws IOException {
    run("publish", table(1000, "'seen': '#', 'spent:01-07': '5'"), "--at", 0);
    long at =
        write(
            "default",
            List.of(Change.increment("u1", "seen", 1), Change.increment("u1", "spent:01-08", 1)));

    assertThat(run("publish", table(1000, "'seen': '0'"), "--at", at).out())
        .contains("seen: changed in 999 rows");
  }
}
