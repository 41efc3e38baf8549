package io.tidemark.server.tables;

import io.tidemark.api.status.TableServerList;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.core.TableName;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.core.io.Disk;
import io.tidemark.origin.member.NamedTables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A table server's folders of logs that the origins have replaced, as by a restore. It tells the
 * origins of each, and deletes it once one says that an operator has given it up. For the watching
 * thread.
 */
final class FormerLogs {
  private static final Logger LOG = LoggerFactory.getLogger(FormerLogs.class);
  private static final String STATE = "last-state";

  private final Disk folders;
  private final HttpDirectory cluster;
  private final String self;
  private final Set<UUID> givenUp = ConcurrentHashMap.newKeySet();
  private final Set<UUID> current = new HashSet<>();

  FormerLogs(Disk folders, HttpDirectory cluster, String self) {
    this.folders = folders;
    this.cluster = cluster;
    this.self = self;
  }

  /** Notes how far a folder had come, so that an adoption can tell whether it has more. */
  void keep(TableName table, HeldState state) throws IOException {
    current.remove(state.logId());
    folders
        .folder(NamedTables.folderOf(table, state.logId()))
        .save(STATE, FieldWriter.toBytes(state::write));
  }

  /** What was said of a log holds no more once the origins have it again. */
  void isCurrent(TableName table, UUID log) throws IOException {
    givenUp.remove(log);
    if (current.add(log)) {
      folders.folder(NamedTables.folderOf(table, log)).delete(STATE);
    }
  }

  /** For a folder that nothing has open. */
  void review(TableName table, UUID log) throws IOException {
    String folder = NamedTables.folderOf(table, log);
    if (givenUp.contains(log)) {
      folders.deleteFolder(folder);
      givenUp.remove(log);
      LOG.info("table {}: former -> deleted, as an operator has given it up", folder);
      return;
    }
    cluster.askEachOrigin(
        Call.post(table.qualify(TableServerList.FORMER_PATH))
            .query(TableServerList.CALLER, self)
            .query("former", log)
            .body(
                Call.BINARY,
                Objects.requireNonNullElse(folders.folder(folder).load(STATE), new byte[0])),
        answer -> {
          if (new String(answer, StandardCharsets.UTF_8).strip().equals("true")) {
            givenUp.add(log);
          }
        });
  }
}
