package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.core.source.Cursors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Finds where the followed files stand at the end of each copy. The head's cursors list them all,
 * and are used once the copy has reached them. From there the log names each move.
 */
final class FileBookmarks {
  private final Upstream upstream;
  private final Map<String, Cursors.Bookmark> carried = new HashMap<>();
  private List<Cursors.Bookmark> listed = List.of();
  private long listedAt;
  private boolean asked;

  FileBookmarks(Upstream upstream) {
    this.upstream = upstream;
  }

  /** Comes before a look. */
  void ask(UUID log) {
    if (!asked) {
      LogCursors head = upstream.cursors();
      Upstream.requireLog(log, head.logId());
      list(head.cursors().position(), head.cursors().bookmarks());
      asked = true;
    }
  }

  /** Takes all the bookmarks at a position that the copy has not passed. */
  void list(long position, List<Cursors.Bookmark> all) {
    listedAt = position;
    listed = all.stream().filter(each -> Copy.isPlace(each) && isNews(each)).toList();
  }

  private boolean isNews(Cursors.Bookmark bookmark) {
    return !bookmark.equals(carried.get(bookmark.name()));
  }

  /** Whether a copy through this position would move any, even if it has no changes. */
  boolean areDue(long through) {
    return !listed.isEmpty() && listedAt <= through;
  }

  /** Those that the copy of a piece moves, which ends at this position. */
  List<Cursors.Bookmark> take(List<LoggedChange> piece, long through) {
    Stream<Cursors.Bookmark> moved =
        piece.stream()
            .flatMap(change -> Stream.ofNullable(change.bookmarks()))
            .flatMap(List::stream);
    if (listedAt <= through) {
      moved = Stream.concat(moved, listed.stream());
      listed = List.of();
    }
    var latest = new TreeMap<String, Cursors.Bookmark>();
    moved
        .filter(Copy::isPlace)
        .forEach(each -> latest.merge(each.name(), each, (a, b) -> a.seq() > b.seq() ? a : b));
    carried.putAll(latest);
    return List.copyOf(latest.values());
  }
}
