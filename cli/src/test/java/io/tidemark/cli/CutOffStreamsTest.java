package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a command saves is whole, behind a proxy that hides a cut and through a power cut. */
class CutOffStreamsTest {
  @TempDir static Path shared;
  static OneOrigin origin;
  static int seq;

  @TempDir Path dir;

  @BeforeAll
  static void start() throws IOException {
    origin = new OneOrigin(shared, "{\"key\":\"u\",\"tags\":{\"n\":\"1\"}}\n");
    writeTwo();
  }

  @AfterAll
  static void stop() {
    origin.close();
  }

  private static void writeTwo() {
    origin.write(
        """
        {"writer": "w", "seq": %d, "changes": [{"op": "increment", "key": "a", "name": "n", "by": 1},
          {"op": "increment", "key": "b", "name": "n", "by": 1}]}\
        """
            .formatted(++seq));
  }

  @Test
  void anExportOrALogThatIsCutOffLeavesNoFile() throws IOException {
    try (var proxy = new HttpProxy(origin.url())) {
      for (String command : List.of("export", "log")) {
        Path file = dir.resolve(command);
        boolean rows = command.equals("export");
        String[] args = {command, rows ? "--at=" + origin.head() : "--after=0", "-o=" + file};
        proxy.cut("/v1/" + command);
        assertThat(Outcome.at(proxy.url(), args).err()).contains("the output is incomplete");
        assertThat(file).doesNotExist();

        assertThat(Outcome.at(proxy.url(), args).code()).isZero();
        assertThat(Files.readAllLines(file)).hasSize(rows ? 3 : (int) origin.head());
      }
    }
  }

  @Test
  void aBackupThatIsCutOffStartsAgain() throws IOException {
    try (var proxy = new HttpProxy(origin.url())) {
      proxy.cut("/v1/export");
      Outcome taken = Outcome.at(proxy.url(), "backup", "--to=" + dir.resolve("b"), "--json");
      assertThat(taken.json().path("rows").asLong()).as(taken.err()).isEqualTo(3);
    }
  }

  @Test
  void aFollowerTakesNoPartOfATableOrOfAWrite() throws IOException {
    try (var proxy = new HttpProxy(origin.url());
        var standby = new OneOrigin(dir)) {
      Object[] follow = {"follow", "--from", proxy.url(), "--until-end"};
      proxy.cut("/v1/export");
      assertThat(standby.run(follow).err()).contains("retrying");
      assertThat(standby.rows()).containsExactlyInAnyOrderElementsOf(origin.rows());

      writeTwo();
      proxy.cut("/v1/log");
      assertThat(standby.run(follow).err()).contains("retrying");
      assertThat(standby.rows()).containsExactlyInAnyOrderElementsOf(origin.rows());
    }
  }

  @Test
  void aCallerOverHttp10MustAskForTheCount() throws IOException {
    assertThat(overHttp10("/v1/log?after=0")).contains(" 400 ", "proxy_http_version");
    assertThat(overHttp10("/v1/log?after=0&through=2&count=true")).endsWith("\n{\"lines\":2}\n");
  }

  private static String overHttp10(String target) throws IOException {
    URI url = URI.create(origin.url());
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      String request = "GET " + target + " HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void aStampAndAnOutputAreSyncedBeforeTheyGetTheirNames() throws IOException {
    Path input = dir.resolve("input");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      origin.run("cut", "--stamp", input);
      origin.run("export", "--stamp", input, "--output", input.resolve("rows.jsonl"));
      recording.dump(dir.resolve("syncs.jfr"));
    }
    var synced = new ArrayList<String>();
    RecordingFile.readAllEvents(dir.resolve("syncs.jfr"))
        .forEach(event -> synced.add(String.valueOf(event.getString("path"))));
    assertThat(synced)
        .anyMatch(path -> path.startsWith(input + "/._stamp.json."))
        .anyMatch(path -> path.startsWith(input + "/.rows.jsonl."))
        .contains(input + "/.");
  }
}
