package io.tidemark.transfer.backup;

import io.tidemark.api.erasure.BacklogScreens;
import io.tidemark.api.erasure.ErasureHistory;
import io.tidemark.api.erasure.ErasureList;
import io.tidemark.api.erasure.Screen;
import io.tidemark.api.erasure.Withheld;
import io.tidemark.core.Cursors;
import io.tidemark.core.Unusable;
import io.tidemark.publish.erasure.HashedMentions;
import io.tidemark.transfer.Failure;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a backup and its erasures put into a cluster, beside the rows.
 *
 * @param id names this very state
 * @param erasures as {@link ErasureTransfer#startRestore} takes them; null if there are none
 * @param caveat for people; empty unless the list may lack some erasures
 */
public record Restoration(
    String id, Cursors cursors, @Nullable ErasureList erasures, String caveat) {
  /** In a seed's list, the position of an erasure that the backup's rows do not reflect. */
  private static final long SINCE = 1;

  private static final String FORKED =
      " That list and this backup are from either side of the origins' going back to old copies, so builds can bring back keys that only the backup's side erased: erase them again.";

  /**
   * @param given a list to use in place of the backup's own
   * @param withoutList whether the operator accepts that none is known to have the backup's
   *     erasures
   */
  public static Restoration of(
      BackupFolder.Checked checked, @Nullable ErasureList given, boolean withoutList) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    String id = "restore-" + checked.checksum();
    if (given == null) {
      if (backup.lacksList() && !withoutList) {
        throw new Failure(
            "this backup is a subscriber's, and so lacks the list of erased keys. Add --erasures with the newest backup from the origins. If there is none since the first erasure in the table %s, add --forget-erasures"
                .formatted(backup.spec().name()));
      }
      return own == null
          ? new Restoration(id, backup.cursors(), null, backup.lacksList() ? lacking(0) : "")
          : with(id, checked, carried(own, backup), "");
    }
    id += "-" + given.logId() + "-" + given.position();
    if (!given.logId().equals(backup.logId())) {
      return ofAnotherLog(id, checked, given, withoutList);
    }
    Overlap overlap = Overlap.of(given, backup, own);
    ErasureList list = carried(withBacklogsOf(own, given), overlap, backup);
    if (!overlap.forked()) {
      if (own != null && given.position() < own.position()) {
        throw older(given.position());
      }
      return with(id, checked, list, overlap.whole() ? "" : lacking(given.position()));
    } else if (own != null && own.sharesSecret(given)) {
      return with(id, checked, joined(carried(own, backup), list), "");
    }
    return with(id, checked, list, overlap.whole() ? "" : FORKED);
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
    return " Keys that were erased after position %d are in no list, so builds can bring them back: erase them again."
        .formatted(after);
  }

  private static Failure older(long position) {
    return new Failure(
        "those erasures are of position %d, and older than the backup's own: leave out --erasures"
            .formatted(position));
  }

  /**
   * Only a shared secret, or a standby's word on how far it has copied, ties a list to a backup.
   */
  private static Restoration ofAnotherLog(
      String id, BackupFolder.Checked checked, ErasureList given, boolean withoutList) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    ErasureList.Followed followed = given.followed();
    long copied =
        followed != null && followed.logId().equals(backup.logId()) ? followed.through() : -1;
    Overlap overlap = copied < 0 ? Overlap.NONE : Overlap.ofStandby(given, copied, backup);
    ErasureList list = carried(given, overlap, backup);
    if (own != null && own.sharesSecret(given)) {
      return with(id, checked, joined(carried(own, backup), list), "");
    } else if (copied >= 0) {
      boolean whole =
          overlap.whole()
              && (own == null || own.entries().allMatch(key -> key.position() <= overlap.shared()));
      if (own != null && !whole) {
        if (!overlap.forked()) {
          throw older(copied);
        } else if (!withoutList) {
          throw new Failure(
              "that standby's list may lack keys that this backup's own has, as it is of another history or names none. The two cannot be joined: give a list of the backup's cluster, or add --forget-erasures to use the standby's alone");
        }
      }
      return with(id, checked, list, whole ? "" : lacking(overlap.shared()));
    }
    String stranger = "erasures are of another log, and not of a standby of this backup's cluster";
    if (own != null) {
      throw new Failure(
          "those " + stranger + ": give a list of that cluster, or leave out --erasures");
    } else if (backup.lacksList() && !withoutList) {
      throw new Failure(
          "those "
              + stranger
              + ": give a list of that cluster, or if there is none, add --forget-erasures");
    }
    String caveat =
        " The "
            + stranger
            + ", so builds can bring back keys that were erased there: erase them again.";
    return with(id, checked, list, caveat);
  }

  /** The list for a seed with no rows, which reflects none of the erasures that stand. */
  static ErasureList carriedToStart(ErasureList list, Cursors none) {
    var empty = new Backup(Backup.FORMAT, list.logId(), 0, 0, 0, "", "", none, null, null, null);
    ErasureList all = carried(list, Overlap.of(list, empty, null), empty);
    List<ErasureList.Entry> entries =
        all.entries()
            .map(key -> new ErasureList.Entry(key.hash(), key.lifted() ? 0 : SINCE, key.lifted()))
            .toList();
    return all.with(entries, 0).with(all.erasureHistory());
  }

  private static ErasureList carried(ErasureList own, Backup backup) {
    return carried(own, Overlap.of(own, backup, own), backup);
  }

  /** The list as a seed's. */
  private static ErasureList carried(ErasureList list, Overlap overlap, Backup backup) {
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
      String id, BackupFolder.Checked checked, ErasureList list, String caveat) {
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
    return new Restoration(id, cursors, list, caveat);
  }
}
