package io.tidemark.cli.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell examples of docs/pipelines.md, with a counter that must come through exact. */
class PipelinesPageTest {
  private static final String PRELUDE =
      """
      set -eu
      tidemark() { "$JAVA" -XX:TieredStopAtLevel=1 -XX:+UseSerialGC --enable-native-access=ALL-UNNAMED io.tidemark.cli.Main "$@"; }
      rebuild-tags() { mkdir -p "$2"; sed 's/"auto"/"cars"/' "$1" > "$2/part-0.jsonl"; touch "$2/_SUCCESS"; wc -l < "$1" > "$2/_rows"; }
      build-from-warehouse() {
        mkdir "$1"
        printf 'key,boat,seen\\nuser-17,1799000000,1003\\nuser-18,1799000000,\\n' > "$1/part-0.csv"
        echo '{"next_offsets": {"tags-0": 931, "tags-1": 878}, "leader_epochs": {"tags-0": 4, "tags-1": 2}, "rows": 2}' > "$1/_stamp.json"
      }
      """;
  private static final String INCREMENT =
      "{\"op\": \"increment\", \"key\": \"user-17\", \"name\": \"seen\", \"by\": %d%s}";

  @TempDir Path folder;

  @Test
  void bothNightlyJobsWorkOnceTheLogsStartAndAnErasureAreGone() throws Exception {
    List<String> examples = examples();
    try (var origin = new OneOrigin(folder, Duration.ofSeconds(1))) {
      run(examples.get(0), origin);
      feed(origin, "tags-0", -1, 930, 1000);
      origin.write(
          """
          {"writer": "w", "seq": 1, "changes": [{"op": "erase", "key": "user-18"}]}\
          """);
      feed(origin, "tags-1", -1, 877, 0);
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> origin.call(Call.get("/v1/fleet")).path("log_after").asLong() >= 2);

      assertThat(run(examples.get(1), origin)).contains("Published version 2");
      assertThat(origin.rows()).containsExactly(row("cars", 1003));
      assertThat(run(examples.get(4), origin)).contains("Published version 3");
      assertThat(origin.rows()).containsExactly(row("boat", 1003));
    }
  }

  private static List<String> examples() throws IOException {
    String page = Files.readString(Path.of("../docs/pipelines.md"));
    List<String> examples =
        Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL)
            .matcher(page)
            .results()
            .map(match -> match.group(1))
            .toList();
    assertThat(examples).hasSize(5);
    return examples;
  }

  @Test
  void everyExampleWorksAsWritten() throws Exception {
    List<String> examples = examples();
    try (var origin = new OneOrigin(folder)) {
      run(examples.get(0), origin);
      var night = new FutureTask<>(() -> run(examples.get(1), origin));
      Thread.startVirtualThread(night);
      int written = 0;
      while (!night.isDone()) {
        origin.write(
            "{\"writer\": \"w\", \"seq\": %d, \"changes\": [%s]}"
                .formatted(++written, INCREMENT.formatted(1, "")));
      }
      assertThat(night.get()).contains("Published version 2", "Released 1");
      assertThat(origin.rows()).contains(row("cars", 3 + written));

      feed(origin, "tags-0", -1, 930, 1000);
      feed(origin, "tags-1", -1, 878, 20_000);
      feed(origin, "tags-0", 930, 931, 300_000);
      assertThat(run(examples.get(4), origin)).contains("Dry run", "Published version 3");
      assertThat(origin.rows()).contains(row("boat", 321_003 + written));

      assertThat(run(examples.get(2), origin))
          .contains("Published version 4", "1 rows added, 1 removed");
      assertThat(origin.rows()).hasSize(2).contains(row("boat", 321_003 + written));

      assertThat(run(examples.get(3), origin)).contains("Published version 5");
      assertThat(origin.rows())
          .containsExactlyInAnyOrder(
              row("boat", 321_003 + written),
              "{\"key\":\"user-19\",\"tags\":{\"score\":\"0.7\",\"sports\":\"1799003600\"}}");
    }
  }

  private static String row(String segment, int seen) {
    return "{\"key\":\"user-17\",\"tags\":{\"%s\":\"1799000000\",\"seen\":\"%d\"}}"
        .formatted(segment, seen);
  }

  private static void feed(OneOrigin origin, String source, long after, long offset, int by) {
    origin.write(
        "{\"source\": \"%s\", \"after\": %d, \"through\": %d, \"changes\": [%s]}"
            .formatted(source, after, offset, INCREMENT.formatted(by, ", \"offset\": " + offset)));
  }

  private String run(String example, OneOrigin origin) throws IOException, InterruptedException {
    var shell =
        new ProcessBuilder("bash", "-c", PRELUDE + example)
            .directory(folder.toFile())
            .redirectErrorStream(true);
    shell.environment().put("JAVA", ProcessHandle.current().info().command().orElseThrow());
    shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    shell.environment().put("TIDEMARK_ORIGIN", origin.url());
    Process process = shell.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
