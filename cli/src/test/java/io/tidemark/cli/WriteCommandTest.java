package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteCommandTest {
  private static final String DELETE = "{\"op\": \"delete\", \"key\": \"gone\"}\n";
  private static final String BAD_INCREMENT =
      "{\"op\": \"increment\", \"key\": \"ann\", \"name\": \"city\", \"by\": 1}\n";

  @TempDir static Path dir;
  static OneOrigin origin;

  @BeforeAll
  static void start() throws IOException {
    origin = new OneOrigin(dir, "{\"key\": \"ann\", \"tags\": {\"city\": \"Oslo\"}}\n");
  }

  @AfterAll
  static void stop() {
    origin.close();
  }

  private static Outcome write(String content, String flag) throws IOException {
    return origin.run(
        "write",
        Files.writeString(dir.resolve("changes.jsonl"), content),
        flag,
        "--name",
        UUID.randomUUID());
  }

  @Test
  void takesAFileAsAnEditorSavesIt() throws IOException {
    long head = origin.head();
    var outcome =
        write("\uFEFF" + DELETE.replace("\n", "\r\n") + "\r\n  \n" + DELETE.strip(), "--json");

    assertThat(outcome.out())
        .contains("{\"changes\":2,\"first\":%d,\"last\":%d}".formatted(head + 1, head + 2));
    assertThat(write("", "--json").out()).contains("\"changes\":0");
  }

  @Test
  void aBadLineAtTheEndOfALongFileChangesNothing() throws IOException {
    long head = origin.head();
    var outcome = write(DELETE.repeat(120_000) + "{\"op\": \"delete\"", "--json");

    assertThat(outcome.code()).isEqualTo(1);
    assertThat(outcome.err()).contains("line 120001: the JSON is cut off; nothing was saved");
    assertThat(origin.head()).isEqualTo(head);
  }

  @Test
  void aChangeThatTheLiveTableRefusesIsNamedByItsLine() throws IOException {
    long head = origin.head();
    var outcome = write(DELETE + "\n" + BAD_INCREMENT, "--json");

    assertThat(outcome.err())
        .contains("line 3: it increments a tag that is not a number; nothing was saved");
    assertThat(origin.head()).isEqualTo(head);
  }

  @Test
  void pastOneWriteARefusalSaysExactlyHowMuchWasSaved() throws IOException {
    long head = origin.head();
    var outcome = write(DELETE.repeat(110_000) + BAD_INCREMENT + DELETE.repeat(60_000), "--json");

    assertThat(origin.head()).isGreaterThan(head);
    assertThat(outcome.err())
        .contains(
            "line 110001: ", "only the lines up to " + (origin.head() - head) + " were saved");
  }

  @Test
  void followingSavesWhatCameBeforeABadLine() throws IOException {
    long head = origin.head();
    Path feed = Files.writeString(dir.resolve("feed.jsonl"), DELETE + DELETE + "oops\n" + DELETE);
    var outcome = origin.run("write", feed, "--follow");

    assertThat(outcome.err()).contains("line 3: ", "only the lines up to 2 were saved");
    assertThat(origin.head()).isEqualTo(head + 2);
  }
}
