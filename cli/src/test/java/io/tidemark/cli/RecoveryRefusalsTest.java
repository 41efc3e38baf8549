package io.tidemark.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.client.Subscriber;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.Features;
import io.tidemark.sidecar.SidecarNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A step that would undo an erasure or destroy a last copy is refused, and its way on works. */
class RecoveryRefusalsTest extends TableStory {
  private int folders;

  private Path backUp(Object... options) {
    Path to = dir.resolve("backup-" + folders++);
    run(Stream.concat(Stream.of("backup", "--to", to), Stream.of(options)).toArray());
    return to;
  }

  private void loseTheOrigin() throws IOException {
    origin.close();
    origin = origin.replacedBy(dir.resolve("origin-" + folders++));
  }

  private String refusal(Object... args) {
    Outcome outcome = origin.run(args);
    assertThat(outcome.code()).as(outcome.out()).isOne();
    return outcome.err();
  }

  private void erase(String table, String key) {
    write(table, List.of(Change.erase(key)));
  }

  /** Records from offset 0 on, each of which sets the tag v of a key to the source's name. */
  private void send(String source, String... keys) {
    String changes =
        Stream.iterate(0, i -> i < keys.length, i -> i + 1)
            .map(i ->
                "{'op': 'set_tags', 'key': '%s', 'tags': {'v': '%s'}, 'offset': %d}"
                    .formatted(keys[i], source, i))
            .collect(Collectors.joining(","));
    String body =
        "{'source': '%s', 'after': -1, 'through': %d, 'changes': [%s]}"
            .formatted(source, keys.length - 1, changes);
    origin.call(
        Call.post("/v1/changes").query("table", "t").json(body.replace('\'', '"').getBytes(UTF_8)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "itself", "forget"})
  void aBackupThatShowsAnErasureNeedsAWordOnLaterOnes(String word) throws IOException {
    create("t", "clean");
    erase("t", "early");
    Path night = backUp("--all-tables");
    erase("t", "k");
    Path list = backUp("--all-tables", "--only-erasures");
    loseTheOrigin();

    assertThat(refusal("restore", "--from", night)).contains("table t", "--erasures");
    assertThat(run("table", "list").out()).doesNotContain("clean");

    String answer =
        word.equals("forget")
            ? "--forget-erasures"
            : "--erasures=" + (word.equals("list") ? list : night);
    run("restore", "--from", night, answer);
    assertThat(value(origin, "t")).isEqualTo(word.equals("list") ? null : "t");
    assertThat(run("backup", "--table", "t", "--to", dir.resolve("after")).out())
        .contains(word.equals("list") ? "2 erased keys" : "1 erased keys");
  }

  @Test
  void soDoesOneOfATableWithNoVersion() throws IOException {
    run("table", "create", "t");
    erase("t", "k");
    Path night = backUp("--all-tables");
    assertThat(refusal("restore", "--dry-run", "--from", night)).contains("table t", "--erasures");
    run("restore", "--dry-run", "--from", night, "--erasures", night);
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "full", "unpublished"})
  void aNamesakesErasuresDoNotBringBackATableThatWasRestoredAndDropped(String newest)
      throws IOException {
    create("t", "other");
    Path night = backUp("--all-tables");
    loseTheOrigin();
    run("restore", "--from", night);
    erase("t", "k");
    run("table", "drop", "t", "--yes");
    if (newest.equals("unpublished")) {
      run("table", "create", "t");
    } else {
      create("t");
    }
    Path list =
        newest.equals("list") ? backUp("--all-tables", "--only-erasures") : backUp("--all-tables");
    loseTheOrigin();

    assertThat(refusal("restore", "--from", night, "--erasures", list))
        .contains("table t", "of another log", "--table", "--forget-erasures");
    run("restore", "--from", night, "--erasures", list, "--table", "other");
    assertThat(run("table", "list", "--json").json().findValuesAsString("name"))
        .containsExactlyInAnyOrder("default", "other");
  }

  @Test
  void aRestoredClustersBackupsServeAsErasuresForTheBackupThatItCameFrom() throws IOException {
    create("t", "clean");
    Path night = backUp("--all-tables");
    loseTheOrigin();
    run("restore", "--from", night);
    erase("t", "k");
    Path one = backUp("--table", "t", "--only-erasures");
    run("restore", "--dry-run", "--from", night, "--table", "t", "--erasures", one);

    for (Path list : List.of(backUp("--all-tables"), backUp("--all-tables", "--only-erasures"))) {
      loseTheOrigin();
      Outcome restored = run("restore", "--from", night, "--erasures", list, "--json");
      assertThat(restored.json().findValuesAsString("erasures_complete")).containsOnly("true");
      assertThat(value(origin, "t")).isNull();
      assertThat(value(origin, "clean")).isEqualTo("clean");
    }
  }

  @Test
  void aListThatIsOlderThanASubscribersLastErasureIsRefused() throws Exception {
    create("t");
    erase("t", "early");
    Path list = backUp("--table", "t", "--only-erasures");
    erase("t", "late");
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(3, LIMIT);
      Path rescue = backUp("--table", "t", "--subscriber", node.node().http());
      assertThat(refusal("restore", "--dry-run", "--from", rescue, "--erasures", list))
          .contains("after position 2", "--forget-erasures");
      run("restore", "--dry-run", "--from", rescue, "--erasures", list, "--forget-erasures");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "forget"})
  void soIsABackupFromBeforeTheFirstErasure(String word) throws Exception {
    create("t");
    Path night = backUp("--table", "t");
    erase("t", "k");
    Path list = backUp("--table", "t", "--only-erasures");
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(2, LIMIT);
      loseTheOrigin();

      Outcome plain = Outcome.at(origin.url(), "restore", "--from", night.toString());
      assertThat(plain.code()).isOne();
      assertThat(plain.err()).contains("subscriber sidecar has applied an erasure", "--erasures");
      assertThat(refusal("restore", "--from", night, "--erasures", night)).contains("that list");

      run(
          "restore",
          "--from",
          night,
          word.equals("list") ? "--erasures=" + list : "--forget-erasures");
      assertThat(value(origin, "t")).isEqualTo(word.equals("list") ? null : "t");
    }
  }

  @Test
  void aTableThatIsRestoredUnderAnotherNameAgainKeepsTheErasuresOfBoth() throws IOException {
    create("t");
    erase("t", "early");
    write("t", List.of(Change.put("j", Map.of("v", "1"))));
    Path night = backUp("--all-tables");
    run("restore", "--from", night, "--table", "t", "--as", "copy", "--erasures", night);
    erase("t", "j");
    erase("copy", "k");
    Path list = backUp("--all-tables", "--only-erasures");
    loseTheOrigin();
    Outcome again =
        run(
            "restore",
            "--from",
            night,
            "--table",
            "t",
            "--as",
            "copy",
            "--erasures",
            list,
            "--json");
    assertThat(again.json().findValuesAsString("erased_since")).containsExactly("2");
    assertThat(value(origin, "copy")).isNull();
  }

  @ParameterizedTest(name = "restored in between: {0}")
  @ValueSource(booleans = {false, true})
  void aCopyBesideTheLiveTableNeedsItsErasures(boolean restored) throws IOException {
    create("t");
    Path night = backUp("--table", "t");
    if (restored) {
      loseTheOrigin();
      run("restore", "--from", night);
    }
    run("restore", "--from", night, "--as", "early");
    erase("t", "j");
    Path older = backUp("--table", "t", "--only-erasures");
    erase("t", "k");

    assertThat(refusal("restore", "--from", night, "--as", "copy"))
        .contains("this cluster's table has an erasure");
    assertThat(refusal("restore", "--from", night, "--as", "copy", "--erasures", older))
        .contains("nor that list");
    assertThat(run("table", "list").out()).doesNotContain("copy");

    Path list = backUp("--table", "t", "--only-erasures");
    run("restore", "--from", night, "--as", "copy", "--erasures", list);
    assertThat(value(origin, "copy")).isNull();
    erase("t", "later");
    assertThat(run("restore", "--from", night, "--as", "copy", "--erasures", list).out())
        .contains("already restored");
  }

  @Test
  void anotherTableOfTheSameNameHoldsUpNoRestore() throws IOException {
    create("t");
    Path night = backUp("--table", "t");
    run("table", "drop", "t", "--yes");
    create("t");
    erase("t", "k");
    run("restore", "--from", night, "--as", "beside");
    run("table", "drop", "t", "--yes");
    run("restore", "--from", night);
    assertThat(List.of(value(origin, "beside"), value(origin, "t"))).containsOnly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"here", "in an heir", "by the newest lists"})
  void aDroppedTableIsNotRestoredWithoutItsErasures(String where) throws IOException {
    create("t", "other");
    Path night = backUp("--table", "t");
    erase("t", "k");
    Path list = backUp("--table", "t", "--only-erasures");
    run("table", "drop", "t", "--yes");
    Path later = backUp("--all-tables");
    if (!where.equals("here")) {
      loseTheOrigin();
    }
    if (where.equals("by the newest lists")) {
      assertThat(refusal("restore", "--from", night, "--erasures", later)).contains("table t");
    } else {
      if (where.equals("in an heir")) {
        run("restore", "--from", later);
      }
      assertThat(refusal("restore", "--from", night)).contains("dropped had an erasure");
      assertThat(refusal("restore", "--from", night, "--as", "copy")).contains("dropped had");
    }
    run("restore", "--from", night, "--erasures", list);
    assertThat(value(origin, "t")).isNull();
  }

  @Test
  void norIsOneThatWasTwoRestoresAwayFromTheBackup() throws IOException {
    create("t");
    Path night = backUp("--table", "t");
    loseTheOrigin();
    run("restore", "--from", night);
    Path second = backUp("--table", "t");
    loseTheOrigin();
    run("restore", "--from", second);
    erase("t", "k");
    run("table", "drop", "t", "--yes");

    assertThat(refusal("restore", "--from", night)).contains("dropped had an erasure");
  }

  @Test
  void theRestoreOfAStandbysBackupSaysWhatItsWritesWaitFor() throws IOException {
    create("t");
    Path night = dir.resolve("night");
    try (var standby = OneOrigin.awaitingRestore(dir.resolve("standby"))) {
      done(standby.run("table", "create", "t", "--no-builds", "--await-restore"));
      done(standby.run("follow", "--from", origin.url(), "--table", "t", "--until-end"));
      done(standby.run("backup", "--table", "t", "--to", night));
    }
    erase("t", "j");
    assertThat(refusal("restore", "--from", night, "--as", "copy")).contains("has an erasure");
    loseTheOrigin();

    assertThat(run("restore", "--from", night).out())
        .contains("only after `tidemark sources retire tidemark.followed --table t`");
    run("sources", "retire", "tidemark.followed", "--table", "t");
    put("t", "new");
    assertThat(value(origin, "t")).isEqualTo("new");
  }

  @Test
  void aRestoreOfNamedTablesKeepsTheDropsOfAllOthers() throws IOException {
    create("t", "gone");
    Path night = backUp("--all-tables");
    run("table", "drop", "gone", "--yes");
    Path list = backUp("--all-tables", "--only-erasures");
    loseTheOrigin();
    run("restore", "--from", night, "--erasures", list, "--table", "t");
    assertThat(origin.call(Call.get("/v1/drops")).path("names").toString()).contains("gone");
  }

  @Test
  void aSubscribersBackupNamesTheFeaturesOfItsOwnCluster() throws Exception {
    create("t");
    try (SidecarNode node = sidecar("t")) {
      origin.close();
      origin = origin.replacedByOneThatAwaitsARestore(dir.resolve("empty"));
      run("table", "create", "t", "--no-builds", "--await-restore");
      awaitOrphan();
      Path rescue = backUp("--table", "t", "--subscriber", node.node().http());
      assertThat(Files.readString(rescue.resolve("backup.json"))).contains(Features.supported());
    }
  }

  @Test
  void soIsAStandbysBackupFromBeforeASubscribersErasure() throws Exception {
    create("t");
    erase("t", "early");
    Path level = dir.resolve("level");
    Path behind = dir.resolve("behind");
    try (var standby = new OneOrigin(dir.resolve("standby"));
        SidecarNode node = sidecar("t")) {
      done(standby.run("table", "create", "t", "--no-builds", "--await-restore"));
      for (Path backup : List.of(behind, level)) {
        node.subscriber()
            .table("t")
            .awaitPosition(
                write("t", List.of(Change.erase(backup.equals(level) ? "k" : "j"))), LIMIT);
        done(standby.run("follow", "--table", "t", "--from", origin.url(), "--until-end"));
        done(standby.run("backup", "--table", "t", "--to", backup));
      }
      loseTheOrigin();
      run("table", "create", "t", "--no-builds", "--await-restore");
      awaitOrphan();

      assertThat(refusal("restore", "--from", behind, "--erasures", behind))
          .contains("has applied an erasure");
      run("restore", "--from", behind, "--erasures", level);
      assertThat(value(origin, "t")).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andASecondRestoreIfTheFirstsSubscriberHasErasedSince(boolean erases) throws Exception {
    create("t");
    erase("t", "early");
    Path night = backUp("--table", "t");
    loseTheOrigin();
    run("restore", "--from", night, "--erasures", night);
    long last = erases ? write("t", List.of(Change.erase("k"))) : put("t", "later");
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(last, LIMIT);
      loseTheOrigin();
      run("table", "create", "t", "--no-builds", "--await-restore");
      awaitOrphan();
      Outcome again = origin.run("restore", "--from", night, "--erasures", night);
      assertThat(again.err().contains("has applied an erasure")).isEqualTo(erases);
      assertThat(again.code()).isEqualTo(erases ? 1 : 0);
    }
  }

  private void eraseAndReturn(String value) {
    erase("t", "k");
    write("t", List.of(Change.unerase("k")));
    put("t", value);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClustersListDropsAReturningUserOnlyForALaterErasure(boolean again)
      throws IOException {
    create("t");
    eraseAndReturn("back");
    Path night = backUp("--table", "t");
    Path former = backUp("--table", "t", "--only-erasures");
    loseTheOrigin();
    run("restore", "--from", night, "--erasures", night);
    Path restored = backUp("--table", "t");
    if (again) {
      eraseAndReturn("again");
    }
    Path list = backUp("--table", "t", "--only-erasures");

    loseTheOrigin();
    run("restore", "--from", night, "--erasures", list);
    assertThat(value(origin, "t")).isEqualTo(again ? null : "back");
    loseTheOrigin();
    run("restore", "--from", restored, "--erasures", former);
    assertThat(value(origin, "t")).isEqualTo("back");
  }

  @Test
  void thatIsNotKnownOfAClusterThatALaterBackupSeeded() throws IOException {
    create("t");
    eraseAndReturn("back");
    Path night = backUp("--table", "t");
    eraseAndReturn("again");
    Path later = backUp("--table", "t");
    loseTheOrigin();
    run("restore", "--from", later, "--erasures", later);
    Path list = backUp("--table", "t", "--only-erasures");
    assertThat(refusal("restore", "--dry-run", "--from", night, "--erasures", list))
        .contains("1 keys had returned", "--forget-erasures");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "write", "build"})
  void aFailoverNeedsAWordOnlyIfASubscriberHasWhatWasNotCopied(String lost) throws Exception {
    run("table", "create", "t");
    run("publish", build("monday"), "--table", "t", "--at", 0, "--wait");
    put("t", "copied");
    var standby = new OneOrigin(dir.resolve("standby"));
    try (SidecarNode node = sidecar("t")) {
      done(standby.run("table", "create", "t", "--await-restore"));
      done(standby.run("follow", "--table", "t", "--from", origin.url(), "--until-end"));
      if (lost.equals("write")) {
        node.subscriber().table("t").awaitPosition(put("t", "late"), LIMIT);
      } else if (lost.equals("build")) {
        run("publish", build("tuesday"), "--table", "t", "--at", 1, "--wait");
        await().atMost(LIMIT).until(() -> "tuesday".equals(value(node.subscriber().table("t"))));
      }
    } finally {
      origin.close();
      origin = standby;
    }
    run("sources", "retire", "tidemark.followed", "--table", "t");
    try (SidecarNode node = startSidecar("t")) {
      awaitOrphan();
      if (lost.equals("nothing")) {
        run("adopt", "--table", "t");
        put("t", "own");
        await().atMost(LIMIT).until(() -> "own".equals(value(node.subscriber().table("t"))));
      } else {
        assertThat(refusal("adopt", "--table", "t"))
            .contains(lost.equals("write") ? "give up 1 changes" : "a later version", "--give-up");
      }
    }
  }

  /** Only the lost log, and so the subscriber, had the order between the two sources. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSubscribersChangesAndTheirOrderAreKeptUnlessGivenUp(boolean giveUp) throws Exception {
    create("t");
    Path night = backUp("--table", "t");
    send("a", "k");
    send("b", "k");
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(3, LIMIT);
      loseTheOrigin();
      run("restore", "--from", night);
      send("b", "k");
      send("a", "k");
      awaitOrphan();

      assertThat(refusal("adopt", "--table", "t"))
          .contains("give up 2 changes", "backup --subscriber", "--give-up");
      assertThat(value(node.subscriber().table("t"))).isEqualTo("b");

      if (giveUp) {
        run("adopt", "--table", "t", "--give-up");
      } else {
        Path rescue = backUp("--table", "t", "--subscriber", node.node().http());
        loseTheOrigin();
        run("restore", "--from", rescue);
        awaitOrphan();
        run("adopt", "--table", "t");
      }
      write("t", List.of(Change.put("new", Map.of("v", "1"))));
      await().atMost(LIMIT).until(() -> orphans() == 0);
      assertThat(value(node.subscriber().table("t"))).isEqualTo(giveUp ? "a" : "b");
    }
  }

  @Test
  void aSubscriberThatIsAwayIsNotInvitedUnasked() throws Exception {
    create("t");
    Path night = backUp("--table", "t");
    put("t", "saved");
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(2, LIMIT);
    }
    loseTheOrigin();
    run("restore", "--from", night);

    assertThat(run("adopt", "--table", "t").out()).contains("No adoption was opened");
    assertThat(adoptShare()).isZero();
    try (SidecarNode node = startSidecar("t")) {
      node.subscriber().awaitReady(LIMIT);
      awaitOrphan();
      assertThat(refusal("adopt", "--table", "t")).contains("--give-up");
      assertThat(value(node.subscriber().table("t"))).isEqualTo("saved");
      run("adopt", "--table", "t", "--give-up");
      assertThat(adoptShare()).isPositive();
    }
  }

  /** It starts during the adoption, so the origins hear it only while it loads, if at all. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatReturnsAheadOfAllOthersKeepsWhatItHas(boolean isBuild) throws Exception {
    run("table", "create", "t");
    run("publish", build("old"), "--at", 0, "--table", "t", "--wait");
    put("t", "old");
    Path night = backUp("--table", "t");
    ready(holding("t")).close();
    if (isBuild) {
      Path next = dir.resolve("next");
      run("cut", "--table", "t", "--stamp", next);
      Files.move(build("saved"), next.resolve("rows.jsonl"));
      run("publish", next, "--table", "t", "--one-wave", "--wait");
    } else {
      put("t", "saved");
    }
    try (SidecarNode node = sidecar("t")) {
      await().atMost(LIMIT).until(() -> "saved".equals(value(node.subscriber().table("t"))));
    }
    loseTheOrigin();
    run("restore", "--from", night);
    put("t", "restored");

    try (Subscriber heard = holding("t").start()) {
      awaitOrphan();
      run("adopt", "--table", "t");
      await().atMost(LIMIT).until(() -> adoptShare() == 1);
      await()
          .atMost(LIMIT)
          .ignoreExceptions()
          .until(() -> "restored".equals(value(heard.table("t"))));
      try (SidecarNode node = startSidecar("t")) {
        node.subscriber().awaitReady(LIMIT);
        await()
            .during(Duration.ofSeconds(3))
            .atMost(LIMIT)
            .until(() -> orphans() == 1 && "saved".equals(value(node.subscriber().table("t"))));
        assertThat(adoptShare()).isEqualTo(1);

        run("adopt", "--table", "t", "--give-up");
        await().atMost(LIMIT).until(() -> "restored".equals(value(node.subscriber().table("t"))));
      }
    }
  }

  @Test
  void theRefusalsWayOnKeepsWhatWasSavedSinceTheRestore() throws Exception {
    create("t");
    Path night = backUp("--table", "t");
    write("t", List.of(Change.put("gone", Map.of("v", "1")), Change.put("only", Map.of("v", "1"))));
    try (SidecarNode node = sidecar("t")) {
      node.subscriber().table("t").awaitPosition(3, LIMIT);
      loseTheOrigin();
      run("restore", "--from", night);
      awaitOrphan();
      assertThat(refusal("adopt", "--table", "t")).doesNotContain("since this restore");
      put("t", "direct");
      erase("t", "gone");

      assertThat(refusal("adopt", "--table", "t"))
          .contains("backup --only-erasures", "log --table t --after 0 --positions");
      Path list = backUp("--table", "t", "--only-erasures");
      assertThat(run("log", "--after", 0, "--positions", "--table", "t").out()).contains("direct");
      Path rescue = backUp("--table", "t", "--subscriber", node.node().http());
      loseTheOrigin();
      run("restore", "--from", rescue, "--erasures", list);
      assertThat(List.of(has("only"), has("gone"))).containsExactly(true, false);
    }
  }

  @Test
  void aRestoredClustersListServesForATableWithNoVersion() throws IOException {
    run("table", "create", "t");
    erase("t", "early");
    Path night = backUp("--all-tables");
    loseTheOrigin();
    run("restore", "--from", night, "--erasures", night);
    erase("t", "k");
    Path list = backUp("--all-tables", "--only-erasures");
    loseTheOrigin();

    assertThat(run("restore", "--from", night, "--erasures", list).out()).contains("2 erased keys");
    Path rows = lines("{'key':'early','tags':{}}\n{'key':'k','tags':{}}\n{'key':'kept','tags':{}}");
    run("publish", rows, "--at", 0, "--table", "t", "--wait");
    assertThat(List.of(has("early"), has("k"), has("kept"))).containsExactly(false, false, true);
  }

  private boolean has(String key) {
    return origin.run("get", key, "--table", "t", "--json").json().path("tags").isObject();
  }

  private double adoptShare() {
    return origin.call(Call.get("/v1/fleet").query("table", "t")).get("adopt_share").asDouble();
  }

  private void awaitOrphan() {
    await().atMost(LIMIT).until(() -> orphans() == 1);
  }

  private int orphans() {
    return origin.call(Call.get("/v1/adopt").query("table", "t")).path("subscribers").asInt();
  }

  @Test
  void writeAsksBeforeItRepeatsAnErasure() throws IOException {
    create("t");
    Path night = backUp("--table", "t");
    Path erasure = lines("{'op': 'erase', 'key': 'k'}");
    run("write", erasure, "--table", "t");
    send("a", "k");
    Path list = backUp("--table", "t", "--only-erasures");
    loseTheOrigin();
    run("restore", "--from", night, "--erasures", list);
    send("a", "k");

    assertThat(refusal("write", erasure, "--table", "t")).contains("--erased skip");
    run("write", erasure, "--table", "t", "--erased", "skip");
    assertThat(value(origin, "t")).as("the returning user").isEqualTo("a");

    run("write", lines("{'op': 'erase', 'key': 'other'}"), "--table", "t");
    run("write", lines("{'op': 'erase', 'key': 'k'}"), "--table", "t", "--erased", "save");
    assertThat(value(origin, "t")).isNull();
  }

  @Test
  void recordsThatCannotBeDatedAreListedByTheirExactOffsets() throws IOException {
    create("t");
    Path early = backUp("--table", "t");
    erase("t", "k");
    Path later = backUp("--table", "t");
    String[] keys = {"k", "x", "k", "k", "k", "x", "k", "x"};
    loseTheOrigin();
    run("restore", "--from", later, "--erasures", later);
    send("a", keys);
    Path list = backUp("--table", "t", "--only-erasures");
    loseTheOrigin();
    run("restore", "--from", early, "--erasures", list);
    send("a", keys);

    assertThat(run("set-aside", "--table", "t").out().strip())
        .contains("erasure_undated")
        .endsWith("offsets: 0, 2-4, 6");
  }
}
