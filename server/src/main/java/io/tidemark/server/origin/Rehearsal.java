package io.tidemark.server.origin;

import io.tidemark.api.write.Submission;
import io.tidemark.consensus.raft.MockElection;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.origin.member.Chores;
import io.tidemark.origin.writes.WarmUp;
import io.tidemark.server.routes.WriteIntake;
import io.tidemark.server.routes.WriteRoutes;
import io.tidemark.stream.OriginFeed;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Runs a leader's code in every origin, once it is ready, on copies of the first changes that it
 * sees. A follower has never run that code, and would load and interpret it while the fleet waits:
 * see journal/origin-speed.md. For one thread, which it blocks.
 */
final class Rehearsal implements Chores.Chore {
  /** Enough for the JVM to compile what each write runs. */
  private static final int WRITES = 500;

  private static final int CHANGES_A_WRITE = 8;

  /** A larger batch is passed over, as its check could hold up real ones. */
  private static final int BATCH_BYTES = 256 << 10;

  private final OriginFeed feed;
  private final WarmUp warmUp;
  private final BooleanSupplier ready;
  private long after = -1;
  private int writes;

  Rehearsal(OriginFeed feed, WarmUp warmUp, BooleanSupplier ready) {
    this.feed = feed;
    this.warmUp = warmUp;
    this.ready = ready;
  }

  /** Plays the batches that have come since the last call. */
  @Override
  public void run() throws Exception {
    if (writes == WRITES || !ready.getAsBoolean()) {
      return;
    }
    long from = after;
    after = feed.head();
    if (from < 0) {
      MockElection.hold();
      return;
    }
    for (Iterator<Batch> batches = feed.batches(from, after);
        writes < WRITES && batches.hasNext(); ) {
      Batch batch = batches.next();
      writes++;
      if (batch.rawLength() <= BATCH_BYTES) {
        List<List<Change>> parts =
            batch.changes().stream().limit(CHANGES_A_WRITE).map(List::of).toList();
        byte[] body = new Submission("rehearsal", writes, parts).toBytes();
        WriteRoutes.submission(body, _ -> {}, new WriteIntake(warmUp::rehearse)).get();
      }
    }
  }
}
