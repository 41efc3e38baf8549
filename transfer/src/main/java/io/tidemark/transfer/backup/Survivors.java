package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.LastErasure;
import io.tidemark.api.seed.AdoptionCost;
import io.tidemark.client.http.Call;
import io.tidemark.client.http.Origins;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.fleet.HeldState;
import io.tidemark.transfer.Failure;
import io.tidemark.transfer.Pause;
import io.tidemark.transfer.Replies;
import io.tidemark.transfer.TableSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;

/** What the subscribers of a lost cluster tell its successor. They may know more than a backup. */
public final class Survivors {
  private Survivors() {}

  /** Those that have been heard so far. */
  public static AdoptionCost heard(Origins table) {
    Call ask = Call.get("/v1/adopt").retryFor(TableSpec.PATIENCE);
    return Replies.as(AdoptionCost.class, Replies.tree(table.call(ask)));
  }

  /** Origins that have just begun to serve a table have not heard from all of its hosts. */
  public static AdoptionCost all(Origins table, Consumer<String> progress) throws IOException {
    while (true) {
      AdoptionCost cost = heard(table);
      long millis = cost.completeInMs();
      if (millis == 0) {
        return cost;
      }
      progress.accept(
          "Waiting %d s for the subscribers to find this table."
              .formatted(Math.ceilDiv(millis, 1000)));
      Pause.of(Duration.ofMillis(millis));
    }
  }

  /**
   * Refuses a restore that would undo an erasure which one of them has applied.
   *
   * @param given those that the operator has named
   */
  public static void requireErasures(AdoptionCost heard, Backup backup, List<GivenErasures> given) {
    for (AdoptionCost.Erasure each : heard.erasures()) {
      require(
          new LastErasure(
              backup.spec().name(), each.logId(), null, each.position(), each.history()),
          "the subscriber %s has applied".formatted(each.subscriber()),
          backup,
          given);
    }
  }

  /** {@code witness} is what comes before "an erasure" in the refusal. */
  static void require(
      LastErasure erasure, String witness, Backup backup, List<GivenErasures> given) {
    List<ErasureList> lists =
        given.stream().map(GivenErasures::list).filter(Objects::nonNull).toList();
    // One at position 0 came with a restore. Only the operator knows which list has those.
    boolean inherited = erasure.position() == 0 && !lists.isEmpty();
    if (!inherited
        && !isIn(erasure, backup)
        && lists.stream().noneMatch(list -> isIn(erasure, list))) {
      throw new Failure(
          "erased keys of the table %s could come back: %s an erasure, at position %d, that %s. Give --erasures a backup or list from the origins that was taken since. If there is none, add --forget-erasures, and erase those keys again"
              .formatted(
                  backup.spec().name(),
                  witness,
                  erasure.position(),
                  given.isEmpty()
                      ? "this backup lacks"
                      : "neither this backup nor that list is known to have"));
    }
  }

  private static boolean isIn(LastErasure erasure, Backup backup) {
    return isIn(erasure, backup.logId(), backup.history(), backup.position());
  }

  private static boolean isIn(LastErasure erasure, ErasureList list) {
    var noted = list.erasureHistory();
    ErasureList.Followed copied = list.followed();
    HeldState start = noted.restored();
    return (start != null && isIn(erasure, start.logId(), start.history(), start.position()))
        || isIn(
            erasure,
            list.logId(),
            EpochHistory.ofChange(noted.epochs(), list.position()),
            list.position())
        || (copied != null
            && isIn(
                erasure,
                copied.logId(),
                EpochHistory.ofChange(noted.followedEpochs(), copied.through()),
                copied.through()));
  }

  private static boolean isIn(LastErasure erasure, UUID log, EpochHistory history, long position) {
    // A host's history may end before the cursors by which it knows of the erasure.
    EpochHistory applied = erasure.history().reaching(0, erasure.position());
    return erasure.logId().equals(log)
        && erasure.position() <= history.sharedPosition(applied).orElse(position);
  }
}
