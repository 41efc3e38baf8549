package io.tidemark.origin.consensus;

import io.tidemark.core.PeerClock;
import io.tidemark.core.io.Clock;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Proposal;
import java.util.HashMap;
import java.util.LinkedHashMap;

/**
 * The least that each member's clock can read, known from the log alone: a tick was stamped before
 * it was applied here, however long it waited on the way. Safe on any thread.
 */
final class MemberClocks {
  /** Removed members make way, so that with its own and the head they always fit a token. */
  private static final int KEPT = Moment.CLOCKS - 2;

  private record Known(long id, PeerClock bound) {}

  private final Clock clock;
  private final long ownId;

  /** The one that was heard longest ago comes first. */
  private final LinkedHashMap<String, Known> byMember = new LinkedHashMap<>();

  MemberClocks(Clock clock, long ownId) {
    this.clock = clock;
    this.ownId = ownId;
  }

  /** Takes any member's tick, as it is applied. */
  synchronized void heard(Proposal.Beat beat) {
    Known old = byMember.get(beat.member().name());
    Known known =
        old != null && old.id == beat.clockId() ? old : new Known(beat.clockId(), new PeerClock());
    known.bound.sample(beat.atNanos(), clock.nanos());
    byMember.putLast(beat.member().name(), known);
    if (byMember.size() > KEPT) {
      byMember.pollFirstEntry();
    }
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
