package io.tidemark.publish.log;

import io.tidemark.core.Batch;
import io.tidemark.publish.rows.ListedKeys;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * Those batches of a range of the log that may have a sweep or a change to some keys, in order. It
 * reads every batch of a stretch that the {@link KeyIndex} lacks.
 */
final class FoundBatches implements Iterator<Batch> {
  /** Reading past so many changes costs about as much as seeking. */
  private static final int NEAR = 4096;

  private final Log log;
  private final OffsetIndex index;
  private final ListedKeys keys;
  private final long through;

  /** All that is wanted up to here has been given. */
  private long reached;

  private long stretchEnd;
  private BitSet found = new BitSet();
  private Iterator<Batch> run = Collections.emptyIterator();
  private @Nullable Batch next;

  FoundBatches(Log log, OffsetIndex index, ListedKeys keys, long after, long through) {
    this.log = log;
    this.index = index;
    this.keys = keys;
    this.through = through;
    reached = after;
  }

  @Override
  public boolean hasNext() {
    while (next == null && reached < through) {
      if (reached >= stretchEnd) {
        enterStretch();
      }
      long start = stretchEnd - index.size();
      int place = found.nextSetBit((int) (reached - start));
      long wanted = start + place + 1;
      if (place < 0 || wanted > through) {
        reached = stretchEnd;
        run = Collections.emptyIterator();
        continue;
      } else if (!run.hasNext()) {
        run = log.range(wanted - 1, Math.min(through, start + lastNear(place) + 1));
      }
      Batch batch = run.next();
      next = batch.through() >= wanted ? batch : null;
      reached = Math.max(reached, batch.through());
    }
    return next != null;
  }

  private void enterStretch() {
    stretchEnd = (reached / index.size() + 1) * index.size();
    BitSet known = index.find(stretchEnd, keys);
    if (known == null) {
      known = new BitSet();
      known.set(0, index.size());
    }
    found = known;
  }

  /** The last of the places that follow closely on one. */
  private int lastNear(int place) {
    int last = place;
    for (int more; (more = found.previousSetBit(last + NEAR)) > last; ) {
      last = more;
    }
    return last;
  }

  @Override
  public Batch next() {
    Batch batch = hasNext() ? next : null;
    if (batch == null) {
      throw new NoSuchElementException();
    }
    next = null;
    return batch;
  }
}
