package io.tidemark.transfer.backup;

import io.tidemark.core.TableName;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.TableSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/**
 * A backup of several tables, each in a folder of its name. This list is written last, so a set
 * without it is partial.
 */
public record BackupSet(List<Entry> tables) {
  static final String FILE = "tables.json";

  /** An unused table has had no version. It has a folder only for a list of erased keys. */
  public record Entry(TableSpec table, boolean unused, boolean hasFolder) {}

  public BackupSet {
    tables = List.copyOf(tables);
  }

  /** Empty if the folder holds no whole set. */
  public static Optional<BackupSet> in(Path dir) throws IOException {
    Path file = dir.resolve(FILE);
    try {
      return Files.exists(file)
          ? Optional.of(Json.mapper().readValue(Files.readAllBytes(file), BackupSet.class))
          : Optional.empty();
    } catch (JacksonException e) {
      throw new Failure(
          "%s is damaged (%s): restore each table from its own folder"
              .formatted(file, e.getOriginalMessage()),
          e);
    }
  }

  public List<TableName> names() {
    return tables.stream().map(entry -> new TableName(entry.table.name())).toList();
  }

  public Entry get(TableName name) {
    return tables.stream()
        .filter(entry -> entry.table.name().equals(name.value()))
        .findAny()
        .orElseThrow(() ->
            new Failure("this backup lacks the table %s: it has %s".formatted(name, names())));
  }
}
