package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Remembers where a path through a linked folder led, so that the old file's last lines are not
 * passed over when the link moves while the follower is down.
 *
 * @param path where the given path leads now
 */
record LastTarget(Path given, Path path, Bookmarks bookmarks) {
  void record() {
    BookmarkClient last = bookmarks.ofLastTarget(given);
    String note = path.toUri().toASCIIString() + Bookmark.LOADED;
    if (note.length() <= Bookmark.NOTE_BYTES
        && (!given.equals(path) || last.target().isPresent())) {
      last.set(note);
    }
  }

  /** Throws if the path led to another file, which is not saved to its end. */
  void requireSaved() throws IOException {
    Path old =
        bookmarks.ofLastTarget(given).target().map(uri -> Path.of(URI.create(uri))).orElse(path);
    if (old.equals(path) || !Files.isDirectory(old.resolveSibling(""))) {
      return;
    }
    String note = bookmarks.ofFollower(old).read().place();
    TailState state = note == null ? null : TailState.lastSure(note);
    if (state != null && hasMore(new LogFolder(old).list(), state.current())) {
      throw new Failure(
          "nothing was saved: %s now leads to %s. It led to %s, which is saved up to line %d and has more. Unless the new file has any of its lines, first follow the old one by that path, with the same --name if any, and retire its source. To go on without the rest, follow once with --resume, which also skips the saved lines in a copy"
              .formatted(given, path, old, state.current().line()));
    }
  }

  private static boolean hasMore(LogFolder.Listing listing, FileOffset saved) {
    LogFile live = listing.live();
    return (live != null && hasMore(live, saved))
        || listing.rotated().stream()
            .anyMatch(file ->
                file.modifiedMillis() > saved.modifiedMillis()
                    ? hasMore(file, saved)
                    : saved.hasUnsaved());
  }

  private static boolean hasMore(LogFile file, FileOffset saved) {
    return file.id().mayBe(saved.file()) ? file.size() != saved.offset() : file.size() > 0;
  }
}
