package io.tidemark.origin.consensus;

import io.tidemark.core.PeerClock;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Proposal;
import java.util.HashMap;
import java.util.Map;

/**
 * The least that each member's clock can read, known from the log alone: a tick was stamped before
 * it was applied here, however long it waited on the way. Safe on any thread.
 */
final class MemberClocks {
  private record Known(long id, PeerClock bound) {}

  private final Clock clock;
  private final long ownId;
  private final Map<String, Known> byMember = new HashMap<>();

  MemberClocks(Clock clock, long ownId) {
    this.clock = clock;
    this.ownId = ownId;
  }

  /** Takes any member's tick, as it is applied. */
  synchronized void heard(Proposal.Beat beat) {
    byMember
        .compute(
            beat.member().name(),
            (_, old) ->
                old != null && old.id == beat.clockId()
                    ? old
                    : new Known(beat.clockId(), new PeerClock()))
        .bound
        .sample(beat.atNanos(), clock.nanos());
  }

  /** Since a reading of this member's own clock. */
  long millisSince(long ownNanos) {
    return Math.ceilDiv(clock.nanos() - ownNanos, 1_000_000);
  }

  Moment now() {
    return at(clock.nanos());
  }

  /** The same moment with a reading for each present clock, if this member's own can place it. */
  Moment extended(Moment moment) {
    Long ownNanos = moment.readings().get(ownId);
    if (ownNanos == null) {
      return moment;
    }
    var readings = new HashMap<>(at(ownNanos).readings());
    readings.replaceAll((id, nanos) -> moment.readings().getOrDefault(id, nanos));
    return moment.readings().keySet().containsAll(readings.keySet())
        ? moment
        : new Moment(readings);
  }

  private synchronized Moment at(long ownNanos) {
    var readings = new HashMap<Long, Long>();
    byMember.values().forEach(known -> readings.put(known.id, known.bound.earliest(ownNanos)));
    readings.put(ownId, ownNanos);
    return new Moment(readings);
  }
}
