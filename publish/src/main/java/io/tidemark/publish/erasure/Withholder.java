package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.core.Change;
import io.tidemark.core.Unusable;
import io.tidemark.core.Write;
import io.tidemark.origin.ledger.Claim;
import io.tidemark.origin.ledger.FeedNotes;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.Seed;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.build.Job;
import io.tidemark.publish.build.StoredErasures;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records that sources send again after a restore from bringing erased rows back. What is
 * {@link Withheld} comes with the seed and never changes, so every origin judges a write alike.
 * Safe on any thread.
 */
public final class Withholder {
  private final BuildSite site;
  private final Supplier<@Nullable Seed> seed;

  /** With no entries, as only its secret and what it withholds are needed. */
  private volatile @Nullable ErasureList list;

  public Withholder(BuildSite site, Supplier<@Nullable Seed> seed) {
    this.site = site;
    this.seed = seed;
  }

  /** Reads the stored list, once there is a finished seed. Blocks, and is safe to repeat. */
  public void load() {
    Seed started = seed.get();
    if (list == null && started != null && started.finished()) {
      list = new StoredErasures(site, new Job()).at(0).withoutKeys();
    }
  }

  /** The proposal as it may be saved; null if that is not known until {@link #load} has run. */
  public @Nullable Proposal filter(Proposal proposal) {
    if (!(proposal instanceof Proposal.Save save && save.claim() instanceof Claim.Offsets claim)
        || seed.get() == null) {
      return proposal;
    }
    ErasureList loaded = list;
    if (loaded == null) {
      return site.erasures().state().list() == null ? proposal : null;
    }
    Withheld withheld = loaded.annals().withheld();
    if (!withheld.reaches(claim.source(), claim.after() + 1)) {
      return proposal;
    }
    KeyHash.Hasher hasher = loaded.hasher();
    List<Write> parts = save.parts().stream().map(part -> filter(part, withheld, hasher)).toList();
    return new Proposal.Save(withoutCopies(claim, withheld), parts, save.separate(), save.faults());
  }

  /** A change keeps its place, by which the sender is told of faults, but does nothing. */
  private static Write filter(Write write, Withheld withheld, KeyHash.Hasher hasher) {
    var changes = new ArrayList<>(write.changes());
    for (int i = 0; i < changes.size(); i++) {
      Change change = changes.get(i);
      if (change.op() != Change.Op.ERASE
          && withheld.covers(hasher.of(change.key()), write.source(), write.offsets().get(i))) {
        changes.set(i, Change.removeTags(change.key(), List.of()));
      }
    }
    return new Write(changes, write.source(), write.offsets(), write.gap());
  }

  /** A hash cannot be looked for in a record that is set aside again, so none keeps its copy. */
  private static Claim withoutCopies(Claim.Offsets claim, Withheld withheld) {
    FeedNotes notes = claim.notes();
    List<Unusable> bare =
        notes.unusable().stream()
            .map(one ->
                one.hasCopy() && withheld.reaches(claim.source(), one.offset())
                    ? one.redacted()
                    : one)
            .toList();
    return new Claim.Offsets(
        claim.source(),
        claim.after(),
        claim.through(),
        claim.setAside(),
        claim.identity(),
        new FeedNotes(
            notes.generation(), notes.mark(), notes.exclusive(), notes.passedOver(), bare));
  }
}
