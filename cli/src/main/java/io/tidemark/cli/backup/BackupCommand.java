package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.status.Drops;
import io.tidemark.cli.StorePaths;
import io.tidemark.cli.TablesAction;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.core.Health;
import io.tidemark.core.TableName;
import io.tidemark.core.TablePolicy;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import io.tidemark.transfer.backup.Backup;
import io.tidemark.transfer.backup.BackupFolder;
import io.tidemark.transfer.backup.BackupSet;
import io.tidemark.transfer.backup.DropTransfer;
import io.tidemark.transfer.backup.ErasureTransfer;
import io.tidemark.transfer.backup.Seeding;
import io.tidemark.transfer.backup.StateExport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Writes one exact state to a folder, from the origins or from a subscriber. */
@Command(
    description = "Write one exact state to a folder, with its sources and named writers.",
    footer = {
      "",
      "Examples:",
      "  tidemark backup --to /backups/2027-01-05",
      "  tidemark backup --to /backups/2027-01-05 --all-tables",
      "  tidemark backup --to /backups/rescue --subscriber http://bidder-17:7422"
    })
public final class BackupCommand extends TablesAction {
  private static final int ATTEMPTS = 3;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      converter = StorePaths.class,
      description = "A new or empty folder. Only its owner can read the backup.")
  Path to;

  @Option(
      names = "--subscriber",
      paramLabel = "NAME|URL",
      description = "Take this subscriber's table. By its URL, that needs no origin.")
  @Nullable String subscriber;

  @Option(
      names = "--only-erasures",
      description = "Take only the list of erased keys, for `restore --erasures`.")
  boolean onlyErasures;

  private final Map<TableName, TableSpec> specs = new LinkedHashMap<>();

  private final List<String> droppedNames = new ArrayList<>();
  private final Set<String> features = new TreeSet<>();

  @Override
  public Integer call() throws IOException {
    if (onlyErasures && subscriber != null) {
      throw usage("only the origins have the list of erased keys: leave out --subscriber");
    }
    boolean several = isForSeveral();
    findTables();
    if (several) {
      return takeSet(knownTables());
    } else if (cluster.tables().isEmpty() && specs.size() > 1) {
      progress("this takes the table default alone; --all-tables would take " + specs.keySet());
    }
    return forChosenTables(table -> take(table, to, onlyErasures));
  }

  private void findTables() throws IOException {
    if (subscriber == null) {
      cluster.tableSpecs().forEach(table -> specs.put(new TableName(table.name()), table));
      return;
    }
    try (Origins node = connect(TableName.DEFAULT)) {
      Replies.tree(node.call(Call.get("/v1/status"))).path("tables").forEachEntry(this::noteHeld);
    }
  }

  /** A table of which the subscriber has no rows must not stop the others' backup. */
  private void noteHeld(String name, JsonNode status) {
    String reason = status.path("reason").asString("");
    status.path("features").forEach(each -> features.add(each.asString()));
    if (status.path("dropped").asBoolean(false)) {
      droppedNames.add(name);
    } else if (reason.contains(Health.UNPUBLISHED) && !reason.contains("loading ")) {
      progress("leaving out %s, of which this subscriber has no version".formatted(name));
    } else {
      JsonNode policy = status.path("policy");
      specs.put(new TableName(name), TableSpec.of(name, Replies.as(TablePolicy.class, policy)));
    }
  }

  private Drops drops() throws IOException {
    if (subscriber != null) {
      return new Drops(
          List.of(), droppedNames, droppedNames.isEmpty() ? List.of() : List.copyOf(features));
    }
    try (Origins origins = cluster.connectToCluster()) {
      return DropTransfer.read(origins);
    }
  }

  @Override
  protected List<TableName> everyTable() {
    return List.copyOf(specs.keySet());
  }

  private TableSpec specOf(TableName table) {
    return specs.getOrDefault(table, TableSpec.of(table));
  }

  private Origins connect(TableName table) throws IOException {
    return subscriber == null
        ? cluster.connect(table)
        : cluster.connectToSubscriber(subscriber, table);
  }

  private int takeSet(List<TableName> tables) throws IOException {
    if (tables.isEmpty()) {
      throw new Failure("no table is listed for these credentials, so nothing was backed up");
    }
    Drops drops = drops();
    var folder = new BackupFolder(to);
    var entries = new ArrayList<BackupSet.Entry>();
    return forEach(
        tables,
        table -> {
          Path dir = to.resolve(table.value());
          CapturedState unused = headIfUnused(table);
          boolean hasFolder = unused == null || unused.cursors().lastErasure() != null;
          Result result =
              unused == null
                  ? take(table, dir, onlyErasures)
                  : hasFolder
                      ? take(table, dir, /* listAlone= */ true)
                      : new Result(
                          Map.of("unused", true), "It has no version, so only its name is noted.");
          UUID logId = unused == null ? null : unused.logId();
          entries.add(new BackupSet.Entry(specOf(table), unused != null, hasFolder, logId));
          if (entries.size() == tables.size()) {
            folder.finish(new BackupSet(entries), drops);
          }
          return result;
        });
  }

  /** A table that awaits its first build must not stop the others' backup. */
  private @Nullable CapturedState headIfUnused(TableName table) throws IOException {
    if (subscriber != null) {
      return null;
    }
    try (Origins origins = connect(table)) {
      CapturedState head = StateExport.head(origins);
      if (head.version() != CapturedState.NO_VERSION) {
        return null;
      }
      Cursors cursors = head.cursors();
      boolean hasData =
          Objects.equals(cursors.sourceless(), true)
              || cursors.sources().stream().anyMatch(source -> source.lastChange() >= 0);
      if (hasData && !onlyErasures) {
        progress(
            "the changes of %s are in no backup until its first publish, apart from erasures"
                .formatted(table));
      }
      return head;
    }
  }

  private Result take(TableName table, Path dir, boolean listAlone) throws IOException {
    String wrote = "Wrote " + Text.printable(dir.toString());
    try (Origins node = connect(table)) {
      var folder = new BackupFolder(dir);
      if (!listAlone) {
        Backup backup = take(node, specOf(table), folder);
        return new Result(backup.fields(), wrote + ", " + backup.summary() + ".");
      }
      ErasureList list = ErasureTransfer.forBackup(node, StateExport.head(node));
      noteRestore(node, folder);
      folder.writeErasures(table, list);
      return new Result(
          Json.object(
              "log_id",
              list.logId().toString(),
              "position",
              list.position(),
              "erasures",
              list.size()),
          "%s, %d erased keys at position %d.".formatted(wrote, list.size(), list.position()));
    }
  }

  private Backup take(Origins node, TableSpec table, BackupFolder folder) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        Backup backup =
            subscriber == null ? fromOrigins(node, table, folder) : fromDump(node, table, folder);
        folder.finish(backup);
        return backup;
      } catch (IOException | RuntimeException e) {
        folder.discard();
        if (!(e instanceof IOException) || attempt == ATTEMPTS) {
          throw e;
        }
        progress("starting again, after " + Failures.describe(e));
      }
    }
  }

  private static Backup fromOrigins(Origins origins, TableSpec table, BackupFolder folder)
      throws IOException {
    CapturedState state = StateExport.head(origins);
    Instant taken = Instant.now();
    noteRestore(origins, folder);
    List<String> features = StateExport.features(origins);
    Integer erased = null;
    if (state.cursors().lastErasure() != null) {
      ErasureList list = ErasureTransfer.forBackup(origins, state);
      folder.writeErasures(origins.table(), list);
      erased = list.size();
    }
    try (StateExport export = StateExport.open(origins, state)) {
      if (export == null) {
        throw new IOException("the origins took a new version or snapshot as the backup began");
      }
      return write(export, table, taken, erased, features, folder);
    }
  }

  private static void noteRestore(Origins origins, BackupFolder folder) throws IOException {
    UUID former = Seeding.formerLog(origins).orElse(null);
    if (former != null) {
      folder.writeRestoredFrom(former);
    }
  }

  private Backup fromDump(Origins node, TableSpec table, BackupFolder folder) throws IOException {
    try (StateExport export = StateExport.ofSubscriber(node, this::progress)) {
      return write(
          export, table, Instant.now(), null, StateExport.featuresOfSubscriber(node), folder);
    }
  }

  private static Backup write(
      StateExport export,
      TableSpec table,
      Instant taken,
      @Nullable Integer erased,
      List<String> features,
      BackupFolder folder)
      throws IOException {
    CapturedState state = export.state();
    return new Backup(
        Backup.FORMAT,
        state.logId(),
        state.version(),
        state.position(),
        folder.writeRows(export.rows()),
        taken.toString(),
        export.reply().server().toString(),
        state.cursors(),
        erased,
        state.ageMs(),
        table,
        features,
        state.history(),
        state.reverts());
  }
}
