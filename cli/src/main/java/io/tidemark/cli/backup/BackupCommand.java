package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.seed.CapturedState;
import io.tidemark.cli.Action;
import io.tidemark.cli.ClusterOptions;
import io.tidemark.cli.Text;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Failures;
import io.tidemark.formats.Json;
import io.tidemark.net.tls.Grant;
import io.tidemark.transfer.backup.Backup;
import io.tidemark.transfer.backup.BackupFolder;
import io.tidemark.transfer.backup.ErasureTransfer;
import io.tidemark.transfer.backup.StateExport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes one exact state to a folder, from the origins or from a subscriber. */
@Command(
    description = "Write one exact state to a folder, with its sources and named writers.",
    footer = {
      "",
      "Examples:",
      "  tidemark backup --to /backups/2027-01-05",
      "  tidemark backup --to /backups/rescue --subscriber http://bidder-17:7422"
    })
public final class BackupCommand extends Action {
  private static final int ATTEMPTS = 3;

  @Mixin ClusterOptions cluster;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty folder. Only its owner can read the backup.")
  Path to;

  @Option(
      names = "--subscriber",
      paramLabel = "URL",
      description = "Take this subscriber's table, which needs no origin.")
  @Nullable String subscriber;

  @Option(
      names = "--only-erasures",
      description = "Take only the list of erased keys, for `restore --erasures`.")
  boolean onlyErasures;

  private Integer takeErasures() throws IOException {
    if (subscriber != null) {
      throw usage("only the origins have the list of erased keys: leave out --subscriber");
    }
    try (Origins origins = cluster.connect()) {
      var folder = new BackupFolder(to);
      ErasureList list = ErasureTransfer.forBackup(origins, StateExport.head(origins));
      folder.writeErasures(list);
      return result(
          Json.object(
              "log_id",
              list.logId().toString(),
              "position",
              list.position(),
              "erasures",
              list.size()),
          "Wrote %s, %d erased keys at position %d."
              .formatted(Text.printable(to.toString()), list.size(), list.position()));
    }
  }

  @Override
  public Integer call() throws IOException {
    if (onlyErasures) {
      return takeErasures();
    }
    try (Origins node =
        subscriber == null
            ? cluster.connect()
            : new Origins(List.of(subscriber), cluster.credentials(), Set.of(Grant.SUBSCRIBER))) {
      Backup backup = take(node, new BackupFolder(to));
      return result(
          backup.fields(),
          "Wrote " + Text.printable(to.toString()) + ", " + backup.summary() + ".");
    }
  }

  private Backup take(Origins node, BackupFolder folder) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        Backup backup = subscriber == null ? fromOrigins(node, folder) : fromDump(node, folder);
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

  private static Backup fromOrigins(Origins origins, BackupFolder folder) throws IOException {
    CapturedState state = StateExport.head(origins);
    Instant taken = Instant.now();
    Integer erased = null;
    if (state.cursors().lastErasure() != null) {
      ErasureList list = ErasureTransfer.forBackup(origins, state);
      folder.writeErasures(list);
      erased = list.size();
    }
    try (StateExport export = StateExport.open(origins, state)) {
      if (export == null) {
        throw new IOException("the origins took a new version or snapshot as the backup began");
      }
      return write(export, taken, erased, folder);
    }
  }

  private Backup fromDump(Origins node, BackupFolder folder) throws IOException {
    try (StateExport export = StateExport.ofSubscriber(node, this::progress)) {
      return write(export, Instant.now(), null, folder);
    }
  }

  private static Backup write(
      StateExport export, Instant taken, @Nullable Integer erased, BackupFolder folder)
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
        state.ageMs());
  }
}
