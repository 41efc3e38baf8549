package io.tidemark.transfer.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.publish.FormerReverts;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.TableName;
import io.tidemark.core.source.Cursors;
import io.tidemark.formats.Json;
import io.tidemark.transfer.TableSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a backup says of itself, in {@code backup.json}.
 *
 * @param taken by the clock of the machine that took it
 * @param from the URL of the origin or subscriber that gave the rows
 * @param erasures how many keys its list of erasures holds; null if it has no list
 * @param ageMs how old its table was when it was taken; null if that is unknown
 * @param table null in those of earlier releases, which had only the default one
 * @param features those that its cluster had enabled; null before release 0.5.0
 * @param stateHistory see {@link io.tidemark.api.seed.CapturedState#history}
 * @param reverts see {@link io.tidemark.api.seed.CapturedState#reverts}
 */
public record Backup(
    int format,
    UUID logId,
    long version,
    long position,
    long rows,
    String taken,
    String from,
    Cursors cursors,
    @Nullable Integer erasures,
    @Nullable Long ageMs,
    @Nullable TableSpec table,
    @Nullable List<String> features,
    @Nullable EpochHistory stateHistory,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FormerReverts reverts) {
  static final int OLDEST_FORMAT = 1;
  public static final int FORMAT = 3;

  public Backup withErasures(int keys) {
    return new Backup(
        format,
        logId,
        version,
        position,
        rows,
        taken,
        from,
        cursors,
        keys,
        ageMs,
        table,
        features,
        stateHistory,
        reverts);
  }

  public TableSpec spec() {
    return Objects.requireNonNullElse(table, TableSpec.of(TableName.DEFAULT));
  }

  /** The point of its last change, with the epochs that led there. */
  EpochHistory history() {
    return cursors.history();
  }

  /** See {@link Cursors#lastErasure}; -1 if no key was ever erased. */
  long lastErasure() {
    return Objects.requireNonNullElse(cursors.lastErasure(), -1L);
  }

  /** How long ago its table was built, at least. */
  long ageNowMillis() {
    long since = Duration.between(Instant.parse(taken), Instant.now()).toMillis();
    return Objects.requireNonNullElse(ageMs, 0L) + Math.max(0, since);
  }

  /** For people. */
  public String summary() {
    return "version %d at position %d: %d rows, %d sources, %d named writers"
            .formatted(version, position, rows, cursors.sources().size(), cursors.writers().size())
        + (erasures != null
            ? ", " + erasures + " erased keys"
            : lacksList() ? ", no list of the erased keys" : "");
  }

  /** A subscriber knows that keys were erased, but not which. */
  boolean lacksList() {
    return erasures == null && cursors.lastErasure() != null;
  }

  /** For programs. */
  public Map<String, @Nullable Object> fields() {
    return Json.object(
        "log_id",
        logId.toString(),
        "version",
        version,
        "position",
        position,
        "rows",
        rows,
        "sources",
        cursors.sources().size(),
        "writers",
        cursors.writers().size(),
        "erasures",
        lacksList() ? null : Objects.requireNonNullElse(erasures, 0),
        "taken",
        taken);
  }
}
