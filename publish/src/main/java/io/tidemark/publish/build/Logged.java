package io.tidemark.publish.build;

import io.tidemark.core.Batch;
import io.tidemark.core.BatchIndex;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.WriteHead;
import java.util.function.Consumer;

/**
 * A change with its place in the log.
 *
 * @param source empty if it has none
 * @param offset its offset in its source, or else its position
 * @param late whether its source had passed that offset before, as it has for a replay
 */
public record Logged(long position, String source, long offset, boolean late, Change change) {
  /** Visits a batch's changes to rows that lie in a range. */
  public static void forEach(Batch batch, long after, long through, Consumer<Logged> visitor) {
    forEachWithSweeps(
        batch,
        after,
        through,
        logged -> {
          if (!logged.isSweep()) {
            visitor.accept(logged);
          }
        });
  }

  long keyHash() {
    return Shards.hash(change.key(), 0, change.key().length);
  }

  public boolean isSweep() {
    return change.op() == Change.Op.SWEEP;
  }

  /** Visits every position of a batch that lies in a range. */
  public static void forEachWithSweeps(
      Batch batch, long after, long through, Consumer<Logged> visitor) {
    forEach(batch, new Log.Range(after, through, _ -> true), visitor);
  }

  /** Visits those of a batch's changes that a range wants, and decodes no other. */
  static void forEach(Batch batch, Log.Range range, Consumer<Logged> visitor) {
    var index = BatchIndex.of(batch);
    for (int i = 0; i < index.size(); i++) {
      if (!range.keys().test(index.keyHash(i)) && index.op(i) != Change.Op.SWEEP) {
        continue;
      }
      long position = index.position(i);
      if (position > range.after() && position <= range.through()) {
        WriteHead write = index.write(i);
        boolean fed = !write.source().isEmpty();
        long offset = fed ? index.offset(i) : position;
        boolean late = fed && offset < write.firstOffset() - write.gap();
        visitor.accept(new Logged(position, write.source(), offset, late, index.change(i)));
      }
    }
  }
}
