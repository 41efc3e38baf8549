package io.tidemark.transfer;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A temporary file that is in no folder, so that it goes with this process however that ends. A
 * table that was left behind would keep its rows past their erasure.
 */
public final class NamelessFile implements AutoCloseable {
  private final FileChannel channel;
  private final Path path;

  public NamelessFile() throws IOException {
    Path named = Files.createTempFile("tidemark-follow-", "").toRealPath();
    try {
      channel = FileChannel.open(named);
      path = descriptorOf(named);
    } finally {
      Files.delete(named);
    }
  }

  private static Path descriptorOf(Path file) throws IOException {
    List<Path> descriptors;
    try (Stream<Path> all = Files.list(Path.of("/proc/self/fd"))) {
      descriptors = all.toList();
    }
    for (Path descriptor : descriptors) {
      try {
        if (Files.readSymbolicLink(descriptor).equals(file)) {
          return descriptor;
        }
      } catch (IOException closedMeanwhile) {
        // Then it was another thread's.
      }
    }
    throw new IOException("/proc/self/fd does not list " + file);
  }

  /** Opens it, for this process and until it is closed. */
  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
