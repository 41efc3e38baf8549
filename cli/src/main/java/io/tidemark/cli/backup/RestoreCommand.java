package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.table.TableFile;
import io.tidemark.transfer.backup.Backup;
import io.tidemark.transfer.backup.BackupFolder;
import io.tidemark.transfer.backup.Restoration;
import io.tidemark.transfer.backup.Seeding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks a backup, and seeds an empty cluster with it. */
@Command(
    description = "Put a backup into an empty cluster. If it is interrupted, run it again.",
    footer = {
      "",
      "After starting the origins on empty folders, with --await-restore:",
      "  tidemark restore --from /backups/2027-01-05",
      "  tidemark adopt"
    })
public final class RestoreCommand extends Action {
  @Mixin ClusterOptions cluster;

  @Option(names = "--from", required = true, paramLabel = "DIR", description = "The backup.")
  Path from;

  @Option(
      names = "--dry-run",
      description =
          "Only check that it is whole, and has the list that it needs. Needs no cluster.")
  boolean dryRun;

  @Option(
      names = "--erasures",
      paramLabel = "DIR",
      description = "Another backup, whose newer list of erased keys is to hold for this one.")
  @Nullable Path erasures;

  @Option(
      names = "--forget-erasures",
      description = "Restore although no list is known to have all of the backup's erased keys.")
  boolean forgetErasures;

  private Restoration plan(BackupFolder.Checked checked) throws IOException {
    return Restoration.of(
        checked, erasures == null ? null : BackupFolder.readErasures(erasures), forgetErasures);
  }

  @Override
  public Integer call() throws IOException {
    try (Origins origins = dryRun ? null : cluster.connect()) {
      BackupFolder.Checked checked = BackupFolder.check(from);
      Restoration plan = plan(checked);
      ErasureList list = plan.erasures();
      Backup backup = list == null ? checked.backup() : checked.backup().withErasures(list.size());
      var fields = backup.fields();
      fields.put("erasures", list == null ? 0 : list.size());
      fields.put("erased_since", plan.erasedSince());
      fields.put("erasures_complete", plan.caveat().isEmpty());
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
      if (origins == null) {
        return result(fields, "The backup is whole, " + summary + plan.caveat());
      }
      List<TableFile> table = TableFile.find(List.of(checked.rows()), null);
      boolean now = Seeding.run(origins, plan, backup, table, this::progress);
      fields.put("already_restored", !now);
      return result(
          fields,
          (now ? "Restored " : "This cluster was already restored from ")
              + summary
              + " It takes writes. `tidemark adopt` moves the former log's subscribers to it."
              + plan.caveat());
    }
  }
}
