package io.tidemark.publish.merge;

import io.tidemark.core.Change;
import io.tidemark.core.TagCursor;
import io.tidemark.core.Tags;
import io.tidemark.publish.rows.EncodedRow;
import io.tidemark.publish.rows.Rows;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some rows as they would be without some changes, and what later builds make of that. */
final class Shadow {
  /** Some tags of one row, or all of it. */
  static final class Touched {
    private final Set<ByteBuffer> names = new HashSet<>();
    private boolean whole;

    void add(boolean all, TagCursor tags) {
      whole |= all;
      while (!whole && tags.next()) {
        names.add(ByteBuffer.wrap(tags.name()));
      }
    }

    void remove(TagCursor tags) {
      while (tags.next()) {
        names.remove(ByteBuffer.wrap(tags.name()));
      }
    }

    boolean any() {
      return whole || !names.isEmpty();
    }

    private boolean has(ByteBuffer name) {
      return whole || names.contains(name);
    }
  }

  /**
   * A build, as the two versions differ at its position.
   *
   * @param edited what its job changed; null if that is not known
   */
  record Build(
      int step,
      long position,
      long time,
      Rows before,
      Rows after,
      @Nullable Map<EncodedRow, Touched> edited) {
    /** Narrows these tags to those that its job may have changed; null if it left the row alone. */
    @Nullable Touched mayHaveChanged(EncodedRow key, Touched tags) {
      if (edited == null) {
        return tags;
      }
      Touched own = edited.get(key);
      if (own != null && !tags.whole) {
        tags.names.removeIf(name -> !own.has(name));
      }
      return own == null ? null : tags;
    }
  }

  final Rows rows;

  /** By key, the tags in which no build has a say that came before a position. */
  private final Map<EncodedRow, Map<Long, Touched>> spared = new HashMap<>();

  /** By key, the tags whose values in the build of a step were overwritten, and never stored. */
  private final Map<EncodedRow, Map<Integer, Touched>> doubted = new HashMap<>();

  Shadow(Rows rows) {
    this.rows = rows;
  }

  /** {@code found} is the row that the change met, of which a put or delete took every tag. */
  void spare(Change change, @Nullable EncodedRow found, long before) {
    Touched touched = touched(spared, change, before);
    touched.add(false, change.tags().cursor());
    if (found != null && change.op().replaces()) {
      touched.add(false, found.tags());
    }
  }

  void doubt(Change change, int step) {
    touched(doubted, change, step).add(change.op().replaces(), change.tags().cursor());
  }

  static <K> Touched touched(Map<EncodedRow, Map<K, Touched>> all, Change change, K under) {
    return all.computeIfAbsent(EncodedRow.ofKey(change.key()), _ -> HashMap.newHashMap(1))
        .computeIfAbsent(under, _ -> new Touched());
  }

  /** An erasure leaves nothing of the changes before it. */
  void forget(Change erase) {
    spared.remove(EncodedRow.ofKey(erase.key()));
    doubted.remove(EncodedRow.ofKey(erase.key()));
  }

  /** Takes the build's word for each tag that it has changed or may have, unless that is spared. */
  void follow(Build build, EncodedRow key) {
    Touched unknown = unknown(build, key);
    EncodedRow stored = build.after.get(key);
    if (unknown == null
        && (stored == null ? build.before.get(key) == null : build.before.has(stored))) {
      return;
    }
    var kept = new HashSet<ByteBuffer>();
    spared
        .getOrDefault(key, Map.of())
        .forEach((until, tags) -> {
          if (build.position < until) {
            kept.addAll(tags.names);
          }
        });
    EncodedRow old = build.before.at(key, build.time);
    EncodedRow next = build.after.at(key, build.time);
    EncodedRow own = rows.at(key, build.time);
    Map<ByteBuffer, LaterBuilds.Value> olds = LaterBuilds.tags(old);
    Map<ByteBuffer, LaterBuilds.Value> nexts = LaterBuilds.tags(next);
    Map<ByteBuffer, LaterBuilds.Value> tags = LaterBuilds.tags(own);

    boolean whole = (old != null && next == null) || (unknown != null && unknown.whole);
    boolean sets = false;
    boolean any = false;
    for (ByteBuffer name :
        Stream.of(olds, nexts, tags)
            .flatMap(each -> each.keySet().stream())
            .collect(Collectors.toSet())) {
      if (!kept.contains(name)
          && (whole
              || !Objects.equals(olds.get(name), nexts.get(name))
              || (unknown != null && unknown.has(name)))) {
        any = true;
        sets |= tags.compute(name, (_, _) -> nexts.get(name)) != null;
      }
    }
    // A row can come or go with no tags.
    boolean bare = nexts.isEmpty() && (whole || (old == null && next != null));
    if (any || bare) {
      boolean exists = !tags.isEmpty() || (next != null && (sets || bare || own != null));
      rows.set(key, exists ? encode(key, tags) : null);
    }
  }

  /** What a left-out change overwrote, as far as the build's job may have changed it; or null. */
  private @Nullable Touched unknown(Build build, EncodedRow key) {
    Touched hidden = doubted.getOrDefault(key, Map.of()).get(build.step);
    return hidden == null ? null : build.mayHaveChanged(key, hidden);
  }

  private static EncodedRow encode(EncodedRow key, Map<ByteBuffer, LaterBuilds.Value> tags) {
    var built = new Tags.Builder();
    tags.forEach((name, tag) ->
        built.put(Counters.bytes(name), Counters.bytes(tag.bytes()), tag.deadline()));
    return EncodedRow.of(key.key(), built.build());
  }
}
