package io.tidemark.publish.erasure;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.KeyHash;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.Batch;
import io.tidemark.core.Catalog.Transfer;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
import io.tidemark.core.source.Cursors;
import io.tidemark.origin.control.Erasures;
import io.tidemark.origin.ledger.Feeds;
import io.tidemark.origin.ledger.IdempotencyKey;
import io.tidemark.origin.ledger.Moment;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.ledger.RestorePoint;
import io.tidemark.publish.build.BuildSite;
import io.tidemark.publish.log.Authors;
import io.tidemark.publish.work.Job;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what sources, writers and {@code write} send again after a restore from bringing erased
 * rows back. A change that is known to be older than its key's erasure does nothing. One that may
 * be is set aside if it has a source, and refused if not. What is {@link Withheld} comes with the
 * seed and never changes. Safe on any thread.
 */
public final class Withholder {
  private static final String WHEN = "after the backup that was restored";

  private final BuildSite site;
  private final LateReplays replays;
  private final Supplier<@Nullable RestorePoint> seed;
  private final Supplier<List<Feeds.Feed>> feeds;

  private volatile @Nullable Known known;
  private volatile @Nullable Reading reading;

  private record Reading(Erasures state, Job job) {}

  /**
   * @param list with no entries, as only its secret and what it withholds are needed
   * @param keys those that were erased after the backup
   * @param lifted those of them whose erasure was lifted
   */
  private record Known(ErasureList list, Set<KeyHash> keys, Set<KeyHash> lifted) {}

  public Withholder(
      BuildSite site, Supplier<@Nullable RestorePoint> seed, Supplier<List<Feeds.Feed>> feeds) {
    this.feeds = feeds;
    this.site = site;
    this.seed = seed;
    replays = new LateReplays(site);
  }

  /** Reads the stored list, once there is a finished seed. Blocks, and is safe to repeat. */
  public void load() {
    RestorePoint started = seed.get();
    if (known == null && started != null && started.finished()) {
      var next = new Reading(site.erasures().state(), new Job());
      reading = next;
      onListChange();
      ErasureList list = new StoredErasures(site, next.job()).at(next.state(), 0, _ -> {});
      Set<KeyHash> keys =
          list.erasureHistory().withheld().screens().stream()
              .filter(screen -> !screen.isOfBacklog())
              .flatMap(screen -> screen.keys().keySet().stream())
              .collect(Collectors.toUnmodifiableSet());
      Set<KeyHash> lifted =
          keys.stream()
              .filter(key -> list.erasedAt(key) == ErasureList.NOT_ERASED)
              .collect(Collectors.toUnmodifiableSet());
      known = new Known(list.withoutKeys(), keys, lifted);
    }
  }

  /**
   * Ends a {@link #load} of a list that has been replaced, as no origin keeps that. Never blocks.
   */
  public void onListChange() {
    Reading last = reading;
    if (last != null && !Objects.equals(last.state().list(), site.erasures().state().list())) {
      last.job().cancel("the list of erased keys was replaced");
    }
  }

  /** The positions of a batch's erasures that are known to repeat one from before the restore. */
  Set<Long> repeatsIn(Batch batch) {
    Known read = known;
    if (read == null || read.keys().isEmpty()) {
      return Set.of();
    }
    Withheld withheld = read.list().erasureHistory().withheld();
    KeyHash.Hasher hasher = read.list().hasher();
    Batch.Contents contents = batch.contents();
    var authors = new Authors(contents);
    var repeats = new HashSet<Long>();
    long position = batch.after();
    for (Write write : contents.writes()) {
      Cursors.Writer author = authors.of(write);
      for (int i = 0; i < write.changes().size(); i++) {
        position++;
        Change change = write.changes().get(i);
        if (change.op() == Change.Op.ERASE && (author != null || !write.source().isEmpty())) {
          String sender = author == null ? write.source() : Screen.ofWriter(author.name());
          long offset = author == null ? write.offsets().get(i) : author.seq();
          if (withheld.isSure(hasher.of(change.key()), sender, offset)) {
            repeats.add(position);
          }
        }
      }
    }
    return repeats;
  }

  /** What writes wait for, in words, if {@link #load} cannot succeed; otherwise null. */
  public @Nullable String awaited() {
    Transfer list = site.erasures().state().list();
    return known == null
            && seed.get() != null
            && list != null
            && site.versions().isLost(list.manifest())
        ? "its list of erased keys, which is damaged on every origin: put chunks/ back, or run `tidemark restore --only-erasures` on a backup that was taken since the restore"
        : null;
  }

  /**
   * The proposal as it may be saved; null if that is not known until {@link #load} has run. Only
   * for a replay does it block.
   *
   * @throws io.tidemark.origin.control.NotAllowedException for a replay that may undo an erasure
   */
  public @Nullable Proposal filter(Proposal proposal) {
    if (!(proposal instanceof Proposal.Save save)) {
      return proposal;
    }
    return switch (save.claim()) {
      case IdempotencyKey.Offsets claim ->
          once(save, read -> filter(save, read, claim.source(), claim.after() + 1));
      case IdempotencyKey.Numbered claim when !claim.isGenerated() ->
          once(save, read -> filter(save, read, Screen.ofWriter(claim.writer()), claim.seq()));
      case IdempotencyKey.Marked claim when mayRepeat(claim) && Write.count(save.parts()) > 0 ->
          once(save, read -> filterUndated(save, read, claim.erased(), missedBy(claim, read)));
      case IdempotencyKey.Numbered _
          when save.erased() != Erased.SAVE && Write.count(save.parts()) > 0 ->
          once(save, read -> filterUndated(save, read, save.erased(), _ -> false));
      case IdempotencyKey.Resolve _ -> {
        save.parts().forEach(replays::check);
        yield save;
      }
      default -> save;
    };
  }

  private static boolean mayRepeat(IdempotencyKey.Marked claim) {
    return claim.erased() != Erased.SAVE
        && Stream.of(Bookmark.OF_FILE, Bookmark.OF_LOAD, Bookmark.OF_RUN)
            .anyMatch(claim.name()::startsWith);
  }

  /** Judges a write once it is known what is withheld. */
  private @Nullable Proposal once(Proposal.Save save, Function<Known, Proposal> judge) {
    RestorePoint started = seed.get();
    if (started == null || !started.finished()) {
      // This origin may be behind a restore, or one may end before the write is saved.
      return save.asUnscreened();
    }
    Known read = known;
    if (read == null) {
      return site.erasures().state().list() == null ? save : null;
    }
    boolean idle =
        save.claim() instanceof IdempotencyKey.Numbered
            ? read.keys().isEmpty()
            : read.list().erasureHistory().withheld().screens().isEmpty();
    return idle ? save : judge.apply(read);
  }

  /**
   * A file is cut into other writes each time, and a program takes a new id, so none of their
   * changes can be dated. That goes for an erasure too: if it is a repeat, it would count as new,
   * and take what the key's returning user has sent since.
   */
  private static Proposal filterUndated(
      Proposal.Save save, Known read, Erased erased, Predicate<KeyHash> missed) {
    KeyHash.Hasher hasher = read.list().hasher();
    var parts = new ArrayList<Write>();
    String when = WHEN;
    var faults = new ArrayList<Receipt.Fault>();
    for (Write part : save.parts()) {
      var changes = new ArrayList<>(part.changes());
      for (int i = 0; i < changes.size(); i++) {
        Change change = changes.get(i);
        KeyHash key = hasher.of(change.key());
        boolean resent = read.keys().contains(key) && change.op() != Change.Op.DELETE;
        if (!resent && !(change.op().bringsData() && missed.test(key))) {
          continue;
        } else if (erased == Erased.ASK) {
          when = faults.isEmpty() && !resent ? BacklogScreen.WHEN : when;
          faults.add(Receipt.Fault.keyErased(parts.size(), i));
          break;
        }
        changes.set(i, Withholding.nothing(change));
      }
      parts.add(Write.of(changes));
    }
    return faults.isEmpty() || save.separate()
        ? save.withParts(parts).without(faults)
        : Withholding.refused(save, faults.getFirst().change(), when);
  }

  /** The keys whose erasure a followed file was behind in the former log, until it catches up. */
  private Predicate<KeyHash> missedBy(IdempotencyKey.Marked claim, Known read) {
    if (!claim.name().startsWith(Bookmark.OF_FILE) || site.sources().followedFeedsPassed() > 0) {
      return _ -> false;
    }
    List<String> behind =
        feeds.get().stream()
            .filter(feed -> feed.name().endsWith(Bookmark.feedEnding(claim.name())))
            .filter(feed -> feed.proved().equals(Moment.NONE))
            .map(Feeds.Feed::name)
            .toList();
    Withheld withheld = read.list().erasureHistory().withheld();
    return key -> behind.stream().anyMatch(feed -> withheld.covers(key, feed, 0));
  }

  /** Whether its feed has shown this log to hold all that the source had. */
  private boolean hasCaughtUp(String source) {
    return feeds.get().stream()
        .anyMatch(feed -> feed.sources().contains(source) && !feed.proved().equals(Moment.NONE));
  }

  private Proposal filter(Proposal.Save save, Known read, String sender, long first) {
    Withheld all = read.list().erasureHistory().withheld();
    if (all.reaches(sender, first) && site.sources().followedFeedsPassed() > 0) {
      // The primary's feeds have caught up since the seed, and their backlogs were copied.
      all = all.withBacklogsEnded(Map.of(sender, -1L));
    }
    Withheld withheld = all.reaches(sender, first) && hasCaughtUp(sender) ? all.withoutOpen() : all;
    if (!withheld.reaches(sender, first)) {
      return save;
    }
    KeyHash.Hasher hasher = read.list().hasher();
    var parts = new ArrayList<Write>();
    var doubtful = new TreeSet<Long>();
    for (Write write : save.parts()) {
      var changes = new ArrayList<Change>();
      // A change that does nothing would make the table one that has changes with no source.
      boolean keepsPlaces = !write.source().isEmpty() || !write.onlyErasures();
      for (int i = 0; i < write.changes().size(); i++) {
        Change change = write.changes().get(i);
        KeyHash key = hasher.of(change.key());
        long offset = write.offsets().isEmpty() ? first : write.offsets().get(i);
        boolean erases = change.op() == Change.Op.ERASE;
        // An erase may have been lifted later, by a write that nobody sends again.
        if (!withheld.covers(key, sender, offset) || (erases && !read.lifted().contains(key))) {
          changes.add(change);
          continue;
        }
        if (!withheld.isSure(key, sender, offset)) {
          if (Screen.isWriter(sender)) {
            return Withholding.refused(save, i, WHEN);
          }
          doubtful.add(offset);
        }
        if (keepsPlaces) {
          changes.add(erases ? Change.delete(change.key()) : Withholding.nothing(change));
        }
      }
      var screened = write.withChanges(changes);
      parts.add(Withholding.without(screened, write, doubtful));
    }
    // A hash cannot be looked for in a record that is set aside again, so none keeps its copy.
    IdempotencyKey claim =
        save.claim() instanceof IdempotencyKey.Offsets offsets
            ? Withholding.settingAside(
                offsets, doubtful, one -> withheld.reaches(sender, one.offset()))
            : save.claim();
    return save.withClaim(claim).withParts(parts);
  }
}
