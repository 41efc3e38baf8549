package io.tidemark.follow;

import io.tidemark.api.seed.LogCursors;
import io.tidemark.api.write.Copy;
import io.tidemark.core.source.Cursors;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the named writers' numbers at the end of each copy. The head's cursors list them all, and
 * are used once the copy has reached them. The log names each move. For one thread.
 */
final class NamedWriters {
  private final Upstream upstream;

  /** Whether this cluster has the number of every writer that has a write in its table. */
  private boolean complete;

  private boolean completeThere;
  private boolean asked;
  private @Nullable Cursors listed;

  /** Those that the log has moved since the list was made. */
  private final Set<String> pastList = new HashSet<>();

  NamedWriters(Upstream upstream, Upstream.Look own) {
    this.upstream = upstream;
    complete = own.knowsAllWriters();
  }

  /** Comes before the look that a copy goes by. */
  void ask() {
    if (asked) {
      return;
    }
    Upstream.Look look = upstream.look();
    LogCursors head = upstream.cursors();
    Upstream.requireLog(look.log(), head.logId());
    listed = head.cursors();
    completeThere = look.knowsAllWriters();
    asked = true;
  }

  /** Whether a copy through this position has any to bring, even if it has no changes. */
  boolean areDue(long through) {
    return listed != null && listed.position() <= through;
  }

  /** Those that the copy of a piece moves, which ends at this position. */
  List<Cursors.Writer> take(List<LoggedChange> piece, long through) {
    var moved = new TreeMap<String, Cursors.Writer>();
    // While numbers are missing here, the list goes in a copy of its own. Beside changes, a number
    // that is merely new would pass for a write among them.
    boolean takesList = complete || piece.isEmpty();
    if (takesList) {
      takeList(through - piece.size(), moved);
    }
    for (LoggedChange change : piece) {
      change.writers().forEach(writer -> take(writer, moved));
      if (takesList) {
        takeList(change.position(), moved);
      } else if (listed != null && listed.position() < change.position()) {
        change.writers().forEach(writer -> pastList.add(writer.name()));
      }
    }
    return List.copyOf(moved.values());
  }

  /** A copy's mark. Comes after {@link #take}. */
  String mark(Place end) {
    return end.mark() + (complete ? Copy.ALL_WRITERS : "");
  }

  private void takeList(long position, Map<String, Cursors.Writer> moved) {
    if (listed != null && listed.position() <= position) {
      listed.writers().stream()
          .filter(writer -> !pastList.contains(writer.name()))
          .forEach(writer -> take(writer, moved));
      pastList.clear();
      listed = null;
      complete = completeThere;
    }
  }

  /** Keeps the fingerprints that lead up to the next one's with no gap. */
  private static void take(Cursors.Writer next, Map<String, Cursors.Writer> moved) {
    Cursors.Writer before = moved.get(next.name());
    long[] all = next.latest();
    if (before != null && before.seq() + all.length == next.seq()) {
      all = LongStream.concat(Arrays.stream(before.latest()), Arrays.stream(all)).toArray();
    }
    long[] kept = Arrays.copyOfRange(all, Math.max(0, all.length - Copy.FINGERPRINTS), all.length);
    moved.put(
        next.name(),
        Cursors.Writer.of(next.name(), next.seq(), kept)
            .withCopied(next.copied())
            .withFirst(next.first()));
  }
}
