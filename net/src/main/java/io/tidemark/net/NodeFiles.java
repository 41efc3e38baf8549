package io.tidemark.net;

import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells a relay's or subscriber's files from whatever else its folder holds, which may be a
 * service's own or another kind of node's. Every call blocks.
 */
public final class NodeFiles {
  private static final Pattern CHUNK_FILE =
      Pattern.compile("probe|([0-9a-f]{64}|draft-\\d+)\\.(chunks|index|manifest|durable|new)");
  private static final Pattern LOG_FILE =
      Pattern.compile("(whole-)?catalog(\\.new)?|.+_\\p{Nd}{18}_(\\p{Nd}{18}|open)\\.log");
  private static final List<String> NOTES =
      List.of("checkpoint", "checkpoint.new", "served", "served.new");

  private NodeFiles() {}

  /** Deletes the files that a relay or subscriber has written for a table, and no others. */
  public static void deleteTable(Disk root, Role role, TableName table) throws IOException {
    Disk tables = root.folder(TableName.FOLDER);
    Disk disk = table.isDefault() ? root : tables.folder(table.value());
    List<String> chunks = named(disk, "chunks", CHUNK_FILE);
    List<String> log = named(disk, logFolder(role), LOG_FILE);
    if (role == Role.SUBSCRIBER && !(chunks.isEmpty() && log.isEmpty())) {
      for (String note : NOTES) {
        disk.delete(note);
      }
    }
    delete(disk, "chunks", chunks);
    delete(disk, logFolder(role), log);
    if (!table.isDefault()) {
      deleteIfEmpty(disk, "chunks");
      deleteIfEmpty(disk, logFolder(role));
      deleteIfEmpty(tables, table.value());
    }
  }

  /** The other kind of node whose data this is, if any. A relay's is all fetched again. */
  static @Nullable Role otherOwner(Disk root, Role role) throws IOException {
    for (Role owner : List.of(role, Role.ORIGIN, Role.SUBSCRIBER)) {
      if (hasDataOf(root, owner)) {
        return owner == role ? null : owner;
      }
    }
    return null;
  }

  private static boolean hasDataOf(Disk root, Role role) throws IOException {
    if (role == Role.ORIGIN) {
      return root.folder("journal").exists("ballot")
          || root.folder("member").exists("identity")
          || root.folder("member").exists("high-water");
    }
    boolean found = root.folder(logFolder(role)).exists("catalog");
    Disk tables = root.folder(TableName.FOLDER);
    for (String name : tables.folders()) {
      found |= tables.folder(name).folder(logFolder(role)).exists("catalog");
    }
    return found;
  }

  private static String logFolder(Role role) {
    return role == Role.RELAY ? "stream" : "log";
  }

  private static List<String> named(Disk disk, String folder, Pattern names) throws IOException {
    return disk.folder(folder).list().stream().filter(names.asMatchPredicate()).toList();
  }

  private static void delete(Disk disk, String folder, List<String> files) throws IOException {
    for (String file : files) {
      disk.folder(folder).deleteInSteps(file);
    }
    if (!files.isEmpty()) {
      deleteIfEmpty(disk, folder);
    }
  }

  private static void deleteIfEmpty(Disk disk, String folder) throws IOException {
    try {
      if (disk.folders().contains(folder)) {
        disk.delete(folder);
      }
    } catch (DirectoryNotEmptyException _) {
      // What is left is someone else's.
    }
  }
}
