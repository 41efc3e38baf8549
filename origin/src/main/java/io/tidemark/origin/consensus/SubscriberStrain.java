package io.tidemark.origin.consensus;

import io.tidemark.consensus.OtherLoad;
import io.tidemark.consensus.raft.Strain;
import io.tidemark.core.io.Clock;
import io.tidemark.stream.OriginLoad;
import java.time.Duration;

/** Has an origin's subscribers give way to Raft, and Raft wait until they have. */
record SubscriberStrain(OriginLoad load, Clock clock) implements OtherLoad {
  @Override
  public void onQueue(Duration queue) {
    load.onRaftQueue(queue, clock.nanos());
  }

  @Override
  public Strain strain() {
    if (load.isShedding(clock.nanos())) {
      return Strain.SHEDDING;
    }
    return load.isCrowded() ? Strain.BUSY : Strain.NONE;
  }
}
