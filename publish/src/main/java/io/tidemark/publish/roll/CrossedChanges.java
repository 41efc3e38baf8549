package io.tidemark.publish.roll;

import io.tidemark.core.Change;
import io.tidemark.core.Change.Op;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.core.row.Deadlines;
import io.tidemark.publish.log.Logged;
import io.tidemark.publish.merge.LaterBuilds;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row's changes where a build lacks some and holds later ones, as it does when its sources lag
 * unevenly. Applying the lacking ones over the build would put them last.
 *
 * <p>So each tag goes by its last overwrite: a put, a delete, or a change that sets or removes it.
 * If the build lacks that, the tag takes its value and all later increments. Otherwise it keeps the
 * build's value, with the job's corrections, and takes the later increments that the build lacks.
 */
public final class CrossedChanges {
  /** A change's place in the log, whether the build lacks it, and until when it leaves a tag. */
  private record Mark(long position, boolean lacking, long deadline) {
    static final Mark NONE = new Mark(-1, false, 0);
  }

  private final long firstPosition;

  /** By name, the last change that sets or removes a tag, after the last replace. */
  private final Map<ByteBuffer, Mark> overwrites = new HashMap<>();

  /** By name, the first deadline of the increments that the build holds; 0 if it lacks them all. */
  private final Map<ByteBuffer, Long> counters = new HashMap<>();

  private Mark lastReplace = Mark.NONE;

  /** The last change that decides whether the row exists, which removing tags never does. */
  private Mark lastMaker = Mark.NONE;

  private boolean endsDeleted;
  private boolean crossed;
  private boolean leftOut;

  /** Starts at the row's first change that the build lacks. */
  CrossedChanges(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  /**
   * Is shown each of the row's changes from that one on, in order. It keeps no values.
   *
   * @param pastStamp whether the build certainly lacks it
   * @param lacking whether to go as if it did
   */
  void survey(Logged logged, boolean pastStamp, boolean lacking) {
    var mark = new Mark(logged.position(), lacking, 0);
    Op op = logged.change().op().effect();
    crossed |= !pastStamp;
    if (op != Op.REMOVE_TAGS) {
      lastMaker = mark;
      endsDeleted = op == Op.DELETE;
    }
    if (op.replaces()) {
      lastReplace = mark;
      overwrites.clear();
      counters.clear();
    } else if (op != Op.INCREMENT) {
      for (TagCursor tag = logged.change().tags().cursor(); tag.next(); ) {
        long deadline = op == Op.REMOVE_TAGS ? 0 : tag.deadline();
        overwrites.put(ByteBuffer.wrap(tag.name()), new Mark(logged.position(), lacking, deadline));
        counters.remove(ByteBuffer.wrap(tag.name()));
      }
    } else {
      TagCursor tag = logged.change().tags().cursor();
      tag.next();
      var name = ByteBuffer.wrap(tag.name());
      counters.merge(
          name,
          lacking ? 0 : tag.deadline(),
          (old, own) -> old == 0 || own == 0 ? old + own : Math.min(old, own));
    }
  }

  public boolean endsDeleted() {
    return endsDeleted;
  }

  public long firstPosition() {
    return firstPosition;
  }

  /** Whether the build holds the change that last made the row, and yet has no row. */
  public boolean isLeftOut() {
    return leftOut;
  }

  /**
   * Whether the live row or an overwrite shows that the job's row had a tag that has yet to expire.
   * If not, {@code LeftOutRows} must tell.
   */
  public boolean outlives(@Nullable EncodedRow live, long now) {
    for (TagCursor tag = live == null ? Tags.EMPTY.cursor() : live.tags(); tag.next(); ) {
      if (tag.deadline() > now
          && !lastOverwrite(tag.name()).lacking()
          && counters.getOrDefault(ByteBuffer.wrap(tag.name()), Deadlines.NEVER) > now) {
        return true;
      }
    }
    return overwrites.values().stream().anyMatch(mark -> !mark.lacking() && mark.deadline() > now);
  }

  /** Whether the build holds an increment that counts in one of this row's tags. */
  public boolean holdsIncrementOf(@Nullable EncodedRow row) {
    return LaterBuilds.tags(row).keySet().stream()
        .anyMatch(name -> counters.getOrDefault(name, 0L) != 0);
  }

  /** Whether the build holds any of the changes that were surveyed. */
  boolean crossed() {
    return crossed;
  }

  /**
   * After the whole survey, adds what is to be applied in the place of one of the row's changes.
   *
   * @param table still has the build's row when the first lacking change comes
   */
  void replace(Logged logged, boolean lacking, Rows table, List<Change> needed) {
    if (lastMaker.lacking() && endsDeleted) {
      if (logged.position() == lastMaker.position()) {
        needed.add(logged.change());
      }
      return;
    }
    byte[] key = logged.change().key();
    if (logged.position() == firstPosition) {
      prepare(key, table.get(EncodedRow.ofKey(key)), needed);
    }
    if (logged.position() >= Math.max(firstPosition, lastReplace.position())) {
      Change part = partThatCounts(logged, lacking);
      if (!part.tags().equals(Tags.EMPTY)) {
        needed.add(part);
      }
    }
  }

  /** Makes the row exist, and takes from it what a lacking put or delete has ended. */
  private void prepare(byte[] key, @Nullable EncodedRow built, List<Change> needed) {
    leftOut = built == null && !lastMaker.lacking();
    if (lastMaker.lacking()) {
      needed.add(Change.setTags(key, Tags.EMPTY));
    }
    if (built != null && lastReplace.lacking()) {
      for (TagCursor tag = tags(built).cursor(); tag.next(); ) {
        if (lastOverwrite(tag.name()).lacking()) {
          needed.add(Change.removeTags(key, List.of(tag.name())));
        }
      }
    }
  }

  /** A change with only those of its tags that are to be applied. */
  private Change partThatCounts(Logged logged, boolean lacking) {
    Change change = logged.change();
    var tags = new Tags.Builder();
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      Mark last = lastOverwrite(tag.name());
      if (last.position() <= logged.position() && (lacking || last.lacking())) {
        tags.put(tag.name(), tag.value(), tag.deadline());
      }
    }
    Op op = change.op() == Op.PUT ? Op.SET_TAGS : change.op();
    return change.part(op, tags.build());
  }

  private Mark lastOverwrite(byte[] name) {
    return overwrites.getOrDefault(ByteBuffer.wrap(name), lastReplace);
  }

  private static Tags tags(EncodedRow row) {
    byte[] array = row.array();
    return Tags.fromEncoded(
        Arrays.copyOfRange(array, row.tagsOffset(), row.tagsOffset() + row.tagsLength()));
  }
}
