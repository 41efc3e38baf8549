package io.tidemark.transfer;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.status.TableList;
import io.tidemark.api.status.WriterList;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.Features;
import io.tidemark.core.Restriction;
import io.tidemark.core.TableName;
import io.tidemark.core.TablePolicy;
import io.tidemark.formats.Json;
import io.tidemark.transfer.backup.Seeding;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What a table is created with. A rate of 0 is no cap.
 *
 * @param placed true if table servers hold it, and otherwise null
 */
public record TableSpec(
    String name,
    boolean builds,
    long maxRate,
    long maxWriterRate,
    List<Restriction> restrictions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean placed) {
  /** Origins that have just started change no table until they have heard from the fleet. */
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  private static final Duration PAUSE = Duration.ofMillis(500);

  public TableSpec {
    var _ = new TableName(name);
    // The backups of release 0.4.1 have none.
    restrictions = List.copyOf(Objects.requireNonNullElse(restrictions, List.of()));
  }

  public TableSpec(String name, boolean builds, long maxRate, long maxWriterRate) {
    this(name, builds, maxRate, maxWriterRate, List.of(), null);
  }

  /** With the defaults. */
  public static TableSpec of(TableName name) {
    return new TableSpec(name.value(), true, 0, 0);
  }

  public static TableSpec of(TableList.Table table) {
    return new TableSpec(
        table.name(),
        table.builds(),
        table.maxRate(),
        table.maxWriterRate(),
        table.restrictions(),
        table.onTableServers() ? true : null);
  }

  public static TableSpec of(String name, TablePolicy policy) {
    return new TableSpec(
        name,
        policy.builds(),
        policy.maxRate(),
        policy.maxWriterRate(),
        policy.restrictions(),
        null);
  }

  public TableSpec named(TableName other) {
    return new TableSpec(other.value(), builds, maxRate, maxWriterRate, restrictions, placed);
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
   * Has table servers take a table over, and returns its entry in the list once they have.
   *
   * @param onWait runs once, if they have yet to
   */
  public static JsonNode place(Origins cluster, TableName table, Runnable onWait) {
    Call place =
        Call.post(TableList.PATH + "/" + table + "/place").patience(PATIENCE).retryFor(PATIENCE);
    for (Runnable waiting = onWait; ; LockSupport.parkNanos(PAUSE.toNanos())) {
      try {
        JsonNode answer = Replies.tree(cluster.call(place));
        if (Replies.as(TableList.Table.class, answer).onTableServers()) {
          return answer;
        }
        waiting.run();
        waiting = () -> {};
      } catch (RefusedException e) {
        if (!e.code().equals("placement_moved")) {
          throw e;
        }
      }
    }
  }

  /** Gives an empty table these restrictions, where it has none of its own in their place. */
  public void restrict(Origins table, List<Restriction> own, Consumer<String> progress)
      throws IOException {
    List<Restriction> lacked =
        restrictions.stream().filter(each -> own.stream().noneMatch(each::hasTargetOf)).toList();
    if (!lacked.isEmpty()) {
      // The former cluster could not have had them without it.
      Seeding.inherit(table, List.of(Features.RELEASE_5), progress);
      Ticket.once(
          table,
          Call.post(WriterList.RESTRICTIONS_PATH + "/copy")
              .json(Json.bytes(Stream.concat(own.stream(), lacked.stream()).toList()))
              .retryFor(PATIENCE));
    }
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
            existing.maxWriterRate == 0 ? maxWriterRate : existing.maxWriterRate,
            restrictions,
            placed);
    if (guarded.maxRate != existing.maxRate || guarded.maxWriterRate != existing.maxWriterRate) {
      Call call =
          Call.post(TableList.PATH + "/" + name + "/limits")
              .query("max_rate", guarded.maxRate == 0 ? null : guarded.maxRate)
              .query("max_writer_rate", guarded.maxWriterRate == 0 ? null : guarded.maxWriterRate);
      Ticket.onceForTables(cluster, call.patience(PATIENCE).retryFor(PATIENCE));
    }
    return guarded;
  }
}
