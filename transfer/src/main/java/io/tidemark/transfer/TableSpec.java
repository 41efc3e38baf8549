package io.tidemark.transfer;

import io.tidemark.api.status.TableList;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.TableName;
import io.tidemark.core.TablePolicy;
import java.time.Duration;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/** What a table is created with. A rate of 0 is no cap. */
public record TableSpec(String name, boolean builds, long maxRate, long maxWriterRate) {
  /** Origins that have just started change no table until they have heard from the fleet. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  public TableSpec {
    var _ = new TableName(name);
  }

  /** With the defaults. */
  public static TableSpec of(TableName name) {
    return new TableSpec(name.value(), true, 0, 0);
  }

  public static TableSpec of(TableList.Table table) {
    return new TableSpec(table.name(), table.builds(), table.maxRate(), table.maxWriterRate());
  }

  public static TableSpec of(String name, TablePolicy policy) {
    return new TableSpec(name, policy.builds(), policy.maxRate(), policy.maxWriterRate());
  }

  public TableSpec named(TableName other) {
    return new TableSpec(other.value(), builds, maxRate, maxWriterRate);
  }

  public String describe() {
    return "%s--max-rate %d --max-writer-rate %d"
        .formatted(builds ? "" : "--no-builds ", maxRate, maxWriterRate);
  }

  /** Refused with {@code table_exists} if the name is taken, but not by a retry of this call. */
  public JsonNode create(Origins cluster, boolean awaitRestore) {
    return create(cluster, awaitRestore, false);
  }

  /** The same, perhaps on table servers. */
  public JsonNode create(Origins cluster, boolean awaitRestore, boolean placed) {
    Call call =
        Call.post(TableList.PATH + "/" + name)
            .query("id", UUID.randomUUID())
            .query("builds", builds)
            .query("await_restore", awaitRestore)
            .query("placed", placed ? true : null)
            .query("max_rate", maxRate)
            .query("max_writer_rate", maxWriterRate);
    return Ticket.onceForTables(cluster, call.patience(PATIENCE).retryFor(PATIENCE));
  }

  /**
   * Gives an empty table those of these caps that it lacks, and returns its settings then.
   *
   * @throws Failure if it takes builds and must not, as that is fixed at its creation
   */
  public TableSpec guard(Origins cluster, TableSpec existing) {
    if (existing.builds && !builds) {
      throw new Failure(
          "the table %s takes builds, and the backup's has --no-builds. Restore it under another name with --as, or if it is an empty named table, drop it and run this again"
              .formatted(name));
    }
    var guarded =
        new TableSpec(
            name,
            existing.builds,
            existing.maxRate == 0 ? maxRate : existing.maxRate,
            existing.maxWriterRate == 0 ? maxWriterRate : existing.maxWriterRate);
    if (!guarded.equals(existing)) {
      Call call =
          Call.post(TableList.PATH + "/" + name + "/limits")
              .query("max_rate", guarded.maxRate)
              .query("max_writer_rate", guarded.maxWriterRate);
      Ticket.onceForTables(cluster, call.patience(PATIENCE).retryFor(PATIENCE));
    }
    return guarded;
  }
}
