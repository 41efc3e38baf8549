package io.tidemark.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tidemark.store.SharedTables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The file in which an agent lists the tables' files that it has or will have. A reader whose file
 * was deleted learns from it that no other is coming.
 */
public final class AgentFiles {
  private static final String FILE = "tables";

  private AgentFiles() {}

  /** Lists these names in a folder, unless that is done. */
  public static void keep(Path folder, List<String> files) throws IOException {
    if (!read(folder).equals(Optional.of(files))) {
      Path draft = folder.resolve(FILE + SharedTables.DRAFT_SUFFIX);
      Files.deleteIfExists(draft);
      Files.write(Files.createFile(draft, SharedPath.MOST_RIGHTS), files);
      Files.move(draft, folder.resolve(FILE), ATOMIC_MOVE);
    }
  }

  /** Whether no file will come to this path. None can to a deleted folder that a mount has kept. */
  public static boolean rulesOut(Path file) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    return Files.getAttribute(folder, "unix:nlink").equals(0)
        || read(folder).filter(files -> !files.contains(file.getFileName().toString())).isPresent();
  }

  private static Optional<List<String>> read(Path folder) {
    try {
      return Optional.of(Files.readAllLines(folder.resolve(FILE)));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
