package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While nobody writes, all cuts have one position. Each job is still judged by its own. */
class IdleCutsTest extends TableStory {
  private static final String READ = "{'key': 'k', 'tags': {'consent': 'given'}}";
  private static final String WITHDRAWN = "{'key': 'k', 'tags': {'consent': 'withdrawn'}}";

  @BeforeEach
  void firstTable() throws IOException {
    run("publish", lines(READ), "--at", 0, "--wait");
    run("write", lines("{'op': 'delete', 'key': 'nobody'}"));
  }

  private Path cut(String name) {
    run("cut", "--stamp", dir.resolve(name));
    return dir.resolve(name);
  }

  @ParameterizedTest(name = "the export names its cut: {0}")
  @ValueSource(booleans = {true, false})
  void anotherExportDoesNotMakeAJobPassForALaterOne(boolean names) throws IOException {
    Path night = cut("night");
    run("publish", lines(WITHDRAWN), "--stamp", cut("hour"), "--changed-only", "--wait");
    run("export", names ? "--stamp" : "--at", names ? cut("other") : 1);

    run("publish", lines(READ), "--stamp", night, "--wait");

    assertThat(run("get", "k").out()).contains("withdrawn");
  }

  @Test
  void aCutThatHasEndedKeepsItsVersion() throws IOException {
    Path before = cut("before");
    run("publish", lines(WITHDRAWN), "--stamp", cut("hour"), "--changed-only", "--wait");
    Path after = cut("after");
    run("cut", "release", 1);

    assertThat(origin.run("publish", lines(READ), "--stamp", before).err())
        .contains("would undo version 2");
    run("publish", lines(WITHDRAWN), "--stamp", after);
  }
}
