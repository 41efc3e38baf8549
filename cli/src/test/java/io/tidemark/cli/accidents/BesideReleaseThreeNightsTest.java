package io.tidemark.cli.accidents;

import static io.tidemark.cli.accidents.NodeProcess.JSON;
import static io.tidemark.cli.accidents.NodeProcess.soon;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.tidemark.cli.Main;
import io.tidemark.cli.local.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.error.AssertJMultipleFailuresError;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Moves from a running cluster of 0.3.0, and back. Needs {@code -Dreleased=DIR}, a checkout of it.
 */
@EnabledIfSystemProperty(named = "released", matches = ".+")
class BesideReleaseThreeNightsTest extends ReleaseThreeSite {
  private static final List<String> OLD = List.of(System.getProperty("released") + "/bin/tidemark");
  private static final List<String> NEW =
      Jvm.command(List.of("brief"), List.of("-Xmx256m"), Main.class);

  private final List<Process> running = new ArrayList<>();
  private ProcessCluster old;

  @AfterEach
  void stop() {
    running.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private void startOld() throws Exception {
    old = origins(dir, 3);
    for (NodeProcess origin : old.origins) {
      launch(OLD, origin.args.stream().takeWhile(word -> !word.equals("--max-downtime")));
    }
    old.origins.forEach(NodeProcess::awaitReady);
  }

  @Test
  void aReadOfANamedTableDoesNotGetItsOnlyOne() throws Exception {
    startOld();
    assertThat(old.attempt("get", "user-9", "--table", "spend").code()).isOne();
    assertThat(old.attempt("rollback", "--to", 5, "--table", "spend").err()).contains("0.3.0");
    assertThat(old.attempt("get", "user-9").code()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "it ignores the parameter",
      withExceptions = AssertJMultipleFailuresError.class)
  void norDoesARequestThatNamesItsTableOnlyInTheQuery() throws Exception {
    startOld();
    NodeProcess origin = old.origins.getFirst();
    String keys = "{\"keys\": [\"user-9\"]}";
    soon().until(() -> origin.post("/v1/read", keys).statusCode() == 200);
    int status = origin.post("/v1/read?table=spend", keys).statusCode();
    assertSoftly(bug -> bug.assertThat(status).isNotEqualTo(200));
  }

  @Test
  @ExpectedToFail(
      value = "it accepts any rollback to a table that it still has",
      withExceptions = AssertJMultipleFailuresError.class)
  void aRollbackThatDropsTheMovedWritesIsRefusedAfterOnePublish() throws Exception {
    startOld();
    letOldTakeBuilds();
    try (var next = origins(dir.resolve("new"), 1).start()) {
      String url = old.origins.getFirst().url();
      next.run("follow", "--from", url, "--reload", "--until-end");
      next.run("sources", "retire", "tidemark.followed");
      assertThat(next.write("mover", 1, "moved", "confirmed")).isEqualTo(200);
      next.run("follow", "--from", url, "--send-erasures-back");
      Object[] publish = publishing(backUp(next));
      assertThat(runOld(publish)).as(this::said).isZero();
      soon().until(() -> read(old.origins.getFirst(), "moved").contains("confirmed"));
      int code = runOld("rollback", "--wait");
      soon().until(() -> code != 0 || read(old.origins.getFirst(), "moved").contains("[null]"));
      assertSoftly(bug -> bug.assertThat(code).isOne());
    }
  }

  @Test
  void allThatItKnowsMovesAndComesBack() throws Exception {
    startOld();
    try (var next = origins(dir.resolve("new"), 1).start()) {
      Object[] follow = {
        "follow", "--from", old.origins.getFirst().url(), "--reload", "--until-end"
      };
      next.run(follow);
      assertThat(rows(next)).containsExactlyInAnyOrderElementsOf(fact("primary/rows"));
      letOldTakeBuilds();
      addLine(OLD, old, 1);
      next.run(follow);
      requireSameRows(next);

      next.run("sources", "retire", "tidemark.followed");
      requireFinishedRuns(next);
      requireUnfinishedRuns(next);
      addLine(NEW, next, 2);
      assertThat(next.write("clerk", 4, "b", "unknown")).isEqualTo(409);
      String erase =
          "{\"writer\": \"clerk\", \"seq\": 1, \"changes\": [{\"op\": \"erase\", \"key\": \"user-9\"}]}";
      assertThat(next.origins.getFirst().post("/v1/changes", erase).statusCode()).isEqualTo(200);

      goBack(next);
      addLine(OLD, old, 3);
      next.run(follow);
      requireSameRows(next);
      soon().until(() -> restorable() <= 3);
      long newest = old.origins.getFirst().get("/v1/versions").path("versions").size();
      assertThat(runOld("rollback", "--to", newest - 3, "--wait")).isOne();
      assertThat(said()).contains("can no longer be restored");
      assertThat(runOld("rollback", "--to", newest - 2, "--wait")).isZero();
      assertThat(old.run("set-aside").out()).doesNotContain("tidemark.moved-");
      requireSameRows(next);
    }
  }

  private void letOldTakeBuilds() throws Exception {
    soon().until(() -> old.attempt("forget", "bidder-1", "bidder-2").code() == 0);
    assertThat(runOld("rollback", "--to", 5, "--wait")).isZero();
    String pastItsLostTail =
        "{\"source\": \"rewound-0\", \"after\": 5, \"through\": 10, \"changes\": []}";
    assertThat(old.origins.getFirst().post("/v1/changes", pastItsLostTail).statusCode())
        .isEqualTo(200);
  }

  private long restorable() throws Exception {
    return old.origins.getFirst().get("/v1/versions").findValues("snapshot_bytes").stream()
        .filter(bytes -> bytes.isNumber())
        .count();
  }

  private void goBack(ProcessCluster next) throws Exception {
    String url = old.origins.getFirst().url();
    var refused = next.attempt("follow", "--from", url, "--send-erasures-back");
    assertThat(refused.code()).isOne();
    assertThat(refused.out()).contains("3 named loads have run here");
    next.run("follow", "--from", url, "--send-erasures-back", "--allow-doubled-lines");
    Map<String, Long> offsets = backUp(next);
    for (int copy = 0; copy < 3; copy++) {
      assertThat(runOld(publishing(offsets))).as(this::said).isZero();
    }

    offsets.keySet().removeIf(name -> name.startsWith("tidemark.moved-"));
    assertThat(runOld(publishing(offsets))).isOne();
    assertThat(said()).contains("the offsets lack the source \"tidemark.moved-");
  }

  /** Returns the backup's offsets. */
  private Map<String, Long> backUp(ProcessCluster next) {
    next.run("backup", "--to", dir.resolve("back"));
    var offsets = new HashMap<String, Long>();
    JSON.readTree(dir.resolve("back/backup.json"))
        .at("/cursors/sources")
        .forEach(each -> offsets.put(each.path("name").asString(), each.path("offset").asLong()));
    return offsets;
  }

  /** The command that publishes the backup with this stamp. */
  private Object[] publishing(Map<String, Long> offsets) {
    var others = new HashMap<>(offsets);
    long at = others.remove("tidemark.followed");
    Path stamp = dir.resolve("offsets.json");
    JSON.writeValue(stamp, others);
    Path rows = dir.resolve("back/rows.jsonl.zst");
    return new Object[] {
      "publish", rows, "--at", at, "--at-offsets", stamp, "--force=replayed", "--wait"
    };
  }

  private void requireSameRows(ProcessCluster next) {
    soon()
        .untilAsserted(() -> assertThat(rows(next)).containsExactlyInAnyOrderElementsOf(rows(old)));
  }

  /** Has a release's {@code write --follow} save one more line, and no other. */
  private void addLine(List<String> release, ProcessCluster cluster, int count) throws Exception {
    String line = "{\"op\": \"increment\", \"key\": \"moving\", \"name\": \"n\", \"by\": 1}\n";
    Path file = Files.writeString(dir.resolve("moving.jsonl"), line, CREATE, APPEND);
    NodeProcess origin = cluster.origins.getFirst();
    long head = origin.get("/v1/status").path("head").asLong();
    Process writer =
        launch(release, Stream.of("write", "--follow", file, "--origin", origin.url()));
    soon().until(() -> !writer.isAlive() || origin.get("/v1/status").path("head").asLong() > head);
    writer.destroyForcibly().waitFor();
    assertThat(read(origin, "moving")).as(this::said).contains("{\"n\":\"" + count + "\"}");
  }

  private int runOld(Object... words) throws Exception {
    String url = old.origins.getFirst().url();
    return launch(OLD, Stream.concat(Stream.of(words), Stream.of("--origin", url))).waitFor();
  }

  private Process launch(List<String> release, Stream<?> words) throws IOException {
    var process =
        new ProcessBuilder(Stream.concat(release.stream(), words.map(Object::toString)).toList());
    process.redirectErrorStream(true).redirectOutput(dir.resolve(running.size() + ".log").toFile());
    running.add(process.start());
    return running.getLast();
  }

  /** The output of the latest process. */
  private String said() {
    return contentOf(dir.resolve((running.size() - 1) + ".log").toFile());
  }
}
