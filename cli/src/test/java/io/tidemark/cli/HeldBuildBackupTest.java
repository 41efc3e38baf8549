package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup has the live table, which still holds what a held build was forced to go without. */
class HeldBuildBackupTest {
  private static final String ROW = "{\"key\":\"u\",\"tags\":{\"n\":\"1\"}}";
  private static final String ADD =
      "\"op\": \"increment\", \"key\": \"u\", \"name\": \"n\", \"by\": 1";

  @TempDir Path dir;
  OneOrigin origin;
  private int restores;

  @BeforeEach
  void start() throws IOException {
    origin = new OneOrigin(dir, ROW);
    origin.write(
        """
        {"source": "t-0", "after": -1, "through": 0, "changes": [],
         "unusable": [{"offset": 0, "error": "bad"}]}\
        """);
  }

  @AfterEach
  void stop() {
    origin.close();
  }

  private static void ok(Outcome outcome) {
    assertThat(outcome.code()).as(outcome.err()).isZero();
  }

  private Outcome publish(String... more) throws IOException {
    Path offsets = Files.writeString(dir.resolve("offsets.json"), "{\"t-0\": 0}");
    Path file = Files.writeString(dir.resolve("night.jsonl"), ROW);
    Stream<Object> words = Stream.of("publish", file, "--at-offsets", offsets);
    return origin.run(Stream.concat(words, Stream.of(more)).toArray());
  }

  private void restore() throws IOException {
    Path backup = dir.resolve("backup-" + ++restores);
    ok(origin.run("backup", "--to", backup));
    origin.close();
    origin = new OneOrigin(dir.resolve("restored-" + restores));
    ok(origin.run("restore", "--from", backup));
  }

  private void replay() throws IOException {
    String id = origin.call(Call.get("/v1/set-aside")).at("/records/0/id").asString();
    Path mended = Files.writeString(dir.resolve("mended.json"), "{" + ADD + "}");
    ok(origin.run("set-aside", "replay", id, "--value", mended));
  }

  private void writeAndRestore() throws IOException {
    origin.write("{\"writer\": \"w\", \"seq\": 1, \"changes\": [{" + ADD + "}]}");
    restore();
  }

  @Test
  void withNoHeldBuildARestoreAsksAboutAReplay() throws IOException {
    replay();
    restore();
    assertThat(publish().err()).contains("--force=replayed");
  }

  @Test
  void soItDoesBesideAHeldOne() throws IOException {
    replay();
    ok(publish("--force=replayed", "--hold"));
    restore();
    assertThat(publish().err()).contains("--force=replayed");
  }

  @Test
  void withNoHeldBuildASecondRestoreAsksAboutTheFirstLogsWrites() throws IOException {
    writeAndRestore();
    restore();
    assertThat(publish().err()).contains("--force=former");
  }

  @Test
  void soDoesOneBesideAHeldBuild() throws IOException {
    writeAndRestore();
    ok(publish("--force=former", "--hold"));
    restore();
    assertThat(publish().err()).contains("--force=former");
  }

  @Test
  void neitherIsAskedOnceTheForcedBuildIsLive() throws IOException {
    replay();
    writeAndRestore();
    ok(publish("--force=replayed,former", "--wait"));
    restore();
    ok(publish());
  }

  @Test
  void aRestoreBesideAHeldBuildAsksAboutTheGapThatItWasForcedAcross() throws IOException {
    origin.write(
        """
        {"source": "t-0", "after": 0, "through": 9, "changes": [],
         "unusable": [{"offset": 1, "last": 9, "records": 9, "error": "expired"}]}
        """);
    ok(publish("--force=gap", "--hold"));
    restore();
    assertThat(publish().err()).contains("--force=gap");
  }
}
