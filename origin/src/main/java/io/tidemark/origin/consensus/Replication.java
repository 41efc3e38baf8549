package io.tidemark.origin.consensus;

import io.tidemark.consensus.Machine;
import io.tidemark.consensus.RaftDriver;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.Status;
import io.tidemark.core.Rope;
import io.tidemark.core.io.Disk;
import io.tidemark.core.io.Env;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.writes.EntryBatcher;
import io.tidemark.origin.writes.LeaderClock;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Joins the proposer to Raft, and Raft to the applier. For Raft's loop, unless a method says so.
 */
final class Replication implements Machine, EntryBatcher.Log {
  /** What applying an entry costs beyond its bytes. */
  private static final int ENTRY_BYTES = 512;

  private final ApplyLane lane;
  private final Applier applier;
  private long savedThrough;
  private final HighWater highWater;

  /** Whoever starts without a peer has agreed to lose what only that peer held. */
  private final boolean acceptsLoss;

  private final Runnable onChange;
  private final RaftDriver raft;
  private final EntryBatcher proposer;
  private final String self;
  private EntryId applied = EntryId.NONE;
  private volatile Status status;

  /** The last term that this member led with all earlier entries through the lane. */
  private volatile long levelTerm = -1;

  /** {@code savedThrough} is where this member's log ended when it started. */
  Replication(
      Env env,
      ApplyLane lane,
      Disk journal,
      ConsensusOptions options,
      Applier applier,
      long savedThrough,
      HighWater highWater,
      LeaderClock clock,
      Runnable onChange) {
    this.lane = lane;
    this.applier = applier;
    this.savedThrough = savedThrough;
    this.highWater = highWater;

    acceptsLoss = !options.startWithout().isEmpty();
    this.onChange = onChange;
    self = options.self().name();
    proposer = new EntryBatcher(env, this, clock, options.maxWriters());
    raft = new RaftDriver(env, journal, options.raft(), this);
    status = raft.status();
  }

  /** The last entry that Raft has given. */
  EntryId applied() {
    return applied;
  }

  RaftDriver raft() {
    return raft;
  }

  /** Safe on any thread. */
  Status status() {
    return status;
  }

  /** Safe on any thread. */
  CompletableFuture<Outcome> propose(Proposal proposal) {
    return proposer.submit(proposal);
  }

  @Override
  public void apply(EntryId id, byte[] entry) {
    requireOwnLog();
    applied = id;
    lane.run(
        ENTRY_BYTES + entry.length,
        () -> applier.apply(id.point(), entry),
        outcomes -> answer(() -> proposer.onApplied(id, outcomes)));
  }

  /** With no peer to remember an entry, its callers wait until the mark does. */
  private void answer(Runnable callers) {
    if (status.members().isOnlyVoter(self)) {
      highWater.raise(applier.reached(), callers);
    } else {
      callers.run();
    }
  }

  /** Has the mark follow what is applied. */
  void raiseMark() {
    highWater.raise(applier.reached(), () -> {});
  }

  /** Before anything is applied, as that would replace this folder's log and sweep its tables. */
  private void requireOwnLog() {
    String objection = highWater.objection(status.logId());
    if (objection != null) {
      throw new IllegalStateException(objection);
    }
  }

  @Override
  public void restore(EntryId last, Rope state) {
    requireOwnLog();
    applied = last;
    lane.run(ApplyLane.HEAVY, () -> applier.restore(state.toBytes()), _ -> {});
  }

  @Override
  public CompletableFuture<Rope> snapshot() {
    var taken = new CompletableFuture<CompletableFuture<Rope>>();
    lane.run(ApplyLane.HEAVY, applier::snapshot, taken::complete);
    return taken.thenCompose(durable -> durable);
  }

  @Override
  public CompletableFuture<?> discard() {
    String objection = highWater.objection(status.logId());
    if (objection != null) {
      raft.failed().completeExceptionally(new IllegalStateException(objection));
      return raft.failed();
    }
    savedThrough = 0;
    return CompletableFuture.allOf(applier.discardLog(), highWater.discard());
  }

  @Override
  public void onStatus(Status next) {
    Status before = status;
    status = next;
    if (self.equals(before.leader())
        && (next.term() != before.term() || !self.equals(next.leader()))) {
      // Behind the entries that are committed, whose callers can still be answered.
      lane.run(0, () -> next, _ -> proposer.onDeposed());
    }
    if (next.leading() && levelTerm != next.term()) {
      lane.run(0, next::term, this::onLevel);
    }
    onChange.run();
  }

  /**
   * A leader has every committed entry, and the log and the mark know of no others. So if either
   * goes further, entries are lost, and to lead would give their positions to other changes.
   */
  private void onLevel(long term) {
    String loss = loss();
    if (loss != null) {
      raft.failed().completeExceptionally(new IllegalStateException(loss));
      return;
    }
    levelTerm = term;
    onChange.run();
  }

  private @Nullable String loss() {
    if (!acceptsLoss && applier.head() < savedThrough) {
      return "saved writes are missing: journal/ ends at position %d, but log/ holds changes through %d. Put the journal back, or restore a backup into empty folders"
          .formatted(applier.head(), savedThrough);
    }
    String objection = highWater.objection(status.logId());
    return objection != null || acceptsLoss
        ? objection
        : highWater.shortfall(applier.appliedIndex(), applier.head());
  }

  @Override
  public boolean isLeader() {
    Status now = status;
    return now.leading() && levelTerm == now.term();
  }

  @Override
  public @Nullable EntryId append(byte[] entry) {
    return raft.propose(entry);
  }

  @Override
  public @Nullable UUID offer() {
    return applier.logId() == null ? status.logId() : null;
  }

  @Override
  public long wallMillis() {
    return applier.wallMillis();
  }
}
