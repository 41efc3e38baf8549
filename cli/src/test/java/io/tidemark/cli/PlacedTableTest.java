package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.net.FileTrees;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.tables.TableServerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A placed table through the commands, on real sockets and files. */
class PlacedTableTest extends TableStory {
  private static final int ROWS = 500;

  private final Map<String, TableServerNode> servers = new TreeMap<>();

  @AfterEach
  void stopServers() {
    servers.values().forEach(TableServerNode::close);
  }

  private void start(String... names) throws IOException {
    for (String name : names) {
      servers.put(
          name,
          new TableServerNode(
              NodeOptions.loopback(dir.resolve(name), name, List.of(origin.url())),
              BulkSettings.defaults()));
    }
  }

  private long countEveryRow() {
    return write(
        "caps",
        IntStream.range(0, ROWS).mapToObj(row -> Change.increment("k" + row, "n", 1)).toList());
  }

  private void awaitCheck(String words) {
    await()
        .atMost(LIMIT)
        .untilAsserted(
            () -> assertThat(origin.run("check", "--table", "caps").out()).contains(words));
  }

  @Test
  void itOutlivesItsServersAndLeavesTheirDisksWhenDropped() throws Exception {
    start("s1", "s2", "s3");
    run("table", "create", "caps", "--placed", "--no-builds");
    put("caps", "text");
    countEveryRow();
    assertThat(
            origin
                .run(
                    "write",
                    lines("{'op': 'increment', 'key': 'k', 'name': 'v', 'by': 1}"),
                    "--table",
                    "caps",
                    "--name",
                    "once")
                .err())
        .contains("not a number");
    assertThat(origin.run("table-servers", "remove", "s1").err()).contains("start another first");

    servers.remove("s1").close();
    FileTrees.delete(dir.resolve("s1"));
    awaitCheck("the table server s1: it has been silent");
    countEveryRow();
    start("s1", "s4");
    await().atMost(LIMIT).until(() -> run("table-servers", "list").out().contains("s4"));
    run("table-servers", "remove", "s2");
    servers.remove("s2").close();
    servers.remove("s3").close();
    long head = countEveryRow();

    assertThat(value(origin, "caps")).isEqualTo("text");
    try (Subscriber host = ready(holding("caps"))) {
      host.table("caps").awaitPosition(head, LIMIT);
      try (View view = host.table("caps").view()) {
        assertThat(IntStream.range(0, ROWS).mapToObj(row -> view.get("k" + row).tag("n")))
            .containsOnly("3");
      }
    }
    assertThat(run("backup", "--table", "caps", "--to", dir.resolve("backup")).out())
        .contains((ROWS + 1) + " rows");

    run("table", "drop", "caps", "--yes");
    await()
        .atMost(LIMIT)
        .untilAsserted(() -> assertThat(dir.resolve("s1/tables")).isEmptyDirectory());
  }

  @Test
  void itWaitsForThreeServersAndIsRestoredOntoThem() throws Exception {
    start("s1", "s2");
    run("table", "create", "caps", "--placed", "--no-builds");
    awaitCheck("until three table servers answer, and 2 do");
    start("s3");
    put("caps", "1");
    run("backup", "--table", "caps", "--to", dir.resolve("backup"));
    assertThat(origin.run("restore", "--table", "caps", "--from", dir.resolve("backup")).code())
        .isEqualTo(1);
    assertThat(value(origin, "caps")).isEqualTo("1");

    run("table", "drop", "caps", "--yes");
    run("table", "create", "caps", "--placed", "--no-builds", "--await-restore");
    run("restore", "--table", "caps", "--from", dir.resolve("backup"));
    assertThat(value(origin, "caps")).isEqualTo("1");
    countEveryRow();
    long head = countEveryRow();
    try (Subscriber host = ready(holding("caps"))) {
      host.table("caps").awaitPosition(head, LIMIT);
      try (View view = host.table("caps").view()) {
        assertThat(IntStream.range(0, ROWS).mapToObj(row -> view.get("k" + row).tag("n")))
            .containsOnly("2");
      }
    }
  }

  /** Some rows with this value of the tag v, and their counters as they stood at a cut. */
  private Path rows(int count, String value, int counted) throws IOException {
    return lines(
        IntStream.range(0, count)
            .mapToObj(row ->
                "{'key': 'k%d', 'tags': {'v': '%s', 'n': '%d'}}".formatted(row, value, counted))
            .collect(Collectors.joining("\n")));
  }

  private void assertServes(
      Subscriber host,
      long version,
      long head,
      int changed,
      String value,
      String rest,
      int counted) {
    await()
        .atMost(LIMIT)
        .untilAsserted(() -> {
          try (View view = host.table("caps").view()) {
            assertThat(List.of(view.version(), view.position())).containsExactly(version, head);
            for (int row = 0; row < ROWS; row++) {
              assertThat(view.get("k" + row).tags().toMap())
                  .isEqualTo(Map.of("v", row < changed ? value : rest, "n", "" + counted));
            }
          }
        });
  }

  @Test
  void itTakesWholeBuildsDeltasAndRollbacksWithAServerAway() throws Exception {
    start("s1", "s2", "s3");
    run("table", "create", "caps", "--placed");
    countEveryRow();
    run("publish", rows(ROWS, "a", 0), "--at", 0, "--table", "caps");
    try (Subscriber host = ready(holding("caps"))) {
      Path stamp = dir.resolve("stamp.json");
      run("cut", "--stamp", stamp, "--table", "caps");
      long head = countEveryRow();
      run("publish", rows(ROWS, "b", 1), "--stamp", stamp, "--table", "caps", "--wait");
      assertServes(host, 2, head, 0, "", "b", 2);

      servers.remove("s1").close();
      run("cut", "--stamp", stamp, "--table", "caps");
      head = countEveryRow();
      run(
          "publish",
          rows(5, "c", 2),
          "--changed-only",
          "--stamp",
          stamp,
          "--table",
          "caps",
          "--wait");
      assertServes(host, 3, head, 5, "c", "b", 3);

      head = countEveryRow();
      run("rollback", "--table", "caps", "--wait");
      assertServes(host, 4, head, 0, "", "b", 4);
    }
  }

  /** Starts one command for each part, with the rows whose numbers leave it as their remainder. */
  private List<CompletableFuture<Outcome>> publishParts(
      String id, String value, int of, int... parts) throws IOException {
    var commands = new ArrayList<CompletableFuture<Outcome>>();
    for (int part : parts) {
      Path file =
          Files.write(
              Files.createTempFile(dir, "rows", ".jsonl"),
              IntStream.range(0, ROWS)
                  .filter(row -> row % of == part - 1)
                  .mapToObj(row ->
                      "{\"key\": \"k%d\", \"tags\": {\"%s\": \"%s\", \"%s\": \"%s\"}}"
                          .formatted(row, "v", value, "n", value.isEmpty() ? "\"" : "0"))
                  .toList());
      commands.add(
          CompletableFuture.supplyAsync(
              () ->
                  origin.run(
                      "publish",
                      file,
                      "--at",
                      0,
                      "--table",
                      "caps",
                      "--id",
                      id,
                      "--expect-rows",
                      ROWS,
                      "--part",
                      part + "/" + of,
                      "--timeout",
                      id.equals("short") ? "1s" : "1m"),
              Thread::startVirtualThread));
    }
    return commands;
  }

  @Test
  void severalCommandsUploadOneBuildAndNoPartGoesUnnoticed() throws Exception {
    start("s1", "s2", "s3", "s4");
    run("table", "create", "caps", "--placed");
    long head = countEveryRow();
    for (var missing : publishParts("short", "a", 3, 1, 3)) {
      assertThat(missing.join().err()).contains("waiting for part", "2");
    }

    var twice = publishParts("night", "a", 2, 1, 1);
    assertThat(((Outcome) CompletableFuture.anyOf(twice.get(0), twice.get(1)).join()).err())
        .contains("another command is uploading part 1");
    assertThat(publishParts("night", "a", 3, 2).getFirst().join().err())
        .contains("another number of parts");
    assertThat(publishParts("night", "", 2, 2).getFirst().join().code()).isEqualTo(1);
    assertThat(twice.stream().map(each -> each.join().err()))
        .anyMatch(err -> err.contains("the command of part 2 has failed"));

    publishParts("whole", "a", 3, 1, 2, 3)
        .forEach(each -> assertThat(done(each.join()).out()).contains(ROWS + " rows"));
    try (Subscriber host = ready(holding("caps"))) {
      assertServes(host, 1, head, 0, "", "a", 1);
    }
    assertThat(done(publishParts("whole", "a", 3, 2).getFirst().join()).out())
        .contains("already published");
    assertThat(publishParts("whole", "b", 3, 2).getFirst().join().err())
        .contains("other rows in this part");
    assertThat(
            origin.run("publish", rows(1, "a", 0), "--at", 0, "--id", "x", "--part", "1/2").err())
        .contains("--expect-rows");
  }

  @Test
  void aTableIsPlacedWhileAHostServesItAndItsOldVersionsStayOfUse() throws Exception {
    start("s1", "s2");
    run("table", "create", "caps");
    run("publish", rows(ROWS, "a", 0), "--at", 0, "--table", "caps");
    Path stamp = dir.resolve("stamp.json");
    try (Subscriber host = ready(holding("caps"))) {
      run("cut", "--stamp", stamp, "--table", "caps");
      run("publish", rows(ROWS, "b", 0), "--stamp", stamp, "--table", "caps", "--wait");
      countEveryRow();
      assertThat(origin.run("table", "place", "caps").err()).contains("and 2 answer");

      start("s3");

      run("table", "place", "caps");

      assertThat(run("table-servers", "list").out()).contains("s3").doesNotContain("idle");
      assertServes(host, 2, countEveryRow(), 0, "", "b", 2);
      assertThat(run("backup", "--table", "caps", "--to", dir.resolve("backup")).out())
          .contains(ROWS + " rows");
      long head = countEveryRow();
      run("rollback", "--table", "caps", "--wait");
      assertServes(host, 3, head, 0, "", "a", 3);
    }
  }

  @Test
  void theDefaultTableStaysPlacedThroughARestartAndARestore() throws Exception {
    start("s1", "s2", "s3");
    run("publish", build("1"), "--at", 0);
    run("table", "place", "default");

    origin.close();
    origin = origin.replacedBy(dir);

    write("default", List.of(Change.increment("k", "v", 1)));
    assertThat(value(origin, "default")).isEqualTo("2");
    assertThat(run("table", "list", "--json").json().at("/tables/0/placed").asBoolean()).isTrue();

    run("backup", "--to", dir.resolve("backup"));
    origin.close();
    origin = origin.replacedBy(dir.resolve("empty"));
    run("restore", "--from", dir.resolve("backup"));

    assertThat(value(origin, "default")).isEqualTo("2");
    assertThat(run("table", "list", "--json").json().at("/tables/0/placed").asBoolean()).isTrue();
  }

  @Test
  void checkNamesAServerThatHasLeftUntilItIsForgotten() throws Exception {
    start("s1", "s2", "s3");
    run("table", "create", "caps", "--placed", "--no-builds");
    put("caps", "secret");
    await()
        .atMost(LIMIT)
        .until(
            () -> run("status", "--json", "--table", "caps").out().contains(Features.RELEASE_5_1));
    assertThat(origin.run("forget", "s1").err()).contains("still answers or has parts");
    servers.remove("s1").close();
    start("s4");
    await().atMost(LIMIT).until(() -> run("table-servers", "list").out().contains("s4"));
    assertThat(run("table-servers", "remove", "s1").out()).contains("its disk may still have rows");
    assertThat(origin.run("check", "--table", "caps").out()).doesNotContain("server s1");

    write("caps", List.of(Change.erase("k")));

    awaitCheck("the table server s1 is silent, and its disk may keep erased rows");
    run("forget", "s1");
    assertThat(origin.run("check", "--table", "caps").out()).doesNotContain("server s1");
  }

  private List<Path> folders(String server) throws IOException {
    try (var all = Files.list(dir.resolve(server).resolve("tables"))) {
      return all.toList();
    }
  }

  @ParameterizedTest(name = "the backup lacks a change: {0}")
  @ValueSource(booleans = {false, true})
  void checkNamesTheFormerLogsFoldersUntilAdoptDeletesThem(boolean lacks) throws Exception {
    start("s1", "s2", "s3");
    run("publish", build("1"), "--at", 0);
    run("table", "place", "default");
    write("default", List.of(Change.increment("k", "v", 1)));
    run("backup", "--to", dir.resolve("backup"));
    if (lacks) {
      put("default", "later");
      assertThat(value(origin, "default")).isEqualTo("later");
    }
    Path former = folders("s1").getFirst();
    origin.close();
    origin = origin.replacedBy(dir.resolve("empty"));
    run("restore", "--from", dir.resolve("backup"));
    await()
        .atMost(LIMIT)
        .untilAsserted(
            () -> assertThat(origin.run("check").out()).contains("s1, s2, s3", "former log"));

    if (lacks) {
      assertThat(origin.run("adopt").err()).contains("nothing was done", "--give-up");
      assertThat(former).exists();
      run("adopt", "--give-up");
    } else {
      run("adopt");
    }

    await().atMost(LIMIT).untilAsserted(() -> assertThat(former).doesNotExist());
    assertThat(folders("s1")).hasSize(1);
    assertThat(value(origin, "default")).isEqualTo("2");
  }

  @Test
  void itFollowsAnotherClusterAndIsFollowed() throws Exception {
    start("s1", "s2", "s3");
    run("table", "create", "caps", "--placed", "--no-builds", "--await-restore");
    try (var other = new OneOrigin(dir.resolve("other"))) {
      done(other.run("table", "create", "caps", "--no-builds"));
      for (String value : List.of("first", "later")) {
        done(
            other.run(
                "write",
                lines("{'op': 'put', 'key': 'k', 'tags': {'v': '%s'}}".formatted(value)),
                "--table",
                "caps"));
        run("follow", "--from", other.url(), "--table", "caps", "--until-end");
        assertThat(value(origin, "caps")).isEqualTo(value);
      }
      done(other.run("table", "create", "copy", "--no-builds", "--await-restore"));
      done(
          other.run(
              "follow",
              "--from",
              origin.url(),
              "--table",
              "copy",
              "--from-table",
              "caps",
              "--until-end"));
      assertThat(value(other, "copy")).isEqualTo("later");
    }
  }
}
