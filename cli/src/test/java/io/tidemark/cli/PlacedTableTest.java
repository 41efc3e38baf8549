package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.Subscriber;
import io.tidemark.client.View;
import io.tidemark.core.Change;
import io.tidemark.net.FileTrees;
import io.tidemark.node.NodeOptions;
import io.tidemark.server.tables.TableServerNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
  void whatDoesNotWorkIsRefused() throws Exception {
    assertThat(origin.run("table", "create", "users", "--placed").err()).contains("--no-builds");
    assertThat(
            origin
                .run("table", "create", "users", "--placed", "--no-builds", "--await-restore")
                .err())
        .contains("no restore");
    start("s1", "s2");
    run("table", "create", "caps", "--placed", "--no-builds");
    awaitCheck("until three table servers answer, and 2 do");
    start("s3");
    put("caps", "1");
    assertThat(origin.run("rollback", "--table", "caps").err()).contains("placed on table servers");
    assertThat(origin.run("publish", build("2"), "--at", 0, "--table", "caps").code()).isEqualTo(1);
    run("backup", "--table", "caps", "--to", dir.resolve("backup"));
    assertThat(origin.run("restore", "--table", "caps", "--from", dir.resolve("backup")).code())
        .isEqualTo(1);
    assertThat(value(origin, "caps")).isEqualTo("1");
  }
}
