package io.tidemark.load;

import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.LineMessage;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * Keeps a flag that was left in a follower's command line from answering later questions. Each
 * start records its flag and its log at the origins. A flag counts only if it is known to be new.
 *
 * @param log the one that the bookmarks were last read from
 */
record Answers(Path path, Bookmarks bookmarks, Supplier<LineMessage.Standing> log) {
  /** Returns the flag if it counts at this start, and otherwise {@link Choice#ASK}. */
  Choice spend(Choice flag) {
    BookmarkClient lastStart = bookmarks.ofLastStart(path);
    String last = lastStart.read().place();
    String inThisLog = log.get().logId() + "/";
    String now = inThisLog + flag + Bookmark.LOADED;
    boolean isNew =
        last == null ? !mayBeForgotten() : last.startsWith(inThisLog) && !last.equals(now);
    lastStart.set(now);
    return isNew ? flag : Choice.ASK;
  }

  /** Whether a follower may have run here before, though it has no bookmark. */
  boolean mayBeForgotten() {
    return bookmarks.ofFollower(path).read().note() == null && log.get().former() != null;
  }
}
