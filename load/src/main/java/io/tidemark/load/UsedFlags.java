package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.LineMessage;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Keeps a flag that was left in a follower's command line from answering later questions. Each
 * start records its flag and its log at the origins. A flag counts only if it is known to be new.
 *
 * @param given the path in the command line, which stays the same when a link on it moves
 * @param log the one that the bookmarks were last read from
 */
record UsedFlags(
    Path given, Path path, LoadBookmarks bookmarks, Supplier<LineMessage.Standing> log) {
  /** Returns the flag if it counts at this start, and otherwise {@link Choice#ASK}. */
  Choice spend(Choice flag) {
    boolean isNew = record(flag, bookmarks.ofLastStart(path));
    if (!given.equals(path)) {
      isNew &= record(flag, bookmarks.ofLastStart(given));
    }
    return isNew ? flag : Choice.ASK;
  }

  /** Returns whether the flag is new to that bookmark. */
  private boolean record(Choice flag, BookmarkClient lastStart) {
    String last = lastStart.read().place();
    String inThisLog = log.get().logId() + "/";
    String now = inThisLog + flag + Bookmark.LOADED;
    boolean isNew = last == null ? isFirstStart() : last.startsWith(inThisLog) && !last.equals(now);
    lastStart.set(now);
    return isNew;
  }

  /** Whether a follower may have run here before, though it has no bookmark. */
  boolean mayBeForgotten() {
    return !hasBookmark() && log.get().hasFormer();
  }

  /** Earlier releases did not record their starts. */
  private boolean isFirstStart() {
    return !hasBookmark() && !log.get().hasFormer();
  }

  private boolean hasBookmark() {
    return bookmarks.ofFollower(path).read().note() != null;
  }
}
