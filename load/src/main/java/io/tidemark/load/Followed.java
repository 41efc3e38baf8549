package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps a run from a file whose lines a follower has saved, or will. See also {@link Loaded}. */
public final class Followed {
  private Followed() {}

  /**
   * Throws if the file is followed, or was rotated from a followed path. Either may be a link. So
   * it does for a copy of such a file.
   *
   * @param file with its folder's real path
   */
  public static void requireNot(Path file, RunIndex runs) throws IOException {
    requireNotAt(file, runs);
    Path target = targetOf(file);
    if (target != null) {
      requireNotAt(target, runs);
    }
    FeedFile listed = new Folder(file).describe(file);
    if (listed != null) {
      try (OpenFeed feed = OpenFeed.open(listed)) {
        new Openings(runs).requireNoCopy(feed, listed.id(), /* load= */ true, null);
      }
    }
  }

  /** Null unless it is a link to a file that has a name. */
  static @Nullable Path targetOf(Path link) throws IOException {
    try {
      return Files.isSymbolicLink(link) ? link.toRealPath() : null;
    } catch (NoSuchFileException e) {
      return null;
    }
  }

  private static void requireNotAt(Path file, RunIndex runs) throws IOException {
    for (Path path : pathsOf(file)) {
      var folder = new Folder(path);
      FeedFile listed = folder.describe(file);
      if (listed == null || (listed.rank().isEmpty() && !path.equals(file))) {
        continue;
      }
      String direct = "`write --follow %s`".formatted(path);
      Place place = placeOf(runs.ofFollower(path), runs, direct);
      if (place != null && (path.equals(file) || !isBefore(listed, place))) {
        throw refusal(direct, savedLine(listed, place));
      }
      String linked = "`write --follow` of a link to " + path;
      place = placeOf(runs.ofFollowerThroughLink(path), runs, linked);
      // Such a follower lists its link's folder, so it knows only the rotated files that it read.
      if (place != null && (path.equals(file) || savedLine(listed, place) > 0)) {
        throw refusal(linked, savedLine(listed, place));
      }
    }
  }

  private static @Nullable Place placeOf(
      @Nullable String bookmark, RunIndex runs, String follower) {
    String note = bookmark == null ? null : runs.markers().apply(bookmark).read().place();
    if (note != null && note.startsWith(Bookmark.UNSURE)) {
      throw refusal(follower, 0);
    }
    return note == null ? null : Place.fromNote(note);
  }

  /** Its own, and those whose name a number or date may have been put into. */
  private static Set<Path> pathsOf(Path file) {
    String name = file.getFileName().toString();
    String ending = name.substring(Math.max(0, name.lastIndexOf('.')));
    var paths = new LinkedHashSet<>(Set.of(file));
    for (int end = 1; end < name.length(); end++) {
      if (Character.isDigit(name.charAt(end)) && end > 1) {
        paths.add(file.resolveSibling(name.substring(0, end - 1)));
        paths.add(file.resolveSibling(name.substring(0, end - 1) + ending));
      }
    }
    return paths;
  }

  /** Whether it had been rotated before the following began, and so is never read. */
  private static boolean isBefore(FeedFile file, Place place) {
    for (Mark mark : place.marks()) {
      if (file.id().mayBe(mark.file()) && mark.state() != Mark.State.EARLIER) {
        return false;
      }
    }
    return (place.reach() == Place.Reach.ALL && file.modifiedMillis() <= place.horizonMillis())
        || place.finished().stream()
            .filter(mark -> mark.state() == Mark.State.EARLIER)
            .anyMatch(mark -> mark.modifiedMillis() == file.modifiedMillis());
  }

  /** 0 unless the file surely starts with saved lines. */
  private static long savedLine(FeedFile file, Place place) throws IOException {
    if (!file.isReadable()) {
      return 0;
    }
    try (OpenFeed feed = OpenFeed.open(file)) {
      for (Mark mark : place.marks().reversed()) {
        if (mark.state() != Mark.State.EARLIER
            && (mark.telling() || file.id().isSurely(mark.file()))
            && feed.holds(mark)) {
          return mark.line();
        }
      }
    }
    return 0;
  }

  private static Failure refusal(String follower, long line) {
    return new Failure(
        "nothing was saved: %s %s, and saves the rest when it runs. If it will not read this file again, write only the lines that are not saved, with --again. If that path is no longer followed, write its new files under a --name"
            .formatted(
                follower,
                line == 0
                    ? "may have saved some of these lines"
                    : "has saved the lines up to " + line));
  }
}
