package io.tidemark.rig.fleet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say where a local run puts things. */
public final class Folders {
  @Option(
      names = "--out",
      description =
          "A new folder for traces, logs and plots. By default a temporary one, which is kept.")
  private @Nullable Path out;

  @Option(
      names = "--work",
      description = "Where to make a folder for the nodes' data, which is deleted afterwards.")
  private Path work = Path.of(System.getProperty("java.io.tmpdir"));

  /** Makes the folder for results. */
  public Path createOut() throws IOException {
    if (out == null) {
      return Files.createTempDirectory("rig-");
    }
    try (var entries = Files.list(Files.createDirectories(out))) {
      if (entries.findAny().isPresent()) {
        throw new IllegalArgumentException(
            out + " is not empty, and two runs cannot share a folder");
      }
    }
    return out.toAbsolutePath();
  }

  /** Makes a folder for data. */
  public Path createWork() throws IOException {
    return createIn(work);
  }

  /** Makes a folder for agents' tables, which their cluster deletes. */
  public static Path createShared() throws IOException {
    return createIn(Path.of("/dev/shm"));
  }

  static Path createIn(Path parent) throws IOException {
    return Files.createTempDirectory(Files.createDirectories(parent).toAbsolutePath(), "rig-data-");
  }
}
