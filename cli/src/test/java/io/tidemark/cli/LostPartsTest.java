package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.formats.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Folders with the names that Spark gives, less one part. */
class LostPartsTest {
  private static final String RUN = "8a6fb9df-572e-4972-9aa9-c00000660158";

  @TempDir Path dir;
  OneOrigin origin;
  Path table;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir);
    table = dir.resolve("table");
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Path part(String name, boolean withChecksum) throws IOException {
    Path file = table.resolve(name.replace("RUN", RUN));
    Files.createDirectories(file.getParent());
    if (withChecksum) {
      Files.createFile(file.resolveSibling("." + file.getFileName() + ".crc"));
    }
    return Files.writeString(file, "{\"key\": \"%s\", \"tags\": {\"a\": \"b\"}}\n".formatted(name));
  }

  private Outcome publish(Path from) {
    return origin.run("publish", from, "--at", 0, "--dry-run");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "part-0000%d-RUN-c000.jsonl",
        "part-r-0000%d.jsonl",
        "country=c%d/part-00000-RUN.c000.jsonl",
        "day=1/country=c%1$d/part-0000%1$d-RUN.c000.jsonl",
        "part-00000-RUN-c00%d.jsonl",
        "part-0000%1$d-RUN_0000%1$d.c000.jsonl"
      })
  void aChecksumShowsEvenTheLastPartToBeLost(String name) throws IOException {
    part(name.formatted(0), true);
    part(name.formatted(1), true);
    Path last = part(name.formatted(2), true);
    assertThat(publish(table).code()).isZero();

    Files.delete(last);
    assertThat(publish(table).err()).contains("a part is missing", last.getFileName() + ".crc");
    assertThat(origin.run("publish", table, "--at", 0, "--force=parts").code()).isZero();
    assertThat(origin.rows()).hasSize(2);
  }

  @Test
  void butNotOneOfAnotherRunOrOfAFolderThatIsNotPublished() throws IOException {
    part("day=5/part-00000-RUN.c000.jsonl", true);
    Files.delete(part("day=5/part-00001-77c1.c000.jsonl", true));
    Files.delete(part("day=5/_old/part-00001-RUN.c000.jsonl", true));
    Files.delete(part("day=4/part-00000-RUN.c000.jsonl", true));
    Files.createFile(table.resolve("day=5/._SUCCESS.crc"));
    assertThat(publish(table.resolve("day=5")).code()).isZero();
  }

  private void summarize(String... names) throws IOException {
    List<String> urls = Stream.of(names).map(name -> "abfs://b@a/night/" + name).toList();
    Files.write(table.resolve("_SUCCESS"), Json.bytes(Map.of("filenames", urls)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"part-0000%d.jsonl", "country=c%d/part-00000.jsonl"})
  void aCommittersSummaryShowsEvenTheLastPartToBeLost(String name) throws IOException {
    part(name.formatted(0), false);
    Path last = part(name.formatted(1), false);
    summarize(name.formatted(0), name.formatted(1));
    assertThat(publish(table).code()).isZero();

    Files.delete(last);
    assertThat(publish(table).err()).contains("a part is missing", last.getFileName().toString());
  }

  @Test
  void butNotIfThePartsWereRenamedSinceOrItIsNoSummary() throws IOException {
    part("a.jsonl", false);
    summarize("part-00000.jsonl", "part-00001.jsonl");
    assertThat(publish(table).code()).isZero();

    part("part-00001.jsonl", false);
    assertThat(publish(table).code()).isZero();

    Files.writeString(table.resolve("_SUCCESS"), "done at 04:12");
    assertThat(publish(table).code()).isZero();
  }

  @Test
  void aChecksumCountsBesideFilesThatAreGivenByName() throws IOException {
    Path first = part("part-00000-RUN-c000.jsonl", true);
    Files.delete(part("part-00001-RUN-c000.jsonl", true));
    assertThat(publish(first).err()).contains("a part is missing");
  }

  @Test
  void namesThatAreNoTextDoNotDisturbAFileBesideThem() throws IOException, InterruptedException {
    Path file = part("t.jsonl", false);
    var touch =
        new ProcessBuilder("bash", "-c", "touch $'\\xfe' $'\\xff'").directory(table.toFile());
    assertThat(touch.start().waitFor()).isZero();
    assertThat(publish(file).code()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aGapAmongTheFilesOfOneTaskNeedsNoChecksum(int lost) throws IOException {
    for (int i = 0; i < 3; i++) {
      part("part-00000-RUN-c00%d.jsonl".formatted(i), false);
    }
    part("part-00001-77c1-c000.jsonl", false);
    part("part-00001-9f3a-c001.jsonl", false);
    assertThat(publish(table).code()).isZero();

    Files.delete(table.resolve("part-00000-%s-c00%d.jsonl".formatted(RUN, lost)));
    assertThat(publish(table).err()).contains("only 2 of the files 0 to 2");
  }
}
