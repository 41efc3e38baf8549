package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.transfer.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Saves a long input that has no increments, and so may be saved twice. Its bookmark is named by
 * its bytes, and only spares the next run the lines of one that was interrupted.
 */
public final class UnnamedLoad {
  private UnnamedLoad() {}

  /** Returns what this run has saved. */
  public static Sender save(
      Spool input, LoadBookmarks bookmarks, Choice choice, Consumer<String> progress)
      throws IOException {
    BookmarkClient bookmark = bookmarks.open(Bookmark.OF_RUN + bookmarks.id(input.digest()));
    var sender =
        new Sender(
            (changes, line) ->
                () ->
                    bookmark.move(
                        line == input.lastLine() ? Bookmark.FINISHED : Long.toString(line),
                        changes),
            input.fitsOneWrite(),
            "; the same input, written again, goes on from what was saved");
    long saved = savedLine(bookmark.read());
    if (saved > 0) {
      progress.accept("a run of the same input did not finish: going on after line " + saved);
    } else if (choice == Choice.RESUME) {
      throw nothingToResume();
    }
    while (true) {
      try {
        sender.skipThrough(saved);
        input.replay(sender::add);
        sender.flush();
        if (saved >= input.lastLine()) {
          bookmark.move(Bookmark.FINISHED, List.of()); // Earlier releases finished in two steps.
        }
        return sender;
      } catch (BookmarkClient.Moved moved) {
        // A twin ends it with a higher number. An old copy of the origins shows an earlier run's
        // end.
        if (Bookmark.FINISHED.equals(moved.now.note()) && !bookmark.isBelowItsHighest()) {
          return sender;
        }
        saved = savedLine(moved.now);
      }
    }
  }

  /**
   * Records that this file is about to be loaded, whatever its length. Throws if it is followed,
   * unless it is to be saved again.
   */
  public static void announce(Spool input, Path file, LoadBookmarks bookmarks, Choice choice)
      throws IOException {
    bookmarks.ofUnnamedLoad(file, input.first()).set(Bookmark.FINISHED);
    var followers = new Followers(file, new LogFolder(LogFolder.inRealFolder(file)), bookmarks);
    if (choice != Choice.AGAIN && followers.hasAny()) {
      followers.requireNone();
    }
  }

  /** Throws if one was announced for this file, which starts with that encoded change. */
  static void requireNone(Path file, byte[] first, LoadBookmarks bookmarks) throws IOException {
    BookmarkClient load = bookmarks.ofUnnamedLoad(file, first);
    if (load.read().note() != null || bookmarks.wasEvicted(load, file.toString())) {
      throw new Failure(
          "nothing was saved: a load with no --name has read %s, and nothing records how far. Remove the lines that it saved, and follow the rest. To save all of it, add --again"
              .formatted(file));
    }
  }

  public static Failure nothingToResume() {
    return new Failure(
        "nothing was saved: without --name, nothing records which lines of a mended or grown input are saved. Write only the new lines, or leave out --resume to save all of it");
  }

  private static long savedLine(Bookmark bookmark) {
    String note = bookmark.place();
    return note == null ? 0 : Long.parseLong(note.split(" ", -1)[0]);
  }
}
