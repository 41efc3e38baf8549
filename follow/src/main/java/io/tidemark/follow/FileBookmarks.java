package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Bookmark;
import io.tidemark.api.write.Copy;
import io.tidemark.core.Cursors;
import io.tidemark.transfer.Replies;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Finds where the followed files stand at the end of each copy. The head's cursors list them all,
 * and are used once the copy has reached them. From there the log names each move. That of release
 * 0.2.0 does not, so there the cursors are asked for in every round, which ends where they stand.
 * If that takes several copies, the files that move are unsure from the first until the last.
 */
final class FileBookmarks {
  /** A long list is asked for less often: the pause is this many times what the last one took. */
  private static final int PAUSES = 3;

  /** A longer wait for it was an outage, and says nothing of its length. */
  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Upstream upstream;
  private final Map<String, Cursors.Bookmark> carried = new HashMap<>();
  private List<Cursors.Bookmark> listed = List.of();
  private long listedAt;
  private List<Cursors.Bookmark> sentBack = List.of();
  private boolean needsAsking = true;
  private long askAtNanos = System.nanoTime();

  FileBookmarks(Upstream upstream) {
    this.upstream = upstream;
  }

  /** Comes before a look. Returns where the round must end, if not at the head. */
  OptionalLong ask(UUID log) throws InterruptedException {
    if (!needsAsking) {
      return OptionalLong.empty();
    }
    TimeUnit.NANOSECONDS.sleep(askAtNanos - System.nanoTime());
    long startNanos = System.nanoTime();
    JsonNode answer = upstream.getIfKnown("/v1/cursors");
    long tookNanos = Math.min(System.nanoTime() - startNanos, LONGEST_NANOS);
    askAtNanos = System.nanoTime() + PAUSES * tookNanos;
    needsAsking = answer != null && !answer.hasNonNull("chain");
    if (answer != null) {
      LogCursors head = Replies.as(LogCursors.class, answer);
      Upstream.requireLog(log, head.logId());
      list(head.cursors().position(), head.cursors().bookmarks());
    }
    return needsAsking ? OptionalLong.of(listedAt) : OptionalLong.empty();
  }

  /** Takes all the bookmarks at a position that the copy has not passed. */
  void list(long position, List<Cursors.Bookmark> all) {
    listedAt = position;
    listed = all.stream().filter(each -> Copy.isPlace(each) && isNews(each)).toList();
  }

  private boolean isNews(Cursors.Bookmark bookmark) {
    return !bookmark.equals(carried.get(bookmark.name()));
  }

  private static Cursors.Bookmark unsure(Cursors.Bookmark ahead) {
    return new Cursors.Bookmark(ahead.name(), ahead.seq(), Bookmark.UNSURE + ahead.note());
  }

  /** Has the next copy bring these, which {@link PlacesBack} gave. */
  void bring(List<Cursors.Bookmark> bookmarks) {
    sentBack = bookmarks;
  }

  /** Whether a copy through this position would move any, even if it has no changes. */
  boolean areDue(long through) {
    return !sentBack.isEmpty() || (!listed.isEmpty() && listedAt <= through);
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
    } else if (needsAsking && piece.stream().anyMatch(change -> change.source().isEmpty())) {
      moved = listed.stream().map(FileBookmarks::unsure).filter(this::isNews);
    }
    var latest = new TreeMap<String, Cursors.Bookmark>();
    moved
        .filter(Copy::isPlace)
        .forEach(each -> latest.merge(each.name(), each, (a, b) -> a.seq() > b.seq() ? a : b));
    sentBack.forEach(each -> latest.put(each.name(), each));
    sentBack = List.of();
    carried.putAll(latest);
    return List.copyOf(latest.values());
  }
}
