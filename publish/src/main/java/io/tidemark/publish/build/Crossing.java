package io.tidemark.publish.build;

import io.tidemark.core.Change;
import io.tidemark.core.Change.Op;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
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
  private static final int NONE = -1;

  private final List<Logged> changes;
  private final Stamp stamp;
  private final byte[] key;

  /** By name, the index of the last change that sets or removes a tag, after the last replace. */
  private final Map<ByteBuffer, Integer> overwrites = new HashMap<>();

  private int lastReplace = NONE;

  /** The last change that decides whether the row exists, which removing tags never does. */
  private int lastMaker = NONE;

  /** What brings a table with this stamp past a stretch of the log, in order for each row. */
  static List<Change> needed(List<Logged> stretch, Stamp stamp, Rows table) {
    if (stamp.offsets() == null) {
      return stretch.stream().filter(stamp::lacks).map(Logged::change).toList();
    }
    var sinceFirstLacking = new HashMap<EncodedRow, List<Logged>>();
    for (Logged logged : stretch) {
      EncodedRow key = EncodedRow.ofKey(logged.change().key());
      if (stamp.lacks(logged) || sinceFirstLacking.containsKey(key)) {
        sinceFirstLacking.computeIfAbsent(key, _ -> new ArrayList<>()).add(logged);
      }
    }
    var needed = new ArrayList<Change>();
    sinceFirstLacking.forEach((key, own) -> {
      if (own.stream().allMatch(stamp::lacks)) {
        own.forEach(logged -> needed.add(logged.change()));
      } else {
        needed.addAll(new Crossing(own, stamp).over(table.get(key)));
      }
    });
    return needed;
  }

  private Crossing(List<Logged> changes, Stamp stamp) {
    this.changes = changes;
    this.stamp = stamp;
    key = change(0).key();
    for (int i = 0; i < changes.size(); i++) {
      Op op = change(i).op().effect();
      lastMaker = op == Op.REMOVE_TAGS ? lastMaker : i;
      if (op.replaces()) {
        lastReplace = i;
        overwrites.clear();
      } else if (op != Op.INCREMENT) {
        for (TagCursor tag = change(i).tags().cursor(); tag.next(); ) {
          overwrites.put(ByteBuffer.wrap(tag.name()), i);
        }
      }
    }
  }

  private List<Change> over(@Nullable EncodedRow built) {
    if (lacks(lastMaker) && change(lastMaker).op().effect() == Op.DELETE) {
      return List.of(change(lastMaker));
    }
    var needed = new ArrayList<Change>();
    if (lacks(lastMaker)) {
      needed.add(Change.setTags(key, Tags.EMPTY));
    }
    if (built != null && lacks(lastReplace)) {
      for (TagCursor tag = tags(built).cursor(); tag.next(); ) {
        if (lacks(lastOverwrite(tag.name()))) {
          needed.add(Change.removeTags(key, List.of(tag.name())));
        }
      }
    }
    for (int i = Math.max(0, lastReplace); i < changes.size(); i++) {
      Change part = partThatCounts(i);
      if (!part.tags().equals(Tags.EMPTY)) {
        needed.add(part);
      }
    }
    return needed;
  }

  /** A change with only those of its tags that are to be applied. */
  private Change partThatCounts(int index) {
    Change change = change(index);
    Predicate<byte[]> counts =
        name -> {
          int last = lastOverwrite(name);
          return last <= index && (lacks(index) || lacks(last));
        };
    var tags = new Tags.Builder();
    for (TagCursor tag = change.tags().cursor(); tag.next(); ) {
      if (counts.test(tag.name())) {
        tags.put(tag.name(), tag.value());
      }
    }
    Op op = change.op() == Op.PUT ? Op.SET_TAGS : change.op();
    return new Change(op, key, tags.build(), change.by());
  }

  private int lastOverwrite(byte[] name) {
    return overwrites.getOrDefault(ByteBuffer.wrap(name), lastReplace);
  }

  private boolean lacks(int index) {
    return index != NONE && stamp.lacks(changes.get(index));
  }

  private Change change(int index) {
    return changes.get(index).change();
  }

  private static Tags tags(EncodedRow row) {
    byte[] array = row.array();
    return Tags.fromEncoded(
        Arrays.copyOfRange(array, row.tagsOffset(), row.tagsOffset() + row.tagsLength()));
  }
}
