package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A bad build is rolled back after other versions have followed it. */
class RollbackOfBuildsTest extends TableStory {
  private int cuts;

  @BeforeEach
  void publishABadBuild() throws IOException {
    run("publish", lines("{'key': 'k', 'tags': {'v': 'good', 'w': 'old'}}"), "--at", 0, "--wait");
    publish("{'key': 'k', 'tags': {'v': 'bad', 'w': 'old'}}", "--force=size");
  }

  private void publish(String row, String flag) throws IOException {
    Path cut = dir.resolve("cut" + ++cuts);
    run("cut", "--stamp", cut);
    run("publish", lines(row), "--stamp", cut, flag, "--wait");
    run("cut", "release", "--stamp", cut);
  }

  private void spoil() throws IOException {
    run("write", lines("{'op': 'set_tags', 'key': 'k', 'tags': {'w': 'junk'}}"), "--name", "etl");
  }

  @Test
  void itUndoesARevertOnlyIfAskedAndSaysHowToRepeatThat() throws IOException {
    spoil();
    run("revert", "--writer", "etl", "--since", "1h", "--wait");

    String refusal = origin.run("rollback", "--to", 1).err();
    assertThat(refusal).contains("--undo-reverts");
    assertThat(run("get", "k").out()).contains("bad", "old");

    run("rollback", "--to", 1, "--undo-reverts", "--wait");
    Matcher advice = Pattern.compile("`tidemark (revert .*?)`").matcher(refusal.replace("'", ""));
    assertThat(advice.find()).isTrue();
    run((Object[]) advice.group(1).split(" ", -1));
    assertThat(run("get", "k").out()).contains("good", "old");
  }

  @Test
  void itsAdviceNamesTheTableAndWaits() throws IOException {
    run("table", "create", "users");
    run("publish", build("good"), "--at", 0, "--table", "users", "--wait", "--force");
    run("publish", build("bad"), "--at", 0, "--table", "users", "--wait", "--force");
    run("write", lines("{'op': 'delete', 'key': 'k'}"), "--name", "etl", "--table", "users");
    run("revert", "--writer", "etl", "--since", "1h", "--table", "users", "--wait");

    assertThat(origin.run("rollback", "--to", 1, "--table", "users").err())
        .containsPattern("`tidemark revert --table users [^`]* --wait`");
  }

  @Test
  void aVersionThatOnlyThePastHoldsIsRestored() throws IOException {
    publish("{'key': 'k', 'tags': {'score': '1'}}", "--merge");
    spoil();
    publish("{'key': 'k', 'tags': {'score': '2'}}", "--merge");
    await()
        .atMost(LIMIT)
        .until(() ->
            run("versions", "--json").json().findValues("snapshot_bytes").stream()
                .anyMatch(bytes -> bytes.asLong(0) == 0));

    run("rollback", "--to", 1, "--wait");

    assertThat(run("get", "k").out()).contains("good", "junk").doesNotContain("score");
  }
}
