package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.write.Copy;
import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warehouse job is asked about a revert in another cluster as it would have been in that one. */
class RevertAndFailoverTest extends TableStory {
  private static final String SET = "{'op': 'set_tags', 'key': 'k', 'tags': {'%s': '%s'}%s}";

  private OneOrigin other;
  private long offset = -1;

  @BeforeEach
  void start() throws IOException {
    other = new OneOrigin(dir.resolve("other"));
    run("publish", build("good"), "--at", 0, "--wait");
  }

  @AfterEach
  void stop() {
    other.close();
  }

  private void feed(String tag, String value) {
    origin.feed(
        "{'source': 't', 'after': %d, 'through': %d, 'changes': [%s]}"
            .formatted(offset, offset + 1, SET.formatted(tag, value, ", 'offset': " + (offset + 1)))
            .replace('\'', '"'));
    offset++;
  }

  private void follow() {
    done(other.run("follow", "--from", origin.url(), "--reload", "--until-end"));
    await().atMost(LIMIT).until(() -> other.call(Call.get("/v1/rollout")).path("done").asBoolean());
  }

  private void failOver(String how) {
    if (how.equals("restore")) {
      run("backup", "--to", dir.resolve("backup"));
      done(other.run("restore", "--from", dir.resolve("backup")));
    } else {
      follow();
      done(other.run("sources", "retire", Copy.SOURCE));
    }
  }

  private Outcome night(OneOrigin at, String value, String... flags) throws IOException {
    Path stamp =
        Files.writeString(
            dir.resolve("stamp.json"), "{\"next_offsets\": {\"t\": %d}}".formatted(offset + 1));
    return at.run(
        Stream.concat(
                Stream.of("publish", build(value), "--stamp", stamp, "--wait"), Stream.of(flags))
            .toArray());
  }

  private void revertARecord() {
    feed("v", "junk");
    run("revert", "--writer", "t", "--since", "1h", "--wait");
    feed("v", "good");
  }

  @ParameterizedTest
  @ValueSource(strings = {"follow", "restore"})
  void itIsAskedOnceAboutRevertedRecords(String how) throws IOException {
    revertARecord();
    failOver(how);

    assertThat(night(other, "junk").err()).contains("\"t\"", "--force=reverted");
    done(night(other, "mended", "--force=reverted"));
    done(night(other, "next"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"follow", "restore"})
  void butNotIfItHadAnswered(String how) throws IOException {
    revertARecord();
    done(night(origin, "mended", "--force=reverted"));
    failOver(how);

    done(night(other, "next"));
  }

  @Test
  void aRevertedWriteInTheStandbysLogStaysOutOnceItIsRevertedThere() throws IOException {
    feed("v", "good");
    follow();
    // The standby's past begins with its first copy.
    long since = Instant.now().getEpochSecond() + 1;
    await().until(() -> Instant.now().getEpochSecond() > since);
    run("write", lines(SET.formatted("v", "junk", "")), "--name", "etl");
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    feed("w", "1");
    failOver("follow");

    assertThat(night(other, "built", "--force=older").err()).contains("\"etl\"", "--over-builds");
    done(other.run("revert", "--writer", "etl", "--since", since, "--over-builds", "--wait"));
    done(night(other, "built", "--force=older,reverted,size"));
    assertThat(value(other, "default")).isEqualTo("built");
    done(night(other, "again"));
    assertThat(value(other, "default")).isEqualTo("again");
  }

  @Test
  void aJobWithANewCutIsNotAsked() throws IOException {
    follow();
    run("write", lines(SET.formatted("v", "junk", "")), "--name", "etl");
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    failOver("follow");

    done(other.run("cut", "--stamp", dir.resolve("job")));
    done(other.run("publish", build("next"), "--stamp", dir.resolve("job"), "--wait"));
  }
}
