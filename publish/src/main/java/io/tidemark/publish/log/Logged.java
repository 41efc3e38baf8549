package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.core.Change;
import io.tidemark.core.Shards;
import io.tidemark.core.codec.Encoder;
import java.util.function.Consumer;

/**
 * A change with its place in the log.
 *
 * @param source empty if it has none
 * @param offset its offset in its source, or else its position
 * @param late whether its source had passed that offset before, as it has for a replay
 */
public record Logged(long position, String source, long offset, boolean late, Change change)
    implements LazyLogged {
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

  @Override
  public long keyHash() {
    return Shards.hash(change.key(), 0, change.key().length);
  }

  @Override
  public long time() {
    return change.time();
  }

  @Override
  public void encodeSaved(Encoder out) {
    change.encodeSaved(out);
  }

  @Override
  public Logged decoded() {
    return this;
  }

  @Override
  public boolean isSweep() {
    return change.op() == Change.Op.SWEEP;
  }

  /** Visits every position of a batch that lies in a range. */
  public static void forEachWithSweeps(
      Batch batch, long after, long through, Consumer<Logged> visitor) {
    var range = new Log.Range(after, through, _ -> true);
    BatchEntry.forEach(batch, range, entry -> visitor.accept(entry.decoded()));
  }
}
