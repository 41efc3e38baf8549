package io.tidemark.server.origin;

import io.tidemark.core.Failures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file by which a removed origin knows so at its next start, even if no other is running. */
final class RemovalNote {
  private static final Logger LOG = LoggerFactory.getLogger(RemovalNote.class);
  private static final String FILE = "removed";

  private RemovalNote() {}

  static void write(Path dir, String why) {
    try {
      Files.writeString(dir.resolve(FILE), why);
    } catch (IOException e) {
      LOG.warn("Could not note the removal on the disk: {}", Failures.describe(e));
    }
  }

  static Optional<String> read(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }
}
