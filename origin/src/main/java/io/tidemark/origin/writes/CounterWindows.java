package io.tidemark.origin.writes;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.Write;
import io.tidemark.core.row.Made;
import io.tidemark.origin.ledger.Proposal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * While the log's time is held, marks the increments that open a window, and takes the amount from
 * those whose window another sender has left behind. Each change is replaced by exactly one, so
 * positions and offsets stay.
 */
final class CounterWindows {
  /** Stands for the deadline of a counter that the row lacks. */
  private static final long ABSENT = 0;

  private final CheckedRows rows;
  private final long heldSeconds;
  private final RecentWrites recent;
  private final WindowOpeners openers;
  private final WindowOpeners.Draft own = new WindowOpeners.Draft();
  private final long nowSeconds;
  private final boolean hostsReadMade;

  /** Of each row, the deadlines of the counters that the write adds to. */
  private final Map<RowWrite, Map<byte[], Long>> deadlines = new HashMap<>();

  /**
   * @param rows as of the time that is held. Table servers show the present, which will do once
   *     hosts read when an increment was made, as no window that has ended is ever seen
   * @param recent trimmed to the rows' position
   * @param hostsReadMade false while subscribers of release 0.4.1 may follow
   */
  CounterWindows(
      CheckedRows rows,
      long heldSeconds,
      RecentWrites recent,
      WindowOpeners openers,
      long nowSeconds,
      boolean hostsReadMade) {
    this.openers = openers;
    this.hostsReadMade = hostsReadMade;
    this.rows = rows;
    this.heldSeconds = heldSeconds;
    this.recent = recent;
    this.nowSeconds = nowSeconds;
  }

  /** The write as it is to be saved. */
  Proposal.Save place(Proposal.Save save) {
    RowWrite.Grouped grouped = RowWrite.group(save);
    grouped.rows().stream()
        .filter(RowWrite::increments)
        .forEach(row -> deadlines.put(row, deadlinesBefore(row)));
    Iterator<RowWrite> ofChange = grouped.ofChange().iterator();
    var parts = new ArrayList<Write>();
    for (Write part : save.parts()) {
      parts.add(
          part.map(change -> {
            Map<byte[], Long> counters = deadlines.get(ofChange.next());
            return counters == null ? change : place(change, part, counters);
          }));
    }
    return save.withParts(parts);
  }

  private Map<byte[], Long> deadlinesBefore(RowWrite own) {
    var counters = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
    List<RowWrite> earlier = recent.before(own, rows.position(own));
    Set<byte[]> names = own.counters();
    names.forEach(name -> counters.put(name, ABSENT));
    byte[] tags =
        !earlier.isEmpty() && earlier.getFirst().replaces() ? null : rows.tags(own, names);
    if (tags != null) {
      for (var tag = new TagCursor().reset(tags, 0, tags.length); tag.next(); ) {
        counters.replace(tag.name(), tag.deadline());
      }
    }
    earlier.forEach(write -> write.changes.forEach(change -> follow(change, counters)));
    return counters;
  }

  private Change place(Change change, Write part, Map<byte[], Long> counters) {
    Change placed =
        change.op() == Change.Op.INCREMENT
            ? inItsWindow(change, part, counters.getOrDefault(counter(change).name(), ABSENT))
            : change;
    own.note(placed, part);
    follow(RowWrite.undated(placed), counters);
    return placed;
  }

  private Change inItsWindow(Change sent, Write part, long windowEnd) {
    long made = Made.of(sent) == 0 ? nowSeconds : Math.min(Made.of(sent), nowSeconds);
    TagCursor counter = counter(sent);
    long ownEnd = counter.deadline();
    if (windowEnd <= Math.max(made, heldSeconds)) {
      Change opener = Made.opening(sent, made);
      if (hostsReadMade || windowEnd <= heldSeconds) {
        return opener;
      }
      byte[] amount = Long.toString(sent.by()).getBytes(UTF_8);
      Tags first = new Tags.Builder().put(counter.name(), amount).build().withDeadline(ownEnd);
      return new Change(Change.Op.SET_TAGS, sent.key(), first, 0, 0, sent.ttl());
    }
    Change increment = Made.at(sent, made);
    boolean overtaken =
        ownEnd <= nowSeconds && ownEnd < windowEnd && openers.overtook(increment, part, own);
    return overtaken ? new Change(Change.Op.INCREMENT, sent.key(), increment.tags(), 0) : increment;
  }

  private void follow(Change change, Map<byte[], Long> counters) {
    if (change.op().replaces()) {
      counters.replaceAll((_, _) -> ABSENT);
    }
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      long given = change.op().setsTags() ? tag.deadline() : ABSENT;
      boolean adds = change.op() == Change.Op.INCREMENT;
      counters.computeIfPresent(
          tag.name(),
          (_, old) -> adds && old > Math.max(heldSeconds, Made.of(change)) ? old : given);
    }
  }

  private static TagCursor counter(Change increment) {
    TagCursor tag = increment.tags().cursor();
    tag.next();
    return tag;
  }
}
