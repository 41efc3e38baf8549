package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.core.source.Cursors;
import io.tidemark.net.Address;
import io.tidemark.net.tls.Permission;
import io.tidemark.node.http.ApiException;
import io.tidemark.node.http.HttpLimits;
import io.tidemark.node.http.HttpServer;
import io.tidemark.node.http.Response;
import io.tidemark.sidecar.SidecarNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableBackupsTest extends SharedTableStory {
  @Test
  void aStandbyFollowsOneTableIntoAnother() throws IOException {
    create("a", "b");
    try (var standby = new OneOrigin(dir.resolve("standby"))) {
      for (String table : List.of("a", "copy")) {
        done(standby.run("table", "create", table, "--no-builds", "--await-restore"));
      }
      done(standby.run("follow", "--from", origin.url(), "--table", "a", "--until-end"));
      done(
          standby.run(
              "follow",
              "--from",
              origin.url(),
              "--table",
              "copy",
              "--from-table",
              "b",
              "--until-end"));
      put("a", "later");
      done(standby.run("follow", "--from", origin.url(), "--table", "a", "--until-end"));
      assertThat(
              standby
                  .run(
                      "follow",
                      "--from",
                      origin.url(),
                      "--table",
                      "copy",
                      "--from-table",
                      "a",
                      "--until-end")
                  .code())
          .isOne();

      assertThat(value(standby, "a")).isEqualTo("later");
      assertThat(value(standby, "copy")).isEqualTo("b");
    }
  }

  @Test
  void oneBackupCoversEveryTableAndItsRestoreCreatesThem() throws IOException {
    create("spend");
    run("table", "limit", "spend", "--max-rate", 500);
    run("table", "create", "users");
    run("table", "create", "unused");
    put("unused", "before its first build");
    run("publish", build("users"), "--at", 0, "--table", "users");
    Path backup = dir.resolve("backup");
    assertThat(run("backup", "--all-tables", "--to", backup).err())
        .contains("changes of unused are in no backup");

    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      done(restored.run("restore", "--from", backup));
      assertThat(done(restored.run("restore", "--from", backup)).out()).contains("already");
      done(restored.run("restore", "--from", backup, "--table", "users", "--as", "copy"));

      assertThat(Stream.of("spend", "users", "copy").map(table -> value(restored, table)))
          .containsExactly("spend", "users", "users");
      assertThat(restored.run("table", "list").out())
          .containsPattern("spend +no +0 +500/s")
          .contains("unused");
      assertThat(restored.run("publish", build("x"), "--at", 0, "--table", "spend").code()).isOne();
    }
  }

  @Test
  void aBackupOrAListOfErasuresIsNeverTakenForAnotherTables() throws Exception {
    create("a", "b");
    run("write", lines("{'op': 'erase', 'key': 'k'}"), "--table", "b");
    run("backup", "--table", "b", "--only-erasures", "--to", dir.resolve("erased"));
    Path set = dir.resolve("set");
    try (SidecarNode node = sidecar("a", "b")) {
      node.subscriber().awaitReady(LIMIT);
      run("backup", "--subscriber", node.node().http(), "--all-tables", "--to", set);
    }

    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      Path a = set.resolve("a");
      assertThat(restored.run("restore", "--from", a, "--table", "b").err())
          .contains("of the table a, not of b");
      assertThat(restored.run("restore", "--from", a, "--erasures", dir.resolve("erased")).err())
          .contains("of the table b, not of a");
      assertThat(restored.run("restore", "--from", set).err()).contains("lacks the list");
      Files.delete(set.resolve("tables.json"));
      assertThat(restored.run("restore", "--from", set).err()).contains("partial");
      assertThat(restored.run("table", "list", "--json").json().findValuesAsString("name"))
          .containsExactly("default");

      done(restored.run("restore", "--from", a));
      assertThat(value(restored, "a")).isEqualTo("a");
    }
  }

  @Test
  void aSubscribersBackupKeepsTheTablesSettings() throws Exception {
    create("spend");
    run("table", "limit", "spend", "--max-rate", 500);
    Path backup = dir.resolve("backup");
    try (SidecarNode node = sidecar("spend")) {
      await().atMost(LIMIT).until(() -> node.subscriber().status().policy().maxRate() == 500);
      run("backup", "--subscriber", node.node().http(), "--table", "spend", "--to", backup);
    }

    try (var restored = new OneOrigin(dir.resolve("restored"))) {
      done(restored.run("restore", "--from", backup));
      assertThat(restored.run("table", "list").out()).containsPattern("spend +no +0 +500/s");

      done(restored.run("table", "create", "made", "--await-restore"));
      Outcome refused = restored.run("restore", "--from", backup, "--as", "made");
      assertThat(refused.code()).isOne();
      assertThat(refused.err()).contains("has --no-builds");
      done(restored.run("table", "drop", "made", "--yes"));
      done(restored.run("table", "create", "made", "--no-builds", "--await-restore"));
      done(restored.run("restore", "--from", backup, "--as", "made"));
      assertThat(restored.run("table", "list").out()).containsPattern("made +no +0 +500/s");

      done(restored.run("table", "create", "used", "--no-builds"));
      done(restored.run("write", lines("{'op': 'delete', 'key': 'k'}"), "--table", "used"));
      assertThat(restored.run("restore", "--from", backup, "--as", "used").code()).isOne();
      assertThat(restored.run("table", "list").out()).doesNotContainPattern("used.*500/s");
      assertThat(restored.run("status").out()).contains("subscribers  by table, below");
    }
  }

  /** These are the answers of 0.3.0, which name neither a version nor any table. */
  @ParameterizedTest
  @CsvSource({"--origin, no such path", "--subscriber, no table is listed"})
  void aBackupOfAnEarlierReleaseIsRefusedRatherThanEmpty(String from, String why)
      throws IOException {
    try (var old = new HttpServer(Address.ANY_LOOPBACK_PORT, null, 1, HttpLimits.defaults())) {
      var cursors = new LogCursors(UUID.randomUUID(), Cursors.none(7));
      old.get("/v1/cursors", Permission.PUBLISH, _ -> Response.json(cursors));
      old.get("/v1/status", Permission.OBSERVE, _ -> Response.json(Map.of("ready", true)));
      old.start();

      Path to = dir.resolve("backup");
      Outcome backup =
          Outcome.of(Map.of(), "backup", from, old.url(), "--all-tables", "--to", to.toString());
      assertThat(backup.code()).as(backup.out()).isOne();
      assertThat(backup.err()).contains(why);
      assertThat(to.resolve("tables.json")).doesNotExist();
    }
  }

  @Test
  void aNamedTableIsNotFollowedFromAReleaseThatHasNone() throws IOException {
    run("table", "create", "a", "--await-restore");
    try (var old = new HttpServer(Address.ANY_LOOPBACK_PORT, null, 1, HttpLimits.defaults())) {
      old.onUnknownTable(_ -> {
        throw new ApiException(404, "not_found", "no such path");
      });
      old.start();

      Outcome follow = origin.run("follow", "--from", old.url(), "--table", "a", "--until-end");
      assertThat(follow.code()).isOne();
      assertThat(follow.err()).contains("no such path");
    }
  }
}
