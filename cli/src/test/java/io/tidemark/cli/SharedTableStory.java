package io.tidemark.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One origin for all tests of a class, which leave its default table unused. */
public abstract class SharedTableStory extends TableStory {
  @TempDir protected static Path origins;
  private static OneOrigin shared;

  @BeforeAll
  protected static void startShared() throws IOException {
    shared = new OneOrigin(origins);
  }

  @Override
  @BeforeEach
  protected void startOrigin() {
    origin = shared;
  }

  @Override
  @AfterEach
  protected void stopOrigin() {
    shared = origin;
    run("table", "list", "--json").json().findValuesAsString("name").stream()
        .skip(1)
        .forEach(name -> run("table", "drop", name, "--yes"));
  }

  @AfterAll
  protected static void stopShared() {
    shared.close();
  }
}
