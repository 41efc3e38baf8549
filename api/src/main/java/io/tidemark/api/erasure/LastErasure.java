package io.tidemark.api.erasure;

import io.tidemark.core.EpochHistory;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * How far a table's erasures reach, by which a restore tells that a backup lacks some.
 *
 * @param formerLog the log that the table was seeded from, if any
 * @param position see {@link Cursors#lastErasure}
 */
public record LastErasure(
    String table, UUID logId, @Nullable UUID formerLog, long position, EpochHistory history) {
  /** A dropped table's is kept for good, so it must be small. */
  private static final int EPOCHS = 8;

  public LastErasure {
    Objects.requireNonNull(table);
    Objects.requireNonNull(logId);
    Objects.requireNonNull(history);
  }

  /** Empty if no key was ever erased. */
  public static Optional<LastErasure> of(
      String table, UUID logId, @Nullable UUID formerLog, Cursors head) {
    return Optional.ofNullable(head.lastErasure())
        .map(position ->
            new LastErasure(
                table,
                logId,
                formerLog,
                position,
                EpochHistory.ofChange(
                        head.epochs().stream().filter(epoch -> epoch.after() < position).toList(),
                        position)
                    .latest(EPOCHS)));
  }

  public void write(FieldWriter out) {
    out.string(1, table).uuid(2, logId).uuid(3, formerLog).uint(4, position);
    out.message(5, history::write);
  }

  public static LastErasure read(FieldReader in) {
    return new LastErasure(
        in.string(1),
        in.uuid(2),
        in.optionalUuid(3),
        in.uint(4),
        in.message(5, EpochHistory::read));
  }
}
