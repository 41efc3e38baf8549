package io.tidemark.cli.accidents;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.OneOrigin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The origin has the folder that release 0.2.0 left in released/make-loads-9d193e5a.py. */
class ReleaseTwoLoadsTest {
  @TempDir Path dir;
  private ProcessCluster cluster;

  @BeforeEach
  void start() throws Exception {
    ReleasedSite.unpack("loads-9d193e5a", dir);
    cluster = ReleasedSite.origins(dir, 1).start();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void otherBytesAreAQuestionUntilThoseLoadsAreGivenUp() throws Exception {
    Path monday = corrected("monday");
    assertThat(cluster.attempt("write", monday, "--name", "a").err()).contains("0.2.0", "--again");
    cluster.run("write", dir.resolve("tuesday"), "--name", "b", "--resume");
    assertThat(cluster.attempt("write", monday, "--name", "a").err()).contains("0.2.0", "--again");
    assertThat(head()).isEqualTo(6);

    cluster.run("write", monday, "--name", "a", "--again");
    assertThat(cluster.attempt("write", monday, "--name", "c").err()).contains("--forget-oldest");
    assertThat(head()).isEqualTo(9);

    cluster.run("write", monday, "--name", "c", "--forget-oldest");
    cluster.run("write", monday, "--name", "d");
    assertThat(head()).isEqualTo(15);
  }

  @Test
  void aFileThatIsCorrectedAfterThatAnswerIsAQuestionToo() throws Exception {
    cluster.attempt("write", corrected("monday"), "--name", "a", "--again");
    long head = head();
    cluster.attempt("write", corrected("tuesday"), "--name", "b");
    assertThat(head()).isEqualTo(head);
  }

  @Test
  void soAreTheyAfterARestore() throws Exception {
    Path backup = dir.resolve("backup");
    await()
        .until(() ->
            cluster
                .run("status", "--json")
                .json()
                .path("features")
                .valueStream()
                .allMatch(each -> each.path("enabled").asBoolean()));
    cluster.run(
        "publish",
        Files.writeString(dir.resolve("rows.jsonl"), "{\"key\": \"a\", \"tags\": {}}\n"),
        "--at",
        0,
        "--wait");
    cluster.run("backup", "--to", backup);
    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      assertThat(restored.run("restore", "--from", backup).code()).isZero();
      Path monday = corrected("monday");
      assertThat(restored.run("write", monday, "--name", "a").err())
          .contains("0.2.0", "--forget-oldest");
      assertThat(restored.run("write", monday, "--name", "a", "--forget-oldest").code()).isZero();
      assertThat(restored.run("write", monday, "--name", "b").code()).isZero();
    }
  }

  private Path corrected(String name) throws IOException {
    Path file = dir.resolve(name);
    return Files.writeString(file, Files.readString(file).replaceFirst("1}", "2}"));
  }

  private long head() throws Exception {
    return cluster.run("log", "--after", 0).out().lines().count();
  }
}
