package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/** Each story writes one increment over and over, so that only the place tells lines apart. */
abstract class WriteStory {
  @TempDir static Path originDir;
  static OneOrigin origin;

  @TempDir Path dir;
  private final List<Process> processes = new ArrayList<>();
  Path feed;
  String line;
  String name;
  private long start;

  @BeforeAll
  static void startOrigin() throws IOException {
    origin = new OneOrigin(originDir);
  }

  @AfterAll
  static void stopOrigin() {
    origin.close();
  }

  @BeforeEach
  void begin(TestInfo test) {
    feed = dir.resolve("feed.jsonl");
    line =
        "{\"op\": \"increment\", \"key\": \"%s\", \"name\": \"n\", \"by\": 1}\n"
            .formatted(test.getDisplayName());
    name = dir.getFileName().toString();
    start = origin.head();
  }

  @AfterEach
  void killAll() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  long saved() {
    return origin.head() - start;
  }

  Path append(Path file, int lines) throws IOException {
    return Files.writeString(file, line.repeat(lines), CREATE, APPEND);
  }

  static void age(Path file, int seconds) throws IOException {
    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minusSeconds(seconds)));
  }

  void follow() throws IOException {
    launch("write", "--follow", feed, "--origin", origin.url());
  }

  void launch(Object... args) throws IOException {
    processes.add(
        Launcher.launch(Stream.of(args).map(Object::toString).toList(), dir.resolve("said")));
  }

  String said() throws IOException {
    return Files.readString(dir.resolve("said"));
  }

  void awaitSaved(long count) {
    awaitCondition(() -> saved() >= count);
    assertThat(saved()).isEqualTo(count);
  }

  void awaitCondition(Callable<Boolean> condition) {
    await()
        .atMost(Duration.ofMinutes(1))
        .failFast(() -> assertThat(processes.getLast().isAlive()).as(said()).isTrue())
        .until(condition);
  }

  /** Writes the file under this story's name. */
  Outcome load(Path file, String... flags) {
    return origin.run(
        Stream.concat(Stream.of("write", file, "--name", name), Stream.of(flags)).toArray());
  }

  String pipe(String input, String... flags) throws Exception {
    var words = new ArrayList<>(List.of("write", "--origin", origin.url()));
    words.addAll(List.of(flags));
    Process write = Launcher.launch(words, dir.resolve("piped"));
    try (var in = write.getOutputStream()) {
      in.write(input.getBytes(UTF_8));
    }
    write.waitFor();
    return Files.readString(dir.resolve("piped"));
  }
}
