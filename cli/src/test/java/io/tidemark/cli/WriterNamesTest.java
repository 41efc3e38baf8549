package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Credentials;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.origin.OriginOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log names each change's writer, by whichever way it came. */
@Timeout(120)
class WriterNamesTest {
  @TempDir static Path dir;
  private static OriginNode origin;

  @BeforeAll
  static void start() throws IOException {
    String out = pki("").toString();
    TableStory.done(
        Outcome.of(Map.of(), "credentials", "--out", out, "origin", "admin", "write", "etl=write"));
    TableStory.done(
        Outcome.of(Map.of(), "credentials", "--out", out, "--shared", "pods=subscriber+write"));
    var options = NodeOptions.loopback(dir.resolve("origin"), "origin", List.of());
    origin =
        OriginNode.start(
            options.withCredentials(Credentials.load(pki("origin"))), OriginOptions.of(Map.of()));
    // It takes writes a moment before it has the feature that names their writers.
    try (var origins = new Origins(List.of(origin.node().http()), Credentials.load(pki("admin")))) {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> origins.call(Call.get("/readyz")) != null);
    }
  }

  @AfterAll
  static void stop() {
    origin.close();
  }

  private static Path pki(String holder) {
    return dir.resolve("pki").resolve(holder);
  }

  private static Outcome as(String holder, String... args) {
    String url = origin.node().http();
    return Outcome.of(
        Map.of("TIDEMARK_ORIGIN", url, "TIDEMARK_CREDENTIALS", pki(holder).toString()), args);
  }

  @Test
  void anOperatorWhoIsBlockedCanRevert() throws Exception {
    TableStory.done(
        Outcome.of(Map.of(), "credentials", "--out", pki("").toString(), "alice=admin"));
    TableStory.done(as("alice", "table", "create", "own", "--no-builds"));
    Path file =
        Files.writeString(
            dir.resolve("wrong"), "{\"op\": \"put\", \"key\": \"k\", \"tags\": {}}\n");
    TableStory.done(as("alice", "write", file.toString(), "--table", "own"));
    TableStory.done(as("alice", "writers", "block", "alice", "--table", "own"));

    Outcome revert = as("alice", "revert", "--writer", "alice", "--since", "1h", "--table", "own");
    assertThat(revert.out()).as(revert.err()).contains("Published version 2");
  }

  @Test
  void eachLoadOfASmallFileHasANameOfItsOwn() throws Exception {
    Path file = Files.writeString(dir.resolve("small"), "{\"op\": \"delete\", \"key\": \"k\"}\n");
    long first = as("write", "write", file.toString(), "--json").json().path("first").asLong();
    TableStory.done(as("write", "write", file.toString()));
    TableStory.done(as("etl", "write", file.toString()));

    Outcome log = as("admin", "log", "--after", Long.toString(first - 1), "--positions");
    assertThat(
            log.out().lines().map(line -> Json.mapper().readTree(line).path("writer").asString("")))
        .doesNotHaveDuplicates()
        .satisfiesExactly(
            name -> assertThat(name).startsWith("write/"),
            name -> assertThat(name).startsWith("write/"),
            name -> assertThat(name).isEqualTo("etl"));
  }

  @ParameterizedTest
  @CsvSource({
    "etl,   etl,     etl,          etl,          etl",
    "write, '',      named-write,  source-write, load-write",
    "pods,  '',      named-pods,   source-pods,  load-pods"
  })
  void aCertificateOfItsOwnNamesTheWriterAndOtherwiseItsOwnWordDoes(
      String holder, String generated, String named, String source, String load) throws Exception {
    List<String> urls = List.of(origin.node().http());
    long after;
    try (Writer writer = Writer.builder().origins(urls).credentials(pki(holder)).connect()) {
      after = writer.write(Change.delete("k")).get().last() - 1;
    }
    try (var origins = new Origins(urls, Credentials.load(pki(holder)))) {
      for (String body :
          List.of(
              "{'writer': 'named-%s', 'seq': 1, 'changes': [{'op': 'delete', 'key': 'k'}]}",
              "{'source': 'source-%s', 'after': -1, 'through': 0, 'changes': [{'op': 'delete', 'key': 'k', 'offset': 0}]}")) {
        byte[] json = body.formatted(holder).replace('\'', '"').getBytes(UTF_8);
        origins.call(Call.post("/v1/changes").json(json));
      }
    }
    Path file = Files.writeString(dir.resolve(holder), "{\"op\": \"delete\", \"key\": \"k\"}\n");
    TableStory.done(as(holder, "write", file.toString(), "--name", "load-" + holder));

    Outcome log = as("admin", "log", "--after", Long.toString(after), "--positions");

    assertThat(
            log.out().lines().map(line -> Json.mapper().readTree(line).path("writer").asString("")))
        .containsExactly(generated, named, source, load);
  }
}
