package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.core.source.Cursors;
import io.tidemark.transfer.Failure;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Finds what has been saved of a file by followers with any name and path. At its start, each
 * leaves the name of its bookmark under its {@code --name}, its folder's identity and its file's.
 *
 * @param given the path as the user gave it. If that leads through a link, the name is left under
 *     it too
 */
record Followers(Path given, LogFolder folder, LoadBookmarks bookmarks) {
  /** Which files with another identity count as holding the saved lines that they start with. */
  private enum Copies {
    NONE,
    /** Unless those are lines that any file might start with. */
    CLEAR,
    ALL
  }

  void record() throws IOException {
    for (BookmarkClient pointer : pointers()) {
      pointer.pointTo(bookmarks.ofFollower(folder.path));
    }
  }

  /**
   * What another follower may have saved of these files, if that is more than this one has.
   *
   * @param former where the given path led before
   */
  @Nullable LineOverlap ahead(@Nullable TailState own, List<Path> former) throws IOException {
    TailState furthest = null;
    List<String> replaced = former.stream().map(old -> bookmarks.ofFollower(old).name()).toList();
    Set<String> others = names();
    others.addAll(replaced);
    others.remove(bookmarks.ofFollower(folder.path).name());
    for (String other : others) {
      // Once it has a bookmark of its own, a copy has been said to be another file.
      Copies copies =
          replaced.contains(other) ? Copies.ALL : own == null ? Copies.CLEAR : Copies.NONE;
      for (TailState state : states(Set.of(other))) {
        TailState behind = furthest == null ? own : furthest;
        if ((behind == null || state.isPast(behind)) && hasLinesOf(state, copies)) {
          furthest = state;
        }
      }
    }
    if (furthest != null) {
      return LineOverlap.whole(folder.path, furthest);
    }
    for (Path old : former.reversed()) {
      for (TailState state : states(Set.of(bookmarks.ofFollower(old).name()))) {
        LineOverlap partial = LineOverlap.partial(folder, own, old, state);
        if (partial != null) {
          return partial;
        }
      }
    }
    return null;
  }

  /** Whether one has started on this path or this file. */
  boolean hasAny() throws IOException {
    return pointers().stream()
        .anyMatch(pointer -> pointer.target().isPresent() || isEvicted(pointer));
  }

  /** Throws if only a hash is left of a follower that may have saved lines of this file. */
  void requireNoneEvicted() throws IOException {
    if (Stream.concat(pointers().stream(), names().stream().map(bookmarks::open))
        .anyMatch(this::isEvicted)) {
      throw new Failure(
          "nothing was saved: `write --follow` has read %s, or run with this --name, so long ago that the origins no longer know which lines it saved. Start that follower again as it was. Or remove any such lines from the file, and use --again to save all that it holds"
              .formatted(given));
    }
  }

  /** For one with a bookmark. Throws if an evicted pointer led from its files to another. */
  void requireNoEvictedSuccessor() throws IOException {
    String own = bookmarks.ofFollower(folder.path).name();
    for (BookmarkClient pointer : pointersFromFiles()) {
      if (pointer.target().isEmpty()) {
        EvictedNames evicted = bookmarks.bucketOf(pointer);
        if (evicted.contains(pointer.name()) && !evicted.lastLedTo(pointer.name(), own)) {
          throw new Failure(
              "nothing was saved: a follower with another --name or path has read %s since this one last started, so long ago that the origins no longer know which. Start that one again instead. If it saved no line, follow once with --resume"
                  .formatted(given));
        }
      }
    }
  }

  private boolean isEvicted(BookmarkClient bookmark) {
    return bookmark.read().note() == null && bookmarks.wasEvicted(bookmark, given.toString());
  }

  /** Throws if a follower has recorded the file at the path, or will come to it. */
  void requireNone() throws IOException {
    requireNoneEvicted();
    LogFile live = folder.live();
    for (TailState state : states(names())) {
      FileOffset saved = state.current();
      if (live != null && holds(live, saved, Copies.NONE)) {
        throw new Failure(
            "nothing was saved: `write --follow %s` has saved this file up to line %d, and saves the rest when it runs. To save all of it once more, use --again"
                .formatted(folder.path, saved.line()));
      } else if (folder.list().rotated().stream()
          .anyMatch(file -> file.modifiedMillis() >= saved.modifiedMillis())) {
        throw new Failure(
            "nothing was saved: `write --follow %s` has saved earlier files at this path, and saves this one when it runs. To save it here as well, use --again"
                .formatted(folder.path));
      }
    }
  }

  private boolean hasLinesOf(TailState state, Copies copies) throws IOException {
    LogFolder.Listing listing = folder.list();
    for (LogFile file :
        Stream.concat(Stream.ofNullable(listing.live()), listing.rotated().stream()).toList()) {
      for (FileOffset saved : state.files()) {
        if (saved.offset() > 0 && holds(file, saved, copies)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean holds(LogFile file, FileOffset saved, Copies copies) throws IOException {
    boolean same = file.id().mayBe(saved.file());
    if (file.isPacked() && file.id().isSurely(saved.file())) {
      return true;
    } else if (!file.isReadable() || (!same && copies == Copies.NONE)) {
      return false;
    }
    try (OpenFile content = OpenFile.open(file)) {
      return (same || copies == Copies.ALL) ? content.holds(saved) : content.repeats(saved);
    } catch (NoSuchFileException | EOFException | ZipException beingRotated) {
      return same;
    }
  }

  private List<TailState> states(Set<String> names) {
    var states = new ArrayList<TailState>();
    for (String name : names) {
      String note = bookmarks.open(name).read().place();
      Stream.ofNullable(note == null ? null : TailState.lastSure(note)).forEach(states::add);
    }
    return states;
  }

  /** Of the bookmarks that may be this file's. Earlier releases left no pointers. */
  private Set<String> names() throws IOException {
    var names = new LinkedHashSet<String>();
    for (LoadBookmarks under : bookmarks.andUnnamed()) {
      names.add(under.ofFollower(folder.path).name());
      names.add(under.ofFollower(target()).name());
    }
    for (BookmarkClient pointer : pointers()) {
      pointer.target().filter(name -> name.startsWith(Bookmark.OF_FILE)).ifPresent(names::add);
    }
    for (Cursors.Bookmark earlier : bookmarks.earlierFollowers().get()) {
      if (hasLinesOf(TailState.fromNote(Bookmark.lastSure(earlier.note())), Copies.CLEAR)) {
        names.add(earlier.name());
      }
    }
    return names;
  }

  private List<BookmarkClient> pointersFromFiles() throws IOException {
    Path target = target();
    var pointers = new ArrayList<BookmarkClient>();
    pointers.add(bookmarks.ofFollowed(new LogFolder(target).id(), target.getFileName().toString()));
    LogFile live = folder.live();
    if (live != null) {
      pointers.add(bookmarks.ofFollowed(live.id(), ""));
    }
    return pointers;
  }

  private List<BookmarkClient> pointers() throws IOException {
    var pointers = new ArrayList<>(pointersFromFiles());
    if (!given.normalize().equals(folder.path)) {
      pointers.add(bookmarks.ofFollowed(new FileId(0, 0), given.normalize().toString()));
    }
    if (!bookmarks.name().isEmpty()) {
      pointers.add(bookmarks.ofFollowersName());
    }
    return pointers;
  }

  private Path target() throws IOException {
    try {
      return folder.path.toRealPath();
    } catch (NoSuchFileException justRotated) {
      return folder.path;
    }
  }
}
