package io.tidemark.client;

import io.tidemark.core.TableName;
import io.tidemark.core.io.Clock;
import io.tidemark.core.io.Disk;
import io.tidemark.replica.Subscription;
import io.tidemark.store.SharedTables;
import io.tidemark.store.Table;
import io.tidemark.store.TableFullException;
import io.tidemark.store.TableSettings;
import io.tidemark.store.file.AgentFiles;
import io.tidemark.store.file.LeftState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** The folder in which an agent keeps a file for each of its tables. */
record SharedFolder(Path path) {
  private static final String SUFFIX = ".table";

  Path fileOf(TableName table) {
    return path.resolve(table.value() + SUFFIX);
  }

  /** The size of the table's file; 0 if it has none. */
  long bytesOf(TableName table) {
    return fileOf(table).toFile().length();
  }

  /** Whether a table that has no file could be given one now. */
  boolean hasRoomForFile() {
    return !Files.exists(path) || path.toFile().getUsableSpace() >= SharedTables.LEAST_FILE_BYTES;
  }

  /**
   * Opens the table as its writer, to hold the groups of shards that have these bits. Only an
   * earlier process can have taken the disk past the file, so a reload does not wait for a disk
   * that may hang. If the tmpfs has no room for a file, the table is not shared and takes no rows.
   */
  BiFunction<TableSettings, Clock, Table> opener(TableName table, long groups, Disk root) {
    Path file = fileOf(table);
    Disk disk = table.isDefault() ? root : root.folder(TableName.FOLDER).folder(table.value());
    var first = new AtomicBoolean(true);
    var outdated = new AtomicReference<LeftState>();
    return (settings, clock) -> {
      try {
        create();
        boolean asksDisk = first.getAndSet(false);
        return SharedTables.open(
            file,
            groups,
            settings,
            clock,
            left -> {
              if (asksDisk && Subscription.hasPassed(disk, left)) {
                outdated.set(left);
              }
              return left.equals(outdated.get());
            },
            why ->
                LoggerFactory.getLogger(SharedFolder.class)
                    .warn("not taking over {}: {}", file, why));
      } catch (TableFullException e) {
        LoggerFactory.getLogger(SharedFolder.class).warn("waiting for room: {}", e.getMessage());
        return new Table(settings.withMemoryCapBytes(1), clock);
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    };
  }

  /** Tells readers that no other table will have a file. */
  void promiseOnly(List<String> tables) throws IOException {
    AgentFiles.keep(path, tables.stream().map(name -> name + SUFFIX).toList());
  }

  /** Those that can be read. */
  List<String> tables() {
    return named(SUFFIX);
  }

  private List<String> named(String suffix) {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(suffix))
          .map(name -> name.substring(0, name.length() - suffix.length()))
          .sorted()
          .toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A start that needs the folder. */
  interface Start<T> {
    T run() throws IOException;
  }

  /** Makes the folder and runs the start, once more if the folder was deleted under it. */
  <T> T startIn(Start<T> start) throws IOException {
    create();
    try {
      return start.run();
    } catch (IOException | UncheckedIOException e) {
      if (Files.exists(path)) {
        throw e;
      }
      create();
      return start.run();
    }
  }

  /** Makes it, unless it would be on a disk, to which the system would write the tables all day. */
  private void create() throws IOException {
    Path existing = path;
    while (!Files.exists(existing)) {
      existing = existing.resolveSibling("");
    }
    String type = Files.getFileStore(existing).type();
    if (!type.equals("tmpfs")) {
      throw new IOException(
          "tables can be shared only on a tmpfs, such as /dev/shm, but %s is on %s"
              .formatted(path, type));
    }
    Files.createDirectories(path);
  }

  void deleteAllBut(List<String> held) throws IOException {
    for (String table :
        Stream.concat(tables().stream(), named(SUFFIX + SharedTables.DRAFT_SUFFIX).stream())
            .toList()) {
      if (!held.contains(table)) {
        SharedTables.delete(path.resolve(table + SUFFIX));
      }
    }
  }
}
