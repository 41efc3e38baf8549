package io.tidemark.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Last night's build had 800 rows in eight parts. */
class LostPartTest {
  @TempDir Path dir;
  private OneOrigin origin;

  @BeforeEach
  void publishLastNight() throws IOException {
    origin = new OneOrigin(dir.resolve("origin"));
    assertPublished(publish(8, 100));
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Outcome publish(int parts, int rowsEach, Object... flags) throws IOException {
    return publishRows(parts * rowsEach, rowsEach, flags);
  }

  private Outcome publishRows(int rows, int rowsEach, Object... flags) throws IOException {
    Path build = Files.createTempDirectory(dir, "build");
    for (int part = 0; part * rowsEach < rows; part++) {
      Files.writeString(
          build.resolve("part-%d.jsonl".formatted(part)),
          IntStream.range(part * rowsEach, Math.min(rows, (part + 1) * rowsEach))
              .mapToObj(row -> "{\"key\":\"u%d\",\"tags\":{\"a\":\"1\"}}\n".formatted(row))
              .collect(joining()));
    }
    return origin.run(
        Stream.concat(Stream.of("publish", build, "--at", 0, "--wait"), Stream.of(flags))
            .toArray());
  }

  private static void assertPublished(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  @Test
  void aBuildWithoutItsLastPartIsRefused() throws IOException {
    assertThat(publish(7, 100).err()).contains("7 parts", "had 8", "--force=parts");
    assertThat(origin.rows()).hasSize(800);
  }

  @Test
  void alsoAfterABuildOfChangedRows() throws IOException {
    assertPublished(publish(1, 5, "--changed-only"));
    assertThat(publish(7, 100).err()).contains("7 parts", "had 8");
  }

  @Test
  void fewerPartsWithAboutAsManyRowsPass() throws IOException {
    assertPublished(publish(7, 112));
  }

  @Test
  void soDoFewerPartsOfAFixedSizeThatEndInAShortOne() throws IOException {
    assertPublished(publishRows(650, 100));
  }

  @Test
  void fewerRowsInAsManyPartsNeedACountIfALostPartCouldHaveHeldThem() throws IOException {
    assertPublished(publish(8, 96));
    assertThat(publish(8, 80).err()).contains("removes 128 rows", "--expect-rows");
    assertThat(origin.rows()).hasSize(768);
    assertPublished(publish(8, 80, "--expect-rows", 640));
  }

  @Test
  void andBothIfTheJobHasCountedItsRows() throws IOException {
    assertPublished(publish(7, 100, "--expect-rows", 700));
  }

  @Test
  void aJobThatHasCountedItsRowsDropsNoneWithoutACount() throws IOException {
    assertPublished(publish(8, 100, "--expect-rows", 800));
    assertThat(publish(8, 99).err()).contains("has no row count");
    assertPublished(publish(8, 101));
  }

  @Test
  void theFirstBuildAfterARestoreNeedsItsLastPartToo() throws IOException {
    assertPublished(origin.run("backup", "--to", dir.resolve("backup")));
    origin.close();
    origin = new OneOrigin(dir.resolve("restored"));
    assertPublished(origin.run("restore", "--from", dir.resolve("backup")));
    assertThat(publish(7, 100).err()).contains("7 parts", "may have had more");
    assertPublished(publish(8, 98));
  }
}
