package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.simkit.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;

/** A real agent that is killed and started again, and whose log tells what it was doing. */
final class KilledAgent implements AutoCloseable {
  enum Moment {
    STARTING,
    TAKING_OVER,
    CATCHING_UP,
    SWITCHING,
    FOLLOWING
  }

  final Path shared;
  private final Path log;
  private final List<String> arguments;
  private final int port = Ports.three();
  private Process process;
  private boolean successor;

  KilledAgent(String name, OneOrigin origin, Path dir, Path sharedParent) throws IOException {
    shared = sharedParent.resolve(name);
    log = dir.resolve(name + ".log");

    arguments =
        List.of(
            "subscriber",
            "--origin=" + origin.url(),
            "--name=" + name,
            "--dir=" + dir.resolve(name),
            "--share=" + shared,
            "--memory-cap=1GB",
            "--listen=127.0.0.1:" + port,
            "--http=127.0.0.1:" + (port + 1));
    start();
  }

  private void start() throws IOException {
    process =
        Launcher.launch(
            arguments, log, System.getProperty("agentFlags", "-XX:+UseSerialGC").split(" "));
  }

  long fileBytes() throws IOException {
    return Files.size(shared.resolve("default.table"));
  }

  Moment moment() throws IOException {
    String said = Files.readString(log, ISO_8859_1);
    assertThat(process.isAlive()).as(said).isTrue();
    assertThat(said).doesNotContain("not taking over", "diverged", " ERROR ");
    if (said.lastIndexOf("fetching") > said.lastIndexOf("switched to")) {
      return Moment.SWITCHING;
    } else if (said.contains("took over") || said.contains("switched to")) {
      assertThat(said.contains("took over")).as(said).isEqualTo(successor);
      return isReady() ? Moment.FOLLOWING : Moment.CATCHING_UP;
    }
    String maps = Files.readString(Path.of("/proc/" + process.pid() + "/maps"));
    return maps.contains("default.table") ? Moment.TAKING_OVER : Moment.STARTING;
  }

  private boolean isReady() {
    try (var _ = URI.create("http://127.0.0.1:" + (port + 1) + "/readyz").toURL().openStream()) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** Waits until it has come at least so far, and says how far. */
  Moment reach(Moment wanted) throws IOException {
    try {
      return await()
          .atMost(TableStory.LIMIT)
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(25))
          .until(this::moment, moment -> moment.compareTo(wanted) >= 0);
    } catch (ConditionTimeoutException e) {
      throw new AssertionError("never " + wanted + ": " + Files.readString(log, ISO_8859_1), e);
    }
  }

  /** Kills it and starts the next, and says what it was doing. */
  Moment replace() throws IOException {
    Moment moment = moment();
    close();
    successor = true;
    start();
    return moment;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
