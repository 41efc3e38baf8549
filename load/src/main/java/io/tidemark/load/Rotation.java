package io.tidemark.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Works out what has become of a feed's current file, and which comes after it. It never guesses:
 * where the files can be read in two ways, it throws a {@link Doubt}.
 */
final class Rotation {
  /** A copy and its truncation are at most this far apart. */
  private static final long COPY_MILLIS = 10_000;

  private static final String ANEW = "follow it from its start under a new --name";

  /**
   * What is to be read.
   *
   * @param next begun once the current file is saved to its end
   * @param pending a question that a truncation may yet answer, while the reading goes on
   * @param unsure whether the file at the path is too short yet to tell what it is
   */
  record Plan(Spot current, @Nullable FeedFile next, @Nullable Doubt pending, boolean unsure) {
    Plan(Spot current, @Nullable FeedFile next) {
      this(current, next, null, false);
    }
  }

  private final Folder folder;
  private final OpenFeeds feeds;
  private final Place place;
  private final Survey survey;
  private final Mark mark;
  private final @Nullable FeedFile live;

  /** The current file as it was opened, if this process has been reading it. */
  private final @Nullable OpenFeed held;

  /** Whether the user has said that no file was removed unread. */
  private final boolean noneMissing;

  Rotation(
      Folder folder,
      OpenFeeds feeds,
      Place place,
      Survey survey,
      boolean running,
      boolean noneMissing) {
    this.noneMissing = noneMissing;
    this.folder = folder;
    this.feeds = feeds;
    this.place = place;
    this.survey = survey;
    this.mark = place.current();
    this.live = survey.listing.live();
    this.held = running ? feeds.held(mark.file()) : null;
  }

  Plan plan() throws IOException, Doubt {
    var chain = new ArrayList<>(survey.newer());
    if (live != null) {
      chain.add(live);
    }
    FeedFile named =
        chain.stream().filter(file -> file.id().mayBe(mark.file())).findFirst().orElse(null);
    FeedFile self = named != null && isIntact(named) ? named : null;
    OpenFeed unlinked = named == null && held != null && held.holds(mark) ? held : null;
    FeedFile stray = null;
    boolean emptyCopy = false;
    for (FeedFile file : chain) {
      if (file.equals(self)) {
        requireNo(stray);
        if (!file.equals(live) && !file.id().isSurely(mark.file())) {
          requireNoneMissing(file, chain);
        }
        return planAt(new Spot(file, feeds.of(file)), chain);
      } else if (file.equals(live)) {
        break;
      } else if (unlinked != null
          && stray == null
          && survey.isPackedFrom(file, unlinked)
          && !unlinked.isEmpty()) {
        return planAt(new Spot(file, unlinked), chain);
      } else if (feeds.of(file).isEmpty()) {
        emptyCopy |= Math.abs(file.modifiedMillis() - mark.modifiedMillis()) < COPY_MILLIS;
      } else {
        if (survey.fits(file, mark)) {
          requireNo(stray);
          return copied(file, self, chain);
        }
        stray = stray == null ? file : stray;
      }
    }
    if (stray != null && unlinked == null) {
      throw lost();
    }
    return stray != null
        ? new Plan(new Spot(null, unlinked), checked(stray))
        : replaced(unlinked, emptyCopy);
  }

  private boolean isIntact(FeedFile file) throws IOException, Doubt {
    if (!file.equals(live)) {
      return (file.isPacked() && file.id().isSurely(mark.file())) || survey.fits(file, mark);
    }
    return feeds.of(file).holds(mark) && !feeds.of(file).wasShorterThan(mark);
  }

  private void requireNo(@Nullable FeedFile stray) throws Doubt {
    // A note of 0.2.0 knows no finished file, and such a one is most likely among those.
    if (stray != null && place.reach() != Place.Reach.CURRENT) {
      throw new Doubt(
          "%s is named like a rotated file, but is none that was followed. If it holds lines that are not saved, save those with `tidemark write --again`. Then move it away"
              .formatted(stray));
    }
  }

  /** A rotated file holds the saved lines, and is not the one that they were read from. */
  private Plan copied(FeedFile copy, @Nullable FeedFile self, List<FeedFile> chain)
      throws IOException, Doubt {
    OpenFeed feed = feeds.of(copy);
    if (mark.offset() == 0) {
      requireNoCopyOfFinished(copy);
    }
    if (self != null && feeds.of(self).startsWithAllOf(feed)) {
      var doubt =
          new Doubt(
              "%s starts with all of %s, which is either a spare copy, or the copy from before a truncation. If it is the latter, save it with `tidemark write --again`. Then move it away"
                  .formatted(self, copy));
      if (!self.equals(live) || chain.indexOf(self) != chain.indexOf(copy) + 1) {
        throw doubt;
      }
      return new Plan(new Spot(self, feeds.of(self)), null, doubt, false);
    }
    if (!survey.isWatched()) {
      requireNoFinishedOne(copy, self != null);
    }
    requireNoneMissing(copy, chain);
    return planAt(new Spot(copy, feed), chain);
  }

  /**
   * A finished file that was not found may have been given a new inode and time.
   *
   * @param originalLeft whether the current file itself is there too
   */
  private void requireNoFinishedOne(FeedFile copy, boolean originalLeft) throws IOException, Doubt {
    OpenFeed feed = feeds.of(copy);
    boolean mayBeOlder =
        copy.modifiedMillis() != mark.modifiedMillis() && !feed.isVariedBefore(mark);
    for (int i = survey.finished.size() - 1; i >= 0; i--) {
      Mark finished = place.marks().get(i);
      if (survey.finished.get(i).file() != null) {
        mayBeOlder = false;
      } else if ((mayBeOlder || (originalLeft && finished.state() == Mark.State.OPEN))
          && finished.offset() > 0
          && feed.holds(finished)) {
        throw new Doubt(
            "%s is either a file that was saved up to line %d, or a newer one that starts alike, before which others may be missing. Save what is new in it with `tidemark write --again`, and move it away"
                .formatted(copy, finished.line()));
      }
    }
  }

  /** Any file fits a mark at its first line, also a copy that is still being made. */
  private void requireNoCopyOfFinished(FeedFile file) throws IOException, Doubt {
    if (place.reach() == Place.Reach.CURRENT && survey.finished.isEmpty() && !survey.isWatched()) {
      throw new Doubt(
          "release 0.2.0 had saved nothing of %s, and its bookmark does not say whether it had saved %s. If not, save that with `tidemark write --again`. Then move it away"
              .formatted(folder.path, file));
    }
    OpenFeed feed = feeds.of(file);
    requireNotUnpacked(file, UnpackedCopies.Match.START);
    for (int i = 0; i < survey.finished.size(); i++) {
      Mark saved = place.marks().get(i);
      OpenFeed original = survey.finished.get(i).feed();
      if (saved.telling()
          && (feed.holds(saved) || (original != null && feed.startsLike(original)))) {
        throw new Doubt(
            "%s starts with the lines of a file before it. If it is no copy of that one, save it with `tidemark write --again`. Then move it away"
                .formatted(file));
      }
    }
  }

  private void requireNotUnpacked(FeedFile file, UnpackedCopies.Match least) throws Doubt {
    if (folder.unpacked.of(file).compareTo(least) >= 0) {
      throw new Doubt(
          "%s is either a compressed file, unpacked, or a later one with the same lines. If it is the latter, save it with `tidemark write --again`. Then move it away"
              .formatted(file));
    }
  }

  /**
   * Something must show that the oldest file left is the current one, and not a later one: a look
   * at the folder a moment ago, a finished file before it, its time, or its lines.
   */
  private void requireNoneMissing(FeedFile oldest, List<FeedFile> chain) throws IOException, Doubt {
    if (noneMissing
        || survey.isWatched()
        || survey.hasSureFinished()
        || oldest.modifiedMillis() == mark.modifiedMillis()
        || mark.telling()
        || (place.reach() == Place.Reach.CURRENT && mark.offset() > 0)) {
      return;
    }
    // Where files are known to have been removed, lines that recur are too little.
    boolean several = chain.stream().anyMatch(file -> !file.equals(oldest) && !file.equals(live));
    if (!feeds.of(oldest).isVariedBefore(mark) || (several && !survey.finished.isEmpty())) {
      throw new Doubt(
          "the file that was saved up to line %d as %s is gone. %s is either that file or a later one, so lines may be missing before it. If no rotated file was removed unread, follow once with --resume. Otherwise put those back first"
              .formatted(mark.line(), folder.path, oldest));
    }
  }

  private Plan planAt(Spot current, List<FeedFile> chain) throws IOException, Doubt {
    int after = chain.indexOf(current.file()) + 1;
    // A link may still lead to a file that is finished.
    boolean ends =
        after == chain.size()
            || place.finished().stream()
                .anyMatch(old -> chain.get(after).id().isSurely(old.file()));
    return new Plan(current, ends ? null : checked(chain.get(after)));
  }

  /** A file is begun at its first line only if it is no copy of one that was saved. */
  private FeedFile checked(FeedFile next) throws IOException, Doubt {
    requireNotUnpacked(next, UnpackedCopies.Match.WHOLE);
    OpenFeed feed = feeds.of(next);
    for (Mark saved : place.marks()) {
      if (saved.telling()
          && saved.state() != Mark.State.EARLIER
          && feed.holds(saved)
          && !feed.wasShorterThan(saved)) {
        throw new Doubt(
            "%s starts with the %d lines that were saved from a file before it. If one is a copy of the other, keep only the one to go on with. If its lines are new, save the rest of the rotated files with `tidemark write --again`, and %s"
                .formatted(next, saved.line(), ANEW));
      }
    }
    return next;
  }

  /**
   * No rotated file holds the saved lines: theirs was edited, truncated or moved elsewhere.
   *
   * @param emptyCopy whether it may have been copied just before its first line came
   */
  private Plan replaced(@Nullable OpenFeed unlinked, boolean emptyCopy) throws IOException, Doubt {
    FeedFile aside = folder.findAside(mark.file());
    Spot rest =
        aside != null && feeds.of(aside).holds(mark)
            ? new Spot(aside, feeds.of(aside))
            : new Spot(null, unlinked);
    boolean backup = aside != null && aside.isBackup();
    OpenFeed old = rest.feed();
    if (live == null) {
      if (backup || (old == null && held == null)) {
        throw lost();
      }
      return new Plan(rest, null);
    }
    OpenFeed feed = feeds.of(live);
    var edited = new Plan(new Spot(live, feed), null);
    if (mark.offset() == 0 && old == null) {
      requireSameFile(live);
    }
    if (feed.holds(mark)) {
      if (mark.telling() || backup || (old == null && !feed.wasShorterThan(mark))) {
        return edited;
      } else if (mark.offset() == 0 && old != null) {
        if (old.isEmpty() || (aside == null && feed.startsLike(old))) {
          return edited;
        } else if (survey.isWatched() && (aside != null || feed.isEmpty())) {
          return new Plan(rest, live);
        }
        throw editedOrNew(aside);
      } else if (!feed.wasShorterThan(mark)) {
        if (aside != null) {
          throw editedOrNew(aside);
        }
        return edited;
      }
    }
    if (backup || (old == null && held == null)) {
      throw lost();
    }
    boolean seenEmpty = feed.wasShorterThan(feed.moved(mark, 1, 0));
    if (feed.startsLike(mark) && (mark.telling() || (old == null && !seenEmpty))) {
      throw lost(); // It may have been edited, and still start with lines that are saved.
    }
    return new Plan(rest, checked(live), null, !emptyCopy && !feed.hasWholeLine());
  }

  /** With no line saved, any file could pass for an edited copy of one that is gone. */
  private void requireSameFile(FeedFile file) throws IOException, Doubt {
    if (noneMissing || file.modifiedMillis() == mark.modifiedMillis()) {
      return;
    }
    for (FeedFile rotated : survey.newer()) {
      if (feeds.of(rotated).isEmpty()) {
        return; // It was rotated while idle.
      }
    }
    throw new Doubt(
        "the file that had the name %s is gone, and none of it was saved, so lines may be missing. If it was edited or copied to the one there now, or was empty, follow once with --resume. Otherwise put it back first, under a rotated name such as %s.1"
            .formatted(folder.path, folder.path));
  }

  private Doubt editedOrNew(@Nullable FeedFile aside) {
    return new Doubt(
        "%s is either an edited copy of %s, which was saved up to line %d, or a new file. If it is a copy, move the other away and follow again. If not, give the other a rotated name, such as %s.1"
            .formatted(
                folder.path,
                Objects.requireNonNullElse(aside, "the file that had its name"),
                mark.line(),
                folder.path));
  }

  private Doubt lost() {
    return new Doubt(
        "%s was saved up to line %d, but no one file in its folder clearly holds those lines now. Put that file back; or, if this one holds no line that is saved, %s"
            .formatted(folder.path, mark.line(), ANEW));
  }
}
