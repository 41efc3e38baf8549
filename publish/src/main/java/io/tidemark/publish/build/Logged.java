package io.tidemark.publish.build;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Write;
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

  public boolean isSweep() {
    return change.op() == Change.Op.SWEEP;
  }

  /** Visits every position of a batch that lies in a range. */
  public static void forEachWithSweeps(
      Batch batch, long after, long through, Consumer<Logged> visitor) {
    long position = batch.after();
    for (Write write : batch.writes()) {
      for (int i = 0; i < write.changes().size(); i++) {
        if (++position > after && position <= through) {
          long offset = write.source().isEmpty() ? position : write.offsets().get(i);
          boolean late =
              !write.source().isEmpty() && offset < write.offsets().getFirst() - write.gap();
          visitor.accept(
              new Logged(position, write.source(), offset, late, write.changes().get(i)));
        }
      }
    }
  }
}
