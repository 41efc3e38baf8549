package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.status.Drops;
import io.tidemark.api.write.Copy;
import io.tidemark.cli.StorePaths;
import io.tidemark.cli.TablesAction;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.core.TableName;
import io.tidemark.formats.table.TableFile;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.TableSpec;
import io.tidemark.transfer.backup.Backup;
import io.tidemark.transfer.backup.BackupFolder;
import io.tidemark.transfer.backup.BackupSet;
import io.tidemark.transfer.backup.DropTransfer;
import io.tidemark.transfer.backup.ErasureTransfer;
import io.tidemark.transfer.backup.GivenErasures;
import io.tidemark.transfer.backup.Namesakes;
import io.tidemark.transfer.backup.Restoration;
import io.tidemark.transfer.backup.Seeding;
import io.tidemark.transfer.backup.Survivors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Checks a backup, and seeds an empty cluster with it. */
@Command(
    description =
        "Put a backup into empty tables, which it creates if need be. If it is interrupted, run it again.",
    footer = {
      "",
      "After starting the origins on empty folders, with --await-restore:",
      "  tidemark restore --from /backups/2027-01-05 --erasures /backups/erasures-today",
      "  tidemark adopt --all-tables"
    })
public final class RestoreCommand extends TablesAction {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      converter = StorePaths.class,
      description = "The backup.")
  Path from;

  @Option(
      names = "--dry-run",
      description =
          "Only check that it is whole, and has the list that it needs. Needs no cluster.")
  boolean dryRun;

  @Option(
      names = "--erasures",
      paramLabel = "DIR",
      converter = StorePaths.class,
      description =
          "The backup with the newest list of erased keys, which may be this one. Needed if any key was erased.")
  @Nullable Path erasures;

  @Option(
      names = "--forget-erasures",
      description =
          "Restore although erased keys may come back, as no list is known to have them all.")
  boolean forgetErasures;

  @Option(
      names = "--no-subscribers",
      description =
          "Do not wait to hear whether the former cluster's subscribers know of later erasures, as none uses these origins.")
  boolean noSubscribers;

  @Option(
      names = "--as",
      paramLabel = "NAME",
      description = "Restore one table under another name.")
  @Nullable TableName as;

  @Option(
      names = "--only-erasures",
      description = "Only rebuild a table's list of erased keys, which every origin has lost.")
  boolean onlyErasures;

  /** One table's backup, which has passed every check. */
  private record Source(
      BackupFolder.Checked checked, Restoration plan, List<GivenErasures> given) {}

  @Override
  public Integer call() throws IOException {
    if (!dryRun) {
      cluster.urls(); // Wrong usage is told before any file is read.
    }
    BackupSet set = BackupSet.in(from).orElse(null);
    if (onlyErasures) {
      return repairList(set == null ? from : from.resolve(cluster.table().value()));
    } else if (set != null) {
      return restoreSet(set);
    }
    Source source = check(from, cluster.tables().isEmpty() ? null : cluster.table());
    prepare(List.of(source));
    Result done = restore(source);
    return result(done.forPrograms(), done.forPeople());
  }

  private int repairList(Path dir) throws IOException {
    if (dryRun || forgetErasures || erasures != null || as != null) {
      throw usage("--only-erasures takes only --from and one --table");
    }
    String table = cluster.table().value();
    ErasureList list =
        BackupFolder.ifNothingErased(dir, table) != null
            ? ErasureTransfer.emptyAt(BackupFolder.check(dir).backup())
            : BackupFolder.readErasures(dir, table);
    try (Origins origins = cluster.connect(cluster.table())) {
      JsonNode answer = ErasureTransfer.repair(origins, list);
      return result(
          answer,
          answer.path("rebuilt").asBoolean()
              ? "Rebuilt the list, of %d erased keys."
                  .formatted(answer.path("erased_keys").asLong())
              : "The origins do not report their list as lost, so nothing was changed.");
    }
  }

  @Override
  protected List<TableName> everyTable() throws IOException {
    return BackupSet.in(from).orElseThrow().names();
  }

  /** Checks every table before it restores any. */
  private int restoreSet(BackupSet set) throws IOException {
    Drops since = dropsSince();
    List<TableName> tables = cluster.tables().isEmpty() ? undropped(set, since) : chosenTables();
    if (as != null && tables.size() != 1) {
      throw usage("--as needs one --table");
    }
    var sources = new HashMap<TableName, Source>();
    var lists = new HashMap<TableName, Restoration.Rowless>();
    for (TableName table : tables) {
      if (!set.get(table).unused()) {
        sources.put(table, check(from.resolve(table.value()), table));
      } else {
        listOfUnused(set.get(table)).ifPresent(list -> lists.put(table, list));
      }
    }
    // With another name, the table is a copy, and this cluster may not be the former one's heir.
    for (Drops drops : as == null ? List.of(BackupSet.dropsIn(from), since) : List.<Drops>of()) {
      restoreDrops(cluster.tables().isEmpty() ? drops : without(drops, tables, sources.values()));
    }
    prepare(tables.stream().filter(sources::containsKey).map(sources::get).toList());
    return forEach(
        tables,
        table -> {
          Source source = sources.get(table);
          if (source != null) {
            return restore(source);
          } else if (lists.containsKey(table)) {
            return restoreErasures(set.get(table).table(), lists.get(table));
          } else if (!dryRun) {
            restoreEmpty(set.get(table).table());
          }
          return new Result(
              Map.of("unused", true), "It had no version, so there are no rows to restore.");
        });
  }

  /** Creates all the tables first, so that their subscribers are awaited only once. */
  private void prepare(List<Source> sources) throws IOException {
    if (dryRun) {
      return;
    }
    for (Source source : forgetErasures ? List.<Source>of() : sources) {
      askNamesakes(source);
    }
    for (Source source : sources) {
      createIfMissing(source.checked.backup().spec(), /* awaitRestore= */ true);
    }
    for (Source source : forgetErasures ? List.<Source>of() : sources) {
      Backup backup = source.checked.backup();
      try (Origins origins = cluster.connect(target(backup.spec()))) {
        if (!hasBegun(origins, backup)) {
          Survivors.requireErasures(
              noSubscribers ? Survivors.heard(origins) : Survivors.all(origins, this::progress),
              backup,
              source.given);
        }
      }
    }
  }

  private static boolean isOfStandby(Backup backup) {
    return backup.cursors().sources().stream()
        .anyMatch(source -> source.name().equals(Copy.SOURCE) && !source.retired());
  }

  /** A table that has begun cannot take another list. */
  private static boolean hasBegun(Origins table, Backup backup) {
    return Seeding.formerLog(table).isPresent() || Seeding.isInUse(table, backup.spec());
  }

  /** Before the table is created, so that a refusal leaves none. */
  private void askNamesakes(Source source) throws IOException {
    Backup backup = source.checked.backup();
    TableName name = target(backup.spec());
    if (cluster.tableSpecs().stream().anyMatch(each -> each.name().equals(name.value()))) {
      try (Origins origins = cluster.connect(name)) {
        if (hasBegun(origins, backup)) {
          return;
        }
      }
    }
    var dropped = new ArrayList<>(dropsSince().erasures());
    try (Origins origins = cluster.connectToCluster()) {
      dropped.addAll(DropTransfer.read(origins).erasures());
    }
    Namesakes.requireErasuresOfDropped(dropped, backup, source.given);
    if (!name.value().equals(backup.spec().name())) {
      try (Origins origins = cluster.connect(new TableName(backup.spec().name()))) {
        Namesakes.requireErasuresOfLive(origins, backup, source.given);
      }
    }
  }

  private Drops dropsSince() throws IOException {
    return erasures == null ? Drops.NONE : BackupSet.dropsIn(erasures);
  }

  private List<TableName> undropped(BackupSet set, Drops since) throws IOException {
    var left = new ArrayList<TableName>();
    for (TableName table : set.names()) {
      boolean dropped =
          erasures != null
              && !since.logs().isEmpty()
              && (set.get(table).unused()
                  ? since.names().contains(table.value())
                  : staysDropped(table, since, erasures));
      if (dropped) {
        progress(
            "leaving out the table %s, which was dropped after the backup: --table restores it"
                .formatted(table));
      } else {
        left.add(table);
      }
    }
    return left;
  }

  /** A restore of a dropped log has undone the drop. */
  private boolean staysDropped(TableName table, Drops since, Path newer) throws IOException {
    UUID log = BackupFolder.check(from.resolve(table.value())).backup().logId();
    UUID restored =
        since
            .restoredFrom()
            .getOrDefault(table.value(), BackupFolder.restoredFrom(newer.resolve(table.value())));
    if (!since.logs().contains(log) || log.equals(restored)) {
      return false;
    } else if (restored == null) {
      return true;
    }
    throw new Failure(
        "the table %s was dropped after this backup, and then restored from one of another log, so it is not known whether these rows are wanted: name each table to restore with --table"
            .formatted(table));
  }

  /** To name a table is to undo its drop. */
  private static Drops without(Drops drops, List<TableName> named, Collection<Source> sources) {
    List<UUID> logs = sources.stream().map(source -> source.checked.backup().logId()).toList();
    return new Drops(
            drops.logs().stream().filter(log -> !logs.contains(log)).toList(),
            drops.names().stream().filter(name -> !named.contains(new TableName(name))).toList(),
            drops.features())
        .with(drops.erasures());
  }

  private void restoreDrops(Drops drops) throws IOException {
    if (dryRun || (drops.logs().isEmpty() && drops.names().isEmpty())) {
      return;
    }
    try (Origins origins = cluster.connectToCluster()) {
      DropTransfer.restore(origins, drops)
          .ifPresent(why ->
              progress(
                  "the cluster cannot note that %s had been dropped (%s): take them off every subscriber's list"
                      .formatted(drops.names(), why)));
    }
  }

  private void restoreEmpty(TableSpec table) throws IOException {
    createIfMissing(table, /* awaitRestore= */ false);
    try (Origins origins = cluster.connect(target(table))) {
      Seeding.runEmpty(origins);
    }
  }

  private Optional<Restoration.Rowless> listOfUnused(BackupSet.Entry entry) throws IOException {
    String table = entry.table().name();
    ErasureList own =
        entry.hasFolder() ? BackupFolder.readErasures(from.resolve(table), table) : null;
    GivenErasures given = given(table, from.resolve(table), entry.logId());
    return Restoration.withoutRows(table, own, given, forgetErasures);
  }

  private Result restoreErasures(TableSpec table, Restoration.Rowless plan) throws IOException {
    ErasureList list = plan.erasures();
    if (!dryRun) {
      createIfMissing(table, /* awaitRestore= */ true);
      try (Origins origins = cluster.connect(target(table))) {
        Seeding.runWithoutRows(origins, plan);
      }
    }
    return new Result(
        Map.of("unused", true, "erasures", list.size()),
        "It had no version. Its first build will lack %d erased keys.".formatted(list.size()));
  }

  private Source check(Path dir, @Nullable TableName wanted) throws IOException {
    BackupFolder.Checked checked = BackupFolder.check(dir);
    String table = checked.backup().spec().name();
    if (wanted != null && !wanted.value().equals(table)) {
      throw new Failure(
          "%s is a backup of the table %s, not of %s. To restore it under that name, give --as %s in place of --table"
              .formatted(dir, table, wanted, wanted));
    }
    var lists = new ArrayList<@Nullable GivenErasures>();
    GivenErasures ofCopy = givenOfCopy(dir, checked.backup());
    if (ofCopy != null) {
      lists.add(ofCopy);
    }
    if (ofCopy == null || isInErasures(new TableName(table))) {
      lists.add(given(table, dir, checked.backup().logId()));
    }
    return new Source(
        checked,
        lists.stream()
            .map(list -> Restoration.of(checked, list, forgetErasures))
            .reduce((one, other) -> one.plus(other, table, forgetErasures))
            .orElseThrow(),
        lists.stream().filter(Objects::nonNull).toList());
  }

  /**
   * The erasures of the table that {@code --as} names, if that was restored from this log before.
   */
  private @Nullable GivenErasures givenOfCopy(Path own, Backup backup) throws IOException {
    if (as == null || as.value().equals(backup.spec().name()) || !isInErasures(as)) {
      return null;
    }
    GivenErasures given = given(as.value(), own, backup.logId());
    return given != null && given.isKin() && given.list() != null ? given : null;
  }

  private boolean isInErasures(TableName table) throws IOException {
    return erasures != null
        && BackupSet.in(erasures).filter(set -> set.names().contains(table)).isPresent();
  }

  private @Nullable GivenErasures given(String table, Path own, @Nullable UUID logId)
      throws IOException {
    return erasures == null ? null : GivenErasures.read(erasures, table, own, logId);
  }

  private TableName target(TableSpec table) {
    return as == null ? new TableName(table.name()) : as;
  }

  private void createIfMissing(TableSpec table, boolean awaitRestore) throws IOException {
    TableName name = target(table);
    TableSpec found =
        cluster.tableSpecs().stream()
            .filter(each -> each.name().equals(name.value()))
            .findAny()
            .orElse(null);
    if (found != null && (found.equals(table.named(name)) || isInUse(name, found))) {
      return;
    }
    try (Origins origins = cluster.connectToCluster()) {
      if (found != null) {
        TableSpec now = table.named(name).guard(origins, found);
        if (!now.equals(table.named(name))) {
          progress(
              "the table %s keeps its own settings (%s), and not the backup's (%s)"
                  .formatted(name, now.describe(), table.describe()));
        }
      } else if (!name.isDefault()) {
        table.named(name).create(origins, awaitRestore);
      }
    }
    try (Origins origins = cluster.connect(name)) {
      table.restrict(origins, found == null ? List.of() : found.restrictions(), this::progress);
    }
    table.restrictions().forEach(each -> progress("as in the backup, " + each.describe()));
    if (table.placed() != null) {
      place(name);
    }
  }

  /** Before its rows come, for which the origins may have no room. */
  private void place(TableName name) throws IOException {
    try (Origins origins = cluster.connectToCluster();
        Origins table = cluster.connect(name)) {
      // The former cluster could not have placed it without it.
      Seeding.inherit(table, List.of(Features.RELEASE_5), this::progress);
      TableSpec.place(
          origins, name, () -> progress("as in the backup, table servers are to hold " + name));
    } catch (RefusedException e) {
      if (!e.code().equals("too_few_servers")) {
        throw e;
      }
      progress(
          "the backup is of a placed table, but too few table servers answer, so the origins will hold "
              + name);
    }
  }

  private boolean isInUse(TableName name, TableSpec table) throws IOException {
    try (Origins origins = cluster.connect(name)) {
      return Seeding.isInUse(origins, table);
    }
  }

  private Result restore(Source source) throws IOException {
    BackupFolder.Checked checked = source.checked;
    Restoration plan = source.plan;
    ErasureList list = plan.erasures();
    Backup backup = list == null ? checked.backup() : checked.backup().withErasures(list.size());
    var fields = backup.fields();
    fields.put("erasures", list == null ? 0 : list.size());
    fields.put("erased_since", plan.erasedSince());
    fields.put("erasures_complete", plan.complete());
    long dropped = plan.copiesDropped(backup);
    fields.put("copies_dropped", dropped);
    String summary =
        backup.summary()
            + (plan.erasedSince() == 0
                ? "."
                : ". Any rows of %d keys that were erased since are left out."
                    .formatted(plan.erasedSince()))
            + (dropped == 0
                ? ""
                : " %d set-aside records lose their copies, as they may name an erased key."
                    .formatted(dropped));
    if (dryRun) {
      return new Result(fields, "The backup is whole, " + summary);
    }
    TableName name = target(backup.spec());
    try (Origins origins = cluster.connect(name)) {
      List<TableFile> table = List.of(TableFile.of(checked.rows(), null));
      boolean now = Seeding.run(origins, plan, backup, table, this::progress);
      fields.put("already_restored", !now);
      String flag = name.isDefault() ? "" : " --table " + name;
      return new Result(
          fields,
          (now ? "Restored " : "This cluster was already restored from ")
              + summary
              + (isOfStandby(backup)
                  ? " It is of a standby, so it takes writes only after `tidemark sources retire %s%s`."
                      .formatted(Copy.SOURCE, flag)
                  : " It takes writes.")
              + " `tidemark adopt%s` moves the former log's subscribers to it.".formatted(flag));
    }
  }
}
