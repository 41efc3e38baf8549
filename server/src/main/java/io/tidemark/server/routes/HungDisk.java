package io.tidemark.server.routes;

import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.origin.consensus.Consensus;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Says when a build had better start again at another origin. Its own steps may take any time, but
 * Raft writes to the same disk all along, and notices a hang. For one thread.
 */
final class HungDisk {
  /** A shorter hang is not worth the work of a large build. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  private final BooleanSupplier hangs;
  private final LongSupplier clock;
  private long answeredNanos;

  HungDisk(BooleanSupplier hangs, LongSupplier clock) {
    this.hangs = hangs;
    this.clock = clock;
    answeredNanos = clock.getAsLong();
  }

  /** The only origin waits, as the build could go nowhere else. */
  static HungDisk of(Consensus member) {
    return new HungDisk(
        () -> member.members().voters().size() > 1 && RaftStatus.HUNG_DISK.equals(member.problem()),
        System::nanoTime);
  }

  /** To be asked every so often. */
  boolean hasLasted() {
    long now = clock.getAsLong();
    answeredNanos = hangs.getAsBoolean() ? answeredNanos : now;
    return now - answeredNanos > PATIENCE.toNanos();
  }
}
