package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one revert has left out or overridden stays so in the next. */
class SecondRevertTest extends TableStory {
  private static final String ROW = "{'key': 'k', 'tags': {'v': '%s'}}";
  private static final String JUNK = "{'op': 'set_tags', 'key': '%s', 'tags': {'v': 'junk'}}";

  @BeforeEach
  void firstTable() throws IOException {
    run("publish", lines(ROW.formatted("old")), "--at", 0, "--wait");
  }

  private void write(String writer, String line) throws IOException {
    run("write", lines(line), "--name", writer, "--again");
  }

  private Path cut() {
    run("cut", "--stamp", dir.resolve("job"));
    return dir.resolve("job");
  }

  @Test
  void evenIfTheBuildAndTheFirstRevertHaveOnePosition() throws IOException {
    Path job = cut();
    write("etl", JUNK.formatted("k"));
    run("publish", lines(ROW.formatted("old")), "--stamp", job, "--wait");
    run("revert", "--writer", "etl", "--since", "1h", "--over-builds", "--wait");
    write("etl", JUNK.formatted("other"));

    run("revert", "--writer", "etl", "--since", "1h", "--wait");

    assertThat(run("get", "k").out()).contains("old");
  }

  @Test
  void aBuildAfterTheFirstKeepsItsValueAndRaisesNoDoubt() throws IOException {
    write("etl", JUNK.formatted("k"));
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    run("publish", lines(ROW.formatted("built")), "--stamp", cut(), "--wait");

    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    run("revert", "--writer", "etl", "--since", "1h", "--over-builds", "--wait");

    assertThat(run("get", "k").out()).contains("built");
  }

  @Test
  void aJobThatWasRestartedBetweenTheTwoIsNotRefused() throws IOException {
    write("etl", JUNK.formatted("k"));
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    Path job = cut();
    write("etl", JUNK.formatted("other"));
    run("revert", "--writer", "etl", "--since", "1h", "--wait");

    run("publish", lines(ROW.formatted("built")), "--stamp", job, "--wait");

    assertThat(origin.rows()).singleElement().asString().contains("built");
  }

  @Test
  void aBuildFromAValueThatTheFirstLeftEndsNoDoubt() throws IOException {
    write("etl", JUNK.formatted("k"));
    run("publish", lines(ROW.formatted("JUNK")), "--stamp", cut(), "--wait");
    assertThat(origin.run("revert", "--writer", "etl", "--since", "1h", "--wait").code()).isOne();
    run("publish", lines(ROW.formatted("KNUJ")), "--stamp", cut(), "--wait");

    run("revert", "--writer", "etl", "--since", "1h", "--over-builds", "--wait");

    assertThat(run("get", "k").out()).contains("old");
  }

  @Test
  void aBuildThatWasForcedPastTheFirstByMistakeIsNamedAndThenOverriddenForGood()
      throws IOException {
    write("etl", JUNK.formatted("k"));
    Path job = cut();
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    run("publish", lines(ROW.formatted("JUNK")), "--stamp", job, "--force=reverted", "--wait");

    assertThat(origin.run("revert", "--writer", "etl", "--since", "1h", "--wait").code()).isOne();
    run("revert", "--writer", "etl", "--since", "1h", "--over-builds", "--wait");
    assertThat(run("get", "k").out()).contains("old");

    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    write("crm", JUNK.formatted("k"));
    run("revert", "--writer", "crm", "--since", "1h", "--wait");
    assertThat(run("get", "k").out()).contains("old");
  }

  @Test
  void oneThatWasForcedRightlyRaisesNoDoubtForAnotherWriter() throws IOException {
    write("etl", JUNK.formatted("k"));
    Path job = cut();
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    run("publish", lines(ROW.formatted("built")), "--stamp", job, "--force=reverted", "--wait");
    write("crm", JUNK.formatted("k"));

    run("revert", "--writer", "crm", "--since", "1h", "--wait");

    assertThat(run("get", "k").out()).contains("built");
  }

  @Test
  void anErasedKeyThatIsRightAgainIsNotNamed() throws IOException {
    write("privacy", "{'op': 'erase', 'key': 'k'}");
    write("etl", JUNK.formatted("k"));
    assertThat(origin.run("revert", "--writer", "etl", "--since", "1h", "--wait").code()).isOne();
    write("sync", "{'op': 'delete', 'key': 'k'}");

    assertThat(run("revert", "--writer", "sync", "--since", "1h").out()).doesNotContain("MENDED");
  }
}
