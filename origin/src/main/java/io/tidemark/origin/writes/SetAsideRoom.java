package io.tidemark.origin.writes;

import io.tidemark.core.source.Unusable;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.LedgerRoom;
import io.tidemark.origin.ledger.Outcome;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.SetAside;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Bounds the set-aside records of all tables together, which every origin has on its heap. Tables
 * apply their entries at their own pace, so only the leader can decide, before it proposes a write.
 * Safe on any thread.
 */
final class SetAsideRoom {
  static final long ALL_BYTES = LedgerRoom.ALL.setAsideBytes();

  /** What a table may keep whatever the others have taken. */
  static final long OWN_BYTES = LedgerRoom.OWN.setAsideBytes();

  private final List<Part> parts = new CopyOnWriteArrayList<>();

  Part newPart(LongSupplier keptBytes) {
    var part = new Part(keptBytes);
    parts.add(part);
    return part;
  }

  /** One table's. */
  final class Part {
    private final LongSupplier keptBytes;
    private final AtomicLong proposedBytes = new AtomicLong();

    private Part(LongSupplier keptBytes) {
      this.keptBytes = keptBytes;
    }

    /** Passes the write on, with only the offsets of its unusable records if they do not fit. */
    CompletableFuture<Outcome> submit(
        Proposal.Save save, Function<Proposal.Save, CompletableFuture<Outcome>> next) {
      if (!(save.claim() instanceof IdempotencyKey.Offsets claim)
          || claim.notes().unusable().isEmpty()) {
        return next.apply(save);
      }
      long more = claim.notes().unusable().stream().mapToLong(Unusable::weight).sum();
      proposedBytes.addAndGet(more);
      if (bytes() <= OWN_BYTES || parts.stream().mapToLong(Part::bytes).sum() <= ALL_BYTES) {
        return next.apply(save).whenComplete((_, _) -> proposedBytes.addAndGet(-more));
      }
      proposedBytes.addAndGet(-more);
      return next.apply(save.withClaim(withoutCopies(claim)));
    }

    private long bytes() {
      return Math.min(SetAside.MAX_BYTES, keptBytes.getAsLong() + proposedBytes.get());
    }

    void close() {
      parts.remove(this);
    }
  }

  private static IdempotencyKey withoutCopies(IdempotencyKey.Offsets claim) {
    List<Unusable> bare = claim.notes().unusable().stream().map(SetAsideRoom::withoutCopy).toList();
    return new IdempotencyKey.Offsets(
        claim.source(),
        claim.after(),
        claim.through(),
        claim.setAside(),
        claim.identity(),
        claim.notes().withUnusable(bare));
  }

  /** A note that the feed has lost records stays, as the ledger goes by it. */
  private static Unusable withoutCopy(Unusable record) {
    boolean lost =
        record.error().equals(Unusable.EXPIRED) || record.error().equals(Unusable.TRUNCATED);
    return lost
        ? new Unusable(
            record.offset(),
            record.last(),
            record.records(),
            record.error(),
            record.message(),
            null,
            null)
        : Unusable.notKept(record.offset(), record.last(), record.records());
  }
}
