package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a merge's line names counts, even where its cut has the same. */
class MergeNamesTest extends TableStory {
  private int cuts;

  @BeforeEach
  void firstTable() throws IOException {
    String table =
        """
        {'key': 'ann', 'tags': {'consent': 'yes', 'city': 'Oslo'}}
        {'key': 'bob', 'tags': {'city': 'Oslo'}}\
        """;
    run("publish", lines(table), "--at", 0, "--wait");
  }

  private Path cut() {
    Path cut = dir.resolve("cut" + ++cuts);
    run("cut", "--stamp", cut);
    return cut;
  }

  private void publish(String rows, Path cut, String flag) throws IOException {
    run("publish", lines(rows), "--stamp", cut, flag, "--force=size", "--wait");
  }

  private List<String> rows() {
    return origin.rows().stream().map(row -> row.replace('"', '\'')).toList();
  }

  @Test
  void itOverridesTheNightlyJob() throws IOException {
    Path night = cut();
    publish(
        """
        {'key': 'ann', 'tags': {'consent': 'yes'}}
        {'key': 'bob', 'tags': {'seg': null}}
        {'key': 'cy', 'tags': {'seg': null}}
        {'key': 'dee', 'deleted': true}\
        """,
        cut(),
        "--merge");
    assertThat(rows()).hasSize(2);

    publish(
        """
        {'key': 'ann', 'tags': {'consent': 'stale', 'city': 'Rome'}}
        {'key': 'bob', 'tags': {'seg': 'stale', 'city': 'Rome'}}
        {'key': 'cy', 'tags': {'seg': 'stale', 'city': 'Rome'}}
        {'key': 'dee', 'tags': {'city': 'Rome'}}\
        """,
        night,
        "--one-wave");

    assertThat(rows())
        .containsExactlyInAnyOrder(
            "{'key':'ann','tags':{'city':'Rome','consent':'yes'}}",
            "{'key':'bob','tags':{'city':'Rome'}}",
            "{'key':'cy','tags':{'city':'Rome'}}");
  }

  @Test
  void butItKeepsNoRowThatItDidNotChangeAndTheJobDropped() throws IOException {
    Path night = cut();
    publish("{'key': 'ann', 'tags': {'consent': 'yes', 'old': null}}", cut(), "--merge");
    publish("{'key': 'bob', 'tags': {'city': 'Rome'}}", night, "--one-wave");
    assertThat(rows()).containsExactly("{'key':'bob','tags':{'city':'Rome'}}");
  }

  @Test
  void soDoesAPrefixThatItReplacesForARevertToo() throws IOException {
    Path night = cut();
    run("write", lines("{'op': 'remove_tags', 'key': 'ann', 'names': ['city']}"), "--name", "etl");
    Path lines = lines("{'key': 'ann', 'tags': {'ci': '1'}}");
    run("publish", lines, "--stamp", cut(), "--merge", "--replace", "ci", "--wait");
    String merged = "{'key':'ann','tags':{'ci':'1','consent':'yes'}}";

    assertThat(origin.run("revert", "--writer", "etl", "--since", "1h", "--wait").out())
        .contains("NOT MENDED: 1 rows");
    assertThat(rows()).contains(merged);
    publish("{'key': 'ann', 'tags': {'consent': 'yes', 'civic': 'stale'}}", night, "--one-wave");
    assertThat(rows()).containsExactly(merged);
  }

  @ParameterizedTest(name = "the row is deleted by {0}")
  @ValueSource(strings = {"--merge", "--changed-only"})
  void aRevertDoesNotUndoIt(String flag) throws IOException {
    String bad =
        """
        {'op': 'remove_tags', 'key': 'ann', 'names': ['consent']}
        {'op': 'delete', 'key': 'bob'}\
        """;
    run("write", lines(bad), "--name", "etl");
    publish("{'key': 'ann', 'tags': {'consent': null}}", cut(), "--merge");
    publish("{'key': 'bob', 'deleted': true}", cut(), flag);

    assertThat(origin.run("revert", "--writer", "etl", "--since", "1h", "--wait").out())
        .contains("NOT MENDED: 2 rows");
    assertThat(rows()).containsExactly("{'key':'ann','tags':{'city':'Oslo'}}");
  }
}
