package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.core.Change;
import io.tidemark.core.Tags;
import io.tidemark.store.ReaderProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A real agent and its readers, with the namespaces and users that containers have. Needs root. */
class AgentInContainerNightsTest extends AgentStory {
  private Process agent;

  @AfterEach
  void killAgent() throws InterruptedException {
    if (agent != null) {
      agent.destroyForcibly().waitFor();
    }
  }

  private void startAgent(String... prefix) throws IOException {
    ReaderProcess.assumePossible(prefix);
    run("publish", build("first"), "--at", 0);
    var arguments =
        List.of(
            "subscriber",
            "--origin=" + origin.url(),
            "--dir=" + dir.resolve("agent"),
            "--share=" + shared,
            "--listen=127.0.0.1:0",
            "--http=127.0.0.1:0");
    agent = Launcher.launchBehind(List.of(prefix), arguments, dir.resolve("agent.log"));
  }

  @Test
  void readersOfAnotherUserOrClockGetItsRowsAndTheirTrueAge() throws Exception {
    String[] stranger =
        ("unshare --time --boottime 5000 --net --ipc --pid --fork --mount-proc env ASAN_OPTIONS=detect_leaks=0"
                + " setpriv --reuid 65534 --clear-groups --regid "
                + Files.getAttribute(dir, "unix:gid"))
            .split(" ");
    ReaderProcess.assumePossible(stranger);
    long startNanos = System.nanoTime();
    startAgent("unshare", "--time", "--boottime", "90000");
    for (Path folder : List.of(dir, shared)) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    try (Subscriber reader = Subscriber.attach(shared);
        var inC = new ReaderProcess(ReaderProcess.Language.C, dir, shared, stranger)) {
      reader.awaitPosition(put("default", "second"), LIMIT);
      killAgent();
      long killedNanos = System.nanoTime();
      Path answer = dir.resolve("answer");
      Launcher.launchBehind(
              List.of("unshare", "--time", "--boottime", "7000"),
              List.of("get", "k", "--json", "--attach=" + shared),
              answer)
          .waitFor();
      long downMillis = (System.nanoTime() - killedNanos) / 1_000_000;
      inC.ask("attach", "default").ok();
      inC.ask("open").ok();
      var ages =
          List.of(inC.ask("staleness").number(0), reader.status().health().stalenessMillis());
      long allMillis = (System.nanoTime() - startNanos) / 1_000_000;

      assertThat(inC.ask("get", "k").ok())
          .containsExactly(ReaderProcess.show(Tags.of(Map.of("v", "second"))));
      assertThat(ages).allSatisfy(age -> assertThat(age).isBetween(downMillis, allMillis));
      String said = Files.readString(answer).replaceAll("(?s).*staleness_ms\\D+(\\d+).*", "$1");
      assertThat(Long.parseLong(said)).isBetween(1L, allMillis);
    }
  }

  @Test
  void onAFullTmpfsItStartsAndSharesItsTableOnceThereIsRoom() throws Exception {
    startAgent(
        "unshare",
        "--mount",
        "sh",
        "-c",
        "mount -t tmpfs -o size=32m none \"$0\" && fallocate -l 32M \"$0/filler\" && exec \"$@\"",
        "" + shared);
    await()
        .atMost(LIMIT)
        .until(() -> Files.readString(dir.resolve("agent.log")).contains("waiting for room"));
    Path inside = Path.of("/proc/" + agent.pid() + "/root" + shared);
    Files.delete(inside.resolve("filler"));
    try (Subscriber reader = Subscriber.attach(inside)) {
      reader.awaitReady(LIMIT);
      assertThat(value(reader)).isEqualTo("first");
    }
  }

  @Test
  void whileOthersFillItsTmpfsItSaysSoAndItsReadersGoOn() throws Exception {
    startAgent(
        "unshare",
        "--mount",
        "sh",
        "-c",
        "mount -t tmpfs -o size=32m none \"$0\" && exec \"$@\"",
        "" + shared);
    Path inside = Path.of("/proc/" + agent.pid() + "/root" + shared);
    try (Subscriber reader = Subscriber.attach(inside)) {
      reader.awaitReady(LIMIT);
      Path filler = inside.resolve("filler");
      assertThatThrownBy(() -> Files.write(filler, new byte[32 << 20]))
          .hasMessageContaining("No space");
      write(
          "default",
          IntStream.range(0, 100)
              .mapToObj(i -> Change.put("r" + i, Map.of("t", "x".repeat(50_000))))
              .toList());
      long last = put("default", "second");

      await()
          .atMost(LIMIT)
          .until(
              () -> Files.readString(dir.resolve("agent.log")).contains("changes are not applied"));
      assertThat(value(reader)).isEqualTo("first");
      assertThat(reader.status().health().stalenessMillis()).isGreaterThan(1000);
      Files.delete(filler);
      reader.awaitPosition(last, LIMIT);
      assertThat(value(reader)).isEqualTo("second");
    }
  }
}
