package io.tidemark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where a path through a linked folder led, so that the old file's last lines are not
 * passed over when the link moves while the follower is down.
 *
 * @param path where the given path leads now
 */
record LastTarget(Path given, Path path, LoadBookmarks bookmarks, FeedProof feed) {
  void record() {
    BookmarkClient last = bookmarks.ofLastTarget(given);
    String note = path.toUri().toASCIIString() + Bookmark.LOADED;
    if (note.length() <= Bookmark.NOTE_BYTES
        && (!given.equals(path) || last.target().isPresent())) {
      last.set(note);
    }
    bookmarks.ofRecordedFeed(feed.name()).set(Bookmark.LOADED);
  }

  /**
   * Throws unless each former file is seen to be saved to its end, or the flag answers this very
   * question.
   *
   * @param overlap what the same flag decides about the new file, and so is part of the question
   */
  void requireSaved(List<Path> former, @Nullable LineOverlap overlap, Choice choice)
      throws IOException {
    String ofOld = former.isEmpty() ? askOfUnknown() : askOf(former);
    if (ofOld == null) {
      return;
    }
    String ofNew =
        overlap == null
            ? "follow once with --resume"
            : "answer this about the new file: " + overlap.question();
    BookmarkClient asked = bookmarks.ofLastQuestion(given);
    String note = id(ofOld) + (overlap == null ? "" : id(ofNew));
    String last = asked.read().note();
    if (choice == Choice.ASK || last == null || !last.startsWith(note)) {
      asked.set(note + Bookmark.LOADED);
      throw new Failure(ofOld + ofNew);
    }
  }

  private @Nullable String askOf(List<Path> former) throws IOException {
    var unsaved = new ArrayList<String>();
    for (Path old : former) {
      TailState state = stateOf(old);
      if (state != null && !Tail.preview(old, state).saved()) {
        unsaved.add("%s, which is saved up to line %d".formatted(old, state.current().line()));
      }
    }
    if (unsaved.isEmpty()) {
      return null;
    }
    return "nothing was saved: %s now leads to %s. It led to %s and has more, or is no longer there to show that it has not. Unless the new file has any of its lines, first follow the old one by that path, with the same --name if any, and retire its source. To go on without the rest, "
        .formatted(given, path, String.join(", or to ", unsaved));
  }

  /** Only a feed's name is left of a target that was evicted, or that release 0.4.0 followed. */
  private @Nullable String askOfUnknown() {
    if (!isUnrecorded()) {
      return null;
    }
    boolean evicted = bookmarks.wasEvicted(bookmarks.ofLastTarget(given), given.toString());
    List<String> feeds =
        feed.namesakes().stream()
            .filter(other -> evicted || bookmarks.ofRecordedFeed(other).target().isEmpty())
            .toList();
    return feeds.isEmpty()
        ? null
        : "nothing was saved: %s leads to %s, and nothing records where it led before. That may be the file of the feed %s. If so, and it has more, first follow it by its real path, with the same --name if any, and retire its source. Otherwise, or to go on without the rest, "
            .formatted(given, path, String.join(", or of ", feeds));
  }

  /** Whether a link leads to a new file, and its last target is not on record. */
  private boolean isUnrecorded() {
    return !given.equals(path)
        && bookmarks.ofLastTarget(given).target().isEmpty()
        && stateOf(path) == null;
  }

  private String id(String question) {
    return String.valueOf(bookmarks.id(question.getBytes(UTF_8)));
  }

  /** The other files that the path led to last. */
  List<Path> former() throws IOException {
    return isUnrecorded()
        ? unrecorded()
        : bookmarks
            .ofLastTarget(given)
            .target()
            .map(uri -> Path.of(URI.create(uri)))
            .filter(old -> !old.equals(path))
            .stream()
            .toList();
  }

  /**
   * Release 0.4.0 recorded neither targets nor starts. These are the files that it followed in the
   * folders beside a link's target.
   */
  private List<Path> unrecorded() throws IOException {
    var found = new ArrayList<Path>();
    for (Path link = given.getParent(); link != null; link = link.getParent()) {
      Path above = Files.isSymbolicLink(link) ? link.toRealPath().getParent() : null;
      if (above == null || !Files.isReadable(above)) {
        continue;
      }
      try (Stream<Path> folders = Files.list(above)) {
        for (Path folder : folders.sorted().toList()) {
          Path old = folder.resolve(link.relativize(given));
          if (Files.exists(old)
              && stateOf(old) != null
              && bookmarks.ofLastStart(old).target().isEmpty()) {
            found.add(old);
          }
        }
      }
    }
    return found;
  }

  private @Nullable TailState stateOf(Path file) {
    String note = bookmarks.ofFollower(file).read().place();
    return note == null ? null : TailState.lastSure(note);
  }
}
