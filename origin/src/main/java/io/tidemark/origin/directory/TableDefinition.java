package io.tidemark.origin.directory;

import io.tidemark.core.TableName;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.UUID;

/**
 * One table, as it was created.
 *
 * @param number names it in Raft entries, and is never given twice
 * @param builds whether it takes builds. If not, it starts live and empty
 * @param awaitsRestore whether it takes no writes until it has been seeded
 * @param placed whether table servers hold its rows, and the origins none
 */
public record TableDefinition(
    long number,
    TableName name,
    UUID logId,
    boolean builds,
    boolean awaitsRestore,
    boolean placed) {
  /** The number of the default table, which needs no definition. */
  public static final long DEFAULT = 0;

  /** In place of a table's number, for entries that are about all tables. */
  public static final long DIRECTORY = 1;

  void write(FieldWriter out) {
    out.uint(1, number).string(2, name.value()).uuid(3, logId);
    out.bool(4, builds).bool(5, awaitsRestore).bool(6, placed);
  }

  static TableDefinition read(FieldReader in) {
    return new TableDefinition(
        in.uint(1), TableName.read(in.string(2)), in.uuid(3), in.bool(4), in.bool(5), in.bool(6));
  }
}
