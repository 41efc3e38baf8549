package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the commands say when a commit's conditions are not met. */
class SeamStoriesTest {
  private static final String ROW = "{\"key\":\"k\",\"tags\":{\"n\":\"%d\"}}";
  private static final String ADD =
      "{\"op\": \"increment\", \"key\": \"k\", \"name\": \"n\", \"by\": %d%s}";

  @TempDir Path dir;
  private OneOrigin origin;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir);
    assertThat(publish(100, 99, "--id", "first").code()).isZero();
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private Outcome publish(int count, long offset, Object... more) throws IOException {
    Path build = Files.createTempDirectory(dir, "build");
    Files.writeString(build.resolve("part.jsonl"), ROW.formatted(count));
    Files.writeString(build.resolve("_stamp.json"), "{\"offsets\": {\"t\": %d}}".formatted(offset));
    return origin.run(
        Stream.concat(Stream.of("publish", build, "--wait"), Stream.of(more)).toArray());
  }

  /** A record that is set aside, and then one that adds 1. */
  private void feedJunkAfter(long after) {
    origin.write(
        """
        {"source": "t", "after": %d, "through": %d, "changes": [%s],
         "unusable": [{"offset": %d, "error": "malformed", "value": "?"}]}\
        """
            .formatted(
                after, after + 2, ADD.formatted(1, ", \"offset\": " + (after + 2)), after + 1));
  }

  private Outcome replay(long id) throws IOException {
    Path mended = Files.writeString(dir.resolve("mended.json"), ADD.formatted(10, ""));
    return origin.run("set-aside", "replay", id, "--value", mended);
  }

  @Test
  void aDryRunRefusesAUsedIdUnlessItIsARetry() throws IOException {
    assertThat(publish(101, 99, "--id", "first", "--dry-run").err()).contains("other rows");
    assertThat(publish(100, 99, "--id", "first", "--dry-run").code()).isZero();
  }

  @Test
  void aStampThatCountsTheRowsShowsAMissingLastPart() throws IOException {
    Path build = Files.createDirectory(dir.resolve("parts"));
    Files.writeString(build.resolve("part-0.jsonl"), ROW.formatted(100));
    Files.writeString(build.resolve("_stamp.json"), "{\"offsets\": {\"t\": 99}, \"rows\": 2}");
    assertThat(origin.run("publish", build, "--force").err()).contains("1 rows, not the 2");

    Files.writeString(build.resolve("part-1.jsonl"), "{\"key\": \"last\"}");
    assertThat(origin.run("publish", build, "--force").code()).isZero();
  }

  @Test
  void theTimeOfExpiryComesFromTheStampOrItsFlag() throws IOException {
    Path build = Files.createDirectory(dir.resolve("dated"));
    Files.writeString(build.resolve("rows.jsonl"), ROW.formatted(100));
    String stamp = "{\"offsets\": {\"t\": 99}, \"expired_by\": %d}";
    Files.writeString(build.resolve("_stamp.json"), stamp.formatted(1_800_000_000_000L));
    assertThat(origin.run("publish", build).err()).contains("Unix seconds");

    Files.writeString(build.resolve("_stamp.json"), stamp.formatted(5));
    assertThat(origin.run("publish", build, "--expired-by", 6).err()).contains("expired_by 5");
    assertThat(origin.run("publish", build, "--expired-by", 5).code()).isZero();
  }

  @Test
  void aBuildFromBeforeTheSourcesStartIsRefused() throws IOException {
    assertThat(publish(50, 49).err()).contains("up to 99 unread", "--force=gap");
    assertThat(origin.rows()).containsExactly(ROW.formatted(100));
  }

  @Test
  void recordsAreReplayedInTheOrderOfTheirOffsets() {
    origin.write(
        """
        {"source": "t", "after": 99, "through": 101, "changes": [], "unusable": [
          {"offset": 101, "error": "tombstone", "key": "k"},
          {"offset": 100, "error": "not_a_number", "value": "%s"}]}\
        """
            .formatted(ADD.formatted(1, "").replace("\"", "\\\"")));
    assertThat(origin.run("set-aside", "replay", "--all", "--tombstones", "delete").code())
        .isZero();
    assertThat(origin.rows()).isEmpty();
  }

  @Test
  void aReplayCountsOnceWhicheverComesFirst() throws IOException {
    feedJunkAfter(99);
    assertThat(publish(111, 101).code()).isZero();
    assertThat(replay(1).err()).contains("1 stays set aside", "to the topic");
    assertThat(origin.rows()).containsExactly(ROW.formatted(111));

    feedJunkAfter(101);
    assertThat(replay(2).code()).isZero();
    assertThat(publish(112, 103).err()).contains("offset 102", "--force=replayed");
    assertThat(publish(122, 103, "--force=replayed").code()).isZero();
    assertThat(origin.rows()).containsExactly(ROW.formatted(122));
  }
}
