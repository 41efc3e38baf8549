package io.tidemark.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite;
import io.tidemark.api.write.LineMessage;
import io.tidemark.cli.OneOrigin;
import io.tidemark.client.http.Call;
import io.tidemark.client.write.Carrier;
import io.tidemark.core.Change;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The origins are lost and restored around the request that marks a run as finished. */
class RunRestoreTest {
  @TempDir Path dir;
  private OneOrigin lost;
  private OneOrigin restored;
  private OneOrigin origin;
  private LineMessage.Former former;
  private Run run;
  private Consumer<Call> beforeFinish = _ -> {};

  @BeforeEach
  void start() throws IOException {
    lost = new OneOrigin(dir.resolve("lost"));
    restored = new OneOrigin(dir.resolve("restored"));
    origin = lost;
    origin.run("publish", Files.writeString(dir.resolve("t.jsonl"), "{\"key\": \"k\"}"), "--at", 0);
  }

  @AfterEach
  void stop() {
    lost.close();
    restored.close();
  }

  private void backUp() {
    var status = lost.call(Call.get("/v1/status"));
    former =
        new LineMessage.Former(
            UUID.fromString(status.path("log_id").asString()), status.path("head").asLong());
    assertThat(lost.run("backup", "--to", dir.resolve("backup")).code()).isZero();
  }

  private void restore() {
    assertThat(restored.run("restore", "--from", dir.resolve("backup")).code()).isZero();
    origin = restored;
    beforeFinish = _ -> {};
    run.onNewLog(former.logId(), former);
  }

  private void increment(Run.Repeat repeat) throws Exception {
    Carrier carrier =
        (call, _, _) -> {
          var write = BookmarkedWrite.fromBytes(call.bytes());
          if (write.seq() > 0 && write.note().equals(Bookmark.FINISHED)) {
            beforeFinish.accept(call);
          }
          return CompletableFuture.completedFuture(origin.http().call(call));
        };
    Function<String, Marker> markers = name -> new Marker(carrier, Duration.ofMinutes(1), name);
    try (var input = new Spool()) {
      input.add(1, Change.increment("k", "n", 1));
      run =
          new Run(
              input,
              "write/a",
              markers,
              new Relatives(markers.apply("start/a")),
              null,
              repeat,
              _ -> {});
      run.save(_ -> {});
    }
  }

  private void assertCounts(int count) {
    assertThat(origin.rows()).singleElement().asString().contains("\"n\":\"" + count + "\"");
  }

  @Test
  void aRunThatHadFinishedInTheBackupIsNotSavedAgain() throws Exception {
    beforeFinish =
        finish -> {
          lost.http().call(finish);
          backUp();
          restore();
        };
    increment(Run.Repeat.ASK);
    assertCounts(1);
  }

  @Test
  void aRunThatTheBackupLacksIsSavedAgain() throws Exception {
    backUp();
    beforeFinish = _ -> restore();
    increment(Run.Repeat.ASK);
    assertCounts(1);
  }

  @Test
  void aNewCommandIsNotTakenForTheRetryOfOneThatTheBackupHolds() throws Exception {
    beforeFinish = _ -> backUp();
    increment(Run.Repeat.AGAIN);
    restore();

    assertThatThrownBy(() -> increment(Run.Repeat.AGAIN)).hasMessageContaining("--resume");
    increment(Run.Repeat.RESUME);
    assertCounts(1);
    increment(Run.Repeat.AGAIN);
    assertCounts(2);
  }
}
