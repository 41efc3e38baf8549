package io.tidemark.client;

import io.tidemark.core.Role;
import io.tidemark.core.TableName;
import io.tidemark.core.io.Disk;
import io.tidemark.net.NodeFiles;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** Deletes the rows of tables that a subscriber no longer holds. Every call blocks. */
record TableFolders(Disk root) {
  /** Starts no table's name. */
  private static final String DROPPED = ".dropped-";

  /** In one step first, so that after a crash the rest is still known to be garbage. */
  void delete(TableName table) throws IOException {
    Disk tables = root.folder(TableName.FOLDER);
    if (tables.folders().contains(table.value())) {
      String garbage = DROPPED + UUID.randomUUID();
      tables.rename(table.value(), garbage);
      tables.sync();
    }
    deleteDropped();
  }

  void deleteDropped() throws IOException {
    Disk tables = root.folder(TableName.FOLDER);
    for (String name : tables.folders()) {
      if (name.startsWith(DROPPED)) {
        tables.deleteFolder(name);
      }
    }
  }

  /** No erasure would reach them. */
  void deleteAllBut(List<String> held) throws IOException {
    for (String name : root.folder(TableName.FOLDER).folders()) {
      if (TableName.isValid(name) && !held.contains(name)) {
        NodeFiles.deleteTable(root, Role.SUBSCRIBER, new TableName(name));
      }
    }
    if (!held.contains(TableName.DEFAULT.value())) {
      NodeFiles.deleteTable(root, Role.SUBSCRIBER, TableName.DEFAULT);
    }
  }
}
