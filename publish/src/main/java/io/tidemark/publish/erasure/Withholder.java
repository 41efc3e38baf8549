package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.erasure.Screen;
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
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records that sources and named writers send again after a restore from bringing erased
 * rows back. What is {@link Withheld} comes with the seed and never changes, so every origin judges
 * a write alike. Safe on any thread.
 */
public final class Withholder {
  private final BuildSite site;
  private final LateReplays replays;
  private final Supplier<@Nullable Seed> seed;

  private volatile @Nullable Known known;

  /**
   * @param list with no entries, as only its secret and what it withholds are needed
   * @param lifted the withheld keys whose erasure was lifted
   */
  private record Known(ErasureList list, Set<KeyHash> lifted) {}

  public Withholder(BuildSite site, Supplier<@Nullable Seed> seed) {
    this.site = site;
    this.seed = seed;
    replays = new LateReplays(site);
  }

  /** Reads the stored list, once there is a finished seed. Blocks, and is safe to repeat. */
  public void load() {
    Seed started = seed.get();
    if (known == null && started != null && started.finished()) {
      ErasureList list = new StoredErasures(site, new Job()).at(0);
      Set<KeyHash> lifted =
          list.annals().withheld().screens().stream()
              .flatMap(screen -> screen.keys().keySet().stream())
              .filter(key -> list.erasedAt(key) == ErasureList.NOT_ERASED)
              .collect(Collectors.toUnmodifiableSet());
      known = new Known(list.withoutKeys(), lifted);
    }
  }

  /**
   * The proposal as it may be saved; null if that is not known until {@link #load} has run. Only
   * for a replay does it block.
   *
   * @throws io.tidemark.origin.control.RefusedException for a replay that may undo an erasure
   */
  public @Nullable Proposal filter(Proposal proposal) {
    if (!(proposal instanceof Proposal.Save save)) {
      return proposal;
    }
    return switch (save.claim()) {
      case Claim.Offsets claim -> filter(save, claim.source(), claim.after() + 1);
      case Claim.Numbered claim when !claim.isGenerated() ->
          filter(save, Screen.ofWriter(claim.writer()), claim.seq());
      case Claim.Resolve _ -> {
        save.parts().forEach(replays::check);
        yield save;
      }
      default -> save;
    };
  }

  /** A change keeps its place, by which the sender is told of faults, but does nothing. */
  private @Nullable Proposal filter(Proposal.Save save, String sender, long first) {
    Seed started = seed.get();
    if (started == null || !started.finished()) {
      // This origin may be behind a restore, or one may end before the write is saved.
      return new Proposal.Save(save.claim(), save.parts(), save.separate(), save.faults(), true);
    }
    Known read = known;
    if (read == null) {
      return site.erasures().state().list() == null ? save : null;
    }
    ErasureList loaded = read.list();
    Withheld withheld = loaded.annals().withheld();
    if (!withheld.reaches(sender, first)) {
      return save;
    }
    KeyHash.Hasher hasher = loaded.hasher();
    var parts = new ArrayList<Write>();
    var doubtful = new TreeSet<Long>();
    for (Write write : save.parts()) {
      var changes = new ArrayList<>(write.changes());
      for (int i = 0; i < changes.size(); i++) {
        Change change = changes.get(i);
        KeyHash key = hasher.of(change.key());
        long offset = write.offsets().isEmpty() ? first : write.offsets().get(i);
        if (change.op() != Change.Op.ERASE && withheld.covers(key, sender, offset)) {
          changes.set(i, Change.removeTags(change.key(), List.of()));
          if (!withheld.isSure(key, sender, offset)) {
            doubtful.add(offset);
          }
        } else if (read.lifted().contains(key) && withheld.isSure(key, sender, offset)) {
          // An erase that was lifted later, perhaps by a write that nobody sends again.
          changes.set(i, Change.delete(change.key()));
        }
      }
      parts.add(new Write(changes, write.source(), write.offsets(), write.gap()));
    }
    Claim claim =
        save.claim() instanceof Claim.Offsets offsets
            ? screened(offsets, withheld, doubtful)
            : save.claim();
    return new Proposal.Save(claim, parts, save.separate(), save.faults());
  }

  /** One entry for each write, as a write may have many thousands. */
  private static Unusable undated(NavigableSet<Long> offsets) {
    String message =
        "changes to an erased key were left out here, as it is not known whether they are older than its erasure. Read them from their feed, send any newer ones to it again, and dismiss this";
    return new Unusable(
        offsets.getFirst(),
        offsets.getLast(),
        offsets.size(),
        "erasure_undated",
        message,
        null,
        null);
  }

  /** A hash cannot be looked for in a record that is set aside again, so none keeps its copy. */
  private static Claim screened(
      Claim.Offsets claim, Withheld withheld, NavigableSet<Long> doubtful) {
    FeedNotes notes = claim.notes();
    List<Unusable> bare =
        notes.unusable().stream()
            .map(one ->
                one.hasCopy() && withheld.reaches(claim.source(), one.offset())
                    ? one.redacted()
                    : one)
            .collect(Collectors.toCollection(ArrayList::new));
    if (!doubtful.isEmpty()) {
      bare.add(undated(doubtful));
    }
    return new Claim.Offsets(
        claim.source(),
        claim.after(),
        claim.through(),
        claim.setAside() + doubtful.size(),
        claim.identity(),
        new FeedNotes(
            notes.generation(), notes.mark(), notes.exclusive(), notes.passedOver(), bare));
  }
}
