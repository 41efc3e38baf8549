package io.tidemark.server.origin;

import io.tidemark.api.write.Submission;
import io.tidemark.consensus.raft.MockElection;
import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.formats.ChangeJson;
import io.tidemark.formats.JsonStreams;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.member.Chores;
import io.tidemark.origin.writes.WarmUp;
import io.tidemark.server.routes.WriteIntake;
import io.tidemark.server.routes.WriteRoutes;
import io.tidemark.stream.OriginFeed;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Runs a leader's code in every origin, once it is ready, on copies of the first changes that it
 * sees, and again once it has a table to check them against. A follower has never run that code,
 * and would load and interpret it while the fleet waits: see journal/origin-speed.md. For one
 * thread, which it blocks.
 */
final class LeaderWarmUp implements Chores.Chore {
  /** Enough for the JVM to compile what each write runs. */
  private static final int WRITES = 500;

  /** Those of one {@link #play}. */
  private static final int KINDS = 3;

  private static final int CHANGES_A_WRITE = 8;
  private static final String NAME = "rehearsal";

  /** A larger batch is passed over, as its check could hold up real ones. */
  private static final int BATCH_BYTES = 256 << 10;

  private final OriginFeed feed;
  private final WarmUp warmUp;
  private final Consensus member;
  private final BooleanSupplier ready;
  private final BooleanSupplier hasTable;
  private boolean hadTable;
  private long after = -1;
  private int writes;
  private int played;

  LeaderWarmUp(
      OriginFeed feed,
      WarmUp warmUp,
      Consensus member,
      BooleanSupplier ready,
      BooleanSupplier hasTable) {
    this.hasTable = hasTable;
    this.feed = feed;
    this.warmUp = warmUp;
    this.member = member;
    this.ready = ready;
  }

  /** Plays the batches that have come since the last call. */
  @Override
  public void run() throws Exception {
    if (!hadTable && hasTable.getAsBoolean()) {
      hadTable = true;
      writes = 0;
    }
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
        play(
            batch.changes().stream()
                .filter(change -> change.op() != Change.Op.SWEEP)
                .limit(CHANGES_A_WRITE)
                .toList());
      }
    }
  }

  /** As a {@code Writer} sends them, and as a connector does. */
  private void play(List<Change> changes) throws Exception {
    var intake = new WriteIntake(this::rehearse);
    List<List<Change>> parts = changes.stream().map(List::of).toList();
    // After an election, a writer's requests come all at once.
    var first =
        WriteRoutes.submission(
            save -> save, new Submission(NAME, 1, parts).toBytes(), _ -> {}, intake, 0);
    WriteRoutes.submission(
            save -> save, new Submission(NAME, 2, parts).toBytes(), _ -> {}, intake, 0)
        .get();
    first.get();
    WriteRoutes.json(save -> save, fromSource(changes), _ -> {}, intake).get();
  }

  private CompletableFuture<Outcome> rehearse(Proposal.Save save) {
    if (played++ < KINDS) {
      member.rehearse(save);
    }
    return warmUp.rehearse(save);
  }

  private static byte[] fromSource(List<Change> changes) {
    var bytes = new ByteArrayOutputStream();
    try (var out = JsonStreams.generator(bytes)) {
      out.writeStartObject().writeStringProperty("source", NAME);
      out.writeStringProperty("identity", NAME).writeStringProperty("mark", NAME);
      out.writeNumberProperty("after", 0).writeNumberProperty("through", 1);
      out.writeObjectPropertyStart("passed_over").writeEndObject();
      out.writeArrayPropertyStart("unusable").writeEndArray().writeArrayPropertyStart("changes");
      for (Change change : changes) {
        ChangeJson.writeFields(out.writeStartObject(), change);
        out.writeNumberProperty("offset", 1).writeEndObject();
      }
      out.writeEndArray().writeEndObject();
    }
    return bytes.toByteArray();
  }
}
