package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A write fits its row in the live version, while a build with another row is held. */
class MisfitRolloutTest {
  private static final Change COUNT = Change.increment("u", "n", 1);

  @TempDir Path dir;
  private OneOrigin origin;
  private String name = "build-";

  private static String row(String value) {
    return "{\"key\":\"u\",\"tags\":{\"n\":\"%s\"}}".formatted(value);
  }

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, row("100"));
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private void holdAndWrite(String value, Change change) throws IOException {
    Path build = Files.writeString(dir.resolve("held.jsonl"), row(value));
    Outcome held =
        origin.run(
            "publish",
            build,
            "--at",
            origin.head(),
            "--hold",
            "--force",
            "--id",
            name + origin.head());
    assertThat(held.code()).as(held.err()).isZero();
    try (var writer = Writer.connect(List.of(origin.url()))) {
      writer.write(List.of(change)).join();
    }
  }

  private void awaitHalt() {
    await()
        .untilAsserted(
            () -> assertThat(origin.run("versions", "--json").out()).contains("does not fit"));
  }

  @Test
  void aBuildWhoseCounterIsTextIsHalted() throws IOException {
    holdAndWrite("100.0", COUNT);
    awaitHalt();
    assertThat(origin.rows()).containsExactly(row("101"));
  }

  @Test
  void whateverItsId() throws IOException {
    name = "follow-videos-";
    holdAndWrite("100.0", COUNT);
    awaitHalt();
  }

  @Test
  void noBuildCanPassForAFollowedVersion() throws IOException {
    Path build = Files.writeString(dir.resolve("own.jsonl"), row("1"));
    assertThat(origin.run("publish", build, "--at", 0, "--force", "--id", "follow-v2-at-0").err())
        .contains("give another --id");
  }

  @Test
  void soIsOneWhoseCounterWouldOverflow() throws IOException {
    holdAndWrite(Long.toString(Long.MAX_VALUE), COUNT);
    awaitHalt();
  }

  @Test
  void andOneWhoseRowWouldPassTheLimit() throws IOException {
    String wide = "v".repeat(3 << 20);
    holdAndWrite(wide, Change.setTags("u", Map.of("wider", wide)));
    awaitHalt();
  }

  @Test
  void theMendedBuildThenGoesLive() throws IOException {
    holdAndWrite("100.0", COUNT);
    awaitHalt();
    holdAndWrite("500", COUNT);
    await()
        .untilAsserted(() -> {
          origin.run("rollout", "resume");
          assertThat(origin.rows()).containsExactly(row("501"));
        });
  }
}
