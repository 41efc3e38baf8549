package io.tidemark.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A follower that is killed while its file is rotated in every usual way. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class FollowFileNightsTest extends WriteStory {
  @Test
  void followingResumesThroughKillsRotationsAndHalfWrittenLines() throws Exception {
    append(feed, 5);
    Files.writeString(feed, line.substring(0, 20), APPEND);
    follow();
    awaitSaved(5);
    killAll();
    Files.writeString(feed, line.substring(20), APPEND);
    follow();
    awaitSaved(6);
    assertThat(said()).contains("after line 5");

    // The producer writes to the renamed file until it opens the new one.
    Path first = Files.move(feed, dir.resolve("feed.jsonl.1"));
    append(feed, 0);
    append(first, 2);
    awaitSaved(8);
    append(feed, 10);
    awaitSaved(18);
    killAll();

    append(feed, 1);
    age(Files.move(first, dir.resolve("feed.jsonl.3")), 30);
    age(Files.move(feed, dir.resolve("feed.jsonl.2")), 20);
    age(append(dir.resolve("feed.jsonl.1"), 20), 10);
    append(feed, 40);
    follow();
    awaitSaved(79);
  }

  @Test
  void followingSurvivesTruncationWithAndWithoutACopy() throws Exception {
    age(append(dir.resolve("feed.jsonl.3"), 100), 40);
    age(append(feed, 5), 30);
    follow();
    awaitSaved(5);
    killAll();
    age(Files.copy(append(feed, 2), dir.resolve("feed.jsonl.2")), 20);
    age(Files.copy(Files.writeString(feed, line.repeat(10)), dir.resolve("feed.jsonl.1")), 10);
    Files.writeString(feed, line);
    assertThat(origin.run("write", "--follow", feed).err()).contains("--resume");
    assertThat(saved()).isEqualTo(5);
    launch("write", "--follow", feed, "--resume", "--origin", origin.url());
    awaitSaved(18);

    Files.writeString(feed, "");
    await().atMost(Duration.ofMinutes(1)).until(() -> said().contains("truncated"));
    append(feed, 3);
    assertThat(origin.run("write", "--follow", feed).err()).contains("may be missing", "--again");
    assertThat(saved()).isEqualTo(18);
    launch("write", "--follow", feed, "--again", "--origin", origin.url());
    awaitSaved(21);
  }
}
