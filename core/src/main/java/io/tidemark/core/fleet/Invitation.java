package io.tidemark.core.fleet;

import io.tidemark.core.Catalog;
import io.tidemark.core.EpochHistory;
import io.tidemark.core.Point;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An operator's word that subscribers may give up their history for the origins'. Old copies of the
 * origins' disks can bring one back long after it was given, so it says whom it was meant for.
 *
 * @param opened where it was given
 * @param formerLogs the other logs that subscribers were known to have then
 * @param formerEpochs the epochs that they were known to have. Any other may have begun since
 * @param restored it holds only for those that have nothing beyond this state, which each judges
 *     for itself. Null if the operator has given the rest up
 */
public record Invitation(
    Point opened, List<UUID> formerLogs, List<Long> formerEpochs, @Nullable HeldState restored) {
  /** Also stands for one that a release before 0.4.0 recorded. */
  public static final Invitation NONE = new Invitation(Point.NONE, List.of(), List.of(), null);

  /** Whether it holds, in a catalog, for a subscriber in this state. */
  public boolean holdsFor(Catalog catalog, HeldState state) {
    if (restored != null && !state.isWithin(restored)) {
      return false;
    }
    UUID logId = state.logId();
    EpochHistory held = state.history();
    EpochHistory offered = catalog.history();
    if (opened.epoch() == offered.head().epoch()) {
      return true; // Its leader still leads, so no disk has gone back since.
    }
    long last = held.head().epoch();
    if (last != 0 && !formerEpochs.contains(last) && !offered.upTo(opened).hasEpoch(last)) {
      return false;
    }
    if (!logId.equals(catalog.logId())) {
      return formerLogs.contains(logId);
    }
    // A history that has its epoch parted from the origins' only after it was given.
    return !held.hasEpoch(opened.epoch()) && offered.upTo(opened).forksFrom(held);
  }

  public void write(FieldWriter out) {
    out.message(1, opened::write).values(2, formerLogs, (id, to) -> to.uuid(id));
    out.values(3, formerEpochs, (id, to) -> to.i64(id));
    out.message(4, restored, HeldState::write);
  }

  public static Invitation read(FieldReader in) {
    return new Invitation(
        in.message(1, Point::read),
        in.values(2, Decoder::uuid),
        in.values(3, Decoder::i64),
        in.optionalMessage(4, HeldState::read));
  }
}
