package io.tidemark.transfer.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.erasure.BacklogScreens;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.core.source.Cursors;
import io.tidemark.core.source.Unusable;
import io.tidemark.publish.erasure.HashedMentions;
import io.tidemark.transfer.Failure;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup and its erasures put into a cluster, beside the rows.
 *
 * @param id names this very state
 * @param erasures as {@link ErasureTransfer#startRestore} takes them; null if there are none
 * @param complete false if the operator accepted that the list may lack some erasures
 */
public record Restoration(
    String id, Cursors cursors, @Nullable ErasureList erasures, boolean complete) {
  /** In a seed's list, the position of an erasure that the backup's rows do not reflect. */
  private static final long SINCE = 1;

  private static final String FORKED =
      "that list and this backup are from either side of the origins' going back to old copies, and the list lacks keys that the backup's side erased. Give --erasures a list of that side";

  private static final String UNRELATED =
      "those erasures are of another log, as when the table was dropped and its name used again. Leave the table out, by naming the others with --table, or give --erasures a list of the backup's own log";

  /**
   * @param given null if the operator named no backup for the erasures
   * @param forget whether the operator accepts that erased keys may come back
   */
  public static Restoration of(
      BackupFolder.Checked checked, @Nullable GivenErasures given, boolean forget) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    String table = backup.spec().name();
    String id = "restore-" + checked.checksum();
    if (given != null && given.list() != null && !given.isOwn()) {
      return ofList(id, checked, given.list(), given.isKin(), forget);
    } else if (own != null) {
      if (given == null && !forget) {
        throw needsErasures(table);
      } else if (given != null && !given.isOwn()) {
        throw notNewer(table);
      }
      return with(id, checked, carried(own, backup), given != null);
    }
    String doubt = null;
    if (backup.lacksList()) {
      doubt =
          "this backup is a subscriber's, and so lacks the list of erased keys. Add --erasures with a backup from the origins that was taken since the first erasure";
    } else if (given != null && !given.isKin()) {
      doubt = UNRELATED;
    }
    return new Restoration(id, backup.cursors(), null, refuseUnless(forget, table, doubt));
  }

  /** For a backup that shows erasures, since more may have followed it. */
  private static Failure needsErasures(String table) {
    return new Failure(
        "keys are erased from the table %s, and any that were erased after this backup would come back. Add --erasures with the newest backup or list of erased keys from the origins. If that is this backup, name it there too"
            .formatted(table));
  }

  private static Failure notNewer(String table) {
    return new Failure(
        "those erasures of %s are not known to be newer than the backup's own: give --erasures a newer list, or this backup itself"
            .formatted(table));
  }

  /** Returns whether there is no doubt. */
  private static boolean refuseUnless(boolean forget, String table, @Nullable String doubt) {
    if (doubt != null && !forget) {
      throw new Failure(
          "erased keys of the table %s could come back: %s. If there is none, add --forget-erasures, and erase those keys again"
              .formatted(table, doubt));
    }
    return doubt == null;
  }

  private static Restoration ofList(
      String backupId,
      BackupFolder.Checked checked,
      ErasureList given,
      boolean isKin,
      boolean forget) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    String id = backupId + "-" + given.logId() + "-" + given.position();
    if (!given.logId().equals(backup.logId())) {
      return ofAnotherLog(id, checked, given, isKin, forget);
    }
    ErasureOverlap overlap = ErasureOverlap.of(given, backup, own);
    ErasureList list = carried(withBacklogsOf(own, given), overlap, backup);
    if (!overlap.forked() && own != null && given.position() < own.position()) {
      throw older(given.position());
    } else if (overlap.forked() && own != null && own.sharesSecret(given)) {
      return with(id, checked, joined(carried(own, backup), list), true);
    }
    String doubt = overlap.whole() ? null : overlap.forked() ? FORKED : lacking(given.position());
    return with(id, checked, list, refuseUnless(forget, backup.spec().name(), doubt));
  }

  /**
   * Of one log's lists, the earlier knows better where its seed's backlogs ended, and which
   * followed files were behind then.
   */
  private static ErasureList withBacklogsOf(@Nullable ErasureList own, ErasureList given) {
    ErasureHistory history = given.erasureHistory();
    return own == null || !own.sharesSecret(given)
        ? given
        : given.with(
            history.with(
                history
                    .withheld()
                    .withBacklogsOf(own.erasureHistory().withheld())
                    .plus(BacklogScreens.of(own).only(Screen::isFile))));
  }

  /** For a backup from which two tables have gone on, each with erasures of its own. */
  public Restoration plus(Restoration other, String table, boolean forget) {
    if (erasures == null || other.erasures == null) {
      return erasures == null ? other : this;
    } else if (!erasures.sharesSecret(other.erasures)) {
      String doubt = "it and its copy under the new name have lists that cannot be joined";
      return new Restoration(id, cursors, erasures, refuseUnless(forget, table, doubt));
    }
    return new Restoration(
        "restore-" + UUID.nameUUIDFromBytes((id + other.id).getBytes(UTF_8)),
        erasedSince() > 0 ? cursors : other.cursors,
        joined(erasures, other.erasures),
        complete && other.complete);
  }

  /** How many keys lose the rows that the backup may have for them. */
  public long erasedSince() {
    return erasures == null ? 0 : erasures.entries().filter(key -> key.position() == SINCE).count();
  }

  /** How many of the backup's set-aside records lose their copies. */
  public long copiesDropped(Backup backup) {
    return copies(backup.cursors()) - copies(cursors);
  }

  private static long copies(Cursors cursors) {
    return cursors.sources().stream()
        .flatMap(source -> source.waiting().stream())
        .filter(Unusable::mayQuote)
        .count();
  }

  private static String lacking(long after) {
    return "that list lacks the keys that were erased after position %d. Give --erasures a newer one"
        .formatted(after);
  }

  private static Failure older(long position) {
    return new Failure(
        "those erasures are of position %d, and older than the backup's own: give --erasures a newer list, or this backup itself"
            .formatted(position));
  }

  /**
   * Only a shared secret, or a standby's word on how far it has copied, shows that a list has a
   * backup's erasures.
   */
  private static Restoration ofAnotherLog(
      String id, BackupFolder.Checked checked, ErasureList given, boolean isKin, boolean forget) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    String table = backup.spec().name();
    ErasureList.Followed followed = given.followed();
    long copied =
        followed != null && followed.logId().equals(backup.logId()) ? followed.through() : -1;
    if (copied < 0 && own != null && own.sharesSecret(given)) {
      return ofRestored(id, checked, own, given, forget);
    }
    ErasureOverlap overlap =
        copied < 0 ? ErasureOverlap.NONE : ErasureOverlap.ofStandby(given, copied, backup);
    ErasureList list = carried(given, overlap, backup);
    if (own != null && own.sharesSecret(given)) {
      return with(id, checked, joined(carried(own, backup), list), true);
    } else if (copied >= 0) {
      boolean whole =
          overlap.whole()
              && (own == null || own.entries().allMatch(key -> key.position() <= overlap.shared()));
      if (own != null && !whole && !overlap.forked()) {
        throw older(copied);
      }
      String doubt =
          own == null
              ? lacking(overlap.shared())
              : "that standby's list may lack keys that this backup's own has, as it is of another history or names none, and the two cannot be joined. Give --erasures a list of the backup's cluster";
      return with(id, checked, list, refuseUnless(forget, table, whole ? null : doubt));
    } else if (own != null) {
      throw new Failure(
          "those erasures of %s are of another log, and cannot be joined with the backup's own: give --erasures a list of the backup's log, or this backup itself"
              .formatted(table));
    }
    String doubt =
        !isKin
            ? UNRELATED
            : backup.lacksList()
                ? "those erasures are of another log, which may lack some of this backup's. Give --erasures a list of the backup's own log"
                : null;
    return with(id, checked, list, refuseUnless(forget, table, doubt));
  }

  /**
   * A restore has come between the two lists. A key that the backup's own list shows to have
   * returned keeps its row, unless the other shows a further erasure.
   */
  private static Restoration ofRestored(
      String id, BackupFolder.Checked checked, ErasureList own, ErasureList given, boolean forget) {
    Backup backup = checked.backup();
    ErasureOverlap known = ErasureOverlap.ofRestored(given, backup, own);
    ErasureOverlap overlap = Objects.requireNonNullElse(known, ErasureOverlap.NONE);
    // Where it is not known, the first erasure of such a key looks the same as a second.
    List<ErasureList.Entry> returned =
        own.entries()
            .filter(ErasureList.Entry::lifted)
            .flatMap(key -> Stream.ofNullable(given.find(key.hash())))
            .filter(key ->
                known == null
                    ? key.position() == 0 && key.lifted()
                    : known.holds().test(key.position()))
            .map(key -> new ErasureList.Entry(key.hash(), 0, true))
            .toList();
    String doubt =
        known != null || returned.isEmpty()
            ? null
            : "%d keys had returned from an erasure before this backup, and that list does not show whether they were erased again after it. Give --erasures a list of the backup's own log, or one that this release took from a cluster that was restored from this backup"
                .formatted(returned.size());
    boolean complete = refuseUnless(forget, backup.spec().name(), doubt);
    ErasureList list = carried(given, overlap, backup);
    return with(id, checked, joined(carried(own, backup), list.with(returned, 0)), complete);
  }

  /** The same for a table that had no version. */
  public record Rowless(String id, UUID formerLog, ErasureList erasures) {}

  /** Empty if neither the backup nor the given one has a list. */
  public static Optional<Rowless> withoutRows(
      String table, @Nullable ErasureList own, @Nullable GivenErasures given, boolean forget) {
    if (own != null && given == null && !forget) {
      throw needsErasures(table);
    }
    ErasureList list = given == null ? own : given.list();
    if (list == null && own == null) {
      return Optional.empty();
    } else if (list == null
        || (own != null
            && (list.logId().equals(own.logId())
                ? list.position() < own.position()
                : !list.sharesSecret(own)))) {
      throw notNewer(table);
    }
    UUID log = own == null ? list.logId() : own.logId();
    ErasureList seed = carriedToStart(list, log);
    return Optional.of(
        new Rowless(
            ErasureList.SEED_PREFIX + list.logId() + "-" + list.position(),
            log,
            own == null || log.equals(list.logId())
                ? seed
                : joined(carriedToStart(own, log), seed)));
  }

  /** The list for a seed with no rows, which reflects none of the erasures that stand. */
  private static ErasureList carriedToStart(ErasureList list, UUID log) {
    Cursors none = Cursors.none(0).withSourceless(false);
    var empty =
        new Backup(Backup.FORMAT, log, 0, 0, 0, "", "", none, null, null, null, null, null, null);
    ErasureList all =
        carried(
            list,
            log.equals(list.logId()) ? ErasureOverlap.of(list, empty, null) : ErasureOverlap.NONE,
            empty);
    List<ErasureList.Entry> entries =
        all.entries()
            .map(key -> new ErasureList.Entry(key.hash(), key.lifted() ? 0 : SINCE, key.lifted()))
            .toList();
    return all.with(entries, 0).with(all.erasureHistory());
  }

  private static ErasureList carried(ErasureList own, Backup backup) {
    return carried(own, ErasureOverlap.of(own, backup, own), backup);
  }

  /** The list as a seed's. */
  private static ErasureList carried(ErasureList list, ErasureOverlap overlap, Backup backup) {
    return list.carriedTo(backup.logId(), erased -> overlap.holds().test(erased) ? 0 : SINCE)
        .with(ErasureHistory.from(0, Screening.of(list, overlap, backup)));
  }

  /** Of two seeds' lists. Neither is known to be the newer, so the stricter word holds. */
  private static ErasureList joined(ErasureList own, ErasureList given) {
    List<ErasureList.Entry> stricter =
        own.entries()
            .map(key -> {
              ErasureList.Entry other = Objects.requireNonNullElse(given.find(key.hash()), key);
              long position = Math.max(key.position(), other.position());
              return new ErasureList.Entry(key.hash(), position, key.lifted() && other.lifted());
            })
            .toList();
    Withheld both = own.erasureHistory().withheld().plus(given.erasureHistory().withheld());
    return given.with(stricter, 0).with(ErasureHistory.from(0, both));
  }

  /**
   * No set-aside record keeps its copy if a key was erased since. Release 0.2.0 may not yet have
   * looked for its own erased keys in them, so that is done here.
   */
  private static Restoration with(
      String id, BackupFolder.Checked checked, ErasureList list, boolean complete) {
    ErasureList own = checked.erasures();
    Predicate<Unusable> bare;
    if (list.entries().anyMatch(key -> key.position() == SINCE)) {
      bare = Unusable::mayQuote;
    } else if (own != null
        && own.position() > 0
        && own.erasureHistory().since() == own.position()) {
      bare = new HashedMentions(own)::mayName;
    } else {
      bare = _ -> false;
    }
    Cursors cursors = checked.backup().cursors();
    cursors =
        cursors.withSources(cursors.sources().stream().map(one -> one.redacted(bare)).toList());
    return new Restoration(id, cursors, list, complete);
  }
}
