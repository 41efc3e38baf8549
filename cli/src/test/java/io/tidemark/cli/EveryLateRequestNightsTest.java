package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.status.Drops;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.simkit.Ports;
import io.tidemark.transfer.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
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
      /v1/tables/t/limits /v1/tickets /v1/writers /v1/feeds/proof
      """;

  @TempDir Path dir;
  private OneOrigin origin;
  private HttpProxy proxy;
  private String via;

  @Test
  void noCopyUndoesOrRepeatsAnything() throws IOException {
    Path backup = backUpAnotherCluster();
    try (var started = OneOrigin.awaitingRestore(dir);
        var keeper = new HttpProxy(started.url())) {
      origin = started;
      proxy = keeper;
      via = proxy.url();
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

      Map<String, Object> before = state();
      var paths = new TreeSet<String>();
      for (Call copy : proxy.orders()) {
        Throwable refusal = catchThrowable(() -> origin.http().open(copy).close());
        assertThat(state()).as("after %s: %s", copy.target(), refusal).isEqualTo(before);
        paths.add(copy.target().replaceAll("\\?.*|/[0-9a-f-]{16,}", ""));
      }
      assertThat(paths).contains(KINDS.split("\\s+"));
    }
  }

  private Path backUpAnotherCluster() throws IOException {
    Path home = Files.createDirectory(dir.resolve("former"));
    try (var former = new OneOrigin(home, "{\"key\": \"a\", \"tags\": {\"n\": \"0\"}}\n")) {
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
    post("/v1/feeds/proof", "{\"feed\": \"f%d\", \"ends\": {\"p%1$d\": -1}}".formatted(day));
    run("adopt");
    run("forget --silent-for 1h");
    publish(20 + day, "--hold");
    run("cut");
    if (day == 1) {
      run("rollout pause");
      run("rollout resume");
      try (var caller = new Origins(List.of(via), null)) {
        Ticket.once(
            caller, Call.post("/v1/origins/add?name=o2&address=127.0.0.1:" + Ports.three()));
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
                    .call(Call.post("/v1/read").json("{\"keys\": [\"a\", \"b\"]}".getBytes(UTF_8)))
                    .path("rows"),
                "head",
                origin.head()));
    for (String part :
        List.of("versions", "cuts", "tables", "sources", "set-aside", "origins", "seed")) {
      state.put(part, origin.call(Call.get("/v1/" + part)).toString().replaceAll(BY_TIME, ""));
    }
    return state;
  }
}
