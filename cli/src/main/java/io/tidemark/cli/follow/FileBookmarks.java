package io.tidemark.cli.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.cli.Replies;
import io.tidemark.core.Cursors;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds where the followed files stand at the end of each copy. The log says so, but that of
 * release 0.2.0 does not, so there the head's cursors are asked for, and used once the copy has
 * reached them.
 */
final class FileBookmarks {
  private static final Duration ASK_EVERY = Duration.ofSeconds(10);

  private final Upstream upstream;
  private Cursors listed = Cursors.none(0);
  private boolean needsAsking = true;
  private long askAtNanos = System.nanoTime();

  FileBookmarks(Upstream upstream) {
    this.upstream = upstream;
  }

  /** Comes before a look, so that the copy up to its head takes the answer along. */
  void askIfDue(UUID log) {
    if (needsAsking && listed.bookmarks().isEmpty() && System.nanoTime() - askAtNanos >= 0) {
      JsonNode answer = upstream.getIfKnown("/v1/cursors");
      needsAsking = answer != null && !answer.hasNonNull("chain");
      if (answer != null && needsAsking) {
        LogCursors head = Replies.as(LogCursors.class, answer);
        Upstream.requireLog(log, head.logId());
        listed = head.cursors();
      }
      askAtNanos = System.nanoTime() + ASK_EVERY.toNanos();
    }
  }

  /** Whether a copy through this position would move any, even if it has no changes. */
  boolean areDue(long through) {
    return !listed.bookmarks().isEmpty() && listed.position() <= through;
  }

  /** Those that the copy of a piece moves, which ends at this position. */
  List<Cursors.Bookmark> take(List<LoggedChange> piece, long through) {
    Stream<Cursors.Bookmark> moved =
        piece.stream()
            .flatMap(change -> Stream.ofNullable(change.bookmarks()))
            .flatMap(List::stream);
    if (areDue(through)) {
      moved = Stream.concat(listed.bookmarks().stream(), moved);
      listed = Cursors.none(0);
    }
    var latest = new TreeMap<String, Cursors.Bookmark>();
    moved.filter(Copy::isCarried).forEach(each -> latest.put(each.name(), each));
    return List.copyOf(latest.values());
  }
}
