package io.tidemark.cli.backup;

import io.tidemark.api.erasure.ErasureList;
import io.tidemark.cli.Failure;
import io.tidemark.core.Cursors;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a backup and its erasures put into a cluster, beside the rows.
 *
 * @param id names this very state
 * @param erasures as {@link ErasureTransfer#sow} takes them; null if there are none
 * @param caveat for people; empty unless the list may lack some erasures
 */
record Restoration(String id, Cursors cursors, @Nullable ErasureList erasures, String caveat) {
  /**
   * @param given a list to use in place of the backup's own
   * @param withoutList whether the operator accepts that none is known to have the backup's
   *     erasures
   */
  static Restoration of(
      BackupFolder.Checked checked, @Nullable ErasureList given, boolean withoutList) {
    Backup backup = checked.backup();
    ErasureList own = checked.erasures();
    String id = "restore-" + checked.checksum();
    Long needed = backup.cursors().lastErasure();
    if (given == null) {
      if (own == null && needed != null && !withoutList) {
        throw new Failure(
            "this backup is a subscriber's, and so lacks the list of erased keys. Add --erasures with the newest backup from the origins, or if there is none, --forget-erasures");
      }
      return own == null
          ? new Restoration(id, backup.cursors(), null, needed == null ? "" : lacking(0))
          : with(id, backup, own, "");
    }
    id += "-" + given.logId() + "-" + given.position();
    if (!given.logId().equals(backup.logId())) {
      return ofAnotherLog(id, backup, own, given, withoutList);
    } else if (own != null && given.position() < own.position()) {
      throw older(given.position());
    }
    boolean partial = needed != null && given.position() < needed;
    return with(id, backup, given, partial ? lacking(given.position()) : "");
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
      String id, Backup backup, @Nullable ErasureList own, ErasureList given, boolean withoutList) {
    if (own != null && own.sharesSecret(given)) {
      return with(id, backup, joined(own, given, backup.position()), "");
    }
    Long needed = backup.cursors().lastErasure();
    ErasureList.Followed followed = given.followed();
    if (followed != null && followed.logId().equals(backup.logId())) {
      long copied = followed.through();
      boolean partial = copied < Objects.requireNonNullElse(needed, 0L);
      if (own != null && (partial || own.entries().anyMatch(entry -> entry.position() > copied))) {
        throw older(copied);
      }
      return with(id, backup, given, partial ? lacking(copied) : "");
    }
    String stranger = "erasures are of another log, and not of a standby of this backup's cluster";
    if (own != null) {
      throw new Failure(
          "those " + stranger + ": give a list of that cluster, or leave out --erasures");
    } else if (needed != null && !withoutList) {
      throw new Failure(
          "those "
              + stranger
              + ": give a list of that cluster, or if there is none, add --forget-erasures");
    }
    String caveat =
        " The "
            + stranger
            + ", so builds can bring back keys that were erased there: erase them again.";
    return with(id, backup, given, caveat);
  }

  /** Positions of two logs cannot be compared, so a key stays erased if either list has it so. */
  private static ErasureList joined(ErasureList own, ErasureList given, long backupPosition) {
    List<ErasureList.Entry> kept =
        own.entries()
            .filter(entry ->
                !entry.lifted()
                    || (entry.position() > backupPosition && given.find(entry.hash()) == null))
            .toList();
    return given.with(kept, 0);
  }

  private static Restoration with(String id, Backup backup, ErasureList list, String caveat) {
    boolean sameLog = list.logId().equals(backup.logId());
    // A list at position 0 is a seed's, whose table has already lost what it had to.
    long reflected = list.position() == 0 ? Long.MAX_VALUE : backup.position();
    ErasureList carried =
        list.carriedTo(backup.logId(), erased -> sameLog && erased <= reflected ? 0 : 1);
    boolean later = carried.entries().anyMatch(entry -> entry.position() > 0);
    return new Restoration(
        id, later ? redacted(backup.cursors()) : backup.cursors(), carried, caveat);
  }

  /** A hash cannot be looked for in a set-aside record, so none keeps its copy. */
  private static Cursors redacted(Cursors cursors) {
    List<Cursors.Source> sources =
        cursors.sources().stream().map(Cursors.Source::redacted).toList();
    return new Cursors(cursors.position(), sources, cursors.writers(), cursors.bookmarks())
        .withSourceless(cursors.sourceless());
  }
}
