package io.tidemark.origin.consensus;

import io.tidemark.consensus.raft.EntryId;
import io.tidemark.consensus.raft.RaftStatus;
import io.tidemark.core.Point;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Rope;
import io.tidemark.core.digest.StateDigest;
import io.tidemark.origin.directory.EntryPiece;
import io.tidemark.origin.directory.Reassembly;
import io.tidemark.origin.ledger.Entry;
import io.tidemark.origin.ledger.LedgerRoom;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.writes.EntryBatcher;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One table's part of the Raft log. Its entries are applied in their order and apart from those of
 * other tables, so a large one holds up no other. Until its folder is open they wait here. For
 * Raft's loop, unless a method says otherwise.
 */
final class TableSlot {
  /** What applying an entry costs beyond its bytes. */
  private static final int ENTRY_BYTES = 512;

  /** {@code savedThrough} is where its log on disk ended when it was opened. */
  record Opened(ApplyLane lane, Applier applier, EntryBatcher proposer, long savedThrough) {}

  private final Queue<Consumer<Opened>> backlog = new ArrayDeque<>();
  private final Map<String, List<StateDigest>> lastDigests = new HashMap<>();
  private final @Nullable UUID logId;
  private @Nullable Opened opened;
  private final Queue<CompletableFuture<Rope>> snapshotsUnderWay = new ConcurrentLinkedQueue<>();

  /** The last term that this member led with all earlier entries through the lane. */
  private volatile long levelTerm = -1;

  /** The default table's log id is the cluster's, and is not given here. */
  TableSlot(@Nullable UUID logId) {
    this.logId = logId;
  }

  LedgerRoom taken() {
    return opened == null ? LedgerRoom.NONE : opened.applier.taken();
  }

  @Nullable UUID logId() {
    return logId;
  }

  void open(Opened table) {
    while (!backlog.isEmpty()) {
      backlog.remove().accept(table);
    }
    opened = table;
  }

  private <T> void inTurn(int cost, Function<Applier, T> job, BiConsumer<Opened, T> then) {
    Consumer<Opened> step =
        table ->
            table.lane.run(
                cost, () -> job.apply(table.applier), result -> then.accept(table, result));
    if (opened == null) {
      backlog.add(step);
    } else {
      step.accept(opened);
    }
  }

  /** With no pieces, the Raft entry was not the last of its table's entry. */
  void apply(EntryId id, List<EntryPiece> pieces, Executor answering) {
    inTurn(
        pieces.isEmpty() ? 0 : ENTRY_BYTES + pieces.getFirst().length(),
        applier ->
            pieces.isEmpty()
                ? List.<Outcome>of()
                : applier.apply(
                    id.point(), () -> Decoder.whole(Reassembly.join(pieces), Entry::decode)),
        (table, outcomes) -> answering.execute(() -> table.proposer.onApplied(id, outcomes)));
  }

  /** Applies this table's part of a tick for all. Null digests are those that were last stated. */
  void tick(Point point, Entry shared, Proposal.Beat beat, @Nullable List<StateDigest> digests) {
    String member = beat.member().name();
    if (digests != null) {
      lastDigests.put(member, digests);
    }
    var own =
        new Proposal.Beat(
            beat.member(),
            beat.clockId(),
            beat.atNanos(),
            beat.diskLow(),
            lastDigests.getOrDefault(member, List.of()));
    var entry =
        new Entry(
            logId,
            shared.wallMillis(),
            shared.namedWriters(),
            List.of(own),
            shared.level(),
            shared.downMillis(),
            LedgerRoom.MOST,
            shared.inDoubt());
    inTurn(0, applier -> applier.apply(point, () -> entry), (_, _) -> {});
  }

  void restore(Rope ledger) {
    // The snapshot covers all that waits. Raft itself bounds what comes between two of them.
    backlog.clear();
    inTurn(ApplyLane.HEAVY, applier -> applier.restore(ledger.toBytes()), (_, _) -> {});
  }

  CompletableFuture<Rope> snapshot() {
    if (opened == null) {
      return CompletableFuture.failedFuture(new IOException("a table is not open yet"));
    }
    var taken = new CompletableFuture<CompletableFuture<Rope>>();
    inTurn(ApplyLane.HEAVY, Applier::snapshot, (_, state) -> taken.complete(state));
    CompletableFuture<Rope> snapshot = taken.thenCompose(durable -> durable);
    snapshotsUnderWay.add(snapshot);
    snapshot.whenComplete((_, _) -> snapshotsUnderWay.removeIf(CompletableFuture::isDone));
    return snapshot;
  }

  /** Its loops are about to end, with whatever was left for them to do. */
  void onDropped() {
    snapshotsUnderWay.forEach(
        each -> each.completeExceptionally(new IOException("a table was dropped meanwhile")));
  }

  /** Behind the entries that are committed, whose callers can still be answered. */
  void onDeposed() {
    inTurn(0, applier -> applier, (table, _) -> table.proposer.onDeposed());
  }

  /** Once all earlier entries are applied, leads in this term if the test allows it. */
  void level(long term, Predicate<Opened> mayLead, Runnable then) {
    if (levelTerm != term) {
      inTurn(
          0,
          applier -> applier,
          (table, _) -> {
            if (mayLead.test(table)) {
              levelTerm = term;
              then.run();
            }
          });
    }
  }

  /** Safe on any thread. */
  boolean leads(RaftStatus status) {
    return status.leading() && levelTerm == status.term();
  }
}
