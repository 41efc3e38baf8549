package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.LastErasure;
import io.tidemark.api.seed.CapturedState;
import io.tidemark.api.write.Copy;
import io.tidemark.client.RefusedException;
import io.tidemark.client.http.Origins;
import io.tidemark.transfer.Failure;
import java.util.List;
import java.util.Optional;

/**
 * The tables of a backup's name that a cluster has or had. One that went on from the backup knows
 * of later erasures.
 */
public final class Namesakes {
  private Namesakes() {}

  /**
   * Refuses a restore that would undo an erasure of a table that was dropped.
   *
   * @param given the lists that the operator has named
   */
  public static void requireErasuresOfDropped(
      List<LastErasure> dropped, Backup backup, List<GivenErasures> given) {
    for (LastErasure last : dropped) {
      if (last.table().equals(backup.spec().name()) && mayBeKin(last, backup)) {
        Survivors.require(last, "the table that was dropped had", backup, given);
      }
    }
  }

  /** The same for the table of that name, beside which the backup is restored under another. */
  public static void requireErasuresOfLive(
      Origins table, Backup backup, List<GivenErasures> given) {
    String name = backup.spec().name();
    try {
      lastOf(table)
          .filter(last -> mayBeKin(last, backup))
          .ifPresent(last -> Survivors.require(last, "this cluster's table has", backup, given));
    } catch (RefusedException e) {
      if (e.code().equals("forbidden") && given.isEmpty()) {
        throw new Failure(
            "erased keys of the table %s could come back: these credentials may not ask whether this cluster has that table, and has erased any since. Add --erasures with its newest backup or list. If that is this backup, name it there too"
                .formatted(name),
            e);
      } else if (!List.of("forbidden", "no_such_table", "seeding").contains(e.code())) {
        throw e;
      }
    }
  }

  private static Optional<LastErasure> lastOf(Origins table) {
    CapturedState head = StateExport.head(table);
    return LastErasure.of(
        table.table().toString(),
        head.logId(),
        Seeding.formerLog(table).orElse(null),
        head.cursors());
  }

  /**
   * Whether it is of the backup's log, or is what that followed. One that was seeded from any log
   * may be some restores away from the backup.
   */
  private static boolean mayBeKin(LastErasure last, Backup backup) {
    return backup.logId().equals(last.logId())
        || last.formerLog() != null
        || backup.cursors().sources().stream()
            .anyMatch(source ->
                source.name().equals(Copy.SOURCE)
                    && source.identity().equals(last.logId().toString()));
  }
}
