package io.tidemark.load;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * One look at a followed path's folder: where the recorded files are now, and which rotated files
 * are new. A file is known by its inode and time of birth, and once compressed by its time and
 * size.
 */
final class FolderScan {
  final LogFolder.Listing listing;

  /** One for each recorded file. The last is the current one. */
  final List<TrackedFile> tracked = new ArrayList<>();

  /** The rotated files that are not recorded. */
  final List<LogFile> unknown;

  /** Those of them that may hold lines to save, the oldest first. */
  final List<LogFile> fresh;

  private final LogFolder.@Nullable Listing previous;
  private final @Nullable LogFile holder;
  private final boolean numbered;
  private final OpenFiles files;
  private final long horizonMillis;

  /**
   * @param previous what the folder held at this process's last look; null at its first
   */
  FolderScan(
      List<TrackedFile> recorded,
      long horizonMillis,
      LogFolder.Listing listing,
      LogFolder.@Nullable Listing previous,
      OpenFiles files)
      throws IOException, AmbiguousRotation {
    this.listing =
        new LogFolder.Listing(
            listing.rotated().stream().map(file -> plainIfRenamed(file, recorded)).toList(),
            listing.live());
    this.previous = previous;
    this.files = files;
    this.horizonMillis = horizonMillis;
    unknown = new ArrayList<>(this.listing.rotated());
    for (TrackedFile each : recorded) {
      tracked.add(byInode(each));
    }
    for (boolean exactly : List.of(true, false)) {
      for (int i = recorded.size() - 1; i >= 0; i--) {
        if (tracked.get(i).file() == null) {
          tracked.set(i, byReplacement(tracked.get(i), recorded.get(i).file(), exactly));
        }
      }
    }
    // A link may lead back to an earlier file.
    tracked.sort(Comparator.comparing(this::isLive));
    var own = new ArrayList<LogFile>();
    for (LogFile file : unknown) {
      if (!isOld(file) && !isDerived(file)) {
        own.add(file);
      }
    }
    holder = own.size() > 1 && !isWatched() ? onlyHolder(own) : null;
    own.remove(holder);
    List<LogFile> byNumber = RotationOrder.byNumber(own, lastNumber(), listing.live());
    numbered = byNumber != null;
    fresh =
        Stream.concat(
                Stream.ofNullable(holder),
                (byNumber != null ? byNumber : RotationOrder.sorted(own)).stream())
            .toList();
  }

  /** A new name packs nothing, though it may end as logrotate's {@code addextension} has it. */
  private static LogFile plainIfRenamed(LogFile file, List<TrackedFile> recorded) {
    for (TrackedFile each : recorded) {
      FileId id = each.saved().file();
      // No other file gets the inode of one that is held open.
      boolean same = each.content() != null ? file.id().mayBe(id) : file.id().isSurely(id);
      if (same && !each.saved().copy() && !file.isCompressed()) {
        return file.asPlain();
      }
    }
    return file;
  }

  /** The one numbered file with the saved lines of a current file that is gone. */
  private @Nullable LogFile onlyHolder(List<LogFile> candidates)
      throws IOException, AmbiguousRotation {
    TrackedFile current = tracked.getLast();
    var holders = new ArrayList<LogFile>();
    for (LogFile file : current.isMissing() ? files.withLines(candidates) : List.<LogFile>of()) {
      if (!file.isReadable() || RotationOrder.number(file) < 0) {
        return null;
      } else if (files.of(file).holds(current.saved())) {
        holders.add(file);
      }
    }
    return holders.size() == 1 && current.saved().offset() > 0 ? holders.getFirst() : null;
  }

  /** That of the latest rotated file which is known to come before the new ones, or -1. */
  private int lastNumber() {
    var before =
        new ArrayList<>(RotationOrder.byTime(unknown.stream().filter(this::isOld).toList()));
    tracked.stream().flatMap(each -> Stream.ofNullable(each.file())).forEach(before::add);
    Stream.ofNullable(holder).forEach(before::add);
    return before.reversed().stream()
        .mapToInt(RotationOrder::number)
        .filter(number -> number >= 0)
        .findFirst()
        .orElse(-1);
  }

  /** Throws unless times bear out the order of the new files' numbers. No flag answers that. */
  void requireOrder() throws IOException, AmbiguousRotation {
    List<LogFile> unread = files.withLines(fresh);
    unread.remove(holder);
    if (numbered && !RotationOrder.timesAgree(unread)) {
      throw new AmbiguousRotation(
          "the order of the rotated files is not known: by their numbers it is %s, and by their times %s. If the first is right, give them later times in that order, with touch. If not, swap their names to make it so. Then follow again"
              .formatted(unread, RotationOrder.byTime(unread)));
    }
  }

  /** Whether this process has looked before, and so holds the recorded files open. */
  boolean isWatched() {
    return previous != null;
  }

  boolean isLive(TrackedFile each) {
    return each.file() != null && each.file().equals(listing.live());
  }

  /** Whether it was made since the last look. */
  boolean hasJustAppeared(LogFile file) {
    return previous != null && !previous.has(file.id());
  }

  /**
   * Whether lines may have been added to one that is not recorded. Without an earlier look, only
   * its time shows that.
   */
  boolean mayHaveGrown(LogFile file) {
    return previous == null
        ? fresh.contains(file) && file.size() > 0
        : previous.rotated().stream()
            .anyMatch(old -> old.id().equals(file.id()) && old.size() < file.size());
  }

  /** For one of the {@link #fresh}. */
  boolean mayHaveGrownBeforePacking(LogFile file) {
    return file.isCompressed()
        && (previous == null
            || previous.namesakes(file).stream()
                .anyMatch(old -> isOld(old) && !listing.has(old.id())));
  }

  private TrackedFile byInode(TrackedFile recorded) throws IOException, AmbiguousRotation {
    FileOffset saved = recorded.saved();
    LogFile file =
        Stream.concat(unknown.stream(), Stream.ofNullable(listing.live()))
            .filter(each -> each.id().mayBe(saved.file()))
            .findFirst()
            .orElse(null);
    OpenFile held = recorded.content();
    if (file == null) {
      return TrackedFile.of(saved, null, held != null && held.holds(saved) ? held : null);
    }
    boolean untouched = file.modifiedMillis() == saved.modifiedMillis() && unknown.contains(file);
    if (!saved.copy() && !file.isPacked()) {
      OpenFile content = files.of(file);
      if (untouched || (content.holds(saved) && !content.wasShorterThan(saved))) {
        return take(saved, file, false, content);
      }
    } else if (untouched) {
      // A note of release 0.3.0 has no size for a compressed file that it was reading.
      return take(saved, file, true, saved.copy() || !file.isReadable() ? held : files.of(file));
    }
    return new TrackedFile(saved, null, null);
  }

  /**
   * Finds the file that compressing or unpacking has put in a recorded one's place.
   *
   * @param lastSeen the recorded file at this process's last look
   * @param exactly false to allow for lines that were added to it after it was compressed
   */
  private TrackedFile byReplacement(TrackedFile gone, @Nullable LogFile lastSeen, boolean exactly)
      throws IOException, AmbiguousRotation {
    FileOffset saved = gone.saved();
    OpenFile held = gone.content();
    for (LogFile file : RotationOrder.byTime(unknown)) {
      boolean seen = wasSeenToReplace(file, lastSeen, gone);
      boolean replaces =
          exactly
              ? (seen || file.modifiedMillis() == saved.modifiedMillis())
                  && hasSameBytes(file, saved, held)
              : seen
                  && held != null
                  && file.isCompressed()
                  && !saved.copy()
                  && held.startsWithAllOf(files.of(file));
      if (replaces) {
        return take(saved, file, true, held);
      }
    }
    return gone;
  }

  /** Times do not show it: logrotate gives a compressed copy the time of the truncated file. */
  private boolean wasSeenToReplace(LogFile file, @Nullable LogFile lastSeen, TrackedFile gone) {
    if (lastSeen == null || lastSeen.isPacked() || listing.has(lastSeen.id())) {
      return false;
    } else if (!lastSeen.rank().isEmpty()) {
      return file.isCompressed() && (hasJustAppeared(file) || file.rank().equals(lastSeen.rank()));
    }
    // It had the path. Some rotations rename it aside, copy it and remove it.
    return gone.content() != null && hasJustAppeared(file);
  }

  private boolean hasSameBytes(LogFile file, FileOffset saved, @Nullable OpenFile held)
      throws IOException, AmbiguousRotation {
    if (!file.isReadable()) {
      return file.isCompressed();
    } else if (!file.unpacksTo(saved.size())) {
      return false;
    }
    return held != null
        ? files.of(file).startsLike(held)
        : saved.offset() == 0 || saved.size() == 0 || files.of(file).startsLike(saved);
  }

  private TrackedFile take(FileOffset saved, LogFile file, boolean copy, @Nullable OpenFile content)
      throws IOException {
    unknown.remove(file);
    return TrackedFile.of(saved.in(file, copy), file, content);
  }

  private boolean isOld(LogFile file) {
    return file.modifiedMillis() <= horizonMillis;
  }

  /** Whether it is another rotated file, compressed or unpacked, or that one's checksum. */
  private boolean isDerived(LogFile file) throws IOException, AmbiguousRotation {
    for (LogFile other : listing.namesakes(file)) {
      if (file.isPacked() && !file.isCompressed()) {
        if (other.isReadable()) {
          return true;
        }
      } else if (isWatched() || file.modifiedMillis() == other.modifiedMillis()) {
        if (file.isPacked()
            ? !other.isPacked() && isBeingPacked(other, file)
            : (isOld(other) || !unknown.contains(other))
                && isPacked(file, other)
                && isBeingPacked(file, other)) {
          return true;
        }
      }
    }
    for (LogFile old : previous == null ? List.<LogFile>of() : previous.namesakes(file)) {
      if (isOld(old) && !listing.has(old.id()) && isPacked(old, file)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isPacked(LogFile plain, LogFile packed) throws IOException {
    return !plain.isPacked()
        && packed.isCompressed()
        && (packed.isReadable()
            ? packed.unpacksTo(plain.size())
            : packed.modifiedMillis() >= plain.modifiedMillis());
  }

  private boolean isBeingPacked(LogFile plain, LogFile packed)
      throws IOException, AmbiguousRotation {
    try {
      return !packed.isReadable() || files.of(packed).startsLike(files.of(plain));
    } catch (EOFException | ZipException unfinished) {
      return true;
    }
  }
}
