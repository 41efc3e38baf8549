package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class TakenAddressTest {
  @TempDir Path dir;

  @Test
  @ExpectedToFail(
      "a command that has just started knows no log, and writes into any at its address")
  void aJobsNextRunSavesNothingInAnotherClusterThatHasTakenTheAddress() throws IOException {
    try (var ours = new OneOrigin(dir.resolve("ours"));
        var theirs = new OneOrigin(dir.resolve("theirs"));
        var gate = new Gate()) {
      String address = gate.before(ours.url());
      gate.open();
      delete("monday", address);
      assertThat(ours.head()).isOne();

      gate.leadTo(theirs.url());
      delete("tuesday", address);

      assertThat(theirs.head()).as("changes saved in the other cluster").isZero();
    }
  }

  @Test
  @ExpectedToFail("a request with no Tidemark-Log header names no cluster")
  void norDoesAnHttpCaller() throws IOException {
    try (var ours = new OneOrigin(dir.resolve("ours"));
        var theirs = new OneOrigin(dir.resolve("theirs"));
        var gate = new Gate()) {
      String address = gate.before(ours.url());
      gate.open();
      post("monday", address);
      assertThat(ours.head()).isOne();

      gate.leadTo(theirs.url());
      post("tuesday", address);

      assertThat(theirs.head()).as("changes saved in the other cluster").isZero();
    }
  }

  private static void post(String writer, String address) {
    String body =
        "{\"writer\": \"%s\", \"seq\": 1, \"changes\": [{\"op\": \"delete\", \"key\": \"k\"}]}"
            .formatted(writer);
    try (var http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create(address + "/v1/changes"))
              .POST(HttpRequest.BodyPublishers.ofString(body));
      http.sendAsync(
              request.version(HttpClient.Version.HTTP_1_1).build(),
              HttpResponse.BodyHandlers.discarding())
          .join();
    }
  }

  @Test
  void aCommandKeepsToTheLogThatMostOfItsAddressesName() throws IOException {
    try (var ours = new OneOrigin(dir.resolve("ours"));
        var theirs = new OneOrigin(dir.resolve("theirs"));
        var gate = new Gate();
        var down = new Gate()) {
      String table = Files.writeString(dir.resolve("t.jsonl"), "{\"key\": \"k\"}").toString();
      String two = theirs.url() + "," + ours.url();
      assertThat(Outcome.at(two, "publish", table, "--at", "0").err())
          .contains("different clusters");

      String three = two + "," + gate.before(ours.url());
      gate.open();
      assertThat(Outcome.at(three, "publish", table, "--at", "0").code()).isZero();
      assertThat(ours.rows()).hasSize(1);
      assertThat(theirs.run("versions", "--json").out())
          .isNotEqualTo(ours.run("versions", "--json").out());

      String shut = down.before(ours.url());
      assertThat(Outcome.at(shut + "," + ours.url(), "versions").code()).isZero();
    }
  }

  private void delete(String key, String address) throws IOException {
    String change = "{\"op\": \"delete\", \"key\": \"%s\"}\n".formatted(key);
    Outcome.at(address, "write", Files.writeString(dir.resolve(key + ".jsonl"), change).toString());
  }
}
