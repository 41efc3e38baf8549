package io.tidemark.origin.ledger;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.BookmarkedWrite.Follows;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.Erased;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.api.write.Receipt;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.codec.Encoder;
import io.tidemark.core.codec.FieldReader;
import io.tidemark.core.codec.FieldWriter;
import io.tidemark.core.source.Cursors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far clients have come with their inputs. No clock expires a bookmark; only the idlest of too
 * many is forgotten. A name that is unknown starts above every number that was forgotten, so a late
 * retry is never taken for a first write. One that is forgotten joins the {@link EvictedNames}.
 */
final class Bookmarks {
  static final int UNFINISHED_CAP = 20_000;

  /** A finished one tells a client that it has saved this input before. */
  static final int FINISHED_CAP = 20_000;

  /** Named loads keep their notes once they have finished, and push out only each other. */
  static final int LOADED_CAP = 20_000;

  /** So many of those may be pointers to followers that outlast later loads. */
  private static final int PINNED_CAP = LOADED_CAP / 2;

  /** For the claims of release 0.2.0, which must forget the same names when applied again. */
  private static final int OLD_FINISHED_CAP = 1000;

  /** The fingerprint of a bookmark that no write in this log has moved. */
  private static final long SEEDED = 0;

  private static final Receipt NO_CHANGES = new Receipt(0, 0, List.of());

  private static final Outcome EARLIER_WRITE =
      new Outcome.Refused(
          Outcome.Reason.OUTDATED_WRITE,
          "this table has evicted bookmarks of old loads or followers, and this release of `write` cannot tell those from new ones. Use the `write` of 0.5.0 or later");

  /**
   * @param copied the note that another log last had for it; null once the file is handed over to
   *     that log, and if release 0.2.0 kept the bookmark
   */
  private record Kept(IdempotencyKey.Marked last, Receipt receipt, @Nullable Follows copied) {
    /** The other log is about to get this note, and a copy may still bring its older one. */
    boolean isHandedOver() {
      return copied == null && receipt.count() == 0;
    }

    boolean isLoaded() {
      return Bookmark.isLoaded(last.name(), last.note());
    }

    /** Whether its note is the name of another bookmark, with that prefix. */
    boolean pointsTo(String prefix) {
      return last.note().startsWith(prefix) && isLoaded();
    }

    boolean isOfRun() {
      return last.name().startsWith(Bookmark.OF_RUN);
    }

    boolean isBucket() {
      return EvictedNames.isBucket(last.name());
    }

    void write(FieldWriter out) {
      out.message(1, last, IdempotencyKey::writeMarked).message(2, receipt, Receipt::write);
      out.message(3, copied, Follows::write);
    }

    static Kept read(FieldReader in) {
      return new Kept(
          in.message(1, IdempotencyKey::readMarked),
          in.message(2, Receipt::read),
          in.optionalMessage(3, Follows::read));
    }
  }

  // In both, the one that has been idle longest comes first.
  private final LinkedHashMap<String, Kept> unfinished = new LinkedHashMap<>();
  private final LinkedHashMap<String, Kept> finished = new LinkedHashMap<>();

  /** How many of the unfinished count against {@link #LOADED_CAP}. */
  private long loaded;

  /** How many of the unfinished hold {@link EvictedNames}, and count against no cap. */
  private long buckets;

  private long highestSeq;
  private long highestForgotten;

  /** Before release 0.5.0, only named loads and their files did, and only by the strict rules. */
  private boolean hashesAll;

  /** Comes before each entry for which that holds, so it is not stored. */
  void hashEveryEviction() {
    hashesAll = true;
  }

  /**
   * Null if this is the bookmark's next write. Otherwise the receipt for a retry, or an answer that
   * holds the {@link Bookmark}.
   */
  @Nullable Outcome settle(IdempotencyKey.Marked claim, long index) {
    Kept kept = unfinished.getOrDefault(claim.name(), finished.get(claim.name()));
    long seq = claim.seq();
    long after = kept == null ? highestForgotten : kept.last.seq();
    String note = kept == null ? null : kept.last.note();
    boolean follows =
        claim.follows() == null || handsOver(claim) || claim.follows().equals(Follows.of(note));
    if (follows && seq > after && seq <= 1 + (kept == null ? highestSeq : after)) {
      return kept == null && mayRepeatEvicted(claim) ? EARLIER_WRITE : null;
    }
    if (kept != null && kept.last.equals(claim.following(null))) {
      return new Outcome.Saved(kept.receipt);
    }
    var out = new Encoder();
    boolean doubtful = kept == null && !isTrusted();
    new Bookmark(
            kept == null ? highestSeq : after,
            note,
            highestForgotten,
            kept != null && kept.last.fingerprint() == SEEDED,
            kept != null && kept.last.erased() == Erased.SAVE,
            doubtful && hasRunsOfReleaseTwo(),
            doubtful && mayHaveEvicted(),
            doubtful && mayHaveEvicted() && hashesAll)
        .encode(out);
    return new Outcome.Answered(index, out.toBytes());
  }

  private boolean mayRepeatEvicted(IdempotencyKey.Marked first) {
    return hashesAll
        && !first.knowsEvictions()
        && (Bookmark.isOfNamedLoad(first.name(), first.note())
            || first.name().startsWith(Bookmark.OF_FILE))
        && mayHaveEvicted();
  }

  private boolean isTrusted() {
    return unfinished.containsKey(EvictedNames.TRUSTED);
  }

  /** A backup does not say so, but then has hashes, or as many loads as there is room for. */
  private boolean mayHaveEvicted() {
    return highestForgotten > 0 || buckets > (isTrusted() ? 1 : 0) || loaded >= LOADED_CAP;
  }

  private boolean hasRunsOfReleaseTwo() {
    return unfinished.containsKey(EvictedNames.RELEASE_TWO)
        || isLedByReleaseTwo(unfinished)
        || isLedByReleaseTwo(finished);
  }

  private static boolean isLedByReleaseTwo(SequencedMap<String, Kept> idlestFirst) {
    return idlestFirst.values().stream()
        .takeWhile(kept -> kept.copied == null)
        .anyMatch(Kept::isOfRun);
  }

  /** Records a write that {@link #settle} let through. Returns the others that changed for it. */
  List<String> move(IdempotencyKey.Marked claim, Receipt receipt, boolean strict) {
    Kept kept = unfinished.get(claim.name());
    Follows copied = kept == null ? Follows.of(null) : kept.copied;
    boolean knewAll = hashesAll && !mayHaveEvicted() && !hasRunsOfReleaseTwo();
    var changed = new ArrayList<>(move(claim, receipt, handsOver(claim) ? null : copied, strict));
    if (knewAll && mayHaveEvicted()) {
      addTo(EvictedNames.TRUSTED, EvictedNames.of(EvictedNames.TRUSTED));
      changed.add(EvictedNames.TRUSTED);
    }
    return changed;
  }

  /** The same for an entry of release 0.2.0, whose snapshots say nothing of copies. */
  List<String> moveEarlier(IdempotencyKey.Marked claim, Receipt receipt) {
    return move(claim, receipt, null, /* strict= */ false);
  }

  private static boolean handsOver(IdempotencyKey.Marked claim) {
    return Follows.HANDOVER.equals(claim.follows());
  }

  private List<String> move(
      IdempotencyKey.Marked claim, Receipt receipt, @Nullable Follows copied, boolean strict) {
    Kept before = unfinished.remove(claim.name());
    loaded -= before != null && before.isLoaded() ? 1 : 0;
    loaded += Bookmark.isLoaded(claim.name(), claim.note()) ? 1 : 0;
    finished.remove(claim.name());
    boolean ends = claim.note().equals(Bookmark.FINISHED);
    buckets -= before != null && before.isBucket() ? 1 : 0;
    buckets += !ends && EvictedNames.isBucket(claim.name()) ? 1 : 0;
    var own = ends ? finished : unfinished;
    own.put(claim.name(), new Kept(claim.following(null), receipt, copied));
    highestSeq = Math.max(highestSeq, claim.seq());
    int finishedCap = claim.follows() == null ? OLD_FINISHED_CAP : FINISHED_CAP;
    Optional<Kept> idlest = Optional.empty();
    if (loaded > LOADED_CAP) {
      loaded--;
      // A follower writes its pointers only when it starts, and may run for years.
      boolean pins =
          strict
              && own.values().stream().filter(kept -> kept.pointsTo(Bookmark.OF_FILE)).count()
                  <= PINNED_CAP;
      // A backup lists them by name, so those from one go in the order of their numbers.
      idlest =
          own.values().stream()
              .filter(kept -> kept.isLoaded() && !(pins && kept.pointsTo(Bookmark.OF_FILE)))
              .reduce((first, next) ->
                  next.last.fingerprint() == SEEDED
                          && first.last.fingerprint() == SEEDED
                          && next.last.seq() < first.last.seq()
                      ? next
                      : first);
    } else if (ends
        ? own.size() > finishedCap
        : own.size() - loaded - (strict ? buckets : 0) > UNFINISHED_CAP) {
      idlest =
          own.values().stream()
              .filter(kept -> !kept.isLoaded() && !(strict && kept.isBucket()))
              .findFirst();
    }
    return idlest.map(kept -> evict(kept, strict)).orElse(List.of());
  }

  private List<String> evict(Kept kept, boolean strict) {
    IdempotencyKey.Marked last = kept.last;
    unfinished.remove(last.name());
    finished.remove(last.name());
    highestForgotten = Math.max(highestForgotten, last.seq());
    boolean ofLoad =
        Bookmark.isOfNamedLoad(last.name(), last.note()) || kept.pointsTo(Bookmark.OF_LOAD);
    if (!hashesAll && !(strict && ofLoad)) {
      return List.of(last.name());
    }
    String bucket = EvictedNames.bucketOf(last.name());
    if (kept.pointsTo(Bookmark.OF_FILE)) {
      // So that a follower which restarts knows the pointer for its own, and need not ask.
      String follower = last.note().replace(Bookmark.LOADED, "");
      addTo(bucket, EvictedNames.parse(cursor(bucket).note()).plusPointer(last.name(), follower));
    } else {
      addTo(bucket, EvictedNames.of(last.name()));
    }
    return List.of(last.name(), bucket);
  }

  private void addTo(String bucket, EvictedNames more) {
    Cursors.Bookmark own = cursor(bucket);
    String note = EvictedNames.parse(own.note()).plus(more).toNote();
    if (!note.equals(own.note())) {
      var last = new IdempotencyKey.Marked(bucket, own.seq() + 1, note, SEEDED, null);
      finished.remove(bucket);
      buckets += unfinished.put(bucket, new Kept(last, NO_CHANGES, null)) == null ? 1 : 0;
    }
  }

  /** An unknown one counts as finished, with the number 0. */
  Cursors.Bookmark cursor(String name) {
    Kept kept = unfinished.getOrDefault(name, finished.get(name));
    return kept == null
        ? new Cursors.Bookmark(name, 0, Bookmark.FINISHED)
        : new Cursors.Bookmark(name, kept.last.seq(), kept.last.note());
  }

  /** The unfinished ones, by name. */
  List<Cursors.Bookmark> cursors() {
    Stream<Cursors.Bookmark> own = unfinished.keySet().stream().sorted().map(this::cursor);
    boolean marks =
        hashesAll
            && !isTrusted()
            && !unfinished.containsKey(EvictedNames.RELEASE_TWO)
            && hasRunsOfReleaseTwo();
    return marks
        ? Stream.concat(own, Stream.of(EvictedNames.markOfReleaseTwo()))
            .sorted(Comparator.comparing(Cursors.Bookmark::name))
            .toList()
        : own.toList();
  }

  /** The finished ones too. */
  List<Cursors.Bookmark> all() {
    return Stream.concat(cursors().stream(), finished.keySet().stream().map(this::cursor)).toList();
  }

  /** Refuses a copy that moves a file or load which has gone on here too, as it repeats lines. */
  @Nullable Outcome settle(IdempotencyKey.Copied claim, boolean strict) {
    for (Cursors.Bookmark cursor : claim.bookmarks()) {
      if (!claim.allowsDoubles() && Copy.isOfFile(cursor) && hasForked(cursor)) {
        return new Outcome.Refused(
            Outcome.Reason.FOLLOWED_TWICE,
            "`write --follow` has gone on with one file (bookmark %s) both here and in the followed cluster, so its lines would count twice, and nothing more was copied. This cluster's table shares lines with that log: do not publish it there. To go on, and mend those rows yourself, add --allow-doubled-lines"
                .formatted(cursor.name()));
      } else if (!claim.allowsDoubles()
          && claim.hasChanges()
          && isOfLoad(cursor, strict)
          && hasForked(cursor)) {
        return new Outcome.Refused(
            Outcome.Reason.FOLLOWED_TWICE,
            "`write` has run under one --name (bookmark %s) both here and in the followed cluster, so its lines would count twice, and nothing more was copied. To go on, and mend those rows yourself, add --allow-doubled-lines"
                .formatted(cursor.name()));
      }
    }
    return null;
  }

  /** A named load moves the bookmark of an earlier release's run when it takes that over. */
  private static boolean isOfLoad(Cursors.Bookmark cursor, boolean strict) {
    return Bookmark.isOfNamedLoad(cursor.name(), cursor.note())
        || (strict && cursor.name().startsWith(Bookmark.OF_RUN));
  }

  private boolean hasForked(Cursors.Bookmark cursor) {
    Kept kept = unfinished.get(cursor.name());
    return kept != null
        && kept.last.fingerprint() != SEEDED
        && kept.copied != null
        && !kept.copied.equals(Follows.of(Bookmark.lastSure(cursor.note())))
        // A load that has only been marked as finished brings no lines.
        && !kept.copied.equals(Follows.of(cursor.note().replace(Bookmark.LOADED, "")));
  }

  /** Takes another log's. Returns the others that changed for it. */
  List<String> copy(Cursors.Bookmark cursor, boolean strict) {
    if (Copy.isOfFile(cursor)) {
      return copyPlace(cursor, strict);
    } else if (strict && EvictedNames.isBucket(cursor.name())) {
      addTo(cursor.name(), EvictedNames.parse(cursor.note()));
      return List.of();
    }
    // A run here keeps its own bookmark.
    Kept kept = unfinished.getOrDefault(cursor.name(), finished.get(cursor.name()));
    if (isOfLoad(cursor, strict)) {
      // After the way back from an upgrade, the other log's numbers are the lower ones.
      if (strict
          && kept != null
          && Bookmark.isOfNamedLoad(cursor.name(), cursor.note())
          && (kept.isHandedOver()
              || (kept.last.fingerprint() == SEEDED
                  && Bookmark.isFurther(cursor.note(), kept.last.note())))) {
        return seed(
            new Cursors.Bookmark(
                cursor.name(), Math.max(cursor.seq(), kept.last.seq() + 1), cursor.note()),
            strict);
      }
      unfinished.computeIfPresent(
          cursor.name(), (_, own) -> new Kept(own.last, own.receipt, Follows.of(cursor.note())));
    }
    return kept == null || (kept.last.fingerprint() == SEEDED && cursor.seq() > kept.last.seq())
        ? seed(cursor, strict)
        : List.of();
  }

  /**
   * Takes a file's place, unless writes in this log have moved it further. After the way back from
   * an upgrade the other log's numbers are the lower ones.
   */
  private List<String> copyPlace(Cursors.Bookmark cursor, boolean strict) {
    String name = cursor.name();
    Cursors.Bookmark own = cursor(name);
    Kept kept = unfinished.get(name);
    String theirs = Bookmark.lastSure(cursor.note());
    boolean same = theirs.equals(own.note());
    boolean newer = cursor.seq() > own.seq();
    if (kept != null
        && kept.last.fingerprint() != SEEDED
        && !same
        && (kept.copied != null || !newer)) {
      if (!kept.isHandedOver()) {
        unfinished.put(name, new Kept(kept.last, kept.receipt, Follows.of(theirs)));
      }
      return List.of();
    } else if (kept != null && kept.last.fingerprint() == SEEDED && same && !newer) {
      return List.of();
    } else if (theirs.equals(cursor.note())) {
      return seed(
          new Cursors.Bookmark(name, Math.max(cursor.seq(), own.seq() + 1), theirs), strict);
    }
    String unsure = Bookmark.UNSURE + Bookmark.lastSure(own.note());
    return seed(new Cursors.Bookmark(name, own.seq() + 1, unsure), strict);
  }

  List<String> seed(Cursors.Bookmark cursor, boolean strict) {
    return move(
        new IdempotencyKey.Marked(cursor.name(), cursor.seq(), cursor.note(), SEEDED, null),
        NO_CHANGES,
        Follows.of(Bookmark.lastSure(cursor.note())),
        strict);
  }

  void write(FieldWriter out) {
    out.uint(1, highestSeq).uint(2, highestForgotten);
    out.messages(3, unfinished.values(), Kept::write).messages(4, finished.values(), Kept::write);
  }

  static Bookmarks read(FieldReader in) {
    var bookmarks = new Bookmarks();
    bookmarks.highestSeq = in.uint(1);
    bookmarks.highestForgotten = in.uint(2);
    in.messages(3, Kept::read).forEach(kept -> bookmarks.unfinished.put(kept.last.name(), kept));
    in.messages(4, Kept::read).forEach(kept -> bookmarks.finished.put(kept.last.name(), kept));
    bookmarks.loaded = bookmarks.unfinished.values().stream().filter(Kept::isLoaded).count();
    bookmarks.buckets = bookmarks.unfinished.values().stream().filter(Kept::isBucket).count();
    return bookmarks;
  }

  /** As releases up to 0.3.0 stored it. */
  static Bookmarks decode(Decoder in, boolean old) {
    var bookmarks = new Bookmarks();
    bookmarks.highestSeq = in.varint();
    bookmarks.highestForgotten = in.varint();
    for (var each : List.of(bookmarks.unfinished, bookmarks.finished)) {
      for (int left = in.count(); left > 0; left--) {
        var kept =
            new Kept(
                PositionalIdempotencyKey.marked(in, old),
                Receipt.decode(in),
                old ? null : in.optional(from -> new Follows(from.i64())));
        each.put(kept.last.name(), kept);
      }
    }
    return bookmarks;
  }
}
