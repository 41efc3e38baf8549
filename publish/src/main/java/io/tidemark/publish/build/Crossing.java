package io.tidemark.publish.build;

import io.tidemark.core.Change;
import io.tidemark.core.Change.Op;
import io.tidemark.core.Deadlines;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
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
final class Crossing {
  /** A change's place in the log, and whether the build lacks it. */
  private record Mark(long position, boolean lacking) {
    static final Mark NONE = new Mark(-1, false);
  }

  /**
   * @param crossed whether the build holds one of them
   * @param windowed whether one of them has a deadline
   */
  private record Increments(boolean crossed, boolean windowed) {
    Increments or(Increments other) {
      return new Increments(crossed || other.crossed, windowed || other.windowed);
    }
  }

  private final long firstPosition;

  /** By name, the last change that sets or removes a tag, after the last replace. */
  private final Map<ByteBuffer, Mark> overwrites = new HashMap<>();

  /** By name, the increments since the first that the build lacks, or the tag's last overwrite. */
  private final Map<ByteBuffer, Increments> counters = new HashMap<>();

  private Mark lastReplace = Mark.NONE;

  /** The last change that decides whether the row exists, which removing tags never does. */
  private Mark lastMaker = Mark.NONE;

  private boolean endsDeleted;
  private boolean crossed;

  /** Starts at the row's first change that the build lacks. */
  Crossing(long firstPosition) {
    this.firstPosition = firstPosition;
  }

  /**
   * Is shown each of the row's changes from that one on, in order. It keeps no values.
   *
   * @param pastStamp whether the build certainly lacks it
   * @param lacking whether to go as if it did
   */
  void survey(Logged logged, boolean pastStamp, boolean lacking) {
    var mark = new Mark(logged.position(), lacking);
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
        overwrites.put(ByteBuffer.wrap(tag.name()), mark);
        counters.remove(ByteBuffer.wrap(tag.name()));
      }
    } else {
      TagCursor tag = logged.change().tags().cursor();
      tag.next();
      var name = ByteBuffer.wrap(tag.name());
      if (lacking || counters.containsKey(name)) {
        counters.merge(
            name, new Increments(!lacking, tag.deadline() != Deadlines.NEVER), Increments::or);
      }
    }
  }

  /**
   * The counters that take an increment after a later one which the build holds, each with whether
   * one of those has a deadline.
   */
  Map<ByteBuffer, Boolean> reordered() {
    var found = new HashMap<ByteBuffer, Boolean>();
    counters.forEach((name, increments) -> {
      if (increments.crossed() && !overwrites.getOrDefault(name, lastReplace).lacking()) {
        found.put(name, increments.windowed());
      }
    });
    return found;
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
    return new Change(op, change.key(), tags.build(), change.by(), change.time());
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
