package io.tidemark.consensus;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.codec.Rope;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The state that the entries build. Every call is made on the driver's loop, which also sends the
 * heartbeats: work that can take over about 30 ms belongs on another. A call may use the driver.
 */
public interface Machine {
  /**
   * Takes the next committed entry. Indexes rise, and skip Raft's own empty entries. The entry is
   * on a majority's disks, which need not include this member's.
   */
  void apply(EntryId id, byte[] entry);

  /** Jumps ahead to a snapshot: this member's own once it has found a leader, or the leader's. */
  void restore(EntryId last, Rope state);

  /**
   * Captures the state as of the last entry applied. The future completes, on any thread, once the
   * entries up to there may be forgotten. Null, or a failure, means not now: it is asked again
   * within a second. That must not wait for further commits, since a member that is 256 MiB past
   * its snapshot takes no more entries.
   */
  @Nullable CompletableFuture<Rope> snapshot();

  /** Called whenever the status has changed. */
  void onStatus(RaftStatus status);
}
