package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Copy;
import io.tidemark.api.write.EvictedNames;
import io.tidemark.core.source.Cursors;
import io.tidemark.transfer.Replies;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the runs of {@code write}, and the lists that lead to them, stand at the end of each
 * copy. The log names each move, but one with no change only along with a later change. A run's end
 * is such a move, so while a run is open and the log says no more of it, the unfinished bookmarks
 * are asked for, ever less often.
 */
final class RunBookmarks {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

  private final Upstream upstream;
  private final EvictedBuckets evicted = new EvictedBuckets();

  /** The unfinished ones, as this cluster has them or was last told. */
  private final Map<String, Cursors.Bookmark> open = new HashMap<>();

  /** The followed cluster's, until the copy has reached their position. */
  private @Nullable Cursors listed;

  private boolean asked;
  private long pauseNanos = FIRST_PAUSE.toNanos();
  private long askAtNanos = System.nanoTime();

  RunBookmarks(Upstream upstream, Upstream own) {
    this.upstream = upstream;
    for (Cursors.Bookmark each : list(own, false).cursors().bookmarks()) {
      if (EvictedNames.isBucket(each.name())) {
        evicted.have(each);
      } else if (!Copy.isOfFile(each)) {
        open.put(each.name(), each);
      }
    }
  }

  private static LogCursors list(Upstream cluster, boolean finishedToo) {
    return Replies.as(LogCursors.class, cluster.get("/v1/runs?finished=" + finishedToo));
  }

  /**
   * Comes before a look.
   *
   * @param beginning whether this cluster has no table yet, and so lacks the runs that had finished
   *     before it began to follow
   */
  void ask(UUID log, boolean beginning) {
    if (listed != null
        || System.nanoTime() - askAtNanos < 0
        || (asked && open.values().stream().noneMatch(RunBookmarks::isOfRun))) {
      return;
    }
    LogCursors head = list(upstream, beginning && !asked);
    Upstream.requireLog(log, head.logId());
    listed = head.cursors();
    asked = true;
    pause(Math.min(2 * pauseNanos, LONGEST_PAUSE.toNanos()));
  }

  private static boolean isOfRun(Cursors.Bookmark bookmark) {
    return bookmark.name().startsWith(Bookmark.OF_RUN)
        || (bookmark.name().startsWith(Bookmark.OF_LOAD)
            && !Bookmark.isLoaded(bookmark.name(), bookmark.note()));
  }

  private void pause(long nanos) {
    pauseNanos = nanos;
    askAtNanos = System.nanoTime() + nanos;
  }

  /** Whether a copy through this position may move any, even if it has no changes. */
  boolean areDue(long through) {
    return listed != null && listed.position() <= through;
  }

  /** Whether the last copy had no room for some. */
  boolean areLeft() {
    return evicted.areDue();
  }

  /** Those that the copy of a piece moves, which ends at this position. */
  List<Cursors.Bookmark> take(List<LoggedChange> piece, long through) {
    var moved = new TreeMap<String, Cursors.Bookmark>();
    takeList(through - piece.size(), moved);
    for (LoggedChange change : piece) {
      for (var each : Objects.requireNonNullElse(change.bookmarks(), List.<Cursors.Bookmark>of())) {
        if (Bookmark.isOfNamedLoad(each.name(), each.note())
            || each.name().startsWith(Bookmark.OF_RUN)) {
          open.remove(each.name()); // Its number here may be that of a run in this cluster.
        }
        if (take(each, moved) && isOfRun(each)) {
          pause(FIRST_PAUSE.toNanos());
        }
      }
      takeList(change.position(), moved);
    }
    evicted.take().forEach(bucket -> moved.put(bucket.name(), bucket));
    return List.copyOf(moved.values());
  }

  /** At the list's own position, one that it lacks has finished. */
  private void takeList(long position, Map<String, Cursors.Bookmark> moved) {
    Cursors list = listed;
    if (list == null || list.position() > position) {
      return;
    }
    listed = null;
    if (list.position() == position) {
      Set<String> names =
          list.bookmarks().stream().map(Cursors.Bookmark::name).collect(Collectors.toSet());
      for (Cursors.Bookmark each : List.copyOf(open.values())) {
        if (!names.contains(each.name())) {
          take(new Cursors.Bookmark(each.name(), each.seq() + 1, Bookmark.FINISHED), moved);
        }
      }
      list.bookmarks().forEach(each -> take(each, moved));
    }
  }

  /** Returns whether it is news. One that was forgotten there has the number 0, and is none. */
  private boolean take(Cursors.Bookmark next, Map<String, Cursors.Bookmark> moved) {
    Cursors.Bookmark last = open.get(next.name());
    if (EvictedNames.isBucket(next.name())) {
      evicted.offer(next);
      return false;
    } else if (Copy.isOfFile(next) || next.seq() <= (last == null ? 0 : last.seq())) {
      return false;
    }
    open.compute(next.name(), (_, _) -> next.note().equals(Bookmark.FINISHED) ? null : next);
    moved.put(next.name(), next);
    return true;
  }
}
