package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.client.watch.Watch;
import io.tidemark.client.watch.WatchEvent;
import io.tidemark.core.Change;
import io.tidemark.core.Slice;
import io.tidemark.core.Tags;
import io.tidemark.formats.Json;
import io.tidemark.node.NodeOptions;
import io.tidemark.sidecar.SidecarNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Watching from Java, over HTTP and with the command, against a real origin. */
class WatchingTest extends TableStory {
  /** The rows that change until the watch has reached this version and position. */
  private static List<String> until(Watch watch, long version, long position) throws Exception {
    var seen = new ArrayList<String>();
    while (true) {
      WatchEvent event = watch.take();
      if (event instanceof WatchEvent.Changed row) {
        seen.add(text(row));
      } else if (event instanceof WatchEvent.Reset) {
        seen.add("reset");
      } else if (event instanceof WatchEvent.Synced at
          && at.version() >= version
          && at.position() >= position) {
        return seen;
      }
    }
  }

  private static String text(WatchEvent.Changed row) {
    return "%s %s %s"
        .formatted(
            row.keyText(),
            row.before() == null ? "-" : row.before().toMap(),
            row.after() == null ? "-" : row.after().toMap());
  }

  @Test
  void aBidderHearsOfWritesBuildsRollbacksErasuresAndExpiry() throws Exception {
    try (Subscriber host = holding("default").start();
        Watch watch = host.watch("k")) {
      assertThat(watch.take()).isInstanceOf(WatchEvent.Paused.class);
      run("publish", build("1"), "--at", 0, "--one-wave", "--wait");
      assertThat(until(watch, 1, 0)).containsExactly("reset", "k - {v=1}");
      run("publish", build("2"), "--at", 0, "--one-wave", "--wait");
      assertThat(until(watch, 2, 0)).containsExactly("k {v=1} {v=2}");
      long at =
          write(
              "default", List.of(Change.increment("k", "n", 1), Change.increment("other", "n", 1)));
      assertThat(until(watch, 2, at)).containsExactly("k {v=2} {n=1, v=2}");
      run("rollback");
      assertThat(until(watch, 3, at)).containsExactly("k {n=1, v=2} {n=1, v=1}");
      at = write("default", List.of(Change.erase("k")));
      assertThat(until(watch, 3, at)).containsExactly("k {n=1, v=1} -");

      write("default", List.of(Change.put("k2", Map.of("v", "3")).withTtl(Duration.ofSeconds(8))));
      var timed = new ArrayList<String>();
      while (timed.size() < 2) {
        if (watch.take() instanceof WatchEvent.Changed row) {
          timed.add(text(row));
        }
      }
      assertThat(timed).containsExactly("k2 - {v=3}", "k2 {v=3} -");
      try (View view = host.view()) {
        assertThat(view.get("k2")).isNull();
      }
    }
  }

  @Test
  void theCommandFindsASubscriberAndPrintsItsRows() throws Exception {
    create("campaigns");
    byte[] binary = {(byte) 0xff, 1};
    long at =
        write(
            "campaigns",
            List.of(
                Change.put("é+ &1", Map.of("v", "\u202e"))
                    .withDeadline(Instant.ofEpochSecond(4_000_000_000L)),
                Change.put(binary, Tags.EMPTY)));
    try (SidecarNode node = sidecar("campaigns")) {
      await()
          .atMost(LIMIT)
          .until(() ->
              origin
                      .run("status", "--table", "campaigns", "--json")
                      .json()
                      .at("/totals/states/live")
                      .asInt(0)
                  == 1);
      assertThat(
              run("watch", "--table", "campaigns", "--prefix", "é+ &", "--until", at)
                  .out()
                  .replace('"', '\'')
                  .lines())
          .hasSizeGreaterThan(2)
          .filteredOn(line -> line.contains("changed"))
          .containsExactly(
              "{'event':'changed','key':'é+ &1','before':null,'after':{'v':'\\u202e'},'after_expires':{'v':4000000000}}");

      String url = node.node().http();
      assertThat(
              run(
                      "watch",
                      "--table=campaigns",
                      "--subscriber",
                      url,
                      "--prefix=/w==",
                      "--base64",
                      "--until",
                      at)
                  .out())
          .contains("\"key\":{\"base64\":\"/wE=\"},\"before\":null,\"after\":{}");
      assertThat(
              run("watch", "--table=campaigns", "--subscriber", url, "--changes-only", "--until=0")
                  .out())
          .doesNotContain("changed");
      assertThat(origin.run("watch", "--subscriber", url).err()).contains("does not hold");
      assertThat(
              origin
                  .run(
                      "watch",
                      "--table=campaigns",
                      "--subscriber",
                      url,
                      "--prefix",
                      "x".repeat(2000))
                  .err())
          .contains("the prefix cannot be used");
    }
  }

  @Test
  void aSliceSaysWhichItIsAndADropEndsTheWatch() throws Exception {
    create("campaigns");
    List<String> keys = IntStream.range(0, 50).mapToObj(i -> "c" + i).toList();
    long at = write("campaigns", keys.stream().map(key -> Change.put(key, Map.of())).toList());
    try (SidecarNode node =
            SidecarNode.start(
                NodeOptions.loopback(dir.resolve("sidecar"), "sidecar", List.of(origin.url())),
                Subscriber.builder().tables("campaigns:1/2"),
                null);
        HttpClient http = HttpClient.newHttpClient()) {
      node.subscriber().table("campaigns").awaitPosition(at, LIMIT);
      try (Stream<String> body = watch(http, node).body()) {
        Iterator<JsonNode> events = body.map(Json.mapper()::readTree).iterator();
        assertThat(events.next().path("slice").asString()).isEqualTo("1/2");
        var seen = new ArrayList<String>();
        for (JsonNode event = events.next(); event.has("key"); event = events.next()) {
          seen.add(event.path("key").asString());
        }
        assertThat(seen)
            .containsExactlyInAnyOrderElementsOf(
                keys.stream().filter(key -> Slice.holding(key, 2).index() == 1).toList());

        await()
            .atMost(LIMIT)
            .untilAsserted(() ->
                assertThat(run("status", "--table", "campaigns").out())
                    .containsPattern("SLICE .*\n1/2 .*B +1 live"));

        run("table", "drop", "campaigns", "--yes");
        var rest = new ArrayList<JsonNode>();
        events.forEachRemaining(rest::add);
        assertThat(rest.getLast().path("error").asString()).isEqualTo("not_held");
      }
    }
  }

  @Test
  void aSidecarBoundsItsWatchesAndTakesBackThoseWhoseCallersHaveGone() throws Exception {
    create("campaigns");
    try (SidecarNode node = sidecar("campaigns");
        HttpClient http = HttpClient.newHttpClient()) {
      var answers = new ArrayList<HttpResponse<Stream<String>>>();
      do {
        answers.add(watch(http, node));
      } while (answers.getLast().statusCode() == 200 && answers.size() < 100);
      answers.forEach(answer -> answer.body().close());
      assertThat(answers).hasSizeGreaterThan(8);
      assertThat(answers.getLast().statusCode()).isEqualTo(429);
      await()
          .atMost(LIMIT)
          .until(() -> {
            var answer = watch(http, node);
            answer.body().close();
            return answer.statusCode() == 200;
          });
    }
  }

  @Test
  void aSidecarThatStopsEndsItsWatchesWithAnErrorLine() throws Exception {
    create("campaigns");
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<Stream<String>> answer;
      try (SidecarNode node = sidecar("campaigns")) {
        node.subscriber().awaitReady(LIMIT);
        answer = watch(http, node);
      }
      assertThat(answer.body().toList().getLast()).contains("unavailable", "stopping");
    }
  }

  private static HttpResponse<Stream<String>> watch(HttpClient http, SidecarNode node)
      throws Exception {
    URI url = URI.create(node.node().http() + "/v1/watch?table=campaigns&prefix=c");
    return http.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofLines());
  }
}
