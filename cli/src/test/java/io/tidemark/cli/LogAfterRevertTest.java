package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job that keeps its own rows by reading the log never holds a reverted change unawares. */
class LogAfterRevertTest extends TableStory {
  private static final String ROW = "{'key': 'k', 'tags': {'v': 'old'}}";

  private Path before;
  private Path between;
  private Path after;

  @BeforeEach
  void spoilAndRevert() throws IOException {
    run("publish", lines(ROW), "--at", 0, "--wait");
    before = cut("before");
    run("write", lines("{'op': 'set_tags', 'key': 'k', 'tags': {'v': 'junk'}}"), "--name", "etl");
    run("write", lines("{'op': 'set_tags', 'key': 'k', 'tags': {'w': 'good'}}"), "--name", "app");
    between = cut("between");
    run("revert", "--writer", "etl", "--since", "1h", "--wait");
    after = cut("after");
  }

  private Path cut(String name) {
    run("cut", "--stamp", dir.resolve(name));
    return dir.resolve(name);
  }

  @Test
  void theLogLacksWhatIsVoidAtItsClosingStamp() throws IOException {
    assertThat(run("log", "--after-stamp", before, "--stamp", after).out())
        .contains("good")
        .doesNotContain("junk");
    assertThat(run("log", "--after", 0).out()).contains("good").doesNotContain("junk");
    assertThat(run("log", "--after-stamp", before, "--stamp", between).out()).contains("junk");
    assertThat(origin.run("publish", lines(ROW), "--stamp", between).err())
        .contains("--force=reverted");
    run("publish", lines(ROW), "--stamp", between, "--force=reverted,size");
  }

  @Test
  void aJobWhoseRowsHaveOtherVoidChangesMustExport() {
    run("cut", "release", "--stamp", between);
    run("cut", "release", "--stamp", after);
    assertThat(origin.run("log", "--after-stamp", between, "--stamp", cut("next")).err())
        .contains("version 2 reverted", "export");
    run("log", "--after-stamp", after, "--stamp", cut("next"));

    run("rollback", "--wait");
    assertThat(origin.run("log", "--after-stamp", after, "--stamp", cut("last")).err())
        .contains("rolled back", "export");
  }
}
