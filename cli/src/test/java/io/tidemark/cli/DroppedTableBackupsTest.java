package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.status.Drops;
import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.core.TableName;
import io.tidemark.sidecar.SidecarNode;
import io.tidemark.transfer.backup.BackupSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DroppedTableBackupsTest extends TableStory {
  @Test
  void aSubscribersBackupHasTheSettingsOfItsOwnLog() throws Exception {
    create("spend");
    run("table", "limit", "spend", "--max-rate", 500);
    try (SidecarNode node = sidecar("spend")) {
      await().atMost(LIMIT).until(() -> node.subscriber().status().policy().maxRate() == 500);
      origin.close();
      origin = origin.replacedBy(dir.resolve("empty"));
      run("table", "create", "spend", "--no-builds", "--await-restore");
      assertKeepsItsLimitBesideAnotherLog(node);
    }
    Path backup = dir.resolve("backup");
    try (SidecarNode node = startSidecar("spend")) {
      node.subscriber().awaitReady(LIMIT);
      assertKeepsItsLimitBesideAnotherLog(node);
      run("backup", "--subscriber", node.node().http(), "--table", "spend", "--to", backup);
    }
    run("restore", "--from", backup);
    assertThat(run("table", "list").out()).containsPattern("spend +no .*500/s");
  }

  private static void assertKeepsItsLimitBesideAnotherLog(SidecarNode node) {
    await()
        .atMost(LIMIT)
        .until(() -> node.subscriber().status().health().reason().contains("adopt"));
    assertThat(node.subscriber().status().policy().maxRate()).isEqualTo(500);
  }

  @Test
  void aSubscribersDroppedAndUnpublishedTablesDoNotStopItsBackup() throws Exception {
    create("spend", "ids");
    run("table", "drop", "ids", "--yes");
    Path to = dir.resolve("rescue");
    try (SidecarNode node = sidecar("spend", "ids", "default")) {
      Subscriber host = node.subscriber();
      await()
          .atMost(LIMIT)
          .until(() ->
              host.table("ids").isDropped()
                  && host.status().health().reason().contains("published"));

      run("backup", "--all-tables", "--subscriber", node.node().http(), "--to", to);
    }

    BackupSet set = BackupSet.in(to).orElseThrow();
    assertThat(set.names()).containsExactly(new TableName("spend"));
    assertThat(BackupSet.dropsIn(to).names()).containsExactly("ids");
  }

  @Test
  void aHostThatMissedADropHearsOfItFromTheRestoredCluster() throws Exception {
    create("ids");
    ready(holding("ids")).close();
    run("table", "drop", "ids", "--yes");
    run("backup", "--all-tables", "--to", dir.resolve("nightly"));
    origin.close();
    origin = origin.replacedBy(dir.resolve("empty"));
    run("restore", "--from", dir.resolve("nightly"));

    try (Subscriber host = holding("ids").start()) {
      await().atMost(LIMIT).until(host::isDropped);
    }
  }

  private void dropOnceAnHeirCanHearOfIt(String table) {
    run("table", "drop", table, "--yes");
    await().atMost(LIMIT).until(() -> drops(origin).contains(Features.STRICT_RULES));
  }

  private static String drops(OneOrigin cluster) {
    return cluster.call(Call.get(Drops.PATH)).toString();
  }

  @Test
  void aSubscribersBackupBringsItsDropsToOriginsThatAwaitIt() throws Exception {
    create("spend", "ids");
    dropOnceAnHeirCanHearOfIt("ids");
    await()
        .atMost(LIMIT)
        .until(() ->
            !origin
                .call(Call.get("/v1/fleet").query("table", "spend"))
                .path("features")
                .findValuesAsString("enabled")
                .contains("false"));
    Path to = dir.resolve("rescue");
    try (SidecarNode node = sidecar("spend", "ids")) {
      node.subscriber().awaitReady(LIMIT);
      run("backup", "--all-tables", "--subscriber", node.node().http(), "--to", to);
    }
    try (var heir = OneOrigin.awaitingRestore(dir.resolve("heir"))) {
      done(heir.run("restore", "--from", to));
      assertThat(drops(heir)).contains("ids");
    }
  }

  @Test
  void aNewerListKeepsTablesThatWereDroppedSinceOutOfARestore() throws Exception {
    create("spend", "ids", "reused");
    run("backup", "--all-tables", "--to", dir.resolve("nightly"));
    run("table", "drop", "ids", "--yes");
    run("table", "drop", "reused", "--yes");
    run("table", "create", "reused");
    run("backup", "--all-tables", "--only-erasures", "--to", dir.resolve("list"));
    try (var heir = OneOrigin.awaitingRestore(dir.resolve("heir"))) {
      done(
          heir.run("restore", "--from", dir.resolve("nightly"), "--erasures", dir.resolve("list")));
      assertThat(heir.run("table", "list").out()).contains("spend").doesNotContain("ids", "reused");
    }
  }

  @Test
  void aTableThatWasDroppedAndRestoredSinceComesBackWithoutItsErasedKeys() throws Exception {
    String[] all = {"spend", "ids", "users"};
    create(all);
    write("ids", List.of(Change.erase("early"), Change.put("late", Map.of("v", "private"))));
    write("users", List.of(Change.put("late", Map.of("v", "private"))));
    Path nightly = dropAndRestore("nightly", all);
    write("ids", List.of(Change.erase("late")));
    write("users", List.of(Change.erase("late")));
    run("backup", "--all-tables", "--only-erasures", "--to", dir.resolve("list"));
    run("backup", "--all-tables", "--to", dir.resolve("full"));
    for (String newer : List.of("list", "full")) {
      try (var heir = OneOrigin.awaitingRestore(dir.resolve("heir-" + newer))) {
        done(heir.run("restore", "--from", nightly, "--erasures", dir.resolve(newer)));
        for (String table : all) {
          assertThat(value(heir, table)).isEqualTo(table);
          assertThat(heir.run("get", "late", "--table", table).out()).doesNotContain("private");
        }
      }
    }
  }

  @Test
  void oneThatWasRestoredFromAnotherLogMustBeNamed() throws Exception {
    create("spend");
    Path nightly = dropAndRestore("nightly", "spend");
    dropAndRestore("later", "spend");
    Path list = dir.resolve("list");
    run("backup", "--all-tables", "--only-erasures", "--to", list);
    Outcome refused = origin.run("restore", "--dry-run", "--from", nightly, "--erasures", list);
    assertThat(refused.code()).isOne();
    assertThat(refused.err()).contains("name each table");
    run(
        "restore",
        "--dry-run",
        "--from",
        nightly,
        "--erasures",
        list,
        "--table",
        "spend",
        "--forget-erasures");
  }

  private Path dropAndRestore(String folder, String... tables) {
    Path backup = dir.resolve(folder);
    run("backup", "--all-tables", "--to", backup);
    for (String table : tables) {
      run("table", "drop", table, "--yes");
      run("restore", "--from", backup, "--erasures", backup, "--table", table);
    }
    return backup;
  }

  @Test
  void aStandbyDropsItsCopyUnlessItHasTakenOver() throws Exception {
    String[] all = {"spend", "ids", "kept", "fed"};
    create(all);
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      for (String table : all) {
        done(standby.run("table", "create", table, "--no-builds", "--await-restore"));
        done(standby.run("follow", "--from", origin.url(), "--table", table, "--until-end"));
      }
      String record =
          "{'source': 's', 'after': -1, 'through': 0, 'changes': [{'op': 'delete', 'key': 'x', 'offset': 0}]}";
      var saved =
          CompletableFuture.runAsync(
              () ->
                  standby.call(
                      Call.post("/v1/changes")
                          .query("table", "fed")
                          .retryFor(Duration.ofMinutes(1))
                          .json(record.replace('\'', '"').getBytes(UTF_8))),
              Thread::startVirtualThread);
      while (!saved.isDone()) {
        done(standby.run("follow", "--from", origin.url(), "--table", "fed", "--until-end"));
      }
      saved.join();
      done(standby.run("sources", "retire", "tidemark.followed", "--table", "spend"));
      for (String table : all) {
        run("table", "drop", table, "--yes");
      }
      assertThat(standby.run("follow", "--from", origin.url(), "--table", "ids").err())
          .contains("dropped the table ids");
      for (String used : new String[] {"spend", "fed"}) {
        assertThat(standby.run("follow", "--from", origin.url(), "--table", used).err())
            .contains("It is kept here");
      }
      assertThat(standby.run("table", "list").out())
          .contains("spend", "kept", "fed ")
          .doesNotContain("ids");
      String named = "the followed cluster has dropped this table";
      assertThat(standby.run("check", "--table", "fed", "--json").out()).contains(named);
      done(standby.run("sources", "retire", "tidemark.followed", "--table", "fed"));
      assertThat(standby.run("check", "--table", "fed", "--json").out()).doesNotContain(named);
    }
  }

  @Test
  void aRollbackThatAStandbyHasRepeatedIsNoBuildOfItsOwn() throws Exception {
    run("table", "create", "ids");
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      done(standby.run("table", "create", "ids", "--await-restore"));
      Object[] follow = {
        "follow", "--from", origin.url(), "--table", "ids", "--reload", "--until-end"
      };
      for (String value : new String[] {"good", "bad"}) {
        run("publish", build(value), "--at", 0, "--table", "ids", "--wait");
        done(standby.run(follow));
        await().atMost(LIMIT).until(() -> value.equals(value(standby, "ids")));
      }
      run("rollback", "--table", "ids", "--wait");
      done(standby.run(follow));
      assertThat(standby.run("versions", "--table", "ids", "--json").out())
          .containsPattern("\"rollback_of\": ?1");

      run("table", "drop", "ids", "--yes");
      assertThat(standby.run("follow", "--from", origin.url(), "--table", "ids").err())
          .contains("dropped the table ids");
    }
  }

  @Test
  void aStandbyHearsOfDrops() throws Exception {
    create("spend", "ids");
    dropOnceAnHeirCanHearOfIt("ids");
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      done(standby.run("table", "create", "spend", "--no-builds", "--await-restore"));
      done(standby.run("follow", "--from", origin.url(), "--table", "spend", "--until-end"));
      assertThat(drops(standby)).contains("ids");
    }
  }
}
