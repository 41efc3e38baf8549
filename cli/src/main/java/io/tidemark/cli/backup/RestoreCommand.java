package io.tidemark.cli.backup;

import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.client.http.Origins;
import io.tidemark.formats.table.TableFile;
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

  @Option(names = "--dry-run", description = "Only check that it is whole. Needs no cluster.")
  boolean dryRun;

  @Option(
      names = "--erasures",
      paramLabel = "DIR",
      description = "Another backup, whose newer list of erased keys is to hold for this one.")
  @Nullable Path erasures;

  @Option(
      names = "--forget-erasures",
      description = "Restore a subscriber's backup although no list of the erased keys is left.")
  boolean forgetErasures;

  private Restoration plan(BackupFolder.Checked checked) throws IOException {
    return Restoration.of(
        checked, erasures == null ? null : BackupFolder.readErasures(erasures), forgetErasures);
  }

  @Override
  public Integer call() throws IOException {
    if (dryRun) {
      BackupFolder.Checked checked = BackupFolder.check(from);
      Backup backup = checked.backup();
      String caveat = erasures == null ? "" : plan(checked).caveat();
      return result(backup.fields(), "The backup is whole, " + backup.summary() + "." + caveat);
    }
    try (Origins origins = cluster.connect()) {
      BackupFolder.Checked checked = BackupFolder.check(from);
      Backup backup = checked.backup();
      Restoration plan = plan(checked);
      boolean now =
          Seeding.run(
              origins, plan, backup, TableFile.find(List.of(checked.rows()), null), this::progress);
      var fields = backup.fields();
      fields.put("already_restored", !now);
      fields.put("erasures", plan.erasures() == null ? 0 : plan.erasures().size());
      fields.put("erasures_complete", plan.caveat().isEmpty());
      return result(
          fields,
          (now ? "Restored " : "This cluster was already restored from ")
              + backup.summary()
              + ". It takes writes. `tidemark adopt` moves the former log's subscribers to it."
              + plan.caveat());
    }
  }
}
