package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.publish.PublishRequest;
import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.seed.LogCursors;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.fleet.NodeInfo;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.formats.table.TableFile;
import io.tidemark.formats.table.TableOptions;
import io.tidemark.transfer.Pause;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import io.tidemark.transfer.upload.Upload;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts an empty cluster from one state of a former log: the cursors and erasures, then the table,
 * then the word that opens it to writes. Each step is safe to repeat, so after a crash it is all
 * run again.
 */
public final class Seeding {
  /** Keeps a Raft entry near half a megabyte, with a thousand fingerprints for each writer. */
  private static final int CURSORS_A_CALL = 64;

  /** Rides out a cluster that is still starting. */
  private static final Duration RETRY = Duration.ofSeconds(30);

  private static final Duration FEATURE_PAUSE = Duration.ofMillis(250);

  private static final int EPOCHS_IN_A_QUERY = 32;

  private Seeding() {}

  /**
   * Returns once the cluster takes writes; false if an earlier run had come that far.
   *
   * @param table the rows at the cursors' position
   */
  public static boolean run(
      Origins origins,
      Restoration plan,
      Backup backup,
      List<TableFile> table,
      Consumer<String> progress)
      throws IOException {
    String id = plan.id();
    List<String> features = Objects.requireNonNullElse(backup.features(), List.of());
    if (!features.isEmpty()) {
      inherit(origins, features, progress);
    }
    for (Cursors part : plan.cursors().split(CURSORS_A_CALL)) {
      if (!startRestore(
          origins,
          id,
          backup.logId(),
          backup.version(),
          SeedPart.fitting(part),
          backup.stateHistory())) {
        return false;
      }
    }
    if (plan.erasures() != null) {
      ErasureTransfer.startRestore(origins, id, plan.erasures());
    }
    List<String> places = table.stream().map(TableFile::placePrefix).toList();
    var request =
        PublishRequest.trusted(
                id, 0, null, places, backup.rows(), /* oneWave= */ true, backup.ageNowMillis())
            .after(backup.reverts());
    new Upload(
            origins,
            Upload.NO_TIMEOUT,
            "The cluster takes no writes until this is run again",
            progress)
        .publish(request, table, TableOptions.DEFAULTS);
    origins.call(Call.post("/v1/seed/finish").query("id", id).retryFor(RETRY));
    return true;
  }

  /**
   * Returns once the table has these features of the cluster that its rows come from, by whose
   * rules they must go on. It waits for as long as a node lacks one, and says which.
   */
  public static void inherit(Origins table, List<String> features, Consumer<String> progress)
      throws InterruptedIOException {
    Call inherit =
        Call.post("/v1/copies/features")
            .query("names", String.join(",", features))
            .query("at_once", true) // For origins of release 0.5.0.
            .retryFor(RETRY);
    for (String said = ""; ; Pause.of(FEATURE_PAUSE)) {
      String why;
      try {
        table.call(inherit);
        List<String> enabled =
            Catalog.fromBytesOrTree(table.call(Call.get("/v1/catalog").retryFor(RETRY))).features();
        List<String> lacked = features.stream().filter(each -> !enabled.contains(each)).toList();
        if (lacked.isEmpty()) {
          return;
        }
        why = "the feature %s is not enabled: %s".formatted(lacked.getLast(), olderOrigins(table));
      } catch (RefusedException e) {
        if (!e.code().equals("feature_disabled")) {
          throw e;
        }
        why = String.valueOf(e.getMessage());
      }
      if (!said.equals(why)) {
        progress.accept(
            "waiting, as the table's former cluster has a feature that this one needs first, and "
                + why);
      }
      said = why;
    }
  }

  /** An origin of an earlier release does not say why it has enabled nothing. */
  private static String olderOrigins(Origins table) {
    List<String> older =
        Replies.tree(table.call(Call.get("/v1/fleet").retryFor(RETRY)))
            .path("origins")
            .valueStream()
            .filter(each ->
                each.hasNonNull("release")
                    && !each.path("release").asString().equals(NodeInfo.RELEASE))
            .map(each -> each.path("name").asString())
            .toList();
    return older.isEmpty()
        ? "`tidemark status` says why"
        : "it waits for an upgrade of " + String.join(", ", older);
  }

  /** For a table that had no version. Its first build takes the place of a backup's rows. */
  public static void runWithoutRows(Origins origins, Restoration.Rowless plan) throws IOException {
    String id = plan.id();
    if (startRestore(origins, id, plan.formerLog(), 0, Cursors.none(0).withSourceless(false))) {
      ErasureTransfer.startRestore(origins, id, plan.erasures());
      finishWithoutRows(origins, id);
    }
  }

  /** For a table that had neither a version nor erased keys. It only ends a wait for a restore. */
  public static void runEmpty(Origins origins) {
    String id = ErasureList.SEED_PREFIX + "none";
    if (isAwaited(origins)
        && startRestore(origins, id, new UUID(0, 0), 0, Cursors.none(0).withSourceless(false))) {
      finishWithoutRows(origins, id);
    }
  }

  /** Whether the table has a build or changes, so that a restore must leave it as it is. */
  public static boolean isInUse(Origins origins, TableSpec table) {
    if (isAwaited(origins)) {
      return false;
    }
    CapturedState head = StateExport.head(origins);
    return (table.builds() && head.version() != CapturedState.NO_VERSION) || head.position() > 0;
  }

  /** The log that the table was seeded from, if it was. */
  public static Optional<UUID> formerLog(Origins origins) {
    return Replies.tree(origins.call(Call.get("/v1/seed").retryFor(RETRY)))
        .at("/seed/former_log")
        .stringValueOpt()
        .map(UUID::fromString);
  }

  private static boolean isAwaited(Origins origins) {
    try {
      origins.call(Call.get("/v1/cursors").retryFor(RETRY));
      return false;
    } catch (RefusedException e) {
      if (!e.code().equals("seeding")) {
        throw e;
      }
      return true;
    }
  }

  private static void finishWithoutRows(Origins origins, String id) {
    origins.call(
        Call.post("/v1/seed/finish").query("id", id).query("table_later", true).retryFor(RETRY));
  }

  /** The first step alone, for one part of the cursors. False if the seed is finished already. */
  public static boolean startRestore(
      Origins origins, String id, UUID formerLog, long version, Cursors part) {
    return startRestore(origins, id, formerLog, version, part, null);
  }

  private static boolean startRestore(
      Origins origins,
      String id,
      UUID formerLog,
      long version,
      Cursors part,
      @Nullable EpochHistory history) {
    Call seed = Call.post("/v1/seed").query("id", id).query("version", version).retryFor(RETRY);
    if (history != null) {
      // Origins of release 0.4.1 would refuse it in the body.
      seed =
          seed.query(
              "history",
              HexFormat.of()
                  .formatHex(FieldWriter.toBytes(history.latest(EPOCHS_IN_A_QUERY)::write)));
    }
    byte[] answer = origins.call(seed.json(Json.bytes(new LogCursors(formerLog, part))));
    return !Replies.tree(answer).path("seed").path("finished").asBoolean();
  }
}
