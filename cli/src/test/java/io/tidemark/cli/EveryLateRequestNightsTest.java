package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.status.Drops;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.LineMessage;
import io.tidemark.client.Writer;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.codec.Decoder;
import io.tidemark.simkit.Ports;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A proxy keeps a copy of every request, and delivers each after its sender has gone. */
@EnabledIfSystemProperty(named = "long", matches = "true")
class EveryLateRequestNightsTest {
  /** Fields that the clock or retention changes. */
  private static final String BY_TIME = "(_ms|now|last_contact|snapshot_\\w+|delta_bytes)\":[^,}]+";

  /** So that no command can pass the proxy by unnoticed. */
  private static final String KINDS =
      """
      /v1/adopt /v1/changes /v1/cuts /v1/drops /v1/forget /v1/origins/add /v1/origins/remove
      /v1/publish /v1/publish/rows /v1/publish/end /v1/publish/commit /v1/rollback
      /v1/rollout/pause /v1/rollout/resume /v1/seed /v1/seed/finish /v1/set-aside/dismiss
      /v1/set-aside/replay /v1/sources/retire /v1/table-tickets /v1/tables/gone /v1/tables/t
      /v1/tables/t/limits /v1/tickets /v1/writers /v1/feeds/proof /v1/cuts/prepare
      line:/v1/bookmarks line:/v1/changes line:/v1/writers
      """;

  private static final String KINDS_AT_A_STANDBY =
      "/v1/seed /v1/seed/finish /v1/copies/level /v1/copies/features /v1/feeds/token line:/v1/copies";

  private static final String FIRST_ROW = "{\"key\": \"a\", \"tags\": {\"n\": \"0\"}}\n";

  @TempDir Path dir;
  private OneOrigin origin;
  private HttpProxy proxy;
  private LineTap tap;
  private String via;

  @BeforeEach
  void start() throws IOException {
    origin = OneOrigin.awaitingRestore(dir);
    proxy = new HttpProxy(origin.url());
    tap = new LineTap(origin.url(), proxy.url());
    via = tap.url();
  }

  @AfterEach
  void stop() throws IOException {
    tap.close();
    proxy.close();
    origin.close();
  }

  @Test
  void noCopyUndoesOrRepeatsAnything() throws IOException {
    Path backup = backUpAnotherCluster();
    via = tap.url();
    run("restore --from " + backup);
    live(1);
    run("cut release " + origin.call(Call.get("/v1/cuts")).at("/cuts/0/position").asLong());
    run("sources retire s1");
    run("table limit t --max-rate 5");
    run("table drop t --yes");
    run("table create gone");
    via = origin.url();
    run("table drop gone --yes");
    live(2);
    assertThat(deliverEveryCopy()).contains(KINDS.split("\\s+"));
  }

  @Test
  void norDoesOneOfAFollowersOnceItsStandbyHasTakenOver() throws IOException {
    Path home = Files.createDirectory(dir.resolve("primary"));
    try (var primary = new OneOrigin(home, FIRST_ROW)) {
      for (int day = 1; day <= 3; day++) {
        via = primary.url();
        writeOnLines(day);
        via = tap.url();
        run("follow --until-end --from " + primary.url());
      }
    }
    deliverEveryCopy();
    via = origin.url();
    run("sources retire " + Copy.SOURCE);
    writeOnLines(4);
    assertThat(deliverEveryCopy()).contains(KINDS_AT_A_STANDBY.split(" "));
  }

  @Test
  void aFollowersRollbackHasATicketToo() throws IOException {
    Path home = Files.createDirectory(dir.resolve("primary"));
    Path bad = Files.writeString(home.resolve("bad.jsonl"), "{\"key\": \"bad\", \"tags\": {}}\n");
    try (var primary = new OneOrigin(home, FIRST_ROW)) {
      via = tap.url();
      run("follow --until-end --from " + primary.url());
      for (String order : List.of("publish --at 0 --force=size " + bad, "rollback")) {
        via = primary.url();
        run(order + " --wait");
        via = tap.url();
        run("follow --reload --until-end --from " + primary.url());
      }
    }
    assertThat(proxy.last("/v1/rollback").target()).contains("undo-for-v3", "ticket=");
  }

  @Test
  void norDoesOneOfAProofOnceItsFeedIsRetired() throws IOException {
    Path home = Files.createDirectory(dir.resolve("fed"));
    try (var fed = new OneOrigin(home)) {
      Call proof = Call.post("/v1/feeds/proof").json("{\"feed\": \"f\"}".getBytes(UTF_8));
      fed.call(proof);
      via = fed.url();
      run("sources retire f");
      assertThat(catchThrowable(() -> fed.call(proof))).hasMessageContaining("was retired");
      assertThat(fed.call(Call.get("/v1/feeds")).path("feeds")).isEmpty();

      // As a running connector of release 0.4.1 does.
      await()
          .pollInterval(Duration.ofMillis(200))
          .ignoreExceptions()
          .until(() -> fed.call(proof).has("proved"));
      assertThat(fed.call(Call.get("/v1/feeds")).path("feeds")).hasSize(1);
    }
  }

  /** None may change anything. Returns their kinds. */
  private Set<String> deliverEveryCopy() {
    Map<String, Object> before = state();
    var paths = new TreeSet<String>();
    for (Call copy : proxy.orders()) {
      // A part of an upload that has ended gets 503 however often it is sent.
      Call late = copy.target().startsWith("/v1/publish/") ? copy.retryFor(Duration.ZERO) : copy;
      Throwable refusal = catchThrowable(() -> origin.http().open(late).close());
      assertThat(state()).as("after %s: %s", copy.target(), refusal).isEqualTo(before);
      paths.add(copy.target().replaceAll("\\?.*|/[a-z-]*[0-9a-f-]{16,}", ""));
    }
    for (byte[] copy : tap.messages()) {
      String path = "line:" + LineMessage.Head.decode(new Decoder(copy)).path();
      int status = tap.deliver(copy).status();
      assertThat(status).as("%s is understood", path).isNotIn(400, 404);
      assertThat(state()).as("after %s: %d", path, status).isEqualTo(before);
      paths.add(path);
    }
    return paths;
  }

  /** A {@code Writer}, a named load and a file of puts. */
  private void writeOnLines(int day) throws IOException {
    try (Writer writer = Writer.connect(via)) {
      writer.write(Change.increment("a", "n", 1)).join();
      writer.write(Change.put("c", Map.of("n", "" + day))).join();
    }
    String increment =
        "{\"op\": \"increment\", \"key\": \"a\", \"name\": \"n\", \"by\": %d}\n".formatted(day);
    String put = "{\"op\": \"put\", \"key\": \"d\", \"tags\": {\"n\": \"%d\"}}\n".formatted(day);
    Path counts = Files.writeString(dir.resolve("counts.jsonl"), increment);
    run("write %s --name day-%d".formatted(counts, day));
    run("write " + Files.writeString(dir.resolve("puts.jsonl"), put));
  }

  private Path backUpAnotherCluster() throws IOException {
    Path home = Files.createDirectory(dir.resolve("former"));
    try (var former = new OneOrigin(home, FIRST_ROW)) {
      via = former.url();
      run("table create old");
      run("table drop old --yes");
      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> former.call(Call.get(Drops.PATH)).toString().contains(Features.STRICT_RULES));
      run("backup --all-tables --to " + home.resolve("backup"));
    }
    return home.resolve("backup");
  }

  /** A day on which every kind of request is sent. It ends with a build held, and a cut open. */
  private void live(int day) throws IOException {
    run("table create t");
    publish(day, "--wait");
    publish(10 + day, "--wait");
    run("rollback --wait");
    String changes =
        "\"changes\": [{\"op\": \"increment\", \"key\": \"a\", \"name\": \"n\", \"by\": 1}]";
    post("/v1/changes", "{\"writer\": \"w\", \"seq\": %d, %s}".formatted(day, changes));
    String unusable =
        """
        {"offset": %d, "error": "bad", "value": "{\\"op\\": \\"delete\\", \\"key\\": \\"b\\"}"}\
        """;
    post(
        "/v1/changes",
        "{\"source\": \"s%d\", \"after\": -1, \"through\": 2, %s, \"unusable\": [%s, %s]}"
            .formatted(
                day,
                changes.replace("[{", "[{\"offset\": 2, "),
                unusable.formatted(0),
                unusable.formatted(1)));
    List<JsonNode> ids = origin.call(Call.get("/v1/set-aside")).findValues("id");
    run("set-aside replay " + ids.getFirst().asLong());
    run("set-aside dismiss " + ids.getLast().asLong());
    post(
        "/v1/changes",
        """
        {"writer": "v", "seq": %d, "changes": [{"op": "put", "key": "b", "tags": {"n": "%1$d"}}]}\
        """
            .formatted(day));
    post("/v1/writers", "");
    writeOnLines(day);
    post("/v1/feeds/proof", "{\"feed\": \"f%d\", \"ends\": {\"p%1$d\": -1}}".formatted(day));
    run("adopt --give-up");
    run("forget --silent-for 1h");
    publish(20 + day, "--hold");
    run("cut --stamp " + dir.resolve("stamp-%d.json".formatted(day)));
    if (day == 1) {
      run("rollout pause");
      run("rollout resume");
      try (var caller = new Origins(List.of(via), null)) {
        Ticket.once(
            caller,
            Call.post("/v1/origins/add?force=true&name=o2&address=127.0.0.1:" + Ports.three()));
      }
      run("origins remove o2");
    }
  }

  private void publish(int value, String flag) throws IOException {
    Path file =
        Files.writeString(
            dir.resolve("t.jsonl"),
            "{\"key\": \"a\", \"tags\": {\"n\": \"%d\"}}\n".formatted(value));
    run("publish %s --at %d --force %s".formatted(file, origin.head(), flag));
  }

  private void post(String path, String body) {
    try (var caller = new Origins(List.of(via), null)) {
      caller.call(Call.post(path).json(body.getBytes(UTF_8)));
    }
  }

  private void run(String command) {
    Outcome outcome = Outcome.at(via, command.split(" "));
    assertThat(outcome.code()).as("%s: %s", command, outcome.err()).isZero();
  }

  private Map<String, Object> state() {
    var state =
        new TreeMap<String, Object>(
            Map.of(
                "rows",
                origin
                    .call(
                        Call.post("/v1/read")
                            .json("{\"keys\": [\"a\", \"b\", \"c\", \"d\"]}".getBytes(UTF_8)))
                    .path("rows"),
                "head",
                origin.head()));
    // Most of these wait for a tick.
    Stream.of(
            "versions",
            "cuts",
            "tables",
            "sources",
            "set-aside",
            "origins",
            "seed",
            "runs",
            "feeds")
        .gather(
            Gatherers.mapConcurrent(
                9, part -> Map.entry(part, origin.call(Call.get("/v1/" + part)))))
        .forEach(
            part -> state.put(part.getKey(), part.getValue().toString().replaceAll(BY_TIME, "")));
    return state;
  }
}
