package io.tidemark.core.fleet;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.Health;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Where a table stands, at a subscriber or in a backup.
 *
 * @param history leads at least to its last change
 * @param version 0 if it is not known
 * @param latest leads to its version too, as far as that is known
 */
public record HeldState(
    UUID logId, EpochHistory history, long version, long position, EpochHistory latest) {
  public HeldState(UUID logId, EpochHistory history, long version, long position) {
    this(logId, history, version, position, history);
  }

  /** Stands for the backup of a log that was restored from none. */
  public static final HeldState NONE = new HeldState(new UUID(0, 0), EpochHistory.NONE, 0, 0);

  /** For a subscriber that has a table. */
  public static HeldState of(Health health) {
    return new HeldState(
        Objects.requireNonNull(health.logId()),
        health.history(),
        health.version(),
        health.position());
  }

  /** How many changes it has that the other lacks; empty if that cannot be told. */
  public OptionalLong changesBeyond(HeldState other) {
    OptionalLong shared = other.history.sharedPosition(history);
    return !logId.equals(other.logId) || (shared.isEmpty() && other.position > 0 && position > 0)
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, position - shared.orElse(0)));
  }

  /** After a return to old disks, two builds can have one number. */
  public boolean hasBuildBeyond(HeldState other) {
    return logId.equals(other.logId)
        && ((other.version > 0 && version > other.version) || other.latest.forksFrom(latest));
  }

  /** Whether the other is known to have all of its changes and builds. */
  public boolean isWithin(HeldState other) {
    return changesBeyond(other).orElse(1) == 0 && !hasBuildBeyond(other);
  }

  public void write(FieldWriter out) {
    out.uuid(1, logId)
        .message(2, history::write)
        .uint(3, version)
        .uint(4, position)
        .message(5, latest::write);
  }

  public static HeldState read(FieldReader in) {
    return new HeldState(
        in.uuid(1),
        in.message(2, EpochHistory::read),
        in.uint(3),
        in.uint(4),
        in.message(5, EpochHistory::read));
  }
}
