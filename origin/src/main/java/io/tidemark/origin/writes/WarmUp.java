package io.tidemark.origin.writes;

import io.tidemark.api.write.Receipt;
import io.tidemark.consensus.raft.EntryId;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.io.Env;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The leader's way for a write, with queues and a proposer of its own and no log. It reads the
 * tables, and changes nothing. It is run only so that this code is not cold after an election.
 */
public final class WarmUp implements EntryBatcher.Log, WriterQueues.Applied {
  private static final Outcome SAVED = new Outcome.Saved(new Receipt(0, 0, List.of()));

  private final Env env;
  private final EntryBatcher proposer;
  private final WriterQueues queues;
  private long index;

  public WarmUp(Env env, TableChecks tables) {
    this.env = env;
    proposer =
        new EntryBatcher(env, this, new LeaderClock(env.clock(), () -> 1, () -> new long[0]), 1);
    queues =
        new WriterQueues(env.clock(), env.loop(), env.workers(), tables, this, proposer::submit);
  }

  /** Checks the write and makes its entry. The outcome means nothing. Safe on any thread. */
  public CompletableFuture<Outcome> rehearse(Proposal.Save save) {
    return queues.submit(save).thenApply(WarmUp::asIfForwarded);
  }

  private static Outcome asIfForwarded(Outcome outcome) {
    return Outcome.read(FieldReader.of(FieldWriter.toBytes(outcome::write)));
  }

  @Override
  public EntryId append(byte[] entry) {
    var id = new EntryId(1, index++);
    int proposals = Decoder.whole(entry, Entry::decode).proposals().size();
    env.loop().execute(() -> proposer.onApplied(id, Collections.nCopies(proposals, SAVED)));
    return id;
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public @Nullable UUID offer() {
    return null;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public long head() {
    return 0;
  }

  @Override
  public boolean isSpent(IdempotencyKey claim) {
    return false;
  }

  @Override
  public boolean isNext(IdempotencyKey claim) {
    return true;
  }

  @Override
  public @Nullable String shortOfDisk() {
    return null;
  }
}
